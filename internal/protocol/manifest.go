package protocol

import (
	"encoding/binary"
	"slices"
)

// Limits of a manifest, of the samples of a Proposal, and of Hello.RecentStateHashes.
const (
	MaxManifestEntries = 1 << 17
	MaxSamples         = 8
	MaxRecentStates    = 32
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

func transcodeStateHash(c *codec, hash *uint32) {
	var encoded [4]byte
	binary.LittleEndian.PutUint32(encoded[:], *hash)
	c.transcodeArray(encoded[:])
	if c.decoding {
		*hash = binary.LittleEndian.Uint32(encoded[:])
	}
}

// Sample is a state that a tablet holds, by which a server tests whether its position is recent. Hash covers its ID and digest.
type Sample struct {
	ID   string
	Hash uint64
}

// unusedEpochID is that of no server.
const unusedEpochID = 1<<64 - 1

func (p ProposedPosition) isHint() bool { return p.Hint > 0 }

// SetSamples stores samples as the cursors of a hint, which has no others, because a server before 0.6.0 cannot decode a Proposal
// with further fields. Without a hint it appends one that no server selects, or does nothing if all positions are in use.
func (m *Proposal) SetSamples(samples []Sample) {
	if len(samples) > 0 && len(m.Positions) < MaxSources && !slices.ContainsFunc(m.Positions, ProposedPosition.isHint) {
		m.Positions = append(m.Positions, ProposedPosition{Source: Source{EpochID: unusedEpochID, Hint: 1}})
	}
	if index := slices.IndexFunc(m.Positions, ProposedPosition.isHint); index >= 0 {
		for _, sample := range samples {
			m.Positions[index].Cursors = append(m.Positions[index].Cursors, Cursor{Channel: sample.ID, After: sample.Hash})
		}
	}
}

// ListSamples returns at most MaxSamples of those that SetSamples has stored.
func (m *Proposal) ListSamples() (samples []Sample) {
	if index := slices.IndexFunc(m.Positions, ProposedPosition.isHint); index >= 0 {
		cursors := m.Positions[index].Cursors
		for _, cursor := range cursors[:min(len(cursors), MaxSamples)] {
			samples = append(samples, Sample{ID: cursor.Channel, Hash: cursor.After})
		}
	}
	return samples
}
