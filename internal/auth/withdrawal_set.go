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

// Withdrawals are compared in 256 buckets, chosen by the first byte of the SHA-256 of the record id.
const (
	bucketDigestBytes = 8
	setDigestBytes    = 256 * bucketDigestBytes
)

// withdrawalSet holds the latest withdrawal of each record. It never shrinks, so it outlasts a
// repair that loses records. It is safe for concurrent use.
type withdrawalSet struct {
	mutex      sync.RWMutex
	byRecordID map[string]Withdrawal
	// digest holds, for each bucket, the XOR of the truncated SHA-256 of its statements.
	digest [setDigestBytes]byte
}

func getBucketDigest(digest []byte, recordID string) []byte {
	return digest[int(sha256.Sum256([]byte(recordID))[0])*bucketDigestBytes:][:bucketDigestBytes]
}

func (s *withdrawalSet) addWithdrawal(withdrawal Withdrawal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, exists := s.byRecordID[withdrawal.RecordID]
	if withdrawal.Before <= previous.Before {
		return
	}
	if exists {
		s.toggleDigest(previous)
	}
	s.toggleDigest(withdrawal)
	s.byRecordID[withdrawal.RecordID] = withdrawal
}

func (s *withdrawalSet) toggleDigest(withdrawal Withdrawal) {
	bucket, hash := getBucketDigest(s.digest[:], withdrawal.RecordID), sha256.Sum256(withdrawal.encodeStatement())
	subtle.XORBytes(bucket, bucket, hash[:])
}

// getCutoff returns Withdrawal.Before, or 0 if the record has no withdrawal.
func (s *withdrawalSet) getCutoff(recordID string) int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.byRecordID[recordID].Before
}

func (s *withdrawalSet) getDigest() []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return bytes.Clone(s.digest[:])
}

// listDifferent returns the buckets that differ from otherDigest, or all if that has another length.
// Keys come last, oldest first, because the withdrawal of one invalidates its signatures.
func (s *withdrawalSet) listDifferent(otherDigest []byte) []Withdrawal {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var different []Withdrawal
	for id, withdrawal := range s.byRecordID {
		if len(otherDigest) != setDigestBytes || !bytes.Equal(getBucketDigest(otherDigest, id), getBucketDigest(s.digest[:], id)) {
			different = append(different, withdrawal)
		}
	}
	computeRank := func(withdrawal Withdrawal) int64 {
		if strings.HasPrefix(withdrawal.RecordID, keyPrefix) {
			return withdrawal.Before
		}
		return 0
	}
	slices.SortFunc(different, func(a, b Withdrawal) int {
		return cmp.Or(cmp.Compare(computeRank(a), computeRank(b)), cmp.Compare(a.RecordID, b.RecordID))
	})
	return different
}
