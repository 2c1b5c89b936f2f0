package store

import (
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
		kept, found := FindStub(AttachmentStub{Name: stub.Name, RevisionPosition: stub.StatedPosition}, []*revtree.Leaf{parent})
		isCompressed := func(prefix string) bool { return strings.HasPrefix(kept.ContentType, prefix) }
		if !found || stub.StatedPosition == 0 || stub.StatedLength != kept.Length || stub.MD5 == kept.MD5 || !slices.ContainsFunc(compressedTypePrefixes, isCompressed) {
			continue
		}
		if _, isHeld := FindStub(stub, state.Leaves()); !isHeld {
			if resolved == edit {
				resolved = new(*edit)
				resolved.AttachmentStubs = slices.Clone(edit.AttachmentStubs)
			}
			resolved.AttachmentStubs[index] = AttachmentStub{Name: stub.Name}
		}
	}
	return resolved
}
