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

func encodeTransfer(state *revtree.State) *revtree.Transfer {
	encoded, err := revtree.AppendTransfer(nil, state, nil, revtree.TransferOptions{})
	if err != nil {
		panic(err)
	}
	transfer, err := revtree.DecodeTransfer(encoded)
	if err != nil {
		panic(err)
	}
	return transfer
}

func describeState(state *revtree.State) string {
	var leaves []string
	for _, leaf := range state.Leaves() {
		text := fmt.Sprintf("%d-%.4s%v", leaf.ID.Generation(), leaf.ID.Hash(), leaf.Channels)
		if leaf.Deleted {
			text += "(deleted)"
		}
		leaves = append(leaves, text)
	}
	return fmt.Sprintf("leaves %s, audience %v, register %v, delete conflict counter %d",
		strings.Join(leaves, " "), state.CurrentChannels(), state.Assignment(), state.DeleteConflictCounter())
}
