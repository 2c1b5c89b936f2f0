// Package uploads tracks which changes of a database other nodes are known to hold.
package uploads

import (
	"cmp"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
)

const (
	maxRecords = 16
	// maxCount keeps sums of the counts that peers report from overflowing.
	maxCount = 1 << 24
)

// Record is what one server has acknowledged: it durably holds every change up to Through, except
// UnmergedCount documents, and every state that it sent during Epoch.
type Record struct {
	Epoch uint64 `json:"epoch"`
	// URL is empty if this node has not dialed the server.
	URL string `json:"url,omitempty"`
	// IsHub tells that the server needs no upstream to accept what it holds.
	IsHub bool `json:"hub,omitzero"`
	// IsForeign tells that the server is a depot which lacks a channel of this tablet, and holds only ServedChannels of them.
	// Through then excludes the downloads of the other channels, which the tablet has not offered.
	IsForeign      bool     `json:"foreign,omitzero"`
	ServedChannels []string `json:"served_channels,omitempty"`
	// Confirmed, with IsForeign, is the most that the server has shown the hubs to hold.
	Confirmed protocol.Replicas `json:"confirmed,omitzero"`
	// IsUnverified tells that the server has restarted since its acknowledgement, perhaps on another disk.
	IsUnverified bool   `json:"unverified,omitzero"`
	Through      uint64 `json:"through"`
	// Unmerged lists some or all of the UnmergedCount documents. UnlistedRefusalCount of the others were refused.
	Unmerged             []replicate.Deferral `json:"unmerged,omitempty"`
	UnmergedCount        int                  `json:"unmerged_count,omitzero"`
	UnlistedRefusalCount int                  `json:"unlisted_refusal_count,omitzero"`
	// AwaitsRanges tells that later acknowledgements will list those.
	AwaitsRanges bool `json:"awaits_ranges,omitzero"`
	// Relayed holds the documents that the server accepted and its own upstream refused.
	Relayed Refusals `json:"relayed,omitzero"`
	// PrecedesRefusal tells that another server has relayed a new refusal since the acknowledgement.
	PrecedesRefusal bool `json:"precedes_refusal,omitzero"`
	// EarlierEpochs lists the server's restarts since its last acknowledgement of the whole feed. It holds what it sent during them.
	EarlierEpochs []uint64 `json:"earlier_epochs,omitempty"`
	// predecessors is what EarlierEpochs becomes if the server has lost nothing that it sent.
	predecessors []uint64
	// isSettled tells that the last applied acknowledgement was settled and sent during Epoch.
	isSettled bool
}

// Refusals is a set of refused documents.
type Refusals struct {
	Listed        []replicate.Deferral `json:"listed,omitempty"`
	UnlistedCount int                  `json:"unlisted_count,omitzero"`
	// UnlistedPendingCount counts further documents, which have changed since their refusal.
	UnlistedPendingCount int `json:"unlisted_pending_count,omitzero"`
	// Path holds the epochs of the nodes that relayed the refusals.
	Path []uint64 `json:"path,omitempty"`
}

// ConvertNotice returns the refusals of m.
func ConvertNotice(m *protocol.Notice) Refusals {
	return Refusals{replicate.ConvertDeferred(m.Refused), int(min(m.UnlistedRefusalCount, maxCount)), int(min(m.UnlistedPendingCount, maxCount)), m.RelayPath}
}

// Count returns the size of the set.
func (r Refusals) Count() int { return len(r.Listed) + r.countUnlisted() }

func (r Refusals) countUnlisted() int { return r.UnlistedCount + r.UnlistedPendingCount }

// Ledger holds one record per server, least recently acknowledged first. It is immutable: each
// method that takes an event returns the ledger after it.
type Ledger []Record

// updateRecord applies change to the record of epoch, which it creates if necessary.
func (l Ledger) updateRecord(epoch uint64, change func(*Record)) Ledger {
	index := l.findRecord(epoch)
	if index < 0 {
		l, index = slices.Concat(Ledger{{Epoch: epoch, IsUnverified: true}}, l[max(0, len(l)+1-maxRecords):]), 0
	} else {
		l = slices.Clone(l)
	}
	change(&l[index])
	return l
}

func (l Ledger) findRecord(epoch uint64) int {
	return slices.IndexFunc(l, func(r Record) bool { return r.Epoch == epoch })
}

// MayBeUnmerged reports whether the newest acknowledgement may exclude the document id.
func (l Ledger) MayBeUnmerged(id string) bool {
	r := l.GetNewest()
	return r.UnmergedCount > len(r.Unmerged) || slices.ContainsFunc(r.Unmerged, func(deferral replicate.Deferral) bool { return deferral.ID == id })
}

// Servers describes the link at the time of an event.
type Servers struct {
	URLs            []string
	ConnectedEpochs []uint64
}

