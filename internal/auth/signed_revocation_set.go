package auth

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"strings"
	"sync"
)

// Signed revocations are compared in 256 buckets, chosen by the first byte of the SHA-256 of the record id.
const (
	bucketDigestBytes = 8
	setDigestBytes    = 256 * bucketDigestBytes
)

// signedRevocationSet holds the latest signed revocation of each record. It never shrinks, so it outlasts a
// repair that loses records. It is safe for concurrent use.
type signedRevocationSet struct {
	mutex      sync.RWMutex
	byRecordID map[string]SignedRevocation
	// digest holds, for each bucket, the XOR of the truncated SHA-256 of its statements.
	digest [setDigestBytes]byte
}

func getBucketDigest(digest []byte, recordID string) []byte {
	return digest[int(sha256.Sum256([]byte(recordID))[0])*bucketDigestBytes:][:bucketDigestBytes]
}

func (s *signedRevocationSet) addSignedRevocation(signedRevocation SignedRevocation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, exists := s.byRecordID[signedRevocation.RecordID]
	if signedRevocation.Before <= previous.Before {
		return
	}
	if exists {
		s.toggleDigest(previous)
	}
	s.toggleDigest(signedRevocation)
	s.byRecordID[signedRevocation.RecordID] = signedRevocation
}

func (s *signedRevocationSet) toggleDigest(signedRevocation SignedRevocation) {
	bucket, hash := getBucketDigest(s.digest[:], signedRevocation.RecordID), sha256.Sum256(signedRevocation.encodeStatement())
	subtle.XORBytes(bucket, bucket, hash[:])
}

// getCutoff returns SignedRevocation.Before, or 0 if the record has no signed revocation.
func (s *signedRevocationSet) getCutoff(recordID string) int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.byRecordID[recordID].Before
}

func (s *signedRevocationSet) getDigest() []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return bytes.Clone(s.digest[:])
}

// listDifferent returns the buckets that differ from otherDigest, or all if that has another length.
// Keys come last, oldest first, because the signed revocation of one invalidates its signatures.
func (s *signedRevocationSet) listDifferent(otherDigest []byte) []SignedRevocation {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var different []SignedRevocation
	for id, signedRevocation := range s.byRecordID {
		if len(otherDigest) != setDigestBytes || !bytes.Equal(getBucketDigest(otherDigest, id), getBucketDigest(s.digest[:], id)) {
			different = append(different, signedRevocation)
		}
	}
	computeRank := func(signedRevocation SignedRevocation) int64 {
		if strings.HasPrefix(signedRevocation.RecordID, keyPrefix) {
			return signedRevocation.Before
		}
		return 0
	}
	slices.SortFunc(different, func(a, b SignedRevocation) int {
		return cmp.Or(cmp.Compare(computeRank(a), computeRank(b)), cmp.Compare(a.RecordID, b.RecordID))
	})
	return different
}
