package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// write is one edit on its way to a node.
type write struct {
	document *document
	parent   *model.Revision // nil creates the document
	content  model.Content
	// keepsAttachments sends the parent's attachments as stubs.
	keepsAttachments bool
	// isResolution is set on each write of a resolution.
	isResolution bool

	// revision is nil for a creation until the node names it.
	revision *model.Revision
	// shownBefore is what the disk had shown when the write began.
	shownBefore model.Frontier
}

// generateContent returns a body that no other edit has.
func (f *fleet) generateContent(random *rand.Rand, channels []string, isDeleted bool) model.Content {
	var editNumber int
	f.withLock(func() {
		f.editCount++
		editNumber = f.editCount
	})
	textLength := pickOne(random, 0, 0, 20, 500)
	if f.configuration.HasLargeBodies && generatePercent(random, 10) {
		textLength = 600_000
	}
	text := buildText(textLength, editNumber)
	channelsMember := ""
	if channels != nil {
		channelsMember = `,"channels":["` + strings.Join(channels, `","`) + `"]`
	}
	body := fmt.Sprintf(`{"edit":%d%s,"text":"%s"}`, editNumber, channelsMember, text)
	content := model.Content{Deleted: isDeleted, Body: body, Channels: channels}
	if f.configuration.HasAttachments && !isDeleted && generatePercent(random, 40) {
		content.Attachments = f.blobs.generateAttachments(random)
	}
	return content
}

// beginWrite enters w into the edit graph, because from now on it may take effect even if it fails.
func (p *process) beginWrite(w *write) {
	w.shownBefore = p.history.shown[w.document.index]
	if w.parent == nil {
		w.document.creations = append(w.document.creations, creation{w.content, p.replica})
	} else {
		w.revision = w.document.addEdit(p.replica, w.parent, w.content)
		w.revision.IsWrittenAlone = w.revision.IsWrittenAlone || !w.isResolution
		w.revision.IsResolution = w.isResolution && !w.content.Deleted
	}
}

// buildEdit converts w. Its attachments stay pinned until release, which is never nil.
func (p *process) buildEdit(handle *store.Handle, w *write) (edit store.Edit, release func(), err error) {
	edit = store.Edit{
		ID: w.document.ID, Parent: parseRevisionID(w.parent), Deleted: w.content.Deleted,
		Body: []byte(w.content.Body), Channels: slices.Clone(w.content.Channels),
	}
	if !w.keepsAttachments {
		release, err = p.putAttachments(handle, &edit, w.content.Attachments)
		return edit, release, err
	}
	for _, attachment := range w.content.Attachments {
		edit.AttachmentStubs = append(edit.AttachmentStubs, store.AttachmentStub{Name: attachment.Name})
	}
	return edit, func() {}, nil
}

// sendWrites sends writes in one call and checks each answer. It reports whether all were acknowledged.
func (p *process) sendWrites(writes ...*write) bool {
	handle := p.getReadyHandle()
	if handle == nil || !p.areWritesAllowed(writes...) {
		return false
	}
	edits := make([]store.Edit, len(writes))
	for index, w := range writes {
		edit, release, err := p.buildEdit(handle, w)
		defer release()
		edits[index] = edit
		if !p.checkError("store attachment", err) {
			return false
		}
	}
	if isClosed(p.fleet.healed) || !p.withLiveLock(func() {
		for _, w := range writes {
			p.beginWrite(w)
		}
	}) {
		return false
	}
	results, err := handle.Write(edits)
	if !p.checkError("Write", err) {
		return false
	}
	isAcknowledged := true
	for index, w := range writes {
		isAcknowledged = p.finishWrite(w, results[index]) && isAcknowledged
	}
	return isAcknowledged
}

// finishWrite checks the node's answer to w and reports whether it was an acknowledgement.
func (p *process) finishWrite(w *write, result store.WriteResult) bool {
	d := w.document
	if errors.Is(result.Err, store.ErrConflict) {
		if p.withLiveLock(func() {
			p.recordRefusal(w)
			p.recordExtendedLeaf(w)
		}) {
			p.observeDocument(d)
		}
		return false
	}
	if p.isForwardingRefusal(result.Err) {
		p.withLiveLock(func() { p.recordRefusal(w) })
		return false
	}
	if !p.checkError("write "+d.ID, result.Err) {
		return false
	}
	var err error
	if !p.withLiveLock(func() { err = p.recordAcknowledgement(w, result.Revision.String()) }) {
		return false
	}
	if err != nil {
		p.reportFailure("%s: %v", d.ID, err)
	}
	return err == nil
}

// isForwardingRefusal reports whether err refuses a move of a document that the depot does not serve.
func (p *process) isForwardingRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*store.RefusalError](err)
	return isRefusal && refusal.Reason == routing.ReasonNotServed && p.role == node.RoleDepot && p.fleet.configuration.HasSubscriptions
}

func (p *process) recordRefusal(w *write) {
	d := w.document
	p.logEvent("%s: edit of %v refused as a conflict", d.ID, w.parent)
	p.fleet.counters["refused write"]++
	if w.revision != nil {
		w.revision.AttemptCount--
	}
	d.creations = slices.DeleteFunc(d.creations, func(c creation) bool { return c.content.Body == w.content.Body })
}

// recordExtendedLeaf notes what the refusal of w reveals: if its parent was a live leaf, it no longer is.
func (p *process) recordExtendedLeaf(w *write) {
	if w.parent != nil && !w.parent.Deleted && slices.Contains(w.shownBefore, w.parent) {
		p.history.refused[w.document] = append(p.history.refused[w.document], w.parent)
	}
}

func (p *process) recordAcknowledgement(w *write, revisionID string) error {
	d := w.document
	revision := d.identifyRevision(revisionID)
	if revision == nil || revision.Body != w.content.Body || w.revision != nil && revision != w.revision {
		return fmt.Errorf("edit of %v acknowledged as %s, expected %v", w.parent, revisionID, w.revision)
	}
	p.logEvent("%s: wrote %v on %v, channels %v, %d attachments", d.ID, revision, revision.Parent, revision.Channels, len(revision.Attachments))
	p.fleet.counters["acknowledged write"]++
	p.recordDurable(d, revision)
	parent := revision.Parent
	switch {
	case p.mayHaveDropped(d): // After a drop, a stale server may make an old revision a leaf here again.
	case parent == nil && len(w.shownBefore) > 0:
		return fmt.Errorf("stale write accepted: new root %v, but the document had leaves %v", revision, w.shownBefore)
	case parent == nil:
	case parent.FindSuperseding(w.shownBefore) != nil || p.history.extended[parent] && !parent.MayHaveUnrelatedDots():
		return fmt.Errorf("stale write accepted: parent %v of %v had been extended; leaves were %v", parent, revision, w.shownBefore)
	default:
		p.history.extended[parent] = true
	}
	return nil
}

// recordDurable obliges the process's disk to cover revision.
func (p *process) recordDurable(d *document, revision *model.Revision) {
	revision.IsShown = true
	p.history.shown[d.index] = p.history.shown[d.index].Union(model.Frontier{revision})
	p.everHeld[d.index] = p.everHeld[d.index].Union(model.Frontier{revision})
}