// AddHello takes the epoch log of the server at url, which is empty for an incoming session. A
// record passes to the server's new epoch, or to whatever server now answers at its URL.
func (l Ledger) AddHello(url string, epochs []protocol.Epoch, servers Servers) Ledger {
	current := epochs[len(epochs)-1].ID
	isInLog := func(id uint64) bool {
		return slices.ContainsFunc(epochs, func(epoch protocol.Epoch) bool { return epoch.ID == id })
	}
	isPredecessor := func(r Record) bool {
		// An epoch that still runs is in the log of a server with a copy of its disk.
		return r.Epoch != current && (isInLog(r.Epoch) && !slices.Contains(servers.ConnectedEpochs, r.Epoch) || url != "" && r.URL == url)
	}
	return slices.DeleteFunc(l.updateRecord(current, func(r *Record) {
		if index := slices.IndexFunc(l, isPredecessor); index >= 0 && l.findRecord(current) < 0 {
			*r = l[index]
			r.EarlierEpochs, r.predecessors = nil, slices.DeleteFunc(slices.Concat(r.EarlierEpochs, []uint64{r.Epoch}), func(id uint64) bool { return !isInLog(id) })
			r.Epoch, r.URL, r.IsUnverified, r.isSettled = current, url, true, false
		}
		r.URL = cmp.Or(url, r.URL)
	}), isPredecessor)
}

// ConfirmHistory follows AddHello if the server of epoch holds everything that this node has pulled from its earlier epochs.
func (l Ledger) ConfirmHistory(epoch uint64) Ledger {
	return l.updateRecord(epoch, func(r *Record) {
		if r.predecessors != nil {
			r.EarlierEpochs, r.predecessors = r.predecessors, nil
		}
	})
}

// SetHub records whether the server of epoch is a hub.
func (l Ledger) SetHub(epoch uint64, isHub bool) Ledger {
	return l.updateRecord(epoch, func(r *Record) { r.IsHub = isHub })
}

// SetForeign sets the IsForeign and ServedChannels of the server of epoch.
func (l Ledger) SetForeign(epoch uint64, isForeign bool, servedChannels []string) Ledger {
	return l.updateRecord(epoch, func(r *Record) { r.IsForeign, r.ServedChannels = isForeign, servedChannels })
}

// AddReplicas takes what an acknowledgement of the server of epoch proves.
func (l Ledger) AddReplicas(epoch uint64, replicas protocol.Replicas) Ledger {
	if index := l.findRecord(epoch); index < 0 || !l[index].IsForeign || replicas.Sequence < l[index].Confirmed.Sequence {
		return l
	}
	return l.updateRecord(epoch, func(r *Record) { r.Confirmed = replicas })
}

// AddCheckpoint takes the position from which a server subscribes.
//
// A position below the server's acknowledgement shows that it was restored, repaired or replaced.
// The same may have happened to every server that is not connected, so their records are discarded.
// So are, in any case, the records of servers that have left the link.
func (l Ledger) AddCheckpoint(epoch, position uint64, servers Servers) Ledger {
	index := l.findRecord(epoch)
	if index < 0 || !l[index].IsUnverified {
		return l
	}
	hasLostData := position < l[index].Through
	l = l.updateRecord(epoch, func(r *Record) {
		r.Through, r.IsUnverified = min(r.Through, position), false
		if hasLostData {
			r.EarlierEpochs = nil
		}
	})
	return slices.DeleteFunc(l, func(r Record) bool {
		return r.Epoch != epoch && !slices.Contains(servers.ConnectedEpochs, r.Epoch) && (hasLostData || !slices.Contains(servers.URLs, r.URL))
	})
}

func countDeferred(m *protocol.Acknowledgement) int {
	return max(len(m.Deferred), int(min(m.DeferredCount, maxCount)))
}

func (r *Record) supersedes(m *protocol.Acknowledgement) bool {
	return r.isSettled && m.Through == r.Through && countDeferred(m) >= r.UnmergedCount
}

// Supersedes tells whether the server of epoch has settled at the position of m, with no more documents unmerged.
func (l Ledger) Supersedes(epoch uint64, m *protocol.Acknowledgement) bool {
	index := l.findRecord(epoch)
	return index >= 0 && l[index].supersedes(m)
}

