package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/query"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/shardrouter"
	"github.com/portmere/coppice/internal/store"
)

// apiError is an error response: {"error": kind, "reason": reason}.
type apiError struct {
	status       int
	kind, reason string
}

func (e *apiError) Error() string { return e.kind + ": " + e.reason }

// A codedError is an apiError whose response has remote.ErrorCodeHeader.
type codedError struct {
	*apiError
	code remote.ErrorCode
}

func (e *codedError) Unwrap() error { return e.apiError }

const (
	kindInternalError = "internal_server_error"
	kindWrongShard    = "wrong_shard"
)

var (
	errMissing = &apiError{http.StatusNotFound, "not_found", "missing"}
	errDeleted = &apiError{http.StatusNotFound, "not_found", "deleted"}
	// errClientGone reports a failed write to the connection. No response can follow it.
	errClientGone = errors.New("client connection failed")
)

func newError(status int, kind, reasonFormat string, arguments ...any) error {
	return &apiError{status, kind, fmt.Sprintf(reasonFormat, arguments...)}
}

func newBadRequestError(reasonFormat string, arguments ...any) error {
	return newError(http.StatusBadRequest, "bad_request", reasonFormat, arguments...)
}

func newTooLargeError(reasonFormat string, arguments ...any) error {
	return newError(http.StatusRequestEntityTooLarge, "too_large", reasonFormat, arguments...)
}

func newUnimplementedError(feature string) error {
	return newError(http.StatusNotImplemented, "not_implemented", "%s are not implemented by Coppice.", feature)
}

// errorResponses maps sentinel errors to responses. An empty reason stands for the error's text.
var errorResponses = []struct {
	cause    error
	response apiError
}{
	{edit.ErrDeleted, *errDeleted},
	{edit.ErrAttachmentNotFound, *errAttachmentMissing},
	{edit.ErrDigestMismatch, apiError{http.StatusBadRequest, "content_md5_mismatch", ""}},
	{edit.ErrValidationFunction, apiError{http.StatusNotImplemented, "not_implemented", ""}},
	{node.ErrNotRefused, apiError{http.StatusNotFound, "not_found", ""}},
	// The cause names this node's upstreams, which only GET /{db}/_sync_status shows.
	{store.ErrContentMissing, apiError{http.StatusServiceUnavailable, "not_downloaded", ""}},
	{store.ErrNotDownloaded, apiError{http.StatusServiceUnavailable, "not_downloaded", "The attachment is not downloaded, and no upstream has supplied it."}},
	{blob.ErrUnavailable, apiError{http.StatusServiceUnavailable, "object_store_unavailable", ""}},
	{blob.ErrHoldNotFound, apiError{http.StatusNotFound, "not_found", ""}},
	{store.ErrWrongShard, apiError{http.StatusMisdirectedRequest, kindWrongShard, ""}},
	// The cause names the address of a hub.
	{shardrouter.ErrShardUnavailable, apiError{http.StatusServiceUnavailable, "shard_unavailable", "A shard of the database is unavailable in this region."}},
	{store.ErrNotFound, *errMissing},
	{store.ErrUnseenDeletion, apiError{http.StatusConflict, "conflict", ""}},
	{store.ErrConflict, apiError{http.StatusConflict, "conflict", "Document update conflict."}},
	{store.ErrForbidden, apiError{http.StatusForbidden, "forbidden", ""}},
	{store.ErrDatabaseNotFound, apiError{http.StatusNotFound, "not_found", "Database does not exist."}},
	{store.ErrDatabaseExists, apiError{http.StatusPreconditionFailed, "file_exists", "The database could not be created, the file already exists."}},
	{store.ErrIllegalDatabaseName, apiError{http.StatusBadRequest, "illegal_database_name", ""}},
	{store.ErrMissingAttachment, apiError{http.StatusPreconditionFailed, "missing_stub", ""}},
	{store.ErrLimitExceeded, apiError{http.StatusRequestEntityTooLarge, "too_large", ""}},
	{store.ErrInvalidArgument, apiError{http.StatusBadRequest, "bad_request", ""}},
	{store.ErrDiskFull, apiError{http.StatusInsufficientStorage, "insufficient_storage", ""}},
	{store.ErrCorruption, apiError{http.StatusInternalServerError, "corruption", ""}},
	{store.ErrUnavailable, apiError{http.StatusServiceUnavailable, "service_unavailable", ""}},
	{store.ErrClosed, apiError{http.StatusServiceUnavailable, "service_unavailable", ""}},
	{node.ErrNotReady, apiError{http.StatusServiceUnavailable, "service_unavailable", ""}},
	{node.ErrOffline, apiError{http.StatusServiceUnavailable, "offline", ""}},
	{node.ErrNoLink, apiError{http.StatusNotFound, "not_found", ""}},
	{adhoc.ErrOtherCredential, apiError{http.StatusConflict, "conflict", ""}},
	{node.ErrReplicationNotFound, apiError{http.StatusNotFound, "not_found", ""}},
	{node.ErrInvalidRequest, apiError{http.StatusBadRequest, "bad_request", ""}},
	{revtree.ErrInvalidRevision, apiError{http.StatusBadRequest, "bad_request", ""}},
	{selector.ErrInvalid, apiError{http.StatusBadRequest, "bad_request", ""}},
	{blob.ErrTooLarge, apiError{http.StatusRequestEntityTooLarge, document.KindAttachmentTooLarge, ""}},
	{blob.ErrCorruption, apiError{http.StatusInternalServerError, "corruption", ""}},
	{context.Canceled, apiError{http.StatusServiceUnavailable, "service_unavailable", "The request was cancelled."}},
}

