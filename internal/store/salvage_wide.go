package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// collectReadableParts returns the leaves and version vector entries of the wide document id that decode.
func (r *reader) collectReadableParts(id string) (*revtree.Assembler, error) {
	assembler, prefix := new(revtree.Assembler), r.database.space.AppendWidePrefix(nil, id)
	return assembler, r.scan(kv.NewPrefixRange(prefix), func(key, value []byte) error {
		if suffix := key[len(prefix):]; len(suffix) == 9 && suffix[0] == partVersionVector {
			_ = assembler.AddVersionVectorEntry(revtree.WriterID(binary.BigEndian.Uint64(suffix[1:])), value)
		} else if content, err := layout.VerifyChecksum(value); err == nil && bytes.HasPrefix(suffix, []byte{partLeaf}) {
			_ = assembler.AddLeaf(content)
		}
		return nil
	})
}

// buildSalvagedState supplies salvage.LoadBody and Digest. latest is the header of the whole state, or zero.
// It returns nil if no part is a whole leaf, or if the result would be a false deletion.
func (r *reader) buildSalvagedState(assembler *revtree.Assembler, salvage revtree.Salvage, latest *layout.Header) (*revtree.State, error) {
	var readError error
	hasPart := false
	salvage.Digest = latest.Digest
	salvage.LoadBody = func(revision revtree.RevisionID) []byte {
		body, err := r.readWideBody(salvage.DocumentID, revision)
		if !errors.Is(err, ErrCorruption) {
			readError, hasPart = errors.Join(readError, err), true
		}
		return bytes.Clone(body)
	}
	if state := assembler.BuildSalvagedState(salvage); hasPart && readError == nil && !isFalseDeletion(state, latest) {
		keepAssignedChannels(state, latest)
		return state, nil
	}
	return nil, readError
}

// isFalseDeletion reports whether salvaged has only tombstones, although the document is live. They then end resolved conflicts.
func isFalseDeletion(salvaged *revtree.State, latest *layout.Header) bool {
	return salvaged.LiveLeafCount() == 0 && latest.Exists() && latest.Flags&layout.FlagDeleted == 0
}

// keepAssignedChannels forces the assignment of salvaged if it has lost the leaves that routed latest. The
// remaining ones would otherwise return the document to their channels, and every peer would follow that move.
func keepAssignedChannels(salvaged *revtree.State, latest *layout.Header) {
	assignment := salvaged.Assignment()
	if assignment.Number > 0 && !bytes.Equal(layout.EncodeChannelList(salvaged.ChannelHistory(), salvaged.CurrentChannels()), latest.Channels) &&
		!slices.Equal(salvaged.CurrentChannels(), assignment.Channels) {
		assignment.IsForced = true
		salvaged.Assign(assignment)
	}
}

// salvageLeaves precedes the replacement of a corrupt wide state by one with the version vector received. If that would
// delete a readable leaf, it sets c.state to all of them. The caller stores the result only together with what it has received.
func (t *transaction) salvageLeaves(c *change, received revtree.VersionVector) (isSalvaged bool, _ error) {
	if c.loadError == nil || c.previous.Flags&layout.FlagWide == 0 || c.isPulledOnly() || c.isModified {
		return false, nil
	}
	c.state = new(revtree.State) // An earlier, refused mutation may have salvaged it.
	assembler, err := t.reader.collectReadableParts(c.id)
	if err != nil || assembler.IsCoveredBy(c.id, received) {
		return false, err
	}
	state, err := t.reader.buildSalvagedState(assembler, revtree.Salvage{
		DocumentID: c.id, Writer: revtree.WriterID(t.database.engine.store.generateID()),
		ChannelHistory: c.previous.Channels.GetHistory(),
	}, &c.previous)
	if state != nil {
		c.state, c.hasOwnEdit = state, true
	}
	return state != nil, err
}
