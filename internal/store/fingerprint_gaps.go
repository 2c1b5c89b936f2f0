package store

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A gapRecord describes what the fingerprints of a document omit. Its loss is safe: the paths then give larger gaps.
type gapRecord struct {
	revtree.Gaps
	// minGeneration is revtree.StoredFingerprints.MinGeneration.
	minGeneration uint64
	// markSequence is the database's sequence at the Unix time markTime; see expireFingerprints.
	markTime, markSequence uint64
	// queriedOrigins has the latest servers whose fingerprints have not closed the gaps.
	queriedOrigins []uint64
	// stored is the value that was read, or nil.
	stored []byte
}

func (g *gapRecord) encode() []byte {
	value := layout.AppendField(make([]byte, layout.ChecksumLength, 32), revtree.AppendGaps(nil, &g.Gaps))
	for _, number := range append([]uint64{g.minGeneration, g.markTime, g.markSequence}, g.queriedOrigins...) {
		value = binary.AppendUvarint(value, number)
	}
	layout.SealChecksum(value)
	return value
}

// decodeGapRecord returns nil for an absent or damaged value.
func decodeGapRecord(value []byte) *gapRecord {
	if value == nil {
		return nil
	}
	if _, err := layout.VerifyChecksum(value); err != nil {
		return nil
	}
	d := binread.Decoder{Data: value[layout.ChecksumLength:]}
	gaps, err := revtree.DecodeGaps(d.ReadField())
	record := &gapRecord{Gaps: gaps, minGeneration: d.ReadUvarint(), markTime: d.ReadUvarint(), markSequence: d.ReadUvarint(), stored: bytes.Clone(value)}
	for len(d.Data) > 0 && !d.HasFailed {
		record.queriedOrigins = append(record.queriedOrigins, d.ReadUvarint())
	}
	if err != nil || d.HasFailed {
		return nil
	}
	return record
}

func (d *Database) buildGapKey(id string) []byte {
	return d.space.AppendKey(nil, layout.KindAncestryGaps, id)
}

// readGapRecord returns the record of the held document id with state, also together with an error.
func (r *reader) readGapRecord(id string, state *revtree.State) (*gapRecord, error) {
	value, readError := r.readValue(r.database.buildGapKey(id))
	if record := decodeGapRecord(value); record != nil {
		return record, readError
	}
	record := &gapRecord{Gaps: state.ComputePathGaps()}
	hasPages, err := r.hasFingerprintPages(id)
	if hasPages { // They are of format 4, or have survived a rebuild, and any of them may be an open root.
		record.RaiseFloor(record.MaxGeneration())
	}
	return record, cmp.Or(readError, err)
}

// loadGaps returns the working copy of the record of c. It must precede the first change that prunes an id of c.state.
func (t *transaction) loadGaps(c *change) *gapRecord {
	pruned := c.getPruned()
	switch {
	case pruned.gaps != nil:
	case c.hasStoredFingerprints():
		var err error
		pruned.gaps, err = t.reader.readGapRecord(c.id, c.state)
		pruned.readError = cmp.Or(pruned.readError, err)
	default:
		pruned.gaps = &gapRecord{Gaps: c.state.ComputePathGaps()}
	}
	return pruned.gaps
}

// writeGapRecord stores no record for a narrow document without fingerprints, whose paths give the same gaps.
func (t *transaction) writeGapRecord(c *change) {
	pruned := c.getPruned()
	if g := pruned.gaps; g != nil && (g.stored != nil || len(pruned.entries)+len(g.queriedOrigins) > 0 || c.state.IsWide()) {
		if value := g.encode(); !bytes.Equal(value, g.stored) {
			t.batch.Set(t.database.buildGapKey(c.id), value)
		}
	}
}

// computePathGapFlag keeps the flag from a merge that leaves a gap until the gaps are closed.
func (c *change) computePathGapFlag() uint64 {
	switch gaps := c.getPruned().gaps; {
	case c.state.LeafCount() == 0, gaps != nil && gaps.MaxGeneration() < max(1, gaps.minGeneration):
		return 0
	case c.hasNewPathGap:
		return layout.FlagPathGap
	default:
		return c.previous.Flags & layout.FlagPathGap
	}
}
