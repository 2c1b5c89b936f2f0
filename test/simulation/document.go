package simulation

import (
	"slices"

	productdocument "github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/simulation/model"
)

// document is the edit graph of one document, with what the checks know about its travels.
type document struct {
	*model.Document
	// backedUpCount is the length of Revisions at the end of the latest backup of a hub.
	backedUpCount int
	// truncatedImports are the revisions that a stock peer has sent without their whole path.
	truncatedImports []*model.Revision
	// creatingImports are those that reached a tablet without the document, which requests a creation instead of a move.
	creatingImports []*model.Revision
	unroutedImports []unroutedImport
	index           int
	authors         map[*model.Revision][]*replica
	// creations holds the writes without a parent whose revision is not known yet: the node chooses
	// between a new root and a child of its winning tombstone.
	creations []creation
	// dropped holds the revisions that some node has dropped, and discarded those that a tablet has exported.
	dropped, discarded model.Frontier
	exporters          []*replica
	// defectiveRoot is the last revision that the defective device has written.
	defectiveRoot *model.Revision
	// releasedLeaves are those of the pending records that an administrator has released.
	releasedLeaves []*model.Revision
	// pathRoots has the oldest id of each truncated path.
	pathRoots []*model.Revision
	// legacyMoves are the moves that nodes of 0.4.0 have written.
	legacyMoves []legacyMove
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
	d.authors[revision], author.history.hasLocalChild[parent] = append(d.authors[revision], author), true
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

// CanLeave extends model.Document.CanLeave to the creations and releases.
func (d *document) CanLeave(subscription []string) bool {
	return d.IsReleased && subscription != nil || d.Document.CanLeave(subscription) || d.hasCreationOutside(subscription)
}

func (d *document) hasCreationOutside(subscription []string) bool {
	return subscription != nil && slices.ContainsFunc(d.creations, func(c creation) bool { return !model.Intersects(c.content.Channels, subscription) })
}

// canDrop reports whether one of the replica's subscriptions permits it to drop a state that holds revision.
func (r *replica) canDrop(d *document, revision *model.Revision) bool {
	return r.mayHaveDiscarded(d, revision) || slices.ContainsFunc(slices.Concat(r.subscriptions, r.interimSubscriptions), func(subscription []string) bool {
		isUnrouted := subscription != nil && slices.ContainsFunc(d.unroutedImports, func(unrouted unroutedImport) bool {
			// On a hub it creates the document without channels, which outranks another administrator's creation.
			return unrouted.tombstone == revision && unrouted.importer == r || unrouted.importer.role == node.RoleHub
		})
		isSubstituted := subscription != nil && slices.ContainsFunc(d.listSubstituteChannels(), func(channel string) bool { return !slices.Contains(subscription, channel) })
		return d.IsReleased && subscription != nil || isSubstituted || d.hasCreationOutside(subscription) ||
			(isUnrouted || d.CanLeave(subscription)) && d.mayLeaveWith(revision, subscription)
	})
}

// isUnservedMove reports whether a depot has written revision as a move from channels that it does not serve. Like a former
// holder's, that move may be only a listed conflict. So may a restricted tablet's correction beside another edit.
func (d *document) isUnservedMove(revision *model.Revision) bool {
	isConcurrent := func(other *model.Revision) bool {
		return other.AttemptCount > 0 && other != revision && !other.DescendsFrom(revision) && !revision.DescendsFrom(other)
	}
	return revision.Parent != nil && revision.SetsChannels() && slices.ContainsFunc(d.authors[revision], func(author *replica) bool {
		return (author.role == node.RoleDepot || author.isRestricted && slices.ContainsFunc(d.Revisions, isConcurrent)) && slices.ContainsFunc(author.subscriptions, func(subscription []string) bool {
			return subscription != nil && !revision.Parent.IsInChannels(subscription)
		})
	})
}

// mayFollowLosingCreation reports whether a depot has written the move revision, and there is another creation of the id,
// which that depot may have issued. The move then loses with it against the creation on a hub.
func (d *document) mayFollowLosingCreation(revision *model.Revision) bool {
	isOtherCreation := func(other *model.Revision) bool {
		return other.Parent == nil && other.AttemptCount > 0 && !slices.Equal(other.Channels, revision.GetRoot().Channels)
	}
	return revision.Parent != nil && revision.SetsChannels() && slices.ContainsFunc(d.Revisions, isOtherCreation) &&
		slices.ContainsFunc(d.authors[revision], func(author *replica) bool { return author.role == node.RoleDepot })
}

// mayLeaveWith is false if every edit is an ancestor of revision, or a live descendant within subscription.
func (d *document) mayLeaveWith(revision *model.Revision, subscription []string) bool {
	return slices.ContainsFunc(d.Revisions, func(other *model.Revision) bool {
		if other.DescendsFrom(revision) {
			return other.AttemptCount > 0 && (other.Deleted || !other.IsInChannels(subscription))
		}
		// A stock revision carries no request, so its move may not apply. One without an attempt has arrived only on a path.
		isCutOff := func(imported *model.Revision) bool {
			isPathMove := imported.AttemptCount == 0 && !imported.Deleted && imported.Parent != nil && !slices.Equal(imported.Channels, imported.Parent.Channels)
			isUncertain := slices.Contains(d.truncatedImports, imported) || imported.IsImported && imported.SetsChannels() || isPathMove || d.isUnservedMove(imported) ||
				slices.Contains(d.creatingImports, imported) && !other.IsInChannels(subscription)
			return isUncertain && revision.DescendsFrom(imported) && imported.Generation > other.Generation
		}
		return other.AttemptCount > 0 && (!revision.DescendsFrom(other) || slices.ContainsFunc(d.Revisions, isCutOff))
	})
}
