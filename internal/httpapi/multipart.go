package httpapi

import (
	"io"
	"mime/multipart"
	"strconv"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Responses are not written with mime/multipart: CouchDB's replicator fails on the CRLF that it
// appends to the closing delimiter, and attachment content is inserted after the store callback.

const (
	multipartRelated = "multipart/related"
	multipartMixed   = "multipart/mixed"
)

func formatMultipartType(mediaType, boundary string) string {
	return mediaType + `; boundary="` + boundary + `"`
}

// appendRelatedParts appends a multipart/related body: the document, then each included attachment in key order.
func (r *documentRenderer) appendRelatedParts(d *store.Document, leaf *revtree.Leaf, options *readOptions, boundary string) error {
	leaf, err := d.LoadLeaf(leaf)
	if err != nil {
		return err
	}
	render := buildRenderOptions(d, leaf, options)
	r.appendText("--" + boundary + "\r\nContent-Type: application/json\r\n\r\n")
	r.buffer = document.AppendJSON(r.buffer, d.ID, leaf, render)
	for _, attachment := range leaf.Attachments {
		if !render.IncludeData(attachment) {
			continue
		}
		r.appendText("\r\n--" + boundary + "\r\n" + document.FormatPartHeader(attachment))
		r.insertBlob(len(r.buffer), r.handle, d.ID, attachment, false)
	}
	r.appendText("\r\n--" + boundary + "--")
	return nil
}

// multipartRevisionsEncoder writes a multipart/mixed body with one part per revision.
type multipartRevisionsEncoder struct {
	*documentRenderer
	options  *readOptions
	boundary string
}

func newMultipartRevisionsEncoder(r *documentRenderer, options *readOptions) *multipartRevisionsEncoder {
	boundary := generateUUID()
	r.writer.Header().Set("Content-Type", formatMultipartType(multipartMixed, boundary))
	r.appendText("--" + boundary)
	return &multipartRevisionsEncoder{r, options, boundary}
}

func (m *multipartRevisionsEncoder) appendLeaf(d *store.Document, leaf *revtree.Leaf) (err error) {
	if sendsAttachments(d, leaf, m.options) {
		innerBoundary := generateUUID()
		m.appendText("\r\nContent-Type: " + formatMultipartType(multipartRelated, innerBoundary) + "\r\n\r\n")
		err = m.appendRelatedParts(d, leaf, m.options, innerBoundary)
	} else {
		m.appendText("\r\nContent-Type: application/json\r\n\r\n")
		err = m.appendDocument(d, leaf, m.options)
	}
	m.appendText("\r\n--" + m.boundary)
	return err
}

func (m *multipartRevisionsEncoder) appendMissing(revision revtree.RevisionID) {
	m.appendText("\r\nContent-Type: application/json; error=\"true\"\r\n\r\n")
	m.buffer = appendMissingRevision(m.buffer, revision)
	m.appendText("\r\n--" + m.boundary)
}

// appendSkipMarker answers CouchDB's replicator for a document that has left its channels since the feed listed it.
// It fails at a missing revision and repeats a request without a part, but goes on after it has stored this local document.
func (m *multipartRevisionsEncoder) appendSkipMarker() {
	m.appendText("\r\nContent-Type: application/json\r\n\r\n" + `{"_id":"_local/coppice-skipped","_rev":"0-1"}` + "\r\n--" + m.boundary)
}

func (m *multipartRevisionsEncoder) appendEnd() { m.appendText("--") }

// partSource returns the content of the next attachment that is marked "follows".
type partSource func(attachmentName string) (io.Reader, error)

// readRelatedDocument reads the first part of a multipart/related request. The other parts
// correspond to the attachments by JSON key order, as in CouchDB, not by file name.
func (b *requestBody) readRelatedDocument(boundary string) ([]byte, partSource, error) {
	body, err := b.openBody(MaxStreamedRequestBytes)
	if err != nil {
		return nil, nil, err
	}
	parts := multipart.NewReader(body, boundary)
	first, err := parts.NextRawPart()
	if err != nil {
		return nil, nil, describeInputError("The multipart body", err)
	}
	data, err := b.readAll(&limitedReader{source: first, limit: MaxDocumentRequestBytes, description: "The document part"}, -1)
	return data, func(attachmentName string) (io.Reader, error) {
		part, err := parts.NextRawPart()
		if err != nil {
			return nil, describeInputError("The part of attachment "+strconv.Quote(attachmentName), err)
		}
		return part, nil
	}, err
}
