package protocol

import "slices"

// Limits of a manifest and of Proposal.Samples.
const (
	MaxManifestEntries = 1 << 17
	MaxSamples         = 8
)

// ManifestVerbatimBits is the number of low bits of a ManifestEntry.Key that do not compress.
const ManifestVerbatimBits = 24

// ManifestEntry describes one state that a tablet holds. Package replicate defines Key.
type ManifestEntry struct{ Key, WinnerGeneration uint64 }

// transcodeManifest accepts any order, but encodes ascending keys in fewer bytes.
func transcodeManifest(c *codec, manifest *[]ManifestEntry) {
	var previous uint64
	transcodeList(c, manifest, MaxManifestEntries, func(c *codec, entry *ManifestEntry) {
		high, low := entry.Key>>ManifestVerbatimBits, [...]byte{byte(entry.Key), byte(entry.Key >> 8), byte(entry.Key >> 16)}
		c.transcodeStep(&high, &previous)
		c.transcodeVarint(&entry.WinnerGeneration)
		c.useVerbatim(func() { c.transcodeArray(low[:]) })
		if c.decoding {
			entry.Key = high<<ManifestVerbatimBits | uint64(low[0]) | uint64(low[1])<<8 | uint64(low[2])<<16
		}
	})
}

// Sample is a state that a client holds. Hash covers its ID and digest.
type Sample struct {
	ID   string
	Hash uint64
}

// samplesEpochID marks a last ProposedPosition whose cursors are Proposal.Samples. A server before 0.6.0 refuses
// a Proposal with further fields, but ignores a position in an epoch that it does not have.
const samplesEpochID = 1<<64 - 1

// listWirePositions omits the samples if all positions are in use.
func (m *Proposal) listWirePositions() []ProposedPosition {
	if len(m.Samples) == 0 || len(m.Positions) >= MaxSources {
		return m.Positions
	}
	carrier := ProposedPosition{Source: Source{EpochID: samplesEpochID}}
	for _, sample := range m.Samples {
		carrier.Cursors = append(carrier.Cursors, Cursor{Channel: sample.ID, After: sample.Hash})
	}
	return append(slices.Clip(m.Positions), carrier)
}

// setWirePositions inverts listWirePositions.
func (m *Proposal) setWirePositions(positions []ProposedPosition) {
	m.Positions = positions
	if last := len(positions) - 1; last > 0 && positions[last].EpochID == samplesEpochID {
		m.Positions = positions[:last]
		for _, cursor := range positions[last].Cursors[:min(len(positions[last].Cursors), MaxSamples)] {
			m.Samples = append(m.Samples, Sample{ID: cursor.Channel, Hash: cursor.After})
		}
	}
}
