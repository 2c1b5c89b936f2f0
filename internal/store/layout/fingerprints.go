package layout

import (
	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/store/kv"
)

// PageHeaderBytes covers the checksum and the sequence that precede the fingerprints of a page.
const PageHeaderBytes = ChecksumLength + 8

// IsIntactPage verifies the stored value of a page of fingerprints.
func IsIntactPage(value []byte) bool {
	if len(value) < PageHeaderBytes {
		return false
	}
	_, err := VerifyChecksum(value)
	return err == nil
}

// DecodePageSequence returns the sequence of the last addition to the page with the stored value.
func DecodePageSequence(value []byte) uint64 {
	content := binread.Decoder{Data: value}
	content.ReadBytes(ChecksumLength)
	return content.ReadUint64()
}

// BuildFingerprintRange returns the keys of all pages of the document id.
func (k Keyspace) BuildFingerprintRange(id string) kv.Range {
	return kv.NewPrefixRange(k.AppendScopedKey(nil, KindFingerprints, id, ""))
}
