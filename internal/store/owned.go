package store

// deleteOwnedData deletes what a document owns besides its record, when that becomes a stub. Whatever
// is stored by document id must be deleted here, or else it outlives every dropped document.
//
// The rest follows from the change itself: indexWriter replaces the index entries, the refetch
// marker is cleared, and blobIndex.applyChange frees the attachments and the partial downloads.
func (t *transaction) deleteOwnedData(c *change) error {
	if c.isReplaced {
		t.deletePayload(c) // the parts of a wide document, and the fingerprints
	}
	if err := t.deleteStaged(c.id); err != nil {
		return err
	}
	// Most eviction markers are of documents that this node never held, and need no tombstone.
	key := t.database.buildAttestationKey(c.id)
	exists, err := t.reader.containsKey(key)
	if exists {
		t.batch.Delete(key)
	}
	return err
}
