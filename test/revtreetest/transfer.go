// Package revtreetest encodes states that no correct node sends.
package revtreetest

import (
	"bytes"
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
)

// EncodeTransfer returns a whole state that holds only leaf, with the path revisions and a dot of
// options.Writer. It requests the creation, and its version vector also claims entries. It panics if leaf or revisions is invalid.
func EncodeTransfer(leaf revtree.Leaf, revisions []revtree.RevisionID, options revtree.Options, entries revtree.VersionVector) []byte {
	var state revtree.State
	_, addErr := state.AddPath(leaf, revisions, options)
	state.SetRouting(routing.State{Requests: []routing.Assignment{{Channels: leaf.Channels, Revision: leaf.ID.RoutingRevision()}}})
	transfer, err := revtree.AppendTransfer(nil, &state, nil, revtree.TransferOptions{})
	if err := errors.Join(addErr, err); err != nil {
		panic(err)
	}
	dots, id := revtree.AppendVersionVector(nil, state.VersionVector()), revtree.AppendRevisionID(nil, leaf.ID)
	// The flags follow the id. The encoder has omitted the leaf's dots, because they equal the version vector.
	const flagDotsAreVersionVector = 4
	channels, rest, _ := bytes.Cut(transfer[1+len(dots):], id)
	header := revtree.AppendVersionVector(transfer[:1:1], state.VersionVector().Union(entries))
	return bytes.Join([][]byte{header, channels, id, {rest[0] &^ flagDotsAreVersionVector}, dots, rest[1:]}, nil)
}
