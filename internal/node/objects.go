package node

// ObjectStorageStatus describes the bucket of a hub.
type ObjectStorageStatus struct {
	// Uploader follows "objects/" in the names of the objects that this data directory uploads.
	Uploader string `json:"uploader"`
	// IsHoldPending tells that objects inherited from a backup or a copied directory may not be in a hold yet.
	IsHoldPending bool `json:"hold_pending,omitzero"`
	// UncoveredCount counts the unused objects past their retention that wait for a peer or a backup, as of the last collection.
	UncoveredCount int `json:"uncovered_count,omitzero"`
	// Error says why attachments cannot be stored or read, if that is so.
	Error string `json:"error,omitempty"`
}

// GetObjectStorageStatus returns nil if attachments are stored in the data directory.
func (n *Node) GetObjectStorageStatus() *ObjectStorageStatus {
	bucket := n.store.Bucket()
	if bucket == nil {
		return nil
	}
	status := &ObjectStorageStatus{Uploader: bucket.GetUploader(), IsHoldPending: bucket.IsHoldPending(), UncoveredCount: bucket.GetUncoveredCount()}
	if err := bucket.CheckAvailable(); err != nil {
		status.Error = err.Error()
	}
	return status
}

// startObjectStorage must precede the first session.
func (n *Node) startObjectStorage() {
	bucket := n.store.Bucket()
	if bucket == nil {
		return
	}
	// A node must start on a full disk.
	if err := bucket.BindDirectory(n.directoryID); err != nil {
		n.logger.Warn("cannot store the uploader id, so the objects of this run may never be deleted", "error", err)
	}
	n.store.SetPeerCoverage(n.getPeerCoverageTime)
	n.supervisor.Go(func() { n.store.MaintainObjects(n.supervisor.Lifetime()) })
}
