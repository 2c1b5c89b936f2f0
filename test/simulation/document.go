package simulation

import (
	"slices"

	productdocument "github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/simulation/model"
)

// document is the edit graph of one document, with what the checks know about its travels.
type document struct {
	*model.Document
	// truncatedImports are the revisions that a stock peer has sent without their whole path.
	truncatedImports []*model.Revision
	unroutedImports  []unroutedImport
	index            int
	authors          map[*model.Revision][]*replica
	// creations holds the writes without a parent whose revision is not known yet: the node chooses
	// between a new root and a child of its winning tombstone.
	creations []creation
	// dropped holds the revisions that some node has dropped, and discarded those that a tablet has exported.
	dropped, discarded model.Frontier
	exporters          []*replica
	// defectiveRoot is the last revision that the defective device has written.
	defectiveRoot *model.Revision
	// hasReissuedLeaf is set once a guard has kept a covered leaf, which may be one that another node has extended.
	hasReissuedLeaf bool
}

// An unroutedImport is a stock peer's tombstone that reached a node without the document, where it has no channel.
type unroutedImport struct {
	tombstone *model.Revision
	importer  *replica
}

// recordUnroutedImport precedes the import of revision by r, under the fleet's lock.
func (r *replica) recordUnroutedImport(d *document, revision *model.Revision) {
	isRouted := func(shown *model.Revision) bool { return !slices.Contains(d.unroutedImports, unroutedImport{shown, r}) }
	if revision.Deleted && len(revision.Channels) == 0 && !slices.ContainsFunc(r.history.shown[d.index], isRouted) {
		d.unroutedImports = append(d.unroutedImports, unroutedImport{revision, r})
	}
}

type creation struct {
	content model.Content
	author  *replica
}

func parseRevisionID(revision *model.Revision) revtree.RevisionID {
	if revision == nil {
		return revtree.RevisionID{}
	}
	id, err := revtree.ParseRevisionID(revision.ID)
	if err != nil {
		panic(err)
	}
	return id
}

func computeRevisionID(parent *model.Revision, content model.Content) string {
	var attachments []revtree.Attachment
	for _, attachment := range content.Attachments {
		attachments = append(attachments, revtree.Attachment{Name: attachment.Name, ContentType: attachmentContentType, SHA256: attachment.SHA256})
	}
	return productdocument.ComputeRevisionID(parseRevisionID(parent), content.Deleted, []byte(content.Body), attachments).String()
}

// addEdit records that author is about to extend parent.
func (d *document) addEdit(author *replica, parent *model.Revision, content model.Content) *model.Revision {
	revision := d.AddAttempt(computeRevisionID(parent, content), parent, content)
	d.authors[revision] = append(d.authors[revision], author)
	return revision
}

// identifyRevision returns the revision named revisionID, or nil if no write explains it.
func (d *document) identifyRevision(revisionID string) *model.Revision {
	if revision := d.GetRevision(revisionID); revision != nil {
		return revision
	}
	tombstones := slices.DeleteFunc(slices.Clone(d.Revisions), func(r *model.Revision) bool { return !r.Deleted })
	for index, c := range d.creations {
		for _, parent := range append(tombstones, nil) {
			if computeRevisionID(parent, c.content) == revisionID {
				d.creations = slices.Delete(d.creations, index, index+1)
				return d.addEdit(c.author, parent, c.content)
			}
		}
		// Only a node that has hidden or dropped the document gives a creation a branch id.
		contentID := parseRevisionID(&model.Revision{ID: computeRevisionID(nil, c.content)})
		if productdocument.IsBranchID(revisionID, contentID) && d.mayBeRemovedBefore(index) {
			d.creations = slices.Delete(d.creations, index, index+1)
			revision := d.AddAttempt(revisionID, nil, c.content)
			d.authors[revision] = append(d.authors[revision], c.author)
			return revision
		}
	}
	return nil
}

// mayBeRemovedBefore reports whether the author of creations[index] may have removed a revision, or another creation.
func (d *document) mayBeRemovedBefore(index int) bool {
	author, others := d.creations[index].author, document{creations: slices.Concat(d.creations[:index], d.creations[index+1:])}
	return slices.ContainsFunc(author.subscriptions, others.hasCreationOutside) ||
		slices.ContainsFunc(d.Revisions, func(r *model.Revision) bool { return author.canDrop(d, r) })
}

// CanLeave extends model.Document.CanLeave to the creations.
func (d *document) CanLeave(subscription []string) bool {
	return d.Document.CanLeave(subscription) || d.hasCreationOutside(subscription)
}

func (d *document) hasCreationOutside(subscription []string) bool {
	return subscription != nil && slices.ContainsFunc(d.creations, func(c creation) bool { return !model.Intersects(c.content.Channels, subscription) })
}

// canDrop reports whether one of the replica's subscriptions permits it to drop a state that holds revision.
func (r *replica) canDrop(d *document, revision *model.Revision) bool {
	return r.mayHaveDiscarded(d, revision) || slices.ContainsFunc(r.subscriptions, func(subscription []string) bool {
		isUnrouted := subscription != nil && slices.Contains(d.unroutedImports, unroutedImport{revision, r})
		return d.hasCreationOutside(subscription) || (isUnrouted || d.CanLeave(subscription)) && d.mayLeaveWith(revision, subscription)
	})
}

// mayLeaveWith is false if every edit is an ancestor of revision, or a live descendant within subscription.
func (d *document) mayLeaveWith(revision *model.Revision, subscription []string) bool {
	return slices.ContainsFunc(d.Revisions, func(other *model.Revision) bool {
		if other.DescendsFrom(revision) {
			return other.AttemptCount > 0 && (other.Deleted || !other.IsInChannels(subscription))
		}
		isCutOff := func(imported *model.Revision) bool {
			return revision.DescendsFrom(imported) && imported.Generation > other.Generation
		}
		return other.AttemptCount > 0 && (!revision.DescendsFrom(other) || slices.ContainsFunc(d.truncatedImports, isCutOff))
	})
}
