package couchclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

// pusher copies from the local database to the remote one.
type pusher struct {
	local  *store.Handle
	remote *remoteDatabase
	// channels, documentIDs and selector are nil if unused.
	channels     []string
	documentIDs  map[string]bool
	selector     *selector.Selector
	transfers    *semaphore.Weighted
	writeBarrier barrierWriter
	quorumMark   *quorumMark
	checkpointID string
	// resendThrough is the sequence of quorumMark when the session began. A missed quorum ends the session.
	resendThrough uint64
}

func newPusher(options *Options, remote *remoteDatabase, checkpointID string, writeBarrier barrierWriter) (*pusher, error) {
	p := &pusher{local: options.Local, remote: remote, transfers: semaphore.NewWeighted(maxTransferCount), writeBarrier: writeBarrier, checkpointID: checkpointID}
	p.quorumMark = &quorumMark{local: options.Local, localID: checkpointID + "-quorum"}
	var err error
	if p.resendThrough, err = p.quorumMark.readSequence(); err != nil {
		return nil, err
	}
	if len(options.Channels) > 0 {
		p.channels = options.Channels
	}
	if options.DocumentIDs != nil {
		p.documentIDs = make(map[string]bool, len(options.DocumentIDs))
		for _, id := range options.DocumentIDs {
			p.documentIDs[id] = true
		}
	}
	if len(options.Selector) > 0 {
		if p.selector, err = selector.Parse(options.Selector); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
		}
	}
	return p, nil
}

func (p *pusher) readPage(ctx context.Context, start cursor, wait bool) (page, error) {
	after, err := strconv.ParseUint(start.Sequence, 10, 64)
	if err != nil {
		return page{}, fmt.Errorf("checkpoint has an invalid local sequence: %w", err)
	}
	options := store.ScanOptions{Limit: pageLength, Cursors: []store.Cursor{{After: after}}}
	if p.channels != nil {
		options.Cursors = nil
		for _, channel := range p.channels {
			options.Cursors = append(options.Cursors, store.Cursor{Channel: channel, After: after})
		}
	}
	watcher := p.local.Database().Watch(p.channels)
	defer watcher.Close()
	for {
		scanned, err := p.local.Scan(options)
		if err != nil {
			return page{}, err
		}
		if !wait || len(scanned.Entries) > 0 || !scanned.Complete {
			result := page{end: newCursor(strconv.FormatUint(scanned.Through, 10)), last: scanned.Complete}
			for _, entry := range scanned.Entries {
				if entry.Departed || (p.documentIDs != nil && !p.documentIDs[entry.ID]) {
					continue
				}
				result.changes = append(result.changes, change{id: entry.ID, needsResend: entry.Sequence <= p.resendThrough})
				if entry.LeafCount == 1 {
					result.changes[len(result.changes)-1].revisions = []string{entry.Winner.String()}
				}
			}
			return result, nil
		}
		select {
		case <-watcher.C:
		case <-ctx.Done():
			return page{}, ctx.Err()
		}
	}
}

// outgoingRevision is a leaf, with its body, that the target lacks.
type outgoingRevision struct {
	id   string
	leaf revtree.Leaf
	path []revtree.RevisionID
	// sharedAncestor is an ancestor that is a leaf on the target, or "".
	sharedAncestor string
	// liveLeafCount counts, for a tombstone, the live leaves of the document that the target has or is sent.
	liveLeafCount int
	// unpin releases the attachments, which must outlast the revision if it is superseded before it is sent.
	unpin func()
}

