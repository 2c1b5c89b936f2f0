package protocol

import "slices"

// Replicas tells how much of a node's database the hubs durably hold.
type Replicas struct {
	// Two hubs cover every state that the node had at Sequence, except those of the ids in Excluded.
	Sequence uint64   `json:"sequence"`
	Excluded []string `json:"excluded,omitempty"`
	// IsSingleCopy tells that only one hub is known to, and that no report of a second one will follow.
	IsSingleCopy bool `json:"single_copy,omitzero"`
}

// Covers tells whether the hubs hold the state of documentID that has sequence.
func (r *Replicas) Covers(documentID string, sequence uint64) bool {
	return sequence <= r.Sequence && !slices.Contains(r.Excluded, documentID)
}

// ReplicaReport is the part of an Acknowledgement that lets a depot compute its own Replicas.
type ReplicaReport struct {
	// StoredSequence is the server's sequence number when it had stored what it acknowledges.
	StoredSequence uint64
	Replicas       Replicas
}

func transcodeReplicaReport(c *codec, r *ReplicaReport) {
	c.transcodeVarint(&r.StoredSequence)
	c.transcodeVarint(&r.Replicas.Sequence)
	c.transcodeFlags(&r.Replicas.IsSingleCopy)
	transcodeList(c, &r.Replicas.Excluded, MaxReportedDeferred, (*codec).transcodeText)
}
