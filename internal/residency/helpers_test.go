package residency

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/portmere/coppice/internal/revtree"
)

func newRevisionID(generation, number uint64) revtree.RevisionID {
	var hash [16]byte
	binary.BigEndian.PutUint16(hash[:], uint16(number))
	return revtree.NewHashedRevisionID(generation, hash)
}

// encodeTransfer returns the whole of state.
func encodeTransfer(state *revtree.State) *revtree.Transfer {
	return requestTransfer(new(revtree.State), state)
}

// requestTransfer returns the completed reply of source to the have set of target, which is a difference if target is wide.
func requestTransfer(target, source *revtree.State) *revtree.Transfer {
	for _, haveSet := range [][]byte{revtree.AppendHaveSet(nil, target), revtree.AppendLeafHaveSet(nil, target)} {
		encoded, err := revtree.AppendTransfer(nil, source, haveSet, revtree.TransferOptions{})
		if err != nil {
			panic(err)
		}
		transfer, err := revtree.DecodeTransfer(encoded)
		if err != nil {
			panic(err)
		}
		if target.CompleteTransfer(transfer) == nil {
			return transfer
		}
	}
	panic("the reply to a leaf have set is stale")
}

func describeState(state *revtree.State) string {
	const maxDescribedLeafCount = 6
	var leaves []string
	for _, leaf := range state.Leaves() {
		if len(leaves) == maxDescribedLeafCount {
			break
		}
		text := fmt.Sprintf("%d-%.4s%v", leaf.ID.Generation(), leaf.ID.Hash(), leaf.Channels)
		if leaf.Deleted {
			text += "(deleted)"
		}
		leaves = append(leaves, text)
	}
	return fmt.Sprintf("leaves %s, audience %v, register %v, delete conflict counter %d",
		strings.Join(leaves, " "), state.CurrentChannels(), state.Assignment(), state.DeleteConflictCounter())
}