// copyPage sends again what a rollback between two barriers has lost. A revision that is still
// unconfirmed is a failure, which does not stall the others: the target may hide or drop it.
func (p *pusher) copyPage(ctx context.Context, source page, result *pageResult) error {
	const maxAttemptCount = 2
	unconfirmed, err := p.listLeaves(source, result)
	for attempt := 0; attempt < maxAttemptCount && err == nil && len(unconfirmed) > 0; attempt++ {
		var expected map[string][]string
		if expected, err = p.sendMissingRevisions(ctx, source, unconfirmed, result); err == nil {
			unconfirmed, err = p.findUnconfirmedRevisions(ctx, expected)
		}
	}
	if errors.Is(err, errQuorumMissed) {
		err = errors.Join(err, p.quorumMark.markCurrentSequence())
	}
	if err != nil {
		return err
	}
	for id, revisions := range unconfirmed {
		result.addFailure(id, revisions[0], errors.New("the target accepted the revision but reports it as missing; the credential may lack a read grant"))
	}
	return nil
}

// sendMissingRevisions returns what the target then holds, by its own answers.
func (p *pusher) sendMissingRevisions(ctx context.Context, source page, offered map[string][]string, result *pageResult) (expected map[string][]string, err error) {
	differences, err := p.remote.diffRevisions(ctx, offered)
	if err != nil {
		return nil, err
	}
	for _, entry := range source.changes {
		if entry.needsResend && offered[entry.id] != nil {
			differences[entry.id] = revisionsDifference{Missing: offered[entry.id]}
		}
	}
	expected = maps.Clone(offered)
	var batch []*outgoingRevision
	var unpins []func()
	defer func() {
		for _, unpin := range unpins {
			unpin()
		}
	}()
	batchBytes := 0
	for id, difference := range differences {
		if offered[id] == nil {
			return nil, fmt.Errorf("_revs_diff of %s names document %q, which was not offered", p.remote.url, id)
		}
		present := make(map[string]bool, len(offered[id]))
		for _, revision := range offered[id] {
			present[revision] = true
		}
		for _, revision := range difference.Missing {
			delete(present, revision)
		}
		expected[id] = slices.Collect(maps.Keys(present))
		// A wide document can span several batches.
		for complete := false; !complete; {
			complete, err = p.readRevisions(ctx, id, present, difference.PossibleAncestors, func(revision *outgoingRevision) bool {
				batch, expected[id] = append(batch, revision), append(expected[id], revision.leaf.ID.String())
				unpins = append(unpins, revision.unpin)
				batchBytes += len(revision.leaf.Body) + len(revision.path)*bytesPerPathEntry
				return batchBytes < maxBatchBytes
			})
			if err = result.recordRefusal(id, "", err); err != nil {
				return nil, err
			}
			if batchBytes >= maxBatchBytes {
				if err := p.sendRevisions(ctx, batch, result); err != nil {
					return nil, err
				}
				batch, batchBytes = nil, 0
			}
		}
	}
	if err := p.sendRevisions(ctx, batch, result); err != nil {
		return nil, err
	}
	for _, failure := range result.failures {
		delete(expected, failure.ID) // the next session offers all its leaves again
	}
	return expected, nil
}

// findUnconfirmedRevisions returns those of the expected revisions that the target lacks after a barrier.
func (p *pusher) findUnconfirmedRevisions(ctx context.Context, expected map[string][]string) (map[string][]string, error) {
	unconfirmed := map[string][]string{}
	maps.DeleteFunc(expected, func(_ string, revisions []string) bool { return len(revisions) == 0 })
	if len(expected) == 0 {
		return unconfirmed, nil
	}
	if err := cmp.Or(p.writeBarrier(ctx), p.probeQuorum(ctx)); err != nil {
		return nil, err
	}
	differences, err := p.remote.diffRevisions(ctx, expected)
	if err != nil {
		return nil, err
	}
	for id, difference := range differences {
		if len(difference.Missing) > 0 && !difference.isRefused {
			unconfirmed[id] = difference.Missing
		}
	}
	return unconfirmed, nil
}

