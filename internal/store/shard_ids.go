package store

import (
	"crypto/sha256"
	"strings"
)

// What is not a document belongs to the shard of one of these ids.

// FormatPendingRecordID returns the id by which the pending record recordID belongs to a shard.
func FormatPendingRecordID(recordID string) string { return pendingRecordPrefix + recordID }

// DecodeDocumentID returns the id of the document of r, or "" if its key is malformed.
func (r Retention) DecodeDocumentID() string {
	for _, prefix := range retentionPrefixes {
		if suffix, hasPrefix := strings.CutPrefix(string(r.Key), prefix); hasPrefix && len(suffix) > sha256.Size {
			return getRetentionID(prefix, suffix[sha256.Size:])
		}
	}
	return ""
}
