package store

import (
	"encoding/binary"
	"fmt"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// assembleState reads every part of id except the bodies.
func (r *reader) assembleState(id string, head []byte) (*revtree.State, error) {
	prefix := r.database.space.AppendWidePrefix(nil, id)
	bounds := kv.Range{Upper: kv.ComputePrefixEnd(prefix), Lower: append(r.database.space.AppendWidePrefix(nil, id), layout.PartLeaf)}
	var assembler revtree.Assembler
	if err := r.readParts(&assembler, len(prefix), bounds); err != nil {
		return nil, err
	}
	state, err := assembler.BuildState(head)
	return state, markCorrupt(err)
}

// readParts adds the leaves and version vector entries within bounds to assembler.
func (r *reader) readParts(assembler *revtree.Assembler, prefixLength int, bounds kv.Range) error {
	return r.scan(bounds, func(key, value []byte) error {
		if suffix := key[prefixLength:]; len(suffix) == 9 && suffix[0] == layout.PartVersionVector {
			return markCorrupt(assembler.AddVersionVectorEntry(revtree.WriterID(binary.BigEndian.Uint64(suffix[1:])), value))
		}
		content, err := layout.VerifyChecksum(value)
		if err != nil {
			return err
		}
		return markCorrupt(assembler.AddLeaf(content))
	})
}

// markCorrupt wraps the error of decoding a stored part, unless it is nil.
func markCorrupt(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	return nil
}

// readWideBody returns a verified body that is valid until the next record or body is read.
func (r *reader) readWideBody(id string, revision revtree.RevisionID) ([]byte, error) {
	if err := r.openRecords(); err != nil {
		return nil, err
	}
	r.key = layout.AppendPartRevision(r.database.space.AppendWidePrefix(r.key[:0], id), layout.PartBody, revision)
	value, err := r.records.SeekValue(r.key)
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, fmt.Errorf("%w: body of revision %s is missing", ErrCorruption, revision)
	}
	return layout.VerifyChecksum(value)
}

// loadCachedState requires the document's lock.
func (r *reader) loadCachedState(id string, h *layout.Header) (*revtree.State, error) {
	d := r.database
	if state := d.findWideState(id); state != nil && state.Digest() == h.Digest && !state.OmitsTombstones() {
		return state, nil
	}
	state, err := r.loadPrivateState(id, h)
	if err != nil {
		return nil, err
	}
	// A damaged body evicts the state and marks the document. Failing here then makes the whole
	// document count as corrupt, so that a peer's copy replaces it.
	if d.refetches.contains(id) {
		for _, leaf := range state.Leaves() {
			if _, err := r.readWideBody(id, leaf.ID); err != nil {
				return nil, err
			}
		}
	}
	d.cacheWideState(id, state)
	return state, nil
}
