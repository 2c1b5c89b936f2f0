package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Scan returns the latest change of each document that changed after the cursors, in sequence
// order, from one durable snapshot. It holds nothing between calls, and waits only for commits that
// changed the scanned channels.
func (h *Handle) Scan(options ScanOptions) (Page, error) {
	cursors, channels, err := h.expandCursors(options.Cursors)
	if err != nil {
		return Page{}, err
	}
	s := feedScan{handle: h, space: h.database.space, options: options, channels: channels}

	d := h.database
	if err := d.acquire(); err != nil {
		return Page{}, err
	}
	defer d.engine.Release()
	iterator, highWatermark, err := d.openFeedIterator()
	if err != nil {
		return Page{}, err
	}
	lastChange := d.feed.findLastChange(s.channels)
	for index := 0; index < len(cursors) && err == nil; index++ {
		if d.feed.mayHaveChanged(cursors[index]) {
			err = s.addCursor(iterator, cursors[index])
		}
	}
	iterator.Close()
	s.mergePending()
	if err == nil {
		// Wait for every change of the channels, not just for the returned entries: an update that is not yet
		// durable hides the document's previous entry, which the caller would skip permanently after a power loss.
		err = d.waitForSequence(min(highWatermark, lastChange))
		// The rest of the snapshot changed only other channels.
		highWatermark = min(highWatermark, d.DurableSequence())
	}
	if err == nil {
		err = h.checkStaleEntries(s.entries)
	}
	if err != nil {
		return Page{}, err
	}

	page := Page{Entries: s.entries, HighWatermark: highWatermark, Complete: !s.isFull()}
	if !page.Complete {
		page.Entries = page.Entries[:options.Limit]
		page.Through = page.Entries[options.Limit-1].Sequence
	} else if !options.Descending {
		page.Through = highWatermark
	}
	page.Entries = h.omitOtherShards(page.Entries)
	return page, nil
}

// openFeedIterator returns a snapshot and the last sequence in it.
func (d *Database) openFeedIterator() (*kv.Iterator, uint64, error) {
	highWatermark := d.feed.appliedSequence.Load()
	iterator, err := d.engine.NewIterator()
	if err != nil {
		return nil, 0, err
	}
	if d.feed.startedSequence.Load() == highWatermark {
		return iterator, highWatermark, nil
	}
	// A commit ran concurrently, and only the snapshot can tell whether it is included.
	value, err := iterator.SeekValue(d.space.AppendPrefix(nil, layout.KindCounters))
	var stored layout.Counters
	if err == nil && value != nil {
		stored, err = layout.DecodeCounters(value)
	}
	if err != nil {
		iterator.Close()
		return nil, 0, err
	}
	return iterator, stored.Sequence, nil
}

// A feedScan merges channels one at a time. It keeps the first Limit+1 entries, and
// reads each further channel only as far as the last of them.
type feedScan struct {
	handle   *Handle
	space    layout.Keyspace
	options  ScanOptions
	channels layout.ChannelSet
	entries  []Entry
	// pending collects channels until they exceed Limit, so that many short ones do not each copy entries.
	pending []Entry
	ids     stringArena
}

func (s *feedScan) isFull() bool { return s.options.Limit > 0 && len(s.entries) > s.options.Limit }

// readChannels returns the channels of the document id in the snapshot of feed.
func (s *feedScan) readChannels(feed *kv.Iterator, id []byte) (layout.ChannelList, error) {
	iterator, err := feed.Clone()
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	value, err := iterator.SeekValue(s.space.AppendKey(nil, layout.KindPointer, string(id)))
	if err != nil {
		return nil, err
	}
	pointer, err := layout.DecodePointer(value)
	return slices.Clone(pointer.Channels), err
}

func (s *feedScan) addCursor(iterator *kv.Iterator, cursor Cursor) error {
	after, before := min(cursor.After, math.MaxUint64-1), uint64(math.MaxUint64)
	if s.options.Descending && s.options.Before != 0 {
		before = s.options.Before
	}
	if s.isFull() {
		if last := s.entries[len(s.entries)-1].Sequence; s.options.Descending {
			after = max(after, last)
		} else {
			before = last
		}
	}
	bounds := kv.Range{
		Lower:      s.space.AppendChannelKey(nil, []byte(cursor.Channel), after+1),
		Upper:      s.space.AppendChannelKey(nil, []byte(cursor.Channel), before),
		Descending: s.options.Descending,
	}
	found, startIndex := s.pending, len(s.pending)
	err := iterator.Scan(bounds, func(key, value []byte) error {
		h, id, origin, err := layout.DecodeEntry(key, value)
		if err == nil && h.Flags&layout.FlagDeparted != 0 && len(h.Channels) == 0 && len(s.channels) > 1 {
			h.Channels, err = s.readChannels(iterator, id)
		}
		if err != nil {
			return err
		}
		if !h.IsVisible() && s.handle.isRemoved(&h) && IsPendingRecordID(string(id)) {
			return nil
		}
		if h.Flags&layout.FlagDeparted != 0 && s.channels.MeetsCurrentChannels(h.Channels) {
			h.Flags &^= layout.FlagDeparted
		}
		if h.Flags&layout.FlagDeparted != 0 && h.Sequence <= s.handle.omitsRemovalsThrough {
			return nil
		}
		if len(found) == cap(found) {
			count := max(16, 3*len(found))
			if s.options.Limit > 0 {
				count = min(count, startIndex+s.options.Limit-len(found)) + 1
			}
			found = slices.Grow(found, count)
		}
		found = append(found, Entry{ID: s.ids.add(id), Origin: origin})
		if err := fillEntry(&found[len(found)-1], &h, !s.options.SyncOnly); err != nil {
			return err
		}
		entry := &found[len(found)-1]
		entry.Digest = s.handle.convertDigest(h.Digest, h.RoutingDigest)
		entry.Dropped, entry.IsRemovedBySingleCopy = s.handle.isRemoved(&h), s.handle.database.isRemovedBySingleCopy(entry.ID, &h)
		if s.options.Limit > 0 && len(found)-startIndex > s.options.Limit {
			return kv.ErrStopIteration
		}
		return nil
	})
	s.pending = found
	if s.options.Limit > 0 && len(found) > s.options.Limit {
		s.mergePending()
	}
	return err
}

