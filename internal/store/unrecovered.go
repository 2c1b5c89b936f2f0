package store

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/repair"
)

// An unrecoveredSet lists the documents that a recovery has ended without: a source holds a state of each
// that the database has deferred. One such document must not keep all others from being served.
type unrecoveredSet struct {
	// BySource is keyed by the index of a source of the link, and has no empty scope.
	BySource map[int]*repair.DamageScope `json:"by_source"`
	// Channels has the channel history of the documents for which it is known, by the hash of the id.
	Channels map[uint64][]string `json:"channels,omitempty"`
	// HasLostState tells that the database is known to have had a later state of some of them.
	HasLostState bool `json:"has_lost_state,omitzero"`
	// Sequence is the highest at which one of them was stored when it was added.
	Sequence uint64 `json:"sequence,omitzero"`
}

func (s *unrecoveredSet) contains(id string) bool {
	if s != nil {
		for _, scope := range s.BySource {
			if scope.Contains(id) {
				return true
			}
		}
	}
	return false
}

// replaceSource returns a copy of s, which may be nil, in which source has hashes. It returns nil for an empty set.
func (s *unrecoveredSet) replaceSource(source int, hashes []uint64) *unrecoveredSet {
	next := &unrecoveredSet{BySource: map[int]*repair.DamageScope{source: {IDHashes: hashes}}}
	if s != nil {
		next.HasLostState, next.Sequence = s.HasLostState, s.Sequence
		maps.Copy(next.BySource, s.BySource)
		next.BySource[source] = &repair.DamageScope{IDHashes: hashes}
	}
	if len(hashes) == 0 {
		delete(next.BySource, source)
	}
	if len(next.BySource) == 0 {
		return nil
	}
	next.Channels = make(map[uint64][]string)
	for _, hash := range next.listAllHashes() {
		if s != nil && s.Channels[hash] != nil {
			next.Channels[hash] = s.Channels[hash]
		}
	}
	return next
}

func (s *unrecoveredSet) listHashes(source int) []uint64 {
	if s == nil || s.BySource[source] == nil {
		return nil
	}
	return slices.Clone(s.BySource[source].IDHashes)
}

// UnrecoveredSources returns the sources from which documents are still awaited after a recovery, in order,
// and whether the database is known to have lost a state of one of those documents.
func (st *settingsStore) UnrecoveredSources() (sources []int, hasLostState bool) {
	set := st.settings.Load().Unrecovered
	if set == nil {
		return nil, false
	}
	return slices.Sorted(maps.Keys(set.BySource)), set.HasLostState
}

// AddUnrecovered durably makes a StaleReadPolicy cover each of ids, which the pull from source has deferred,
// if it is absent or MayBeDamaged. It must precede MarkRecovered.
func (d *Database) AddUnrecovered(source int, ids []string) error {
	var added []uint64
	hasLostState, sequence := false, uint64(0)
	if err := d.readHeaders(len(ids), func(index int) string { return ids[index] }, func(_ *reader, index int, h *layout.Header) error {
		isLost := d.MayBeDamaged(ids[index]) && h.Sequence <= d.RecoverySequence()
		if isLost || !h.IsHeld() {
			added, hasLostState = append(added, xxh3.HashString(ids[index])), hasLostState || isLost
			sequence = max(sequence, h.Sequence)
		}
		return nil
	}); err != nil || len(added) == 0 {
		return err
	}
	return d.updateSettings(func(s *settings) error {
		hashes := append(s.Unrecovered.listHashes(source), added...)
		slices.Sort(hashes)
		s.Unrecovered = s.Unrecovered.replaceSource(source, slices.Compact(hashes))
		for _, hash := range added {
			if channels := d.unmergedChannels.getChannels(hash); channels != nil {
				s.Unrecovered.Channels[hash] = channels
			}
		}
		s.Unrecovered.HasLostState = s.Unrecovered.HasLostState || hasLostState
		s.Unrecovered.Sequence = max(s.Unrecovered.Sequence, sequence)
		return nil
	})
}

// RetainUnrecovered durably forgets the documents of source that are not among deferredIDs.
func (st *settingsStore) RetainUnrecovered(source int, deferredIDs []string) error {
	isDeferred := make(map[uint64]bool, len(deferredIDs))
	for _, id := range deferredIDs {
		isDeferred[xxh3.HashString(id)] = true
	}
	return st.updateSettings(func(s *settings) error {
		hashes := s.Unrecovered.listHashes(source)
		if kept := slices.DeleteFunc(hashes, func(hash uint64) bool { return !isDeferred[hash] }); len(kept) < len(hashes) {
			s.Unrecovered = s.Unrecovered.replaceSource(source, kept)
		}
		return nil
	})
}

var errUnrecovered = errors.New("the server has lost a later state of the document, and has not recovered it yet")

// WithoutUnrecovered returns a Handle that sends an error in place of the old state of an unrecovered document.
// That state, also after a merge with an offline edit, could return the document to a subscriber that has dropped a later one.
func (h *Handle) WithoutUnrecovered() *Handle {
	restricted := *h
	restricted.withholdsUnrecovered = true
	return &restricted
}

func (h *Handle) isWithheldAsUnrecovered(id string) bool {
	return h.withholdsUnrecovered && h.database.settings.Load().Unrecovered.contains(id)
}

// In the argument of SetUpstreamUnrecovered, AnyIDHash stands for every id, and ListingsHash tells that
// one of the documents may be in the database's channels.
const (
	AnyIDHash    uint64 = math.MaxUint64
	ListingsHash        = AnyIDHash - 1
)

// ListUnrecoveredHashes returns the sorted hashes of the ids that are awaited from any source.
func (st *settingsStore) ListUnrecoveredHashes() []uint64 {
	return st.settings.Load().Unrecovered.listAllHashes()
}

func (s *unrecoveredSet) listAllHashes() (hashes []uint64) {
	if s != nil {
		for _, scope := range s.BySource {
			hashes = append(hashes, scope.IDHashes...)
		}
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// GetUpstreamUnrecovered returns the hashes of SetUpstreamUnrecovered, sorted. The caller must not modify them.
func (st *settingsStore) GetUpstreamUnrecovered() []uint64 {
	return st.settings.Load().UpstreamUnrecovered
}

// SetUpstreamUnrecovered durably makes a StaleReadPolicy refuse the absence of the documents with hashes,
// which come from the ListUnrecoveredHashes of an upstream.
func (st *settingsStore) SetUpstreamUnrecovered(hashes []uint64) error {
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	if slices.Equal(hashes, st.GetUpstreamUnrecovered()) {
		return nil
	}
	return st.updateSettings(func(s *settings) error {
		s.UpstreamUnrecovered = hashes
		return nil
	})
}
