package protocol

import "slices"

// MaxExclusions bounds the list of a ReplicaReport.
const MaxExclusions = 4096

// Replicas tells how much of a node's database the hubs durably hold.
type Replicas struct {
	// Two hubs cover every state that the node had at Sequence, except those of the ids in Excluded.
	Sequence uint64   `json:"sequence"`
	Excluded []string `json:"excluded,omitempty"`
	// IsSingleCopy tells that only one hub is known to, and that no report of a second one will follow.
	IsSingleCopy bool `json:"single_copy,omitzero"`
	// BackupSequence, with IsSingleCopy, is Sequence for that hub's confirmed backups. In a report it needs CapabilityVersion6.
	BackupSequence uint64 `json:"-"`
}

// Covers tells whether the hubs hold the state of documentID that has sequence.
func (r *Replicas) Covers(documentID string, sequence uint64) bool {
	return sequence <= r.Sequence && !r.Excludes(documentID)
}

// IsBackedUp is Covers for the only hub and its backup.
func (r *Replicas) IsBackedUp(documentID string, sequence uint64) bool {
	return r.BackupSequence > 0 && sequence <= r.BackupSequence && r.Covers(documentID, sequence)
}

// Excludes requires that Excluded is sorted.
func (r *Replicas) Excludes(documentID string) bool {
	_, isExcluded := slices.BinarySearch(r.Excluded, documentID)
	return isExcluded
}

// Exclude returns r without the documents ids. A list of MaxExclusions may be truncated, so the result then covers nothing.
func (r *Replicas) Exclude(ids []string) Replicas {
	if r.Sequence == 0 || len(ids) >= MaxExclusions {
		return Replicas{}
	}
	result := *r
	if len(ids) > 0 {
		// Sorting keeps the list from growing on its way around a cycle of depots.
		result.Excluded = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Excluded, ids))))
	}
	return result
}

// ReplicaReport is the part of an Acknowledgement that lets a depot compute its own Replicas. Between
// two hubs, only Replicas.Excluded counts: it lists the documents that are damaged on the sender.
type ReplicaReport struct {
	// StoredSequence is the server's sequence number when it had stored what it acknowledges.
	StoredSequence uint64
	Replicas       Replicas
	// HubEpochID is the current epoch of the only hub as far as the server knows, or 0. It needs CapabilityVersion6.
	HubEpochID uint64
}

func transcodeReplicaReport(c *codec, r *ReplicaReport) {
	c.transcodeVarint(&r.StoredSequence)
	c.transcodeVarint(&r.Replicas.Sequence)
	hasBackup, hasHubEpoch := r.Replicas.BackupSequence > 0, r.HubEpochID != 0
	c.transcodeFlags(&r.Replicas.IsSingleCopy, &hasBackup, &hasHubEpoch)
	if hasBackup {
		c.transcodeVarint(&r.Replicas.BackupSequence)
	}
	if hasHubEpoch {
		c.transcodeVarint(&r.HubEpochID)
	}
	transcodeList(c, &r.Replicas.Excluded, MaxExclusions, (*codec).transcodeText)
}
