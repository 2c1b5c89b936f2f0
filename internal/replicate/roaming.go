package replicate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A client that has pulled all of one server's feed probably holds what that server had pulled from
// another. The first server's position in the other's feed is therefore a hint, from which the other
// pushes as from a checkpoint. It sums the states that it skips, and the client sums those that it
// holds and that the server does not mention. Only equal sums turn the hint into a checkpoint, and
// they also prove that the server holds those states, so the client need not offer them.

const (
	// hintInterval is the least time between two lists of hints in a continuous session.
	hintInterval = time.Minute
	// maxKnownDigests bounds session.peerDigests.
	maxKnownDigests = 1 << 17
)

var errWrongHint = errors.New("the states that the server skipped differ from this node's")

func hashState(id string, digest uint64) uint64 { return xxh3.HashStringSeed(id, digest) }

// skippedStates sums the states that a hint excludes. A document that changes between two scans of
// the feed is mentioned after all, and must leave the sum.
type skippedStates struct {
	sum uint64
	// hashes holds up to maxKnownDigests terms of sum, by the hash of their ID.
	hashes map[uint64]uint64
}

func (k *skippedStates) add(entry *store.Entry, mayRecur bool) {
	hash := hashState(entry.ID, uint64(entry.Digest))
	k.sum += hash
	if !mayRecur || len(k.hashes) >= maxKnownDigests {
		return
	}
	if k.hashes == nil {
		k.hashes = make(map[uint64]uint64)
	}
	k.hashes[xxh3.HashString(entry.ID)] = hash
}

func (k *skippedStates) remove(id string) {
	if len(k.hashes) > 0 {
		key := xxh3.HashString(id)
		k.sum -= k.hashes[key]
		delete(k.hashes, key)
	}
}

// hintRegistry holds each database's latest positions in the feeds of its peers and upstreams. A depot also passes on
// the hints of its upstream, so that its clients have one for each hub.
type hintRegistry struct {
	mutex      sync.Mutex
	byDatabase map[string]*sourceList
	// samplesByDatabase is nil on a hub.
	samplesByDatabase map[string][]*upstreamSamples
	// upstreamEpochs has a depot's latest epoch log of each upstream, by the names of the database and the upstream.
	upstreamEpochs map[string]map[string][]protocol.Epoch
}

// recordPosition takes the position in the feed of a source, and the hints of that source that it covers.
func (h *hintRegistry) recordPosition(database *store.Database, epochs []protocol.Epoch, position uint64, inherited []protocol.Source) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byDatabase[database.Name()] == nil {
		h.byDatabase[database.Name()] = new(sourceList)
	}
	for _, hint := range slices.Backward(inherited) {
		h.byDatabase[database.Name()].setSource(hint, nil)
	}
	h.byDatabase[database.Name()].setSource(protocol.Source{EpochID: epochs[len(epochs)-1].ID, Hint: position, Base: position}, epochs)
}

// listHints leaves room in a client's list for the server that gives them.
func (h *hintRegistry) listHints(database *store.Database) []protocol.Source {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if list := h.byDatabase[database.Name()]; list != nil {
		return list.sources[:min(len(list.sources), protocol.MaxSources-1)]
	}
	return nil
}

// listDueHints must precede the scan whose page carries the result.
func (f *feedScanner) listDueHints() []protocol.Source {
	if f.isClient || f.local.Peer || f.peer.ReplicaID == 0 || f.push == nil || !f.hintTime.IsZero() && time.Since(f.hintTime) < hintInterval {
		return nil
	}
	return f.engine.hints.listHints(f.database)
}

// isDepotLink is false on a gateway, because none of its clients syncs with a shard.
func (s *session) isDepotLink() bool {
	return !s.local.Peer && s.options.Linked && s.local.Role != tabletRole && s.options.Handle.Shard().IsWhole()
}

