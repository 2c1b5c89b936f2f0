package replicate

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A server no longer has the body that an offline edit replaced if it has changed the document too.
// The client therefore names its offline edits in advance. The server sends those that it has changed
// first, with proof that they conflict. The client pushes the others meanwhile, and each conflict once
// it has merged the server's side, against which it can then compute a delta.

// offlineEdits lists the local edits that no upstream has acknowledged.
type offlineEdits struct {
	entries []store.Entry
	// isPartial tells that there may be more than entries.
	isPartial bool
	// highWatermark is the last sequence number that the list could include.
	highWatermark uint64
}

// IsLocalEdit tells whether the entry's state was produced on this node, so that no peer is
// known to hold it.
func IsLocalEdit(entry *store.Entry) bool { return entry.Origin == 0 && !entry.Dropped }

func (s *session) listOfflineEdits(ctx context.Context) (edits offlineEdits, _ error) {
	const maxPageCount = 16
	cursors := []store.Cursor{{After: s.options.UploadedSequence}}
	for range maxPageCount {
		page, err := s.scanPage(ctx, s.options.Handle, cursors)
		if err != nil {
			return edits, err
		}
		edits.entries = append(edits.entries, slices.DeleteFunc(page.Entries, func(entry store.Entry) bool { return !IsLocalEdit(&entry) })...)
		edits.highWatermark, edits.isPartial = page.HighWatermark, !page.Complete || len(edits.entries) > protocol.MaxEdits
		if page.Complete || len(edits.entries) > protocol.MaxEdits {
			break
		}
	}
	edits.entries = edits.entries[:min(len(edits.entries), protocol.MaxEdits)]
	return edits, nil
}

func (e *offlineEdits) listHashes() (hashes idHashes) {
	for i := range e.entries {
		hashes = append(hashes, hashID(e.entries[i].ID))
	}
	slices.Sort(hashes)
	return hashes
}

// idHashes is an ascending list of results of hashID. A false match costs bytes, never correctness.
type idHashes []uint64

func hashID(id string) uint64 { return xxh3.HashString(id) >> 32 }

func (h idHashes) contains(id string) bool {
	if len(h) == 0 {
		return false
	}
	_, found := slices.BinarySearch(h, hashID(id))
	return found
}

// pullStage is how far a client's pull has come. Its push depends on that.
type pullStage = int32

const (
	// pullStarted: the first segment is merged, and session.conflicts is set.
	pullStarted pullStage = iota + 1
	conflictsMerged
	// feedPulled: the peer's feed is merged to its end, and session.peerDigests belongs to the sender.
	feedPulled
)

func (s *session) raisePullStage(stage pullStage) {
	if s.pullStage.Load() < stage {
		s.pullStage.Store(stage)
		s.senderWake.Wake()
	}
}
