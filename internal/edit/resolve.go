package edit

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// maxExtensionBytes bounds the end of an attachment name that a rename treats as a file extension.
const maxExtensionBytes = 16

// ListConflicts is store.Handle.ListConflicts for a channel as a user writes it. "*" is every channel, and
// a list is an error, where either would otherwise find no conflicts.
func ListConflicts(handle *store.Handle, channel, afterID string, limit int) ([]store.Entry, error) {
	if channel == auth.AllChannels {
		channel = ""
	} else if strings.Contains(channel, ",") {
		if isUsed, err := IsChannelUsed(handle, channel); !isUsed {
			return nil, cmp.Or(err, fmt.Errorf("%w: `channel` is %.300q, expected one channel", store.ErrInvalidArgument, channel))
		}
	}
	return handle.ListConflicts(channel, afterID, limit)
}

// Resolution describes the end of a conflict.
type Resolution struct {
	ID string
	// Leaves lists every live leaf. The first is extended, and the others are deleted.
	Leaves []revtree.RevisionID
	// Tombstones lists the deleted leaves that the author has seen. A delete conflict needs all of them,
	// unless OverridesAnyDeletion is set.
	Tombstones           []revtree.RevisionID
	OverridesAnyDeletion bool
	// Content is the merged document, or nil to repeat the body of Leaves[0]. Its ID and Parent are
	// unused. Each of its stubs may name an attachment of any leaf.
	Content *store.Edit
	// KeepsAttachment selects the attachments of Leaves that join those of Content. Nil keeps all.
	KeepsAttachment func(leafIndex int, name string) bool
}

// Resolve applies r atomically. It returns store.ErrConflict unless r.Leaves are the live leaves
// and r overrides every deletion that conflicts with them.
//
// Of several attachments with one name and different content, the first keeps the name, in the order
// Content, Leaves. The others are renamed by their content, so equal resolutions on two nodes are one revision.
func (e Editor) Resolve(r Resolution) (revision revtree.RevisionID, err error) {
	if err := document.ValidateID(r.ID); err != nil {
		return revision, err
	}
	var edit store.Edit
	err = e.Handle.View(r.ID, func(d *store.Document) (err error) {
		edit, err = r.buildEdit(d)
		return err
	})
	if err == nil && r.Content != nil {
		err = e.checkEdit(&edit)
	}
	if err != nil {
		return revision, err
	}
	if !r.OverridesAnyDeletion {
		tombstones := slices.SortedFunc(slices.Values(r.Tombstones), revtree.RevisionID.Compare)
		edit.OverridesTombstone = func(tombstone revtree.RevisionID) bool {
			_, isListed := slices.BinarySearchFunc(tombstones, tombstone, revtree.RevisionID.Compare)
			return isListed
		}
	}
	return e.Handle.Resolve(r.ID, r.Leaves, edit)
}

func (r *Resolution) buildEdit(d *store.Document) (edit store.Edit, err error) {
	leaves := make([]*revtree.Leaf, len(r.Leaves))
	for index, revision := range r.Leaves {
		leaves[index] = d.State.Leaf(revision)
		if leaves[index] == nil {
			return edit, store.ErrConflict
		}
	}
	if r.Content != nil {
		edit = *r.Content
		edit.ID, edit.Parent = r.ID, r.Leaves[0]
	} else if edit, err = CopyBody(d, leaves[0]); err != nil {
		return edit, err
	}
	candidates := slices.Clone(edit.Attachments)
	for _, stub := range edit.AttachmentStubs {
		attachment, found := store.FindStub(stub, leaves)
		if !found {
			return edit, fmt.Errorf("%w: no leaf has an attachment that matches the stub %q", store.ErrMissingAttachment, stub.Name)
		}
		candidates = append(candidates, attachment)
	}
	for index, leaf := range leaves {
		for _, attachment := range leaf.Attachments {
			if !edit.Deleted && (r.KeepsAttachment == nil || r.KeepsAttachment(index, attachment.Name)) {
				candidates = append(candidates, attachment)
			}
		}
	}
	return edit, setAttachments(&edit, leaves[0], assignUniqueNames(candidates))
}

// assignUniqueNames returns candidates by name, without repeats. No rename takes the name of a candidate.
func assignUniqueNames(candidates []revtree.Attachment) map[string]revtree.Attachment {
	byName := map[string]revtree.Attachment{}
	for _, attachment := range slices.Backward(candidates) {
		byName[attachment.Name] = attachment
	}
	for _, attachment := range candidates {
		originalName := attachment.Name
		for attempt := 1; byName[attachment.Name].SHA256 != attachment.SHA256; attempt++ {
			suffix := fmt.Sprintf("-%x", attachment.SHA256[:4])
			if attempt > 1 {
				suffix += fmt.Sprint("-", attempt)
			}
			attachment.Name = insertBeforeExtension(originalName, suffix)
			if _, isUsed := byName[attachment.Name]; !isUsed {
				byName[attachment.Name] = attachment
			}
		}
	}
	return byName
}

// insertBeforeExtension shortens name if the result would exceed the limit.
func insertBeforeExtension(name, suffix string) string {
	if extension := path.Ext(name); len(extension) <= maxExtensionBytes {
		name, suffix = strings.TrimSuffix(name, extension), suffix+extension
	}
	return strings.ToValidUTF8(name[:min(len(name), document.MaxAttachmentNameBytes-len(suffix))], "") + suffix
}

// setAttachments replaces the attachments of edit. Those of parent become stubs, which keep their revpos.
func setAttachments(edit *store.Edit, parent *revtree.Leaf, byName map[string]revtree.Attachment) error {
	if len(byName) > document.MaxAttachmentCount {
		return fmt.Errorf("%w: the resolution would have %d attachments, the limit is %d; discard some",
			store.ErrLimitExceeded, len(byName), document.MaxAttachmentCount)
	}
	edit.Attachments, edit.AttachmentStubs = nil, nil
	for _, attachment := range parent.Attachments {
		if byName[attachment.Name] == attachment {
			edit.AttachmentStubs = append(edit.AttachmentStubs, store.AttachmentStub{Name: strings.Clone(attachment.Name)})
			delete(byName, attachment.Name)
		}
	}
	for _, attachment := range byName {
		edit.Attachments = append(edit.Attachments, CopyAttachment(attachment))
	}
	return nil
}