// recordSources updates what this node proposes in its next session, and the hints that it gives.
func (c *checkpointer) recordSources() {
	var coveredHints []protocol.Source
	if c.feedComplete {
		coveredHints, c.peerHints = c.peerHints, nil
	}
	if feedEnd := c.delivery.feedEnd; (c.local.Peer || c.isDepotLink()) && feedEnd > 0 {
		c.engine.hints.recordPosition(c.database, c.peer.Epochs, feedEnd, coveredHints)
	}
	if c.proposal == nil {
		return
	}
	list, source := &c.proposal.sources, protocol.Source{EpochID: c.peer.GetCurrentEpochID()}
	if c.hint != nil && !c.hint.isWrong && !c.hint.isStalled && !c.hint.usesManifest {
		source.Hint, source.Base = c.hint.position, c.hint.base
	}
	for _, hint := range slices.Backward(coveredHints) {
		list.setSource(hint, nil)
	}
	list.setSource(source, c.peer.Epochs)
}

func (s *session) canVerifyHint() bool {
	return s.options.Linked && !s.edits.isPartial && s.local.DocumentCount <= maxKnownDigests && (s.server == nil || !s.server.hasWrongHint)
}

// unverifiedHint takes the position of a pull in place of its checkpoint.
type unverifiedHint struct {
	position, base uint64
	// unmentioned holds the digests of the local states that the server must have skipped.
	unmentioned       map[string]uint64
	isWrong, hasMoved bool
	// isStalled tells that a resumed session has received only the offers of edited and deferred documents,
	// which every session from a hint repeats. If it ends now, the next one starts without the hint.
	isStalled bool
	// usesManifest tells that position and base mean nothing to a later session.
	usesManifest bool
}

// startVerification must precede every merge of the session. It returns nil unless usesManifest.
func (c *checkpointer) startVerification(ctx context.Context, request *protocol.PushRequest, usesManifest bool) (manifest, error) {
	c.hint = &unverifiedHint{position: request.Hint, base: request.Base, unmentioned: make(map[string]uint64), usesManifest: usesManifest}
	var states []store.Entry
	// This handle omits hidden documents, which have left the channels on the server.
	handle := c.database.WithAccess(c.options.Handle.Access())
	_, err := c.scanChannels(ctx, handle, c.peer.SentChannels, func(entry *store.Entry) {
		if !idHashes(request.Edits).contains(entry.ID) {
			c.hint.unmentioned[entry.ID] = uint64(entry.Digest)
		}
		if usesManifest {
			states = append(states, *entry)
		}
	})
	if err != nil || !usesManifest {
		return nil, err
	}
	c.countEvent(EventManifest)
	states, err = handle.ReplaceEditsWithForks(states[:min(len(states), protocol.MaxManifestEntries)], c.options.UploadedSequence)
	return buildManifest(states), err
}

// moveHint is movePosition while the hint is unverified.
func (c *checkpointer) moveHint(through uint64) {
	hint := c.hint
	hint.hasMoved, hint.position = hint.hasMoved || through > hint.position, max(hint.position, through)
	hint.isStalled, c.isChanged = c.isResumed && !hint.hasMoved, true
}

// recordMention notes a state of the peer. The digest of a state that could not be rebuilt is 0.
func (c *checkpointer) recordMention(id string, digest uint64) {
	if c.peer.Role != tabletRole {
		c.database.NoteServerChange(id, c.hasUpstreamPeer())
	}
	if c.hint != nil {
		delete(c.hint.unmentioned, id)
	}
	if c.recordsDigests && len(c.peerDigests) < maxKnownDigests {
		c.peerDigests[id] = digest
	}
}

// verifyHint runs when the last segment of the feed is merged. A wrong hint stays, so that it keeps
// the checkpoint from moving while the session ends.
func (c *checkpointer) verifyHint(skippedSum uint64) error {
	hint := c.hint
	for id, digest := range hint.unmentioned {
		skippedSum -= hashState(id, digest)
	}
	hint.isWrong, c.isChanged = skippedSum != 0, true
	if hint.isWrong {
		c.countEvent(EventWrongHint)
		return errWrongHint
	}
	c.countEvent(EventVerifiedHint)
	c.hint = nil
	for id, digest := range hint.unmentioned {
		c.recordMention(id, digest)
	}
	c.finishPull()
	return nil
}
