// Package revtreetest encodes states that no correct node sends.
package revtreetest

import (
	"bytes"
	"errors"

	"github.com/portmere/coppice/internal/revtree"
)

// EncodeTransfer returns a whole state that holds only leaf, with the path revisions and a dot of
// options.Writer. Its summary also claims entries. It panics if leaf or revisions is invalid.
func EncodeTransfer(leaf revtree.Leaf, revisions []revtree.RevisionID, options revtree.Options, entries revtree.Summary) []byte {
	var state revtree.State
	_, addErr := state.AddPath(leaf, revisions, options)
	transfer, err := revtree.AppendTransfer(nil, &state, nil, revtree.TransferOptions{})
	if err := errors.Join(addErr, err); err != nil {
		panic(err)
	}
	dots, id := revtree.AppendSummary(nil, state.Summary()), revtree.AppendRevisionID(nil, leaf.ID)
	// The flags follow the id. The encoder has omitted the leaf's dots, because they equal the summary.
	const flagDotsAreSummary = 4
	channels, rest, _ := bytes.Cut(transfer[1+len(dots):], id)
	header := revtree.AppendSummary(transfer[:1:1], state.Summary().Union(entries))
	return bytes.Join([][]byte{header, channels, id, {rest[0] &^ flagDotsAreSummary}, dots, rest[1:]}, nil)
}
