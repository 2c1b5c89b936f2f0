package statement

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
)

// ShortHashBytes is the length of a ShortHash.
const ShortHashBytes = 8

// digestBytes has one ShortHash for each of 256 buckets. The first byte of the SHA-256 of its id selects a record's bucket.
const digestBytes = 256 * ShortHashBytes

// A ShortHash is the prefix of a Hash by which two servers compare their statements.
type ShortHash [ShortHashBytes]byte

// Shorten returns the ShortHash of h.
func (h Hash) Shorten() ShortHash { return ShortHash(h[:]) }

// An Index summarizes the current statements of a server without their content. It is not safe for concurrent use.
type Index struct {
	hashesByRecordID map[string][]ShortHash
	signerIDs        map[ShortHash]string
	countsBySignerID map[string]int
	// digest holds the XOR of the hashes in each bucket.
	digest [digestBytes]byte
}

// NewIndex returns an empty index.
func NewIndex() *Index {
	return &Index{hashesByRecordID: map[string][]ShortHash{}, signerIDs: map[ShortHash]string{}, countsBySignerID: map[string]int{}}
}

func getBucket(digest []byte, recordID string) []byte {
	return digest[int(sha256.Sum256([]byte(recordID))[0])*ShortHashBytes:][:ShortHashBytes]
}

// SetRecord replaces the statements of recordID.
func (x *Index) SetRecord(recordID string, statements []Statement) {
	bucket := getBucket(x.digest[:], recordID)
	for _, hash := range x.hashesByRecordID[recordID] {
		subtle.XORBytes(bucket, bucket, hash[:])
		x.countsBySignerID[x.signerIDs[hash]]--
		delete(x.signerIDs, hash)
	}
	var hashes []ShortHash
	for _, s := range SelectCurrent(statements) {
		subtle.XORBytes(bucket, bucket, s.Hash[:])
		x.countsBySignerID[s.SignerID]++
		hashes, x.signerIDs[s.Hash.Shorten()] = append(hashes, s.Hash.Shorten()), s.SignerID
	}
	x.hashesByRecordID[recordID] = hashes
}

// GetDigest returns 2 KiB that are equal for servers with equal statements.
func (x *Index) GetDigest() []byte { return bytes.Clone(x.digest[:]) }

// Contains tells whether hash is that of a current statement.
func (x *Index) Contains(hash ShortHash) bool {
	_, isFound := x.signerIDs[hash]
	return isFound
}

// FindDifferences returns, by record id, the hashes in the buckets that differ from otherDigest, or all if that is malformed.
func (x *Index) FindDifferences(otherDigest []byte) map[string][]ShortHash {
	differences := map[string][]ShortHash{}
	if bytes.Equal(otherDigest, x.digest[:]) {
		return differences
	}
	for id, hashes := range x.hashesByRecordID {
		if len(otherDigest) != digestBytes || !bytes.Equal(getBucket(otherDigest, id), getBucket(x.digest[:], id)) {
			differences[id] = hashes
		}
	}
	return differences
}

// ListRecordsOfSigners returns, in order, the records that have a statement whose signer is among signerIDs.
func (x *Index) ListRecordsOfSigners(signerIDs []string) (recordIDs []string) {
	if !slices.ContainsFunc(signerIDs, func(id string) bool { return x.countsBySignerID[id] > 0 }) {
		return nil
	}
	for id, hashes := range x.hashesByRecordID {
		if slices.ContainsFunc(hashes, func(hash ShortHash) bool { return slices.Contains(signerIDs, x.signerIDs[hash]) }) {
			recordIDs = append(recordIDs, id)
		}
	}
	slices.Sort(recordIDs)
	return recordIDs
}