// AddAcknowledgement ignores one that a concurrent session has overtaken.
func (l Ledger) AddAcknowledgement(epoch uint64, m *protocol.Acknowledgement) Ledger {
	l = l.updateRecord(epoch, func(r *Record) {
		if m.Through < r.Through {
			return
		}
		unmerged, count := replicate.ConvertDeferred(m.Deferred), countDeferred(m)
		// A one-shot session may end while it transfers a document that a concurrent session has already delivered.
		if !m.Settled && r.supersedes(m) {
			return
		}
		// The list is sorted, so a truncated one says nothing of the refusals after its end.
		for _, entry := range replaceRange(r.Unmerged, m.DeferredRange) {
			isOmitted := len(m.Deferred) > 0 && entry.ID > m.Deferred[len(m.Deferred)-1].ID
			if isOmitted && !entry.IsInTransfer() && len(unmerged) < min(count, protocol.MaxDeferred) {
				unmerged = append(unmerged, entry)
			}
		}
		r.IsUnverified, r.isSettled, r.Through, r.Unmerged, r.UnmergedCount = false, m.Settled, m.Through, unmerged, count
		r.predecessors, r.PrecedesRefusal = nil, false
		if m.Settled || m.FeedComplete {
			r.EarlierEpochs = nil
		}
		r.UnlistedRefusalCount = min(r.UnlistedRefusalCount, count-len(unmerged))
		if m.Settled {
			r.UnlistedRefusalCount, r.AwaitsRanges = countUnlistedRefusals(m, unmerged), m.HasRanges
		}
	})
	index := l.findRecord(epoch)
	record := l[index]
	return append(slices.Delete(l, index, index+1), record)
}

// countUnlistedRefusals takes a settled acknowledgement, and those of its deferred documents that are known.
func countUnlistedRefusals(m *protocol.Acknowledgement, listed []replicate.Deferral) int {
	unlistedCount := countDeferred(m) - len(listed)
	pendingCount := len(listed) - len(slices.DeleteFunc(slices.Clone(listed), replicate.Deferral.IsPending))
	switch {
	case m.PendingCount != nil:
		return max(0, unlistedCount-max(0, int(min(*m.PendingCount, maxCount))-pendingCount))
	case pendingCount > 0: // A pause or a full disk defers many documents, and refuses none.
		return 0
	}
	return unlistedCount
}

// replaceRange returns the sorted entries with those from the first ID of current to its last replaced by current.
func replaceRange(entries []replicate.Deferral, current []protocol.Deferral) []replicate.Deferral {
	if len(current) == 0 {
		return entries
	}
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry replicate.Deferral) bool {
		return current[0].ID <= entry.ID && entry.ID <= current[len(current)-1].ID
	})
	index, _ := slices.BinarySearchFunc(entries, current[0].ID, func(entry replicate.Deferral, id string) int { return cmp.Compare(entry.ID, id) })
	return slices.Insert(entries, index, replicate.ConvertDeferred(current)...)
}

// AddRelayedRefusals replaces the refusals that the server has reported of its own upstream.
func (l Ledger) AddRelayedRefusals(epoch uint64, refusals Refusals) Ledger {
	knownIDs := map[string]bool{}
	l = l.updateRecord(epoch, func(r *Record) {
		for _, entry := range r.Relayed.Listed {
			knownIDs[entry.ID] = true
		}
		r.Relayed = refusals
	})
	// A hub that has acknowledged such a document may have been restored since.
	if slices.ContainsFunc(refusals.Listed, func(entry replicate.Deferral) bool { return !knownIDs[entry.ID] }) {
		for index := range l {
			l[index].PrecedesRefusal = l[index].Epoch != epoch
		}
	}
	return l
}

// AddDiscards makes the documents pending that the pull has deferred because a depot has discarded them.
func (l Ledger) AddDiscards(deferred []replicate.Deferral) Ledger {
	var discarded []replicate.Deferral
	for _, entry := range deferred {
		if entry.Code == protocol.ReasonDiscardedUpstream {
			discarded = append(discarded, replicate.NewNoticeEntry(entry.ID, protocol.ReasonUnverified))
		}
	}
	l = slices.Clone(l)
	for index := range l {
		if r := &l[index]; !r.IsHub && len(discarded) > 0 {
			r.Relayed.Listed = slices.Concat(r.Relayed.Listed, discarded)
		}
	}
	return l
}

// ReplaceRelayedRefusals sets the relayed refusals of every record.
func (l Ledger) ReplaceRelayedRefusals(refusals Refusals) Ledger {
	l = slices.Clone(l)
	for index := range l {
		l[index].Relayed = refusals
	}
	return l
}

// GetNewest returns the record that covers the most of the feed, or the zero Record. A hub that
// covers as much makes the refusals that another server has relayed obsolete, and also those for
// content that this node has left upstream, if the hub has merged everything. Any server that has
// makes the record of a full one obsolete.
func (l Ledger) GetNewest() (newest Record) {
	for _, r := range l {
		lacksContent := slices.ContainsFunc(r.Unmerged, replicate.Deferral.LacksContent)
		isFull := slices.ContainsFunc(r.Unmerged, replicate.Deferral.NeedsSpace)
		isObsolete := slices.ContainsFunc(l, func(other Record) bool {
			if isFull && other.Through >= r.Through && other.UnmergedCount+other.Relayed.Count() == 0 {
				return true
			}
			return other.IsHub && other.Relayed.Count() == 0 && other.Through >= r.Through &&
				(r.Relayed.Count() > 0 && !other.PrecedesRefusal || lacksContent && other.UnmergedCount == 0)
		})
		if r.Through >= newest.Through && !isObsolete {
			newest = r
		}
	}
	return newest
}
