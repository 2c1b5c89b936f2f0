package replicate

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

const (
	// sourcesPrefix holds, for a link and for each ad hoc server, the epochs that the next server may have.
	sourcesPrefix = checkpointPrefix + "sources/"
	linkSources   = subscribedNamespace
	// maxProposedCursors keeps a Proposal within a request header.
	maxProposedCursors = 64
)

// proposal is what a client knows of its pull before it knows which server answers.
type proposal struct {
	message protocol.Proposal
	// checkpoints has the stored checkpoint of each position in message, or nil for a hint.
	checkpoints []*checkpoint
	sources     sourceList
}

// sourceList is the stored list of the servers that a client has pulled from or heard of, latest first.
// A lost or outdated list costs a round trip or bytes.
type sourceList struct {
	key             string
	sources, stored []protocol.Source
}

// setSource replaces the elements that have one of epochs.
func (l *sourceList) setSource(source protocol.Source, epochs []protocol.Epoch) {
	others := slices.DeleteFunc(slices.Clone(l.sources), func(other protocol.Source) bool {
		return other.EpochID == source.EpochID || slices.ContainsFunc(epochs, func(epoch protocol.Epoch) bool { return epoch.ID == other.EpochID })
	})
	l.sources = append([]protocol.Source{source}, others[:min(len(others), protocol.MaxSources-1)]...)
}

// listChangedEntries returns what brings the stored sources up to date. p may be nil.
func (p *proposal) listChangedEntries() []store.MetadataEntry {
	if p == nil || slices.Equal(p.sources.sources, p.sources.stored) {
		return nil
	}
	p.sources.stored = p.sources.sources
	return []store.MetadataEntry{{Key: p.sources.key, Value: protocol.EncodeSources(p.sources.sources)}}
}

// prepareClient reads what the first flight needs. serverName is ignored for a link.
func (s *session) prepareClient(ctx context.Context, serverName string) (err error) {
	if s.options.Linked && s.options.Push && !s.options.Peer {
		if s.edits, err = s.listOfflineEdits(ctx); err != nil {
			return err
		}
	}
	if !s.options.Pull || s.options.Peer || s.pullsWithFilter() {
		return nil
	}
	p := &proposal{sources: sourceList{key: formatKey(sourcesPrefix+getNamespace(s.options.Handle.Access()), xxh3.HashString(serverName)^s.filterKey)}}
	if s.options.Linked {
		p.sources.key = s.options.Handle.Shard().QualifyName(checkpointPrefix + linkSources + "sources")
	}
	p.message.Request = s.buildPushRequest()
	value, err := s.database.GetMetadata(p.sources.key)
	if err != nil {
		return err
	}
	if sources, err := protocol.DecodeSources(value); err == nil {
		p.sources.sources, p.sources.stored = sources, sources
	}
	for _, source := range p.sources.sources {
		if err := s.proposeSource(p, source); err != nil {
			return err
		}
	}
	if len(p.sources.sources) == 0 && s.database.DurableSequence() == 0 {
		p.message.Positions, p.checkpoints = make([]protocol.ProposedPosition, 1), make([]*checkpoint, 1)
	}
	if len(p.message.Positions) > 0 && !s.prefersCheckpoint && s.canSendManifest() {
		p.message.SetSamples(s.listSamples())
	}
	s.proposal = p
	return nil
}

func (s *session) buildPushRequest() protocol.PushRequest {
	// An entry that fails can be deferred only if it has its ID, which short connections need for progress.
	acceptsReferences := s.options.Linked && s.local.Role == tabletRole && !s.isResumed && s.local.DocumentCount <= store.MaxReferencedDocuments/2
	return protocol.PushRequest{Edits: s.edits.listHashes(), AcceptsReferences: acceptsReferences}
}

