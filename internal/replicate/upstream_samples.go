package replicate

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A hub cannot give hints for each of its depots. So a depot derives the hint of a client that comes from a hub, and returns it in its Hello.

const (
	samplesPrefix = store.SyncMetadataPrefix + "samples/"
	// sampleSaveInterval bounds the samples that a restart loses, which costs only bytes.
	sampleSaveInterval = time.Minute
)

// upstreamSamples belongs to one database and upstream.
type upstreamSamples struct {
	upstreamName string
	epochs       []protocol.Epoch
	samples      feedposition.Samples
	saveTime     time.Time
}

// recordSample follows a save of the checkpoint.
func (c *checkpointer) recordSample() {
	feedEnd := c.delivery.feedEnd
	if feedEnd == 0 || !c.isDepotLink() {
		return
	}
	h, key := &c.engine.hints, formatKey(samplesPrefix, xxh3.HashString(c.peer.Name))
	if c.upstreamSamples == nil {
		stored, _ := c.database.GetMetadata(key) // Without them, a client gets no hint.
		c.upstreamSamples = h.findSamples(c.database, &upstreamSamples{upstreamName: c.peer.Name, samples: feedposition.DecodeSamples(stored)})
	}
	u, sample := c.upstreamSamples, feedposition.Sample{Upstream: feedEnd, Local: c.database.DurableSequence()}
	var encoded []byte
	h.mutex.Lock()
	// At the same feedEnd, the later local changes are those that the upstream lacked.
	if u.epochs = c.peer.Epochs; len(u.samples) == 0 || u.samples[len(u.samples)-1].Upstream != feedEnd {
		if u.samples = u.samples.Add(sample); time.Since(u.saveTime) >= sampleSaveInterval {
			encoded, u.saveTime = u.samples.Encode(), time.Now()
		}
	}
	h.mutex.Unlock()
	if encoded != nil {
		_ = c.database.PutMetadataLazily(store.MetadataEntry{Key: key, Value: encoded}) // The checkpoint's own write reports a failure.
	}
}

// findSamples registers loaded, unless its upstream has samples already.
func (h *hintRegistry) findSamples(database *store.Database, loaded *upstreamSamples) *upstreamSamples {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	list := h.samplesByDatabase[database.Name()]
	if index := slices.IndexFunc(list, func(u *upstreamSamples) bool { return u.upstreamName == loaded.upstreamName }); index >= 0 {
		return list[index]
	}
	if h.samplesByDatabase == nil {
		h.samplesByDatabase = map[string][]*upstreamSamples{}
	}
	h.samplesByDatabase[database.Name()] = append(list, loaded)
	return loaded
}

// translateProposal returns a hint for the client of m, or 0 unless that is worth a round trip and a scan of its channels.
func (s *session) translateProposal(m *protocol.Proposal) (hint uint64) {
	if m == nil || !s.peer.Receives || s.peer.Resumed || s.local.Coverage != nil || !s.hasCapability(protocol.CapabilityVersion6) {
		return 0
	}
	var ownPosition uint64
	if index := m.Select(s.local.Epochs); index == 0 {
		return 0 // The client's latest pull was from this server.
	} else if index > 0 {
		ownPosition = m.Positions[index].HighWatermark
	}
	h := &s.engine.hints
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, u := range h.samplesByDatabase[s.database.Name()] {
		if index := m.Select(u.epochs); index >= 0 {
			hint = max(hint, u.samples.Translate(m.Positions[index].Base))
		}
	}
	if hint <= ownPosition+uint64(s.engine.tuning.PageOffers/8) || hint > s.database.DurableSequence() {
		return 0
	}
	return hint
}