func classifyError(err error) apiError {
	if known, ok := errors.AsType[*apiError](err); ok {
		return *known
	}
	if invalid, ok := errors.AsType[*document.Error](err); ok {
		if invalid.Kind == document.KindTooLarge || invalid.Kind == document.KindAttachmentTooLarge {
			return apiError{http.StatusRequestEntityTooLarge, invalid.Kind, invalid.Reason}
		}
		return apiError{http.StatusBadRequest, invalid.Kind, invalid.Reason}
	}
	if invalid, ok := errors.AsType[*query.Error](err); ok {
		return apiError{http.StatusBadRequest, invalid.Kind, invalid.Reason}
	}
	for _, mapping := range errorResponses {
		if errors.Is(err, mapping.cause) {
			if mapping.response.reason == "" {
				mapping.response.reason = err.Error()
			}
			return mapping.response
		}
	}
	return apiError{http.StatusInternalServerError, kindInternalError, "The request failed; the server log has the cause."}
}

// appendErrorMembers appends `"error":...,"reason":...`.
func appendErrorMembers(dst []byte, failure apiError) []byte {
	dst = document.AppendString(append(dst, `"error":`...), failure.kind)
	return document.AppendString(append(dst, `,"reason":`...), failure.reason)
}

// sendError replaces the buffered response with err. If part of the response has been sent, it
// aborts the connection, so that the client cannot take a truncated body for a complete one.
func (e *exchange) sendError(err error) {
	if errors.Is(err, errClientGone) {
		panic(http.ErrAbortHandler)
	}
	failure := classifyError(err)
	if failure.status == http.StatusInternalServerError {
		e.server.options.Logger.Error("request failed", "method", e.request.Method, "path", e.request.URL.EscapedPath(), "error", err)
	}
	if e.started {
		panic(http.ErrAbortHandler)
	}
	header := e.writer.Header()
	header.Del("Etag")
	header.Del("Content-Encoding")
	if coded, isCoded := errors.AsType[*codedError](err); isCoded {
		header.Set(remote.ErrorCodeHeader, string(coded.code))
	} else if errors.Is(err, store.ErrContentMissing) {
		header.Set(remote.ErrorCodeHeader, string(remote.CodeContentMissing))
	}
	if failure.status == http.StatusServiceUnavailable {
		header.Set("Retry-After", "1")
	}
	e.resetBuffer()
	if e.needsTextError(failure.status) {
		header.Set("Content-Type", "text/plain; charset=utf-8")
		e.appendText(failure.Error() + "\n")
	} else {
		header["Content-Type"] = jsonContentType
		e.buffer = append(appendErrorMembers(append(e.buffer, '{'), failure), "}\n"...)
	}
	_ = e.finish(failure.status) // nothing can report a failure to send an error
}

// needsTextError reports whether status may be temporary, and the request is a long poll with documents. RxDB ignores the
// status, and ends its pull for good at a JSON body that is no feed.
func (e *exchange) needsTextError(status int) bool {
	isTemporary := status == http.StatusTooManyRequests || status >= http.StatusInternalServerError && status != http.StatusNotImplemented
	if !isTemporary || e.scope != nil || e.route == nil || e.route.Pattern != "/{db}/_changes" {
		return false
	}
	query := e.request.URL.Query()
	return query.Get("feed") == "longpoll" && query.Get("include_docs") == "true"
}
