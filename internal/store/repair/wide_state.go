package repair

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Fingerprint is the hash of a pruned revision id in a block of revtree.BlockGenerations.
type Fingerprint struct{ Block, Hash uint64 }

// CollectReadableParts returns the leaves and version vector entries of the wide document id that decode.
func CollectReadableParts(r Reader, id string) (*revtree.Assembler, error) {
	assembler, prefix := new(revtree.Assembler), r.GetKeyspace().AppendWidePrefix(nil, id)
	return assembler, r.Scan(kv.NewPrefixRange(prefix), func(key, value []byte) error {
		if suffix := key[len(prefix):]; len(suffix) == 9 && suffix[0] == layout.PartVersionVector {
			_ = assembler.AddVersionVectorEntry(revtree.WriterID(binary.BigEndian.Uint64(suffix[1:])), value)
		} else if content, err := layout.VerifyChecksum(value); err == nil && bytes.HasPrefix(suffix, []byte{layout.PartLeaf}) {
			_ = assembler.AddLeaf(content)
		}
		return nil
	})
}

// isPageOlder reports whether the fingerprint page with the stored value is intact, and belongs to the state at sequence or an earlier one.
func isPageOlder(value []byte, sequence uint64) bool {
	return layout.IsIntactPage(value) && layout.DecodePageSequence(value) < sequence
}

// collectFingerprints returns the readable fingerprints that id had at sequence.
func collectFingerprints(r Reader, id string, sequence uint64) (entries []Fingerprint, _ error) {
	bounds := r.GetKeyspace().BuildFingerprintRange(id)
	err := r.Scan(bounds, func(key, value []byte) error {
		if block, _ := binary.Uvarint(key[len(bounds.Lower):]); isPageOlder(value, sequence) {
			for page := value[layout.PageHeaderBytes:]; len(page) >= 8; page = page[8:] {
				entries = append(entries, Fingerprint{block, binary.LittleEndian.Uint64(page)})
			}
		}
		return nil
	})
	return entries, err
}

// BuildSalvagedState supplies salvage.LoadBody, Digest and WasPruned. latest is the header of the whole state, or zero.
// It returns nil if no part is a whole leaf, or if the result would be a false deletion. It returns the fingerprints only if
// no live leaf is lost, because any of them may otherwise discard the last copy of that branch.
func BuildSalvagedState(r Reader, assembler *revtree.Assembler, salvage revtree.Salvage, latest *layout.Header) (*revtree.State, []Fingerprint, error) {
	entries, readError := collectFingerprints(r, salvage.DocumentID, latest.Sequence)
	isPruned, hasPart := make(map[Fingerprint]bool, len(entries)), false
	for _, entry := range entries {
		isPruned[entry] = true
	}
	options := revtree.Options{HasFingerprint: func(generation, fingerprint uint64) bool {
		return isPruned[Fingerprint{generation / revtree.BlockGenerations, fingerprint}]
	}}
	salvage.Digest, salvage.WasPruned = latest.Digest, options.WasPruned
	if winner, _, err := revtree.DecodeRevisionID(latest.Winner); err == nil && latest.Flags&layout.FlagConflicted == 0 {
		salvage.LiveLeafHash = cmp.Or(salvage.LiveLeafHash, winner.Fingerprint()) // The head is lost, or older than 0.6.0.
	}
	salvage.LoadBody = func(revision revtree.RevisionID) []byte {
		body, err := r.ReadWideBody(salvage.DocumentID, revision)
		if !errors.Is(err, kv.ErrCorruption) {
			readError, hasPart = errors.Join(readError, err), true
		}
		return bytes.Clone(body)
	}
	if state := assembler.BuildSalvagedState(salvage); hasPart && readError == nil && !isFalseDeletion(state, latest) {
		if !state.HasRouting() {
			recoverRouting(r, salvage.DocumentID, state, latest)
		}
		if state.LiveLeafHash() != salvage.LiveLeafHash && state.Digest() != latest.Digest {
			entries = nil
		}
		return state, entries, nil
	}
	return nil, nil, readError
}

// recoverRouting derives the routing of a state without a head from the register in its version vector. If that has no move, the
// channels are those of latest. If latest is lost too, they are those that every live leaf names, because any may be a former holder's.
func recoverRouting(r Reader, id string, state *revtree.State, latest *layout.Header) {
	r.MigrateRouting(id, state, latest)
	derived := state.Routing()
	if derived.IsAssigned() && derived.Current().Number == 0 {
		creation := derived.Current()
		creation.Channels = latest.Channels.GetCurrentChannels()
		if !latest.IsHeld() {
			creation.Channels = derived.Channels()
			for _, leaf := range state.Leaves()[:state.LiveLeafCount()] {
				creation.Channels = revtree.SubtractChannels(creation.Channels, revtree.SubtractChannels(creation.Channels, leaf.Channels))
			}
		}
		derived.Assignments = []routing.Assignment{creation}
	}
	state.SetRouting(derived.MarkSalvaged())
}

// isFalseDeletion reports whether salvaged has only tombstones, although the document is live. They then end resolved conflicts.
func isFalseDeletion(salvaged *revtree.State, latest *layout.Header) bool {
	return salvaged.LiveLeafCount() == 0 && latest.Exists() && latest.Flags&layout.FlagDeleted == 0
}
