package replicate

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/notify"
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

// computeFeedStage returns the stage of the pull from which this client scans its feed. Until then it
// pushes only offline edits, which move no checkpoint, so a resumed session waits only for a hint, and only a few in a row do.
func (s *sender) computeFeedStage() pullStage {
	const maxWaitCount = 3
	mayWait := !s.isResumed
	if s.isClient && s.isResumed && s.hasHint {
		s.server.hintWaitCount++
		mayWait = s.server.hintWaitCount <= maxWaitCount
		if s.server.hintWaitCount > 1 {
			s.editStage = conflictsMerged // The previous session has pushed the same edits.
		}
	} else if s.server != nil {
		s.server.hintWaitCount = 0
	}
	switch {
	case !s.isClient || !s.local.Receives || s.local.Peer || !mayWait || s.edits.isPartial:
		return 0
	case s.hasHint || !hasPosition(s.cursors) && s.local.DocumentCount > 0:
		return feedPulled // The pull shows what the server holds.
	case len(s.edits.entries) > 0 && s.push != nil:
		return conflictsMerged
	}
	return 0
}

// followPull queues the offline edits that the stage of the pull admits, and starts the feed once it may.
func (s *sender) followPull(ctx context.Context) error {
	stage := s.pullStage.Load()
	if s.feedStage == 0 || s.hasUnsentPage() || !s.isPageWindowOpen() {
		return nil
	}
	// A feed that is only offered would take a round trip more for the edits.
	if editStage := min(stage, conflictsMerged); editStage > s.editStage && (stage < s.feedStage || !s.isPushing) {
		s.editStage = editStage
		if err := s.queueOfflineEdits(ctx, editStage); err != nil || s.unsentPage != nil {
			return err
		}
	}
	if stage >= s.feedStage {
		if s.feedStage == feedPulled {
			s.addKnownDigests(s.peerDigests)
		}
		s.feedStage = 0
	}
	return nil
}

// queueOfflineEdits sets unsentPage if stage admits edits that are not sent yet.
func (s *sender) queueOfflineEdits(ctx context.Context, stage pullStage) error {
	edits := s.edits
	if stage == conflictsMerged && len(s.conflicts) > 0 {
		var err error
		if edits, err = s.listOfflineEdits(ctx); err != nil {
			return err
		}
	}
	page, digests := &outgoingPage{highWatermark: edits.highWatermark, isPushed: s.push != nil}, make(map[string]uint64)
	if page.isPushed {
		page.base = max(s.push.Base, s.options.UploadedSequence)
	}
	for _, entry := range edits.entries {
		if s.knownDigests[entry.ID] != uint64(entry.Digest) && (stage >= conflictsMerged || !s.conflicts.contains(entry.ID)) {
			digests[entry.ID] = uint64(entry.Digest)
			page.entries = append(page.entries, pageEntry{Entry: entry, digest: uint64(entry.Digest), isPushed: true})
		}
	}
	if len(page.entries) > 0 {
		s.addKnownDigests(digests)
		s.unsentPage = page
	}
	return nil
}

func (r *receiver) raisePullStage(stage pullStage) {
	if r.pullStage.Load() < stage {
		r.pullStage.Store(stage)
		notify.Send(r.senderWake)
	}
}

// finishPull passes peerDigests to the sender.
func (r *receiver) finishPull() {
	r.recordsDigests = false
	r.raisePullStage(feedPulled)
}
