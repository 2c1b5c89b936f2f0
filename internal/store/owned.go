package store

// deleteOwnedData deletes what a document owns besides its record, when that becomes a stub. Whatever
// is stored by document id must be deleted here, or else it outlives every dropped document. History records
// are the exception: they may await their upload, and expire by themselves.
//
// The rest follows from the change itself: indexWriter replaces the index entries, the refetch
// marker is cleared, and blobIndex.applyChange frees the attachments and the partial downloads.
func (t *transaction) deleteOwnedData(c *change) error {
	if c.isReplaced {
		t.deletePayload(c) // the parts of a wide document, and the fingerprints
	}
	return t.deleteStaged(c.id)
}
