package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/revtree"
)

// compressedTypePrefixes is CouchDB's default of compressible_types.
var compressedTypePrefixes = []string{"text/", "application/javascript", "application/json", "application/xml"}

// resolveEncodedStubs returns edit, a child of parent, or a copy without each stub's MD5 that may be CouchDB's digest of the
// gzip encoding of the parent's attachment. One that names the content of a leaf of state is no such digest.
func resolveEncodedStubs(edit *Edit, parent *revtree.Leaf, state *revtree.State) *Edit {
	resolved := edit
	for index, stub := range edit.AttachmentStubs {
		kept, found := FindStub(AttachmentStub{Name: stub.Name}, []*revtree.Leaf{parent})
		if !found || !isContentAtPosition(state, kept, cmp.Or(stub.RevisionPosition, stub.StatedPosition)) {
			continue
		}
		isCompressed := func(prefix string) bool { return strings.HasPrefix(kept.ContentType, prefix) }
		if isMarkedEncoded := stub.RevisionPosition != 0; !isMarkedEncoded {
			if stub.StatedLength != kept.Length || stub.MD5 == kept.MD5 || !slices.ContainsFunc(compressedTypePrefixes, isCompressed) {
				continue
			}
			if _, isHeld := FindStub(stub, state.Leaves()); isHeld {
				continue
			}
		}
		if resolved == edit {
			resolved = new(*edit)
			resolved.AttachmentStubs = slices.Clone(edit.AttachmentStubs)
		}
		resolved.AttachmentStubs[index] = AttachmentStub{Name: stub.Name}
	}
	return resolved
}

// isContentAtPosition tells whether position identifies the content of kept. correctRevisionPositions may have raised
// the position of kept above CouchDB's, so a lower one counts if every leaf that has it, and at least one, has that content.
func isContentAtPosition(state *revtree.State, kept revtree.Attachment, position uint64) (isIdentified bool) {
	if position == 0 || position >= kept.RevisionPosition {
		return position != 0 && position == kept.RevisionPosition
	}
	for _, leaf := range state.Leaves() {
		if other, found := FindStub(AttachmentStub{Name: kept.Name, RevisionPosition: position}, []*revtree.Leaf{leaf}); found {
			if isIdentified = other.SHA256 == kept.SHA256; !isIdentified {
				break
			}
		}
	}
	return isIdentified
}
