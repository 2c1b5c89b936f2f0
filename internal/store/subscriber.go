package store

import (
	"strings"
	"sync"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

const maxFirstSyncCount = 1 << 16

// firstSyncs maps the epoch of a subscriber to the sequence at which it was first seen without a document.
type firstSyncs struct {
	mutex     sync.Mutex
	sequences map[uint64]uint64
}

// WithoutPastRemovals returns a Handle whose scans omit the entries that were Departed at the first call
// for subscriberEpoch: an overlapping session of that subscriber may have delivered the later ones. It serves
// a subscriber that holds no document. RepeatRemovals corrects any stale state that it gets from other nodes.
func (h *Handle) WithoutPastRemovals(subscriberEpoch uint64) *Handle {
	syncs := &h.database.firstSyncs
	syncs.mutex.Lock()
	defer syncs.mutex.Unlock()
	sequence, exists := syncs.sequences[subscriberEpoch]
	if !exists {
		if syncs.sequences == nil || len(syncs.sequences) == maxFirstSyncCount {
			syncs.sequences = make(map[uint64]uint64)
		}
		sequence = h.database.DurableSequence()
		syncs.sequences[subscriberEpoch] = sequence
	}
	extended := *h
	extended.omitsRemovalsThrough = sequence
	return &extended
}

// RepeatRemovals answers a subscriber of scope that has offered old states of ids. It enters those
// that have left scope into the feed again, because the subscriber's checkpoint may be past their
// removal, and returns them. The change is durable no later than any write that follows.
func (h *Handle) RepeatRemovals(ids, scope []string) (repeated []string, err error) {
	d, channels := h.database, h.restrictScope(scope)
	isRemoved := func(pointer *layout.Header) bool {
		return pointer.Exists() && channels.MeetsHistory(pointer.Channels) && (!pointer.IsVisible() || !channels.MeetsCurrentChannels(pointer.Channels))
	}
	err = d.readHeaders(len(ids), func(index int) string { return ids[index] }, func(_ *reader, index int, pointer *layout.Header) error {
		if isRemoved(pointer) {
			repeated = append(repeated, ids[index])
		}
		return nil
	})
	if err != nil || len(repeated) == 0 {
		return nil, err
	}
	return repeated, d.updateInBatches(len(repeated), new(durabilityPoint),
		func(index int) (string, int) { return repeated[index], 0 },
		func(t *transaction, index int) error {
			c := t.byID[repeated[index]]
			err := t.load(c)
			if c.isModified = err == nil && c.loadError == nil && isRemoved(&c.previous); c.isModified {
				d.refetches.repeated.add(c.id, &c.previous)
			}
			if c.isModified && c.previous.IsHidden() { // The upstream whose removal covered the state still holds it.
				c.origin, err = t.reader.readOrigin(&c.previous)
			}
			return err
		})
}

// readOrigin returns the Entry.Origin of the document with pointer, or 0 if its feed entry is damaged.
func (r *reader) readOrigin(pointer *layout.Header) (uint64, error) {
	key := r.database.space.AppendChannelKey(nil, nil, pointer.Sequence)
	value, err := r.readValue(key)
	if _, _, origin, decodeError := layout.DecodeEntry(key, value); err == nil && decodeError == nil {
		return origin, nil
	}
	return 0, err
}

// DisputeRemovals answers a subscriber of scope that has removed ids on the confirmation of a single hub. If such a
// document is still in scope here, either this node is stale, or a restore has undone the removal and the subscriber's
// checkpoint is past the document. So it enters the feed again: at once if isHub, and otherwise when an upstream has
// answered with a state. The change is durable no later than any write that follows.
func (h *Handle) DisputeRemovals(ids, scope []string, isHub bool) error {
	channels := h.restrictScope(scope)
	return h.database.updateInBatches(len(ids), new(durabilityPoint),
		func(index int) (string, int) { return ids[index], 0 },
		func(t *transaction, index int) (err error) {
			switch c := t.byID[ids[index]]; {
			case !c.previous.IsVisible() || !channels.MeetsCurrentChannels(c.previous.Channels):
			case isHub:
				err = t.load(c)
				c.isModified = err == nil && c.loadError == nil
			default:
				c.refetch.action = refetchDispute
			}
			return err
		})
}

// repeatedRemovals remembers the sequence that a state had before RepeatRemovals, so that the hubs'
// acknowledgement of it still confirms the removal. A forgotten entry delays that until the next one.
type repeatedRemovals struct {
	mutex sync.Mutex
	byID  map[string]repeatedState
}

type repeatedState struct {
	digest   revtree.Digest
	sequence uint64
}

func (r *repeatedRemovals) add(id string, pointer *layout.Header) {
	const maxCount = 4096
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byID == nil || len(r.byID) == maxCount {
		r.byID = make(map[string]repeatedState)
	}
	if state, found := r.byID[id]; !found || state.digest != pointer.Digest {
		r.byID[strings.Clone(id)] = repeatedState{pointer.Digest, pointer.Sequence}
	}
}

// remove follows each removal that changes the record of id, because the digest does not cover the version vector that it relays.
func (r *repeatedRemovals) remove(id string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.byID, id)
}

// findFirstSequence returns the lowest known sequence of the state of pointer.
func (r *repeatedRemovals) findFirstSequence(id string, pointer *layout.Header) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state, found := r.byID[id]; found && state.digest == pointer.Digest {
		return state.sequence
	}
	return pointer.Sequence
}
