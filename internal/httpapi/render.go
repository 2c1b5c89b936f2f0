package httpapi

import (
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// viewBatchLength is the number of ids in one call of Handle.ViewMany.
	viewBatchLength = 128
	// maxBufferedLeafBytes is the buffer size past which the leaves of one document are streamed from a snapshot.
	maxBufferedLeafBytes = 1 << 20
)

var errViewPaused = errors.New("the response buffer is full")

// documentRenderer appends documents to the response.
type documentRenderer struct {
	handler
	continuation func() error // renders the rest of a document after a flush; see appendLeaves
}

// readOptions selects what a rendered document includes.
type readOptions struct {
	revisions, revisionsInfo    bool
	conflicts, deletedConflicts bool
	localSequence               bool
	attachments                 bool
	// stubsMissingContent leaves an attachment with a missing marker as a stub, so that it does not fail a whole listing.
	stubsMissingContent bool
	// attachmentsSince lists revisions that the client holds. Their attachments stay stubs.
	attachmentsSince []revtree.RevisionID
	// routingReader, if not nil, adds to _revisions the routing that this caller may see.
	routingReader *store.Access
}

// viewDocuments calls visit for each id in order, with a nil document for a missing one. It flushes
// the response between store calls, so different ids may be read at different times.
func (r *documentRenderer) viewDocuments(ids []string, visit func(index int, d *store.Document) error) error {
	for next := 0; next < len(ids); {
		start := next
		err := r.handle.ViewMany(ids[start:min(start+viewBatchLength, len(ids))], func(index int, d *store.Document) error {
			next = start + index + 1
			if err := visit(start+index, d); err != nil || !r.isFull() {
				return err
			}
			return errViewPaused
		})
		if err != nil && !errors.Is(err, errViewPaused) {
			return err
		}
		if err := r.flushAndContinue(); err != nil {
			return err
		}
	}
	return nil
}

// flushAndContinue runs the continuation that appendLeaves left, if any, and flushes a full buffer.
func (r *documentRenderer) flushAndContinue() error {
	if continuation := r.continuation; continuation != nil {
		r.continuation = nil
		if err := continuation(); err != nil {
			return err
		}
	}
	return r.flushIfFull()
}

type leafAppender func(*store.Document, *revtree.Leaf) error

// appendLeaves calls appendLeaf for each leaf and then appends suffix. Past maxBufferedLeafBytes it
// leaves the rest to a continuation, so the caller must call flushAndContinue after the store callback.
func (r *documentRenderer) appendLeaves(d *store.Document, leaves []*revtree.Leaf, appendLeaf leafAppender, suffix string) error {
	for index, leaf := range leaves {
		if index > 0 && len(r.buffer) >= maxBufferedLeafBytes {
			return r.deferLeaves(d, listRevisions(leaves[index:]), appendLeaf, suffix)
		}
		if err := appendLeaf(d, leaf); err != nil {
			return err
		}
	}
	r.appendText(suffix)
	return nil
}

// deferLeaves sets a continuation that streams the given leaves of this version of d, and then suffix.
func (r *documentRenderer) deferLeaves(d *store.Document, revisions []revtree.RevisionID, appendLeaf leafAppender, suffix string) error {
	// A narrow document is retained with its bodies.
	var bodyBytes int64
	for _, leaf := range d.State.Leaves() {
		bodyBytes += int64(len(leaf.Body))
	}
	if err := r.reserveMemory(bodyBytes); err != nil {
		return err
	}
	retained, release, err := d.Retain()
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, release) // in case the request fails before the continuation
	r.continuation = func() error {
		defer release()
		for _, revision := range revisions {
			if err := r.flushIfFull(); err != nil {
				return err
			}
			if err := appendLeaf(retained, retained.State.Leaf(revision)); err != nil {
				return err
			}
		}
		r.appendText(suffix)
		return nil
	}
	return nil
}

func listRevisions(leaves []*revtree.Leaf) []revtree.RevisionID {
	revisions := make([]revtree.RevisionID, len(leaves))
	for index, leaf := range leaves {
		revisions[index] = leaf.ID
	}
	return revisions
}

