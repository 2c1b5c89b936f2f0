package httpapi

import (
	"bytes"
	"cmp"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/shardrouter"
)

// postDocument sends a document without an id to a random shard, which generates one of its own.
func (h *shardedHandler) postDocument() error {
	if err := h.requireJSON(); err != nil {
		return err
	}
	body, err := h.readBody(MaxDocumentRequestBytes)
	if err != nil {
		return err
	}
	id, _, _ := identifyRefusedDocument(body) // The shard reports an invalid body.
	request := h.request.Clone(h.ctx)
	request.Header.Del("Content-Encoding")
	request.Body, request.ContentLength, request.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	h.releaseMemory() // A replica on this hub reserves as much, and would not be alone.
	return h.forwardAs(request, h.router.Map.FindShard(cmp.Or(id, generateUUID())), document.IsLocalID(id))
}

// copyDocument reads the source with its attachments, and streams it into a PUT on the shard of the destination.
func (h *shardedHandler) copyDocument() error {
	sourceID, parameters := h.documentID, url.Values{"attachments": {"true"}}
	if h.route.Pattern == localPattern {
		sourceID = document.LocalPrefix + sourceID
	} else if revision, err := h.getParentRevision(revtree.RevisionID{}); err != nil {
		return err
	} else if !revision.IsZero() {
		parameters.Set("rev", revision.String())
	}
	destination, err := parseDestination(h.request.Header.Get("Destination"))
	if err != nil {
		return err
	}
	source, target := h.router.Map.FindShard(sourceID), h.router.Map.FindShard(destination.ID)
	if document.IsLocalID(sourceID) || document.IsLocalID(destination.ID) {
		if err := h.loadIncarnationID(); err != nil {
			return err
		}
	}
	if source == target {
		return h.forwardRequest(target, false)
	}
	response, err := h.router.Send(h.ctx, source, &shardrouter.Request{
		Method: http.MethodGet, Path: url.PathEscape(sourceID), RawQuery: parameters.Encode(), Header: http.Header{"Accept": {multipartRelated}},
	})
	if err != nil {
		return err
	}
	defer response.Close()
	if document.IsLocalID(sourceID) && h.query.Has("rev") && response.Header.Get("Etag") != `"`+h.query.Get("rev")+`"` {
		_, err := document.ParseLocalVersion(h.query.Get("rev"))
		return cmp.Or[error](err, errMissing)
	}
	return h.putCopy(response, &destination)
}

func (h *shardedHandler) putCopy(source *shardrouter.Response, destination *document.Parsed) error {
	parameters := url.Values{"batch": h.query["batch"], "w": h.query["w"]}
	if _, revision, hasRevision := strings.Cut(h.request.Header.Get("Destination"), "?"); hasRevision {
		parameters.Set("rev", strings.TrimPrefix(revision, "rev="))
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	target := "/" + url.PathEscape(h.databaseName) + "/" + url.PathEscape(destination.ID) + "?" + parameters.Encode()
	request, err := http.NewRequestWithContext(h.ctx, http.MethodPut, target, reader)
	if err != nil {
		return err
	}
	request.ContentLength = -1
	request.Header.Set("Content-Type", source.Header.Get("Content-Type"))
	_, typeParameters, _ := mime.ParseMediaType(source.Header.Get("Content-Type"))
	boundary := typeParameters["boundary"]
	if boundary != "" && document.IsLocalID(destination.ID) {
		return errLocalAttachments
	}
	go func() {
		if boundary == "" {
			_ = writer.CloseWithError(copyWithoutIdentity(writer, source.Body)) // always nil
		} else {
			_ = writer.CloseWithError(copyRelatedParts(writer, source.Body, boundary))
		}
	}()
	return h.router.Forward(copyResponse{&h.response}, request, h.router.Map.FindShard(destination.ID))
}

// A copyResponse replaces the 200 of a PUT that deletes a local document.
type copyResponse struct{ http.ResponseWriter }

func (r copyResponse) WriteHeader(status int) {
	r.ResponseWriter.WriteHeader(max(status, http.StatusCreated))
}

// copyWithoutIdentity copies a document without _id and _rev.
func copyWithoutIdentity(writer io.Writer, source io.Reader) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	copied := []byte("{")
	for name, value := range document.IterateMembers(data) {
		if string(name) != "_id" && string(name) != "_rev" {
			copied = append(append(append(document.AppendString(copied, string(name)), ':'), value...), ',')
		}
	}
	_, err = writer.Write(append(bytes.TrimSuffix(copied, []byte(",")), '}'))
	return err
}

// copyRelatedParts is copyWithoutIdentity for a multipart document.
func copyRelatedParts(writer io.Writer, source io.Reader, boundary string) error {
	parts, copied := multipart.NewReader(source, boundary), multipart.NewWriter(writer)
	if err := copied.SetBoundary(boundary); err != nil {
		return err
	}
	for index := 0; ; index++ {
		part, err := parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // only an unwrapped io.EOF is a clean end
			return copied.Close()
		} else if err != nil {
			return err
		}
		content, err := copied.CreatePart(part.Header)
		if err == nil && index == 0 {
			err = copyWithoutIdentity(content, part)
		} else if err == nil {
			_, err = io.Copy(content, part)
		}
		if err != nil {
			return err
		}
	}
}
