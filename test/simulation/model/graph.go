// Package model records every edit that a simulated client attempted as an edit graph, and has the rules that
// a node's state must satisfy against it. It imports no product code, and is not safe for concurrent use.
package model

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/test/editgraph"
)

// Attachment identifies an attachment by name and content.
type Attachment struct {
	Name   string
	SHA256 [32]byte
}

// Content is what an edit stores.
type Content struct {
	Deleted     bool
	Body        string
	Channels    []string
	Attachments []Attachment // sorted by Name
}

// Revision is a vertex of the edit graph.
type Revision struct {
	Content
	ID         string
	Generation int
	Parent     *Revision // nil for a root

	// AttemptCount is the number of writes of this revision that were not refused.
	AttemptCount int
	// IsImported is set once the revision has been written as a stock CouchDB peer would (new_edits=false).
	IsImported bool
	// AlternativeBodies holds every body that a defective device has sent under ID.
	AlternativeBodies []string
	// IsShown is set once a node has acknowledged or returned the revision.
	IsShown bool
	// IsResolution is set for the live revision of a resolution.
	IsResolution bool
	// IsWrittenAlone is set once a write that is no resolution has attempted the revision.
	IsWrittenAlone bool
	// IsDeletion is set for a tombstone that is known to have left its author no live leaf.
	IsDeletion bool
	// IsBranchDeletion is set for a tombstone that is known to have left its author another live leaf.
	IsBranchDeletion bool

	document *Document
}

// GetID implements editgraph.Revision.
func (r *Revision) GetID() string { return r.ID }

// GetParent implements editgraph.Revision.
func (r *Revision) GetParent() *Revision { return r.Parent }

// GetGeneration implements editgraph.Revision.
func (r *Revision) GetGeneration() int { return r.Generation }

func (r *Revision) toLeaf() editgraph.Leaf { return editgraph.Leaf{ID: r.ID, IsDeleted: r.Deleted} }

// String accepts nil.
func (r *Revision) String() string {
	if r == nil {
		return "none"
	}
	return r.toLeaf().String()
}

// DescendsFrom reports whether ancestor is r or one of its ancestors.
func (r *Revision) DescendsFrom(ancestor *Revision) bool { return editgraph.DescendsFrom(r, ancestor) }

// MayHaveUnrelatedDots reports whether r may have entered the fleet more than once, or has got a new dot from a guard.
func (r *Revision) MayHaveUnrelatedDots() bool {
	return r.AttemptCount > 1 || r.document.HasReissuedLeaf || r.isDefective()
}

// isDefective reports whether the defective device has written r, or a split of what it has written.
func (r *Revision) isDefective() bool {
	return len(r.AlternativeBodies) > 0 || r.Parent != nil && slices.Contains(r.Parent.AlternativeBodies, r.Body)
}

// MustSupersede reports whether a node that holds r must not show ancestor as a leaf, whatever was pruned.
// Otherwise only a fingerprint links the two, which a node may get later; see CheckConvergedLeaves.
func (r *Revision) MustSupersede(ancestor *Revision) bool {
	if r == ancestor || ancestor.MayHaveUnrelatedDots() {
		return false
	}
	for ; r != nil && r.Generation > ancestor.Generation; r = r.Parent {
		if r.IsImported {
			return false
		}
	}
	return r == ancestor
}

// IsInChannels reports whether r names one of channels.
func (r *Revision) IsInChannels(channels []string) bool { return Intersects(r.Channels, channels) }

// Intersects reports whether first and second share an element.
func Intersects(first, second []string) bool {
	return slices.ContainsFunc(first, func(element string) bool { return slices.Contains(second, element) })
}

// Document is the edit graph of one document.
type Document struct {
	ID        string
	Revisions []*Revision // in order of first attempt
	byID      map[string]*Revision
	// HasDefectiveWriter is set once a defective device may have sent a state of the document.
	HasDefectiveWriter bool
	// HasReissuedLeaf is set once a guard has kept a covered leaf, which may be one that another node has extended.
	HasReissuedLeaf bool
	// IsReleased is set once an administrator has released a pending record of the document.
	IsReleased bool
	// IsSalvagedOnServer is set once damage has changed a server's state of the document. The creation that the server derives replicates.
	IsSalvagedOnServer bool
}

// NewDocument returns an empty graph.
func NewDocument(id string) *Document { return &Document{ID: id, byID: map[string]*Revision{}} }

// GetRevision returns nil for an unknown revisionID.
func (d *Document) GetRevision(revisionID string) *Revision { return d.byID[revisionID] }

// AddAttempt records that a client is about to write revisionID.
func (d *Document) AddAttempt(revisionID string, parent *Revision, content Content) *Revision {
	revision := d.byID[revisionID]
	if revision == nil {
		revision = &Revision{Content: content, ID: revisionID, Generation: 1, Parent: parent, document: d}
		if parent != nil {
			revision.Generation = parent.Generation + 1
		}
		d.byID[revisionID] = revision
		d.Revisions = append(d.Revisions, revision)
	}
	revision.AttemptCount++
	return revision
}

// CanLeave reports whether any edit routes the document to none of the channels of subscription.
func (d *Document) CanLeave(subscription []string) bool {
	return subscription != nil && slices.ContainsFunc(d.Revisions, func(r *Revision) bool {
		return r.AttemptCount > 0 && len(r.Channels) > 0 && !r.IsInChannels(subscription)
	})
}

// CheckVisibility returns an error if no state with leaf routes to channels, so that its body must not
// reach a node that may read only those.
func (d *Document) CheckVisibility(leaf *Revision, channels []string) error {
	if slices.ContainsFunc(d.Revisions, func(r *Revision) bool {
		return r.AttemptCount > 0 && r.IsInChannels(channels) && (leaf.Deleted || !leaf.MustSupersede(r))
	}) {
		return nil
	}
	return fmt.Errorf("leak: received %v of channels %v, but may read only %v", leaf, leaf.Channels, channels)
}

// Frontier is a set of revisions that stands for them and all their ancestors.
type Frontier = editgraph.Frontier[*Revision]

// FindSuperseding returns an element of f that must supersede r, or nil.
func (r *Revision) FindSuperseding(f Frontier) *Revision {
	for _, descendant := range f {
		if descendant.MustSupersede(r) {
			return descendant
		}
	}
	return nil
}