// findLeaves resolves revisions for a replicator, and returns every leaf and missing revision once. A revision
// from the feed may have been pruned since, and CouchDB's replicator fails if latest reports that as missing.
func findLeaves(d *store.Document, revisions []revtree.RevisionID, latest bool) (found []*revtree.Leaf, missing []revtree.RevisionID, err error) {
	revisions = d.State.Respell(revisions)
	if latest {
		found, missing, err = d.ListPossibleDescendants(revisions...)
		return removeDuplicates(found), removeDuplicates(missing), err
	}
	for _, revision := range revisions {
		if leaf := d.State.Leaf(revision); leaf != nil {
			found = append(found, leaf)
		} else {
			missing = append(missing, revision)
		}
	}
	return removeDuplicates(found), removeDuplicates(missing), nil
}

// removeDuplicates keeps the first occurrence of each value, in place.
func removeDuplicates[T comparable](values []T) []T {
	seen := map[T]bool{}
	return slices.DeleteFunc(values, func(value T) bool {
		isDuplicate := seen[value]
		seen[value] = true
		return isDuplicate
	})
}

// listOtherLeaves returns the live or deleted leaves except one, in winner order.
func listOtherLeaves(state *revtree.State, except revtree.RevisionID, deleted bool) []revtree.RevisionID {
	if state.LeafCount() == 1 {
		return nil
	}
	var revisions []revtree.RevisionID
	for _, leaf := range state.Leaves() {
		if leaf.Deleted == deleted && leaf.ID != except {
			revisions = append(revisions, leaf.ID)
		}
	}
	return revisions
}

func buildRenderOptions(d *store.Document, leaf *revtree.Leaf, options *readOptions) document.RenderOptions {
	var render document.RenderOptions
	if options.revisions {
		render.Path = d.BuildPath(leaf.ID)
	}
	if reader := options.routingReader; reader != nil {
		render.IdentifiesStubs = true
		current := d.State.CurrentChannels()
		render.Routing = d.State.ExportRouting(leaf, func(channel string) bool {
			return reader.ReadAll || slices.Contains(reader.Read, channel) || slices.Contains(current, channel)
		})
	}
	if options.revisionsInfo {
		render.RevisionsInfo = d.BuildPath(leaf.ID)
	}
	if options.conflicts {
		render.Conflicts = listOtherLeaves(d.State, leaf.ID, false)
	}
	if options.deletedConflicts {
		render.DeletedConflicts = listOtherLeaves(d.State, leaf.ID, true)
	}
	if options.localSequence {
		render.LocalSequence = d.Sequence
	}
	if options.attachments && len(leaf.Attachments) > 0 {
		heldGeneration := findHeldGeneration(d.BuildPath(leaf.ID), options.attachmentsSince)
		render.IncludeData = func(attachment revtree.Attachment) bool {
			return heldGeneration == 0 || attachment.RevisionPosition > heldGeneration
		}
	}
	return render
}

// findHeldGeneration returns the highest generation of a revision in held that is on path, or 0.
func findHeldGeneration(path, held []revtree.RevisionID) (generation uint64) {
	for _, revision := range held {
		if index := path[0].Generation() - revision.Generation(); index < uint64(len(path)) && path[index] == revision {
			generation = max(generation, revision.Generation())
		}
	}
	return generation
}

// appendDocument appends a leaf as JSON, with requested attachments inline.
func (r *documentRenderer) appendDocument(d *store.Document, leaf *revtree.Leaf, options *readOptions) error {
	leaf, err := d.LoadLeaf(leaf)
	if err != nil {
		return err
	}
	render := buildRenderOptions(d, leaf, options)
	if render.Routing != nil {
		if render.Routing.Ancestry, err = d.ExportAncestry(leaf); err != nil {
			return err
		}
	}
	if includesData := render.IncludeData; includesData != nil && options.stubsMissingContent {
		render.IncludeData = func(attachment revtree.Attachment) bool {
			return includesData(attachment) && !r.handle.Database().IsContentMissing(d.ID, attachment.SHA256)
		}
	}
	if render.IncludeData != nil {
		render.AppendData = func(dst []byte, attachment revtree.Attachment) []byte {
			r.insertBlob(len(dst), r.handle, d.ID, attachment, true)
			return dst
		}
	}
	r.buffer = document.AppendJSON(r.buffer, d.ID, leaf, render)
	return nil
}

// sendsAttachments reports whether the rendered leaf would include the bytes of an attachment.
func sendsAttachments(d *store.Document, leaf *revtree.Leaf, options *readOptions) bool {
	include := buildRenderOptions(d, leaf, &readOptions{attachments: options.attachments, attachmentsSince: options.attachmentsSince}).IncludeData
	return include != nil && slices.ContainsFunc(leaf.Attachments, include)
}
