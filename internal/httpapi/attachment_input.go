package httpapi

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/md5" //nolint:gosec // CouchDB's attachment digest; blobs are addressed by SHA-256
	"errors"
	"io"
	"strconv"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// storeAttachments stores the content of inputs and adds them to target. The blobs stay pinned until
// the response is sent. nextPart is nil unless the request is multipart.
func (h *documentWriter) storeAttachments(target *store.Edit, inputs []document.AttachmentInput, nextPart partSource) error {
	for index := range inputs {
		input := &inputs[index]
		if input.Stub {
			if err := h.addStub(target, input); err != nil {
				return err
			}
			continue
		}
		var attachment revtree.Attachment
		var err error
		if input.Follows {
			attachment, err = h.storePart(target.ID, input, nextPart)
		} else {
			attachment, err = h.storeDocumentBlob(target.ID, input, bytes.NewReader(input.Data))
		}
		if err != nil {
			return err
		}
		target.Attachments = append(target.Attachments, attachment)
	}
	return nil
}

// addStub adds input to target. The stub of a discard's export becomes an upload, if this server retains its content.
func (h *documentWriter) addStub(target *store.Edit, input *document.AttachmentInput) error {
	stub := newStub(input)
	if sha, ok := input.DecodeStubSHA256(); ok && h.handle != nil {
		if input.ContentLost == true && h.access.IsFull() {
			stub.Lost = &revtree.Attachment{
				Name: input.Name, ContentType: input.ContentType, RevisionPosition: input.RevisionPosition, Length: input.Length, SHA256: sha, MD5: stub.MD5,
			}
		}
		switch content, err := h.handle.OpenRetainedAttachment(target.ID, sha); {
		case err == nil:
			defer content.Close()
			attachment, err := h.storeBlob(input, content)
			target.Attachments = append(target.Attachments, attachment)
			return err
		case !errors.Is(err, store.ErrNotFound):
			return err
		}
	}
	target.AttachmentStubs = append(target.AttachmentStubs, stub)
	return nil
}

func newStub(input *document.AttachmentInput) store.AttachmentStub {
	if input.Encoding == "gzip" && input.RevisionPosition != 0 {
		// The digest covers CouchDB's encoded bytes, so it matches no stored attachment.
		return store.AttachmentStub{Name: input.Name, RevisionPosition: input.RevisionPosition}
	}
	// Without att_encoding_info, CouchDB does not mark such a digest.
	digest, _ := document.ParseDigest(input.Digest)
	return store.AttachmentStub{Name: input.Name, MD5: digest, StatedPosition: input.RevisionPosition, StatedLength: input.Length}
}

// storeBlob returns a complete attachment also with blob.ErrUnavailable, for reuseDocumentBlob.
func (h *documentWriter) storeBlob(input *document.AttachmentInput, content io.Reader) (revtree.Attachment, error) {
	if h.handle == nil {
		_, err := io.Copy(io.Discard, content)
		return revtree.Attachment{Name: input.Name}, err
	}
	attachment, release, err := h.newEditor().StoreContent(input, content)
	if err == nil {
		h.cleanups = append(h.cleanups, release)
	} else if errors.Is(err, blob.ErrUnavailable) && attachment.SHA256 == [32]byte{} {
		info, readError := blob.HashContent(content)
		attachment.Length, attachment.SHA256, attachment.MD5, err = info.Length, info.SHA256, info.MD5, cmp.Or(readError, err)
	}
	return attachment, err
}

// reuseDocumentBlob returns storeError, the error of storeBlob, unless the bucket is unavailable and the document id already has attachment.
func (h *documentWriter) reuseDocumentBlob(id string, attachment *revtree.Attachment, storeError error) error {
	if !errors.Is(storeError, blob.ErrUnavailable) {
		return storeError
	}
	release, err := h.handle.PinDocumentBlob(id, attachment.SHA256)
	if release == nil {
		return cmp.Or(err, storeError)
	}
	h.cleanups = append(h.cleanups, release)
	return err
}

func (h *documentWriter) storeDocumentBlob(id string, input *document.AttachmentInput, content io.Reader) (revtree.Attachment, error) {
	attachment, err := h.storeBlob(input, content)
	return attachment, h.reuseDocumentBlob(id, &attachment, err)
}

// storePart stores the next multipart part, decoded, and checks it against the declared length and digest.
func (h *documentWriter) storePart(id string, input *document.AttachmentInput, nextPart partSource) (attachment revtree.Attachment, err error) {
	if nextPart == nil {
		return attachment, newBadRequestError("Attachment %q is marked `follows`, but the request is not multipart/related.", input.Name)
	}
	content, err := nextPart(input.Name)
	if err != nil {
		return attachment, err
	}
	description := "Attachment " + strconv.Quote(input.Name)
	encodedDigest := md5.New() //nolint:gosec // see the import
	switch input.Encoding {
	case "", "identity":
	case "gzip":
		if content, err = gzip.NewReader(io.TeeReader(content, encodedDigest)); err != nil {
			return attachment, describeInputError(description, err)
		}
	default:
		return attachment, newBadRequestError("%s has encoding %.40q; use gzip or identity.", description, input.Encoding)
	}
	attachment, err = h.storeDocumentBlob(id, input, &limitedReader{source: content, limit: document.MaxAttachmentBytes, description: description})
	if err != nil {
		return attachment, err
	}
	if input.Encoding == "gzip" {
		// CouchDB's digest covers the encoded bytes, and its length may be either one.
		return attachment, edit.VerifyDigest(input, [16]byte(encodedDigest.Sum(nil)))
	}
	if input.Length != 0 && input.Length != attachment.Length {
		return attachment, newBadRequestError("%s has %d bytes, but its `length` is %d.", description, attachment.Length, input.Length)
	}
	return attachment, edit.VerifyDigest(input, attachment.MD5)
}