func (s *feedScan) mergePending() {
	slices.SortFunc(s.pending, func(a, b Entry) int {
		if s.options.Descending {
			return cmp.Compare(b.Sequence, a.Sequence)
		}
		return cmp.Compare(a.Sequence, b.Sequence)
	})
	found := slices.CompactFunc(s.pending, func(a, b Entry) bool { return a.Sequence == b.Sequence })
	s.entries, s.pending = mergeEntries(s.entries, found, s.options.Descending), nil
	if s.isFull() {
		s.entries = s.entries[:s.options.Limit+1]
	}
}

// mergeEntries merges two ordered lists. Entries with equal sequences are the same change.
func mergeEntries(first, second []Entry, descending bool) []Entry {
	if len(first) == 0 {
		return second
	}
	if len(second) == 0 {
		return first
	}
	merged := make([]Entry, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		switch {
		case first[0].Sequence == second[0].Sequence:
			second = second[1:]
		case (first[0].Sequence < second[0].Sequence) != descending:
			merged, first = append(merged, first[0]), first[1:]
		default:
			merged, second = append(merged, second[0]), second[1:]
		}
	}
	return append(append(merged, first...), second...)
}

// A stringArena copies many short strings into few allocations.
type stringArena struct{ block strings.Builder }

func (a *stringArena) add(text []byte) string {
	if a.block.Cap()-a.block.Len() < len(text) {
		size := max(len(text), min(4096, 128+2*a.block.Cap()))
		a.block.Reset()
		a.block.Grow(size)
	}
	start := a.block.Len()
	a.block.Write(text)
	return a.block.String()[start:]
}

// ListConflicts returns up to limit documents above afterID, in id order, that have several live
// leaves and channel in their current channel set. The empty channel is everything readable, and a limit of zero is unlimited.
func (h *Handle) ListConflicts(channel, afterID string, limit int) ([]Entry, error) {
	if err := h.CheckListing(); err != nil {
		return nil, err
	}
	channels, err := h.expandChannel(channel)
	if err != nil {
		return nil, err
	}
	var ids []string
	var entries []Entry
	d := h.database
	err = d.read(func(r *reader) error {
		// The scan and the pointers share a snapshot, so a page is short only at the end.
		for _, name := range channels {
			prefix := d.space.AppendScopedKey(nil, layout.KindConflict, name, "")
			bounds := kv.NewPrefixRange(prefix)
			bounds.Lower = kv.ComputeSuccessor(d.space.AppendScopedKey(nil, layout.KindConflict, name, afterID))
			end := len(ids) + limit
			if err := r.scan(bounds, func(key, _ []byte) error {
				if ids = append(ids, string(key[len(prefix):])); len(ids) == end {
					return kv.ErrStopIteration
				}
				return nil
			}); err != nil {
				return err
			}
			slices.Sort(ids)
			ids = slices.Compact(ids)
			if limit > 0 {
				ids = ids[:min(limit, len(ids))]
			}
		}
		entries = make([]Entry, len(ids))
		for index, id := range ids {
			pointer, err := r.readHeader(id)
			if err == nil {
				entries[index].ID = id
				err = fillEntry(&entries[index], &pointer, true)
			}
			if err != nil {
				return err
			}
		}
		return d.WaitUntilDurable()
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// fillEntry sets every field of entry except ID and Origin from h.
func fillEntry(entry *Entry, h *layout.Header, decodeWinner bool) error {
	entry.Sequence, entry.Digest, entry.LocalityKey = h.Sequence, h.Digest, uint64(h.LocalityKey)
	entry.LeafCount = int(h.LeafCount)
	entry.Deleted = h.Flags&layout.FlagDeleted != 0
	entry.Departed = h.Flags&(layout.FlagDeparted|layout.FlagEvicted|layout.FlagHidden) != 0
	entry.Dropped = !h.IsVisible()
	if entry.Dropped {
		return nil
	}
	entry.WinnerGeneration, _ = binary.Uvarint(h.Winner) // An encoded revision id starts with its generation.
	if !decodeWinner {
		return nil
	}
	var err error
	if entry.Winner, _, err = revtree.DecodeRevisionID(h.Winner); err != nil {
		return fmt.Errorf("%w: winner at sequence %d: %w", ErrCorruption, h.Sequence, err)
	}
	return nil
}
