package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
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
	salvage.Digest, salvage.Routing = latest.Digest, r.salvageRouting(salvage.DocumentID, latest)
	salvage.LoadBody = func(revision revtree.RevisionID) []byte {
		body, err := r.readWideBody(salvage.DocumentID, revision)
		if !errors.Is(err, ErrCorruption) {
			readError, hasPart = errors.Join(readError, err), true
		}
		return bytes.Clone(body)
	}
	if state := assembler.BuildSalvagedState(salvage); hasPart && readError == nil && !isFalseDeletion(state, latest) {
		return state, nil
	}
	return nil, readError
}

// isFalseDeletion reports whether salvaged has only tombstones, although the document is live. They then end resolved conflicts.
func isFalseDeletion(salvaged *revtree.State, latest *layout.Header) bool {
	return salvaged.LiveLeafCount() == 0 && latest.Exists() && latest.Flags&layout.FlagDeleted == 0
}

// salvageRouting returns the routing state in the record of the wide document latest. If that is lost, it returns
// one that keeps the channels of the header, and yields to the assignments of any peer.
func (r *reader) salvageRouting(id string, latest *layout.Header) routing.State {
	if !latest.IsHeld() {
		return routing.State{}
	}
	if stored, err := r.readRecord(id, latest); err == nil {
		if state, isFound := revtree.DecodeHeadRouting(stored.Payload); isFound {
			return state
		}
	}
	return routing.NewRecoveredState(latest.Channels.GetHistory(), latest.Channels.GetCurrentChannels())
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
