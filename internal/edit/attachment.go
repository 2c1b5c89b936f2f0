package edit

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

var (
	// ErrAttachmentNotFound reports a name that the revision has no attachment of. It wraps store.ErrNotFound.
	ErrAttachmentNotFound = fmt.Errorf("attachment of %w", store.ErrNotFound)
	// ErrDigestMismatch reports content that differs from its declared digest.
	ErrDigestMismatch = errors.New("digest mismatch")
)

// StoreContent stores the content of the attachment that input describes, and pins it until release is called.
// With blob.ErrUnavailable, attachment has no digests only if content is unread.
func (e Editor) StoreContent(input *document.AttachmentInput, content io.Reader) (attachment revtree.Attachment, release func(), err error) {
	if err := e.Handle.CheckUploadGrant(); err != nil {
		return attachment, nil, err
	}
	info, release, err := e.Handle.Database().PutBlob(content)
	if err != nil {
		err = fmt.Errorf("attachment %q: %w", input.Name, err)
	}
	return revtree.Attachment{
		Name: input.Name, ContentType: input.ContentType, RevisionPosition: input.RevisionPosition,
		Length: info.Length, SHA256: info.SHA256, MD5: info.MD5,
	}, release, err
}

// VerifyDigest compares actual with the digest of input, if that is an MD5 digest.
func VerifyDigest(input *document.AttachmentInput, actual [16]byte) error {
	if expected, ok := document.ParseDigest(input.Digest); ok && expected != actual {
		return fmt.Errorf("%w: attachment %q has digest %s, expected %s", ErrDigestMismatch, input.Name, document.AppendDigest(nil, actual), input.Digest)
	}
	return nil
}

// CopyAttachment returns attachment as a new one of another revision. It stays valid after the view ends.
func CopyAttachment(attachment revtree.Attachment) revtree.Attachment {
	attachment.Name, attachment.ContentType, attachment.RevisionPosition = strings.Clone(attachment.Name), strings.Clone(attachment.ContentType), 0
	return attachment
}

func listStubs(leaf *revtree.Leaf) (stubs []store.AttachmentStub) {
	for _, attachment := range leaf.Attachments {
		stubs = append(stubs, store.AttachmentStub{Name: strings.Clone(attachment.Name)})
	}
	return stubs
}

// KeepAttachments gives edit a stub for each attachment of its parent.
func (e Editor) KeepAttachments(edit *store.Edit) error {
	if edit.Parent.IsZero() {
		return nil
	}
	return checkCreation(edit.Parent, e.viewParent(edit.ID, edit.Parent, func(_ *store.Document, leaf *revtree.Leaf) error {
		edit.AttachmentStubs = listStubs(leaf)
		return nil
	}))
}

// prepareAttachmentEdit returns an edit that keeps the body of parent and all its attachments but name.
// Without a parent, the edit creates an empty document.
func (e Editor) prepareAttachmentEdit(id string, parent revtree.RevisionID, name string) (edit store.Edit, hadAttachment bool, err error) {
	if err := document.ValidateID(id); err != nil {
		return edit, false, err
	}
	if parent.IsZero() {
		return store.Edit{ID: id}, false, e.Handle.ViewBeforeCreation(id, func(d *store.Document) error {
			_, err := d.State.ResolveParent(parent)
			return err
		})
	}
	err = e.viewParent(id, parent, func(d *store.Document, leaf *revtree.Leaf) (err error) {
		edit, err = CopyBody(d, leaf)
		edit.AttachmentStubs = listStubs(leaf)
		hadAttachment = RemoveAttachment(&edit, name)
		return err
	})
	return edit, hadAttachment, err
}

// PutAttachment replaces parent with a revision that has content under input.Name. A zero parent
// creates the document. A stale parent is refused before content is read.
func (e Editor) PutAttachment(id string, parent revtree.RevisionID, input document.AttachmentInput, content io.Reader) (revision revtree.RevisionID, err error) {
	edit, _, err := e.prepareAttachmentEdit(id, parent, input.Name)
	if err := checkCreation(parent, err); err != nil {
		return revision, err
	}
	release, err := e.AddAttachment(&edit, input, content)
	if err != nil {
		return revision, err
	}
	defer release()
	return e.Put(edit)
}

// AddAttachment stores content, and adds it to edit in place of a stub of that name. The caller must write edit before it calls release.
func (e Editor) AddAttachment(edit *store.Edit, input document.AttachmentInput, content io.Reader) (release func(), err error) {
	input.ContentType = cmp.Or(input.ContentType, document.DefaultContentType)
	if err := document.ValidateAttachment(input.Name, input.ContentType, input.Length); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(edit.Attachments, func(added revtree.Attachment) bool { return added.Name == input.Name }) {
		return nil, fmt.Errorf("%w: attachment %q is added twice", store.ErrInvalidArgument, input.Name)
	}
	RemoveAttachment(edit, input.Name)
	if count := len(edit.AttachmentStubs) + len(edit.Attachments); count >= document.MaxAttachmentCount {
		return nil, fmt.Errorf("%w: the document already has %d attachments", store.ErrLimitExceeded, count)
	}
	attachment, release, err := e.StoreContent(&input, content)
	if err != nil {
		return nil, err
	}
	if err := VerifyDigest(&input, attachment.MD5); err != nil {
		release()
		return nil, err
	}
	edit.Attachments = append(edit.Attachments, attachment)
	return release, nil
}

// RemoveAttachment removes the stub called name from edit, and reports whether there was one.
func RemoveAttachment(edit *store.Edit, name string) bool {
	count := len(edit.AttachmentStubs)
	edit.AttachmentStubs = slices.DeleteFunc(edit.AttachmentStubs, func(stub store.AttachmentStub) bool { return stub.Name == name })
	return len(edit.AttachmentStubs) < count
}

// DeleteAttachment replaces parent with a revision that lacks the named attachment.
func (e Editor) DeleteAttachment(id string, parent revtree.RevisionID, name string) (revtree.RevisionID, error) {
	edit, hadAttachment, err := e.prepareAttachmentEdit(id, parent, name)
	if err == nil && !hadAttachment {
		err = fmt.Errorf("%w: %q", ErrAttachmentNotFound, name)
	}
	if err != nil {
		return revtree.RevisionID{}, err
	}
	return e.Put(edit)
}
