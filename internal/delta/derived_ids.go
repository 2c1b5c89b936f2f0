package delta

import (
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// derivationWorkFactor is the cost of deriveID for each byte of the body, in the units of maxWork.
const derivationWorkFactor = 32

// deriveID returns the id that a local write of body gives to leaf, or the zero id if leaf has attachments or lists no parent.
func deriveID(leaf *revtree.EncodedLeaf, body []byte) revtree.RevisionID {
	parent := leaf.DecodeParent()
	if parent.IsZero() || leaf.HasAttachments() {
		return revtree.RevisionID{}
	}
	return document.ComputeRevisionID(parent, leaf.IsDeleted(), body, nil)
}

// canOmitID reports whether the receiver derives the id of leaf. A standalone entry has no check that would refuse
// a wrong stamp, so its id is derived here, if that is as cheap as it is for a tombstone.
func canOmitID(leaf *revtree.EncodedLeaf, stamps *leafStamps, isStandalone bool) bool {
	const maxDerivedBodyBytes = 256
	if isStandalone {
		return len(leaf.Body) <= maxDerivedBodyBytes && deriveID(leaf, leaf.Body) == leaf.ID
	}
	return stamps.hasDerivedID
}