// probeQuorum fails if a shard of the target lacks its write quorum.
func (p *pusher) probeQuorum(ctx context.Context) error {
	paths, err := p.remote.listQuorumProbes(ctx, p.checkpointID)
	for index := 0; index < len(paths) && err == nil; index++ {
		err = p.remote.exchangeJSON(ctx, request{method: http.MethodPut, path: paths[index], needsQuorum: true}, struct{}{}, &struct{}{})
	}
	return err
}

// bytesPerPathEntry is the size of one hash in _revisions.
const bytesPerPathEntry = 35

// listLeaves returns the _revs_diff request for a page. It reads only the documents whose leaves
// the feed does not name.
func (p *pusher) listLeaves(source page, result *pageResult) (map[string][]string, error) {
	offered := make(map[string][]string, len(source.changes))
	for _, entry := range source.changes {
		if entry.revisions != nil && !source.retry {
			offered[entry.id] = entry.revisions
			continue
		}
		err := p.viewDocument(entry.id, func(stored *store.Document) error {
			offered[entry.id] = nil
			for _, leaf := range stored.State.Leaves() {
				offered[entry.id] = append(offered[entry.id], leaf.ID.String())
			}
			return nil
		})
		if err = result.recordRefusal(entry.id, "", err); err != nil {
			return nil, err
		}
	}
	return offered, nil
}

// readRevisions visits each current leaf that is not in present and passes the selector, and adds
// it to present. A leaf that replaced an offered one is thus sent instead. complete is false
// if visit stopped the iteration. It omits the tombstones of a live document if the target would get no live leaf.
func (p *pusher) readRevisions(ctx context.Context, id string, present map[string]bool, targetLeaves []string, visit func(*outgoingRevision) (more bool)) (complete bool, err error) {
	complete = true
	err = p.viewDocument(id, func(stored *store.Document) error {
		// The document may have left the channels since the feed listed it.
		if p.channels != nil && !slices.ContainsFunc(stored.State.CurrentChannels(), func(channel string) bool { return slices.Contains(p.channels, channel) }) {
			return nil
		}
		liveLeafCount := 0
		for _, leaf := range stored.State.Leaves() { // the live ones first
			name := leaf.ID.String()
			if present[name] {
				if !leaf.Deleted {
					liveLeafCount++
				}
				continue
			} else if leaf.Deleted && liveLeafCount == 0 && stored.State.LiveLeafCount() > 0 {
				break
			}
			leaf, err := stored.LoadLeaf(leaf)
			if err != nil {
				return err
			}
			if p.selector != nil {
				if isMatch, err := stored.MatchSelector(ctx, p.selector, []*revtree.Leaf{leaf}); err != nil {
					return err
				} else if !isMatch {
					continue
				}
			}
			if present[name] = true; !leaf.Deleted {
				liveLeafCount++
			}
			revision := &outgoingRevision{id: id, liveLeafCount: liveLeafCount, path: stored.BuildPath(leaf.ID), unpin: stored.PinAttachments(leaf), leaf: revtree.Leaf{
				ID: leaf.ID, Deleted: leaf.Deleted, Body: slices.Clone(leaf.Body), Attachments: slices.Clone(leaf.Attachments),
			}}
			if len(leaf.Attachments) > 0 {
				revision.sharedAncestor = findSharedAncestor(revision.path, targetLeaves)
			}
			if complete = visit(revision); !complete {
				break
			}
		}
		return nil
	})
	return complete, err
}

func findSharedAncestor(path []revtree.RevisionID, targetLeaves []string) string {
	for _, text := range targetLeaves {
		if revision, err := revtree.ParseRevisionID(text); err == nil && slices.Contains(path, revision) {
			return text
		}
	}
	return ""
}

// viewDocument skips a document that was dropped, and turns corruption into a refusal.
func (p *pusher) viewDocument(id string, visit func(*store.Document) error) error {
	err := p.local.View(id, visit)
	switch {
	case errors.Is(err, store.ErrNotFound):
		return nil
	case errors.Is(err, store.ErrCorruption):
		return refusalError{err}
	}
	return err
}
