package store

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// A listing reads grantPageLength entries of the granted channels for as many pointers that it skips.
	grantPageLength = 1024
	// maxGrantCandidates bounds the entries that a grantSearch keeps between pages.
	maxGrantCandidates = 4 * grantPageLength
)

// ListDocuments visits the readable live documents in id order, until visit returns false.
// The listing is not a snapshot, and Entry.Origin is not set.
//
// The pointers are in id order but include unreadable documents, and the channel index is in sequence
// order. Under a channel grant both are read alternately, so the cost follows the cheaper of the two.
func (h *Handle) ListDocuments(ids IDRange, visit func(Entry) bool) error {
	if err := h.CheckListing(); err != nil {
		return err
	}
	l := listing{handle: h, ids: ids, visit: visit}
	for {
		search, err := l.scanPointers()
		if search == nil || err != nil {
			return err
		}
		for _, entry := range search.candidates {
			if !l.isRemaining(entry.ID) {
				continue
			}
			l.lastID = entry.ID
			if !visit(entry) {
				return nil
			}
		}
		if len(search.candidates) < maxGrantCandidates {
			return nil
		}
	}
}

type listing struct {
	handle *Handle
	ids    IDRange
	visit  func(Entry) bool
	// lastID is the last id that was visited or skipped, or empty.
	lastID string
}

// isRemaining reports whether id is in the range and follows lastID.
func (l *listing) isRemaining(id string) bool {
	return l.ids.contains(id) && (l.lastID == "" || l.ids.compare(l.lastID, id) < 0)
}

// scanPointers continues the listing. It returns nil at its end, or a search that was complete earlier.
func (l *listing) scanPointers() (completed *grantSearch, err error) {
	h, ids := l.handle, l.ids
	if l.lastID != "" {
		ids.Start = new(l.lastID)
	}
	search, skippedCount := grantSearch{handle: h, ids: ids}, 0
	err = h.database.scanPaged(ids.toKeyRange(h.database.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		entry := Entry{ID: string(key[layout.KeyPrefixLength:])}
		pointer, err := layout.DecodePointer(value)
		if err != nil || entry.ID == l.lastID {
			return err
		}
		l.lastID = entry.ID
		isReadable := h.canRead(&pointer)
		if isReadable && h.read != nil {
			// The same check as in Scan, so that both sources refuse a document that may be damaged.
			if err := h.checkCurrent(entry.ID, pointer.Sequence); err != nil {
				return err
			}
		}
		if isReadable && pointer.Flags&(layout.FlagDeleted|layout.FlagHidden) == 0 {
			if err = fillEntry(&entry, &pointer, true); err == nil && !l.visit(entry) {
				return kv.ErrStopIteration
			}
			return err
		}
		skippedCount++
		if h.read == nil || skippedCount%grantPageLength != 0 {
			return nil
		}
		isComplete, err := search.readPage()
		if isComplete {
			completed = &search
			return kv.ErrStopIteration
		}
		return err
	})
	return completed, err
}

// A grantSearch finds the first maxGrantCandidates live documents of ids in the granted channels.
// A document that changes meanwhile moves to a later page, so none is missed.
type grantSearch struct {
	handle     *Handle
	ids        IDRange
	cursor     Cursor
	candidates []Entry // in the order of ids
}

func (s *grantSearch) readPage() (isComplete bool, err error) {
	page, err := s.handle.Scan(ScanOptions{Cursors: []Cursor{s.cursor}, Limit: grantPageLength})
	if err != nil {
		return false, err
	}
	s.cursor.After = page.Through
	for _, entry := range page.Entries {
		entry.Origin = 0
		if !entry.Deleted && !entry.Departed && s.ids.contains(entry.ID) {
			s.candidates = append(s.candidates, entry)
		}
	}
	if page.Complete || len(s.candidates) >= 2*maxGrantCandidates {
		s.trimCandidates()
	}
	return page.Complete, nil
}

// trimCandidates keeps the latest entry of each of the first ids. If it drops an id, it ends the range before it.
func (s *grantSearch) trimCandidates() {
	slices.SortFunc(s.candidates, func(a, b Entry) int { return cmp.Or(s.ids.compare(a.ID, b.ID), cmp.Compare(b.Sequence, a.Sequence)) })
	s.candidates = slices.CompactFunc(s.candidates, func(a, b Entry) bool { return a.ID == b.ID })
	if len(s.candidates) > maxGrantCandidates {
		s.ids.End, s.ids.ExclusiveEnd = new(s.candidates[maxGrantCandidates].ID), true
		s.candidates = s.candidates[:maxGrantCandidates]
	}
}

// compare orders ids in the direction of r.
func (r IDRange) compare(a, b string) int {
	if r.Descending {
		return strings.Compare(b, a)
	}
	return strings.Compare(a, b)
}

func (r IDRange) contains(id string) bool {
	return (r.Start == nil || r.compare(*r.Start, id) <= 0) && (r.End == nil || r.compare(id, *r.End) < 0 || id == *r.End && !r.ExclusiveEnd)
}

// toKeyRange returns the keys that consist of prefix and an id in r.
func (r IDRange) toKeyRange(prefix []byte) kv.Range {
	bounds := kv.NewPrefixRange(prefix)
	bounds.Descending = r.Descending
	low, high, excludeLow, excludeHigh := r.Start, r.End, false, r.ExclusiveEnd
	if r.Descending {
		low, high, excludeLow, excludeHigh = r.End, r.Start, r.ExclusiveEnd, false
	}
	if low != nil {
		bounds.Lower = append(bytes.Clone(prefix), *low...)
		if excludeLow {
			bounds.Lower = kv.ComputeSuccessor(bounds.Lower)
		}
	}
	if high != nil {
		bounds.Upper = append(bytes.Clone(prefix), *high...)
		if !excludeHigh {
			bounds.Upper = kv.ComputeSuccessor(bounds.Upper)
		}
	}
	return bounds
}
