package routing

import (
	"fmt"
	"slices"
)

// Write describes a revision that this node has just created.
type Write struct {
	Revision  Revision
	Channels  []string
	IsDeleted bool
	// Parent is the leaf that the write extends, or nil for a new root. Only its Channels and IsDeleted are read.
	Parent *Leaf
	// IsResolution is set if the write also deletes every other live leaf.
	IsResolution bool
	// LeavesNoLiveLeaf is set if every leaf is a tombstone after the write.
	LeavesNoLiveLeaf bool
	// HasSeenTombstone limits the deletions that a resolution or a re-creation overrides. Nil overrides all.
	HasSeenTombstone func(Revision) bool
}

// ApplyWrite returns s with the deletion marks of write, and with a request if write creates the document, changes its
// parent's channels or resolves a conflict. A tablet stores the result. A server passes it to Admit with KindWrite.
func ApplyWrite(s State, write Write) (State, error) {
	isRecreation := write.Parent != nil && write.Parent.IsDeleted && !write.IsDeleted
	if write.LeavesNoLiveLeaf {
		s.Deletions = joinDeletions(s.Deletions, []Deletion{{Revision: write.Revision}})
	} else if write.IsResolution || isRecreation {
		s = s.overrideDeletions(write.HasSeenTombstone)
	}
	request := Assignment{Channels: write.Channels, Revision: write.Revision}
	if s.IsAssigned() || len(s.Requests) > 0 {
		base := s.getLatest()
		setsChannels := write.IsResolution || isRecreation || write.Parent == nil || !slices.Equal(write.Channels, write.Parent.Channels)
		if write.IsDeleted { // A deletion moves the document only if its body names other channels than its parent's.
			setsChannels = write.LeavesNoLiveLeaf && len(write.Channels) > 0 && write.Parent != nil && !slices.Equal(write.Channels, write.Parent.Channels)
		}
		if !setsChannels {
			return s, nil
		}
		if s.Requests = s.listActiveRequests(); slices.Equal(write.Channels, base.Channels) {
			return s, nil
		}
		request.Number, request.Source = base.Number+1, base.Channels
	}
	s.Requests = append(slices.Clip(s.Requests), request)
	if request.Number > MaxNumber || (State{Requests: s.Requests}).exceedsLimits(1) {
		return State{}, fmt.Errorf("%w: the document has %d changes of its channels that no server has answered", ErrLimitExceeded, len(s.Requests)-1)
	}
	return s, nil
}
