package replicate

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A checkpoint is stored after every edit. A long list of refusals has a record of its own, which is stored only when it changes.

const (
	maxInlineRefusalBytes = 1 << 10
	// refusalRecordSuffix follows the key of the checkpoint, so whatever deletes a prefix or expired checkpoints includes the record.
	refusalRecordSuffix = "/refusals"
)

// refusalRecord describes a stored list of refusals. The zero value means that the checkpoint lists them itself.
type refusalRecord struct {
	// digest is protocol.Checkpoint.RefusalDigest, and version deferralSet.refusalVersion.
	digest, version, expiryDay uint64
}

// readRefusalRecord adds the refusals of the record with digest to c. If damage or a concurrent
// session has replaced the record, it rewinds c, so that the feed brings those documents again.
func (s *session) readRefusalRecord(c *checkpoint, digest uint64) error {
	if digest == 0 {
		return nil
	}
	value, err := s.database.GetMetadata(c.storedKey + refusalRecordSuffix)
	if err != nil {
		return err
	}
	c.storedRefusals.digest = digest
	if stored, decodeError := protocol.DecodeCheckpoint(value); decodeError == nil && xxh3.Hash(value) == digest {
		for _, entry := range stored.Deferred {
			c.setDeferral(entry.ID, deferralReason{entry.Code, entry.Reason})
		}
		c.storedRefusals.version, c.storedRefusals.expiryDay = c.refusalVersion, stored.ExpiryDay
	} else {
		c.rewind()
	}
	return nil
}

// isRefusalRecordCurrent tells that the store has a record with the refusals of c.
func (s *session) isRefusalRecordCurrent(c *checkpoint) bool {
	record := c.storedRefusals
	if record.version == 0 || record.version != c.refusalVersion || record.expiryDay != s.computeExpiryDay() {
		return false
	}
	// The peer may have a new epoch, and a concurrent session may have stored its own checkpoint and record.
	value, err := s.database.GetMetadata(formatKey(c.prefix, s.peer.GetCurrentEpochID()))
	return err == nil && bytes.Equal(value, c.storedValue)
}

// encodeRefusalRecord returns the entries that store the record of c, or delete one that it no longer needs.
func (s *session) encodeRefusalRecord(c *checkpoint) (refusalRecord, []store.MetadataEntry) {
	if c.refusalBytes <= maxInlineRefusalBytes && c.storedRefusals.digest == 0 {
		return refusalRecord{}, nil
	}
	key := formatKey(c.prefix, s.peer.GetCurrentEpochID()) + refusalRecordSuffix
	if c.refusalBytes <= maxInlineRefusalBytes {
		return refusalRecord{}, []store.MetadataEntry{{Key: key}}
	}
	stored := protocol.Checkpoint{Deferred: c.listRefusals(), ExpiryDay: s.computeExpiryDay()}
	value := stored.Encode()
	return refusalRecord{xxh3.Hash(value), c.refusalVersion, stored.ExpiryDay}, []store.MetadataEntry{{Key: key, Value: value}}
}
