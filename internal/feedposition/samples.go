package feedposition

import (
	"encoding/binary"
	"slices"

	"github.com/portmere/coppice/internal/binread"
)

// A Sample tells that a server had the sequence Local when it had merged its upstream's feed through Upstream.
type Sample struct{ Upstream, Local uint64 }

// Samples translate in the other direction than a Table: from a position in the upstream's feed to one in the server's own.
// The result is an estimate that the reader must verify, because the server may not have uploaded its own changes by then.
//
// They ascend in Upstream. An interval between two is at most 1/samplePrecision of its distance from the latest, unless
// it was recorded so. A feed of a billion changes thus leaves a few hundred.
type Samples []Sample

const samplePrecision = 8

// Add appends latest, and thins the rest. It drops those that a rollback of the upstream has undone. It modifies s.
func (s Samples) Add(latest Sample) Samples {
	kept := s[:0]
	for index, sample := range s {
		if sample.Upstream >= latest.Upstream {
			break
		}
		if len(kept) > 0 && index+1 < len(s) {
			if next := s[index+1].Upstream; next < latest.Upstream && next-kept[len(kept)-1].Upstream <= (latest.Upstream-next)/samplePrecision {
				continue
			}
		}
		kept = append(kept, sample)
	}
	return append(kept, latest)
}

// Translate returns the local sequence up to which a reader at upstreamPosition probably has every change, or 0.
func (s Samples) Translate(upstreamPosition uint64) uint64 {
	end := slices.IndexFunc(s, func(sample Sample) bool { return sample.Upstream > upstreamPosition })
	if end < 0 {
		end = len(s)
	}
	if end == 0 {
		return 0
	}
	return s[end-1].Local
}

// Encode returns pairs of uvarints.
func (s Samples) Encode() (data []byte) {
	for _, sample := range s {
		data = binary.AppendUvarint(binary.AppendUvarint(data, sample.Upstream), sample.Local)
	}
	return data
}

// DecodeSamples inverts Encode. It returns nil for malformed data.
func DecodeSamples(data []byte) (s Samples) {
	for d := (binread.Decoder{Data: data}); len(d.Data) > 0; {
		if s = append(s, Sample{d.ReadUvarint(), d.ReadUvarint()}); d.HasFailed {
			return nil
		}
	}
	return s
}
