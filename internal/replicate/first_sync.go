package replicate

import (
	"cmp"
	"slices"
)

const (
	// newestFirstCount documents lead the first sync of a tablet, so that its user can start working.
	newestFirstCount = 300
	// maxFirstSyncPages bounds the feed entries that are held in memory to find them.
	maxFirstSyncPages = 16
)

// startsFirstSync tells that the next page is the first that an empty tablet gets.
func (f *feedScanner) startsFirstSync() bool {
	return f.isPushing && !f.isResumed && f.pages.sentPageCount == 0 && f.servesEmptyTablet()
}

// servesEmptyTablet tells that the client is a tablet that had no document when the session began.
func (s *session) servesEmptyTablet() bool {
	return !s.isClient && s.peer.Role == tabletRole && s.peer.DocumentCount == 0
}

// moveNewestForward puts the live documents that changed last ahead of the others, newest first. The checkpoint stays below
// every unsent entry. The first entry keeps its index, so that an interrupted sync has a position from which to push.
func moveNewestForward(entries []pageEntry) {
	if len(entries) <= newestFirstCount {
		return
	}
	rest := entries[1:]
	var sequences []uint64
	for index := range rest {
		if rest[index].isPushed && !rest[index].Deleted {
			sequences = append(sequences, rest[index].Sequence)
		}
	}
	if len(sequences) == 0 {
		return
	}
	slices.Sort(sequences)
	minSequence := sequences[max(0, len(sequences)-newestFirstCount)]
	newest := moveToFront(rest, func(entry *pageEntry) bool { return entry.isPushed && !entry.Deleted && entry.Sequence >= minSequence })
	slices.SortFunc(newest, func(a, b pageEntry) int { return cmp.Compare(b.Sequence, a.Sequence) })
}

// moveToFront returns the few entries that isSelected accepts, in any order. The others follow them in their order.
func moveToFront(entries []pageEntry, isSelected func(*pageEntry) bool) []pageEntry {
	var selected []pageEntry
	end := len(entries)
	for index := end - 1; index >= 0; index-- {
		if entry := &entries[index]; isSelected(entry) {
			selected = append(selected, *entry)
		} else {
			end--
			entries[end] = *entry
		}
	}
	return entries[:copy(entries, selected)]
}