// proposeSource adds the checkpoint of source to p, or its hint if that is further.
func (s *session) proposeSource(p *proposal, source protocol.Source) error {
	c, err := s.readCheckpoint(source.EpochID)
	if err != nil {
		return err
	}
	if source.Hint > c.highWatermark && s.canVerifyHint() && (c.highWatermark == 0 || !s.prefersCheckpoint) {
		p.message.Request.Edits = appendDeferredHashes(p.message.Request.Edits, c)
		p.message.Positions, p.checkpoints = append(p.message.Positions, protocol.ProposedPosition{Source: source, HighWatermark: source.Hint}), append(p.checkpoints, nil)
		return nil
	}
	position := protocol.ProposedPosition{Source: protocol.Source{EpochID: source.EpochID, Base: c.delivery.feedEnd}, HighWatermark: c.highWatermark}
	if channels := s.local.RequestedChannels; channels != nil {
		position.Cursors = encodeCursors(buildCursors(channels, c.indexPositions()))
	} else {
		// The server's grants decide the channels, so no position may stand for unlisted ones.
		position.Cursors = c.listPositions(len(c.positions))
	}
	if c.highWatermark > 0 && !c.isRewound && len(position.Cursors) <= maxProposedCursors {
		p.message.Positions, p.checkpoints = append(p.message.Positions, position), append(p.checkpoints, c)
	}
	return nil
}

// appendDeferredHashes extends PushRequest.Edits for a hint. The server must mention the documents that an interrupted pull has deferred, as it does the edited ones.
func appendDeferredHashes(edits []uint64, c *checkpoint) []uint64 {
	for _, entry := range c.listDeferred(protocol.MaxEdits - len(edits)) {
		edits = append(edits, hashID(entry.ID))
	}
	slices.Sort(edits)
	return edits
}

// buildEarlyData prepares the session, and encodes its Hello and a Proposal that names a position.
func (s *session) buildEarlyData(ctx context.Context, serverName string) (data transport.EarlyData, err error) {
	if err := s.prepareClient(ctx, serverName); err != nil {
		return data, err
	}
	if s.proposal != nil && len(s.proposal.message.Positions) > 0 {
		if data.Preface, err = s.engine.framer.AppendFrame(nil, &s.proposal.message, false); err != nil {
			return data, err
		}
	}
	if s.isResumed {
		if s.clientHello, err = s.abbreviateHello(s.local); err != nil {
			return data, err
		}
	}
	data.Hello, err = s.engine.framer.AppendFrame(nil, s.buildWireHello(), false)
	return data, err
}

// selectCheckpoint returns the receiver's checkpoint, and the request for pushed pages.
func (s *session) selectCheckpoint() (c *checkpoint, request *protocol.PushRequest, err error) {
	request, index := new(protocol.PushRequest), -1
	if p := s.proposal; p != nil {
		*request, index = p.message.Request, p.message.Select(s.peer.Epochs)
	}
	if s.isClient && s.hasMissedRestore() {
		index = -1
		if c, err = s.loadRestartedCheckpoint(); err != nil {
			return nil, nil, err
		}
	}
	if index >= 0 {
		// The server may be sending from this position already, so a newer stored one must not replace it.
		c, request = s.proposal.checkpoints[index], s.proposal.message.BuildSubscribe(index).Push
	} else if s.peer.AcceptsProposal {
		return nil, nil, newUnexpectedError(s.peer)
	}
	if c == nil {
		c, err = s.loadCheckpoint()
	}
	if hint := s.peer.Hint; err == nil && s.proposal != nil && !s.peer.AcceptsProposal && hint > max(c.highWatermark, request.Hint) && s.canVerifyHint() {
		request.Hint, request.Base, request.Edits = hint, hint, appendDeferredHashes(slices.Clone(request.Edits), c)
	}
	if err == nil && request.Hint == 0 {
		request.Base = c.delivery.feedEnd
	}
	return c, request, err
}

// acceptProposal returns the Subscribe that the client's Proposal stands for on this server, or nil.
func (s *session) acceptProposal(m *protocol.Proposal) *protocol.Subscribe {
	if m == nil || !s.peer.Receives {
		return nil
	}
	if index := m.Select(s.local.Epochs); index >= 0 {
		return m.BuildSubscribe(index)
	}
	return nil
}
