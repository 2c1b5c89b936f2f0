package couchclient

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// sendRevisions relies on State.Leaves, which lists the live leaves first, for a document that spans several calls.
func (p *pusher) sendRevisions(ctx context.Context, revisions []*outgoingRevision, result *pageResult) error {
	summarize := func(revision *outgoingRevision) leafSummary {
		return leafSummary{revision.id, revision.leaf.Deleted, len(revision.leaf.Attachments) > 0}
	}
	return copyLiveLeavesFirst(revisions, summarize, true, result, func(batch []*outgoingRevision) error { return p.sendBatch(ctx, batch, result) })
}

// sendBatch sends the revisions without attachments in one request, and then each of the others.
func (p *pusher) sendBatch(ctx context.Context, revisions []*outgoingRevision, result *pageResult) error {
	var plain, withAttachments []*outgoingRevision
	failureCounts := result.countFailures()
	for _, revision := range revisions {
		switch {
		case revision.leaf.Deleted && revision.liveLeafCount > 0 && revision.liveLeafCount <= failureCounts[revision.id]:
			result.addFailure(revision.id, revision.leaf.ID.String(), errLiveLeafFailed)
		case len(revision.leaf.Attachments) > 0:
			withAttachments = append(withAttachments, revision)
		default:
			plain = append(plain, revision)
		}
	}
	if err := p.sendBulk(ctx, plain, result); err != nil {
		return err
	}
	return runTransfers(ctx, p.transfers, withAttachments, func(ctx context.Context, revision *outgoingRevision) error {
		err := p.remote.retryTransfer(ctx, func() error { return p.sendRevision(ctx, revision) })
		if err == nil {
			result.addWritten(1)
		}
		return result.recordRefusal(revision.id, revision.leaf.ID.String(), err)
	})
}

// sendRevision makes one attempt to send a revision with attachments. Content that is unreadable here is a refusalError.
func (p *pusher) sendRevision(ctx context.Context, revision *outgoingRevision) error {
	held, err := p.listHeldAttachments(ctx, revision)
	if err == nil {
		err = RetryThrottled(ctx, func() error { return p.sendWithAttachments(ctx, revision, held) })
	}
	if status := remote.GetStatusCode(err); len(held) > 0 && (status == http.StatusPreconditionFailed || status == http.StatusInternalServerError) {
		// The target could not resolve a stub, or its validation function has failed.
		err = RetryThrottled(ctx, func() error { return p.sendWithAttachments(ctx, revision, nil) })
	}
	if errors.Is(err, store.ErrCorruption) || errors.Is(err, blob.ErrCorruption) || errors.Is(err, store.ErrNotDownloaded) || errors.Is(err, blob.ErrUnavailable) {
		return refusalError{err}
	}
	return err
}

// isContentRefusal reports whether the server refused a request because of a document in it.
func isContentRefusal(err error) bool {
	status := remote.GetStatusCode(err)
	return status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge
}

// mayBeFiltered reports whether err can come from a proxy that filters content.
func mayBeFiltered(err error) bool {
	status := remote.GetStatusCode(err)
	return status == http.StatusForbidden || status == http.StatusNotAcceptable
}

// mayConcernOneRevision reports whether err can come from such a proxy, or from the server's handling of one body, as in a validation function.
func mayConcernOneRevision(err error) bool {
	return mayBeFiltered(err) || remote.GetStatusCode(err) == http.StatusInternalServerError
}

// sendBulkRequest calls send for a request with itemCount items. isItemFailure tells that isCandidate accepts err,
// and that the same request without items succeeds. A request with one item must fail twice.
func sendBulkRequest(itemCount int, isCandidate func(error) bool, send, sendEmpty func() error) (isItemFailure bool, err error) {
	if err = send(); !isCandidate(err) {
		return false, err
	}
	if emptyError := sendEmpty(); emptyError != nil {
		if isTransient(emptyError) {
			err = emptyError
		}
		return false, err
	}
	if itemCount == 1 {
		err = send()
	}
	return isCandidate(err), err
}

// isDenial reports whether the server does not offer a request, or not to this credential.
func isDenial(err error) bool {
	return slices.Contains([]int{
		http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented,
	}, remote.GetStatusCode(err))
}

// sendBulk posts to _bulk_docs. If one revision makes the request fail, bisection isolates it.
func (p *pusher) sendBulk(ctx context.Context, revisions []*outgoingRevision, result *pageResult) error {
	if len(revisions) == 0 {
		return nil
	}
	body := []byte(`{"new_edits":false,"docs":[`)
	for _, revision := range revisions {
		body = append(document.AppendJSON(body, revision.id, &revision.leaf, document.RenderOptions{Path: revision.path}), ',')
	}
	body = append(body[:len(body)-1], "]}"...)
	var rows []struct {
		ID       string `json:"id"`
		Revision string `json:"rev"`
		// A validation function may throw any JSON value.
		Kind   any `json:"error"`
		Reason any `json:"reason"`
	}
	specification := request{method: http.MethodPost, path: "/_bulk_docs", needsQuorum: true}
	isItemFailure, err := sendBulkRequest(len(revisions), mayConcernOneRevision, func() error {
		return p.remote.exchangeJSON(ctx, specification.withJSON(body), nil, &rows)
	}, func() error {
		return p.remote.exchangeJSON(ctx, specification.withJSON([]byte(`{"new_edits":false,"docs":[]}`)), nil, &rows)
	})
	switch isRefused := isItemFailure || isContentRefusal(err); {
	case isRefused && len(revisions) == 1:
		result.addFailure(revisions[0].id, revisions[0].leaf.ID.String(), err)
		return nil
	case isRefused:
		if err := p.sendBulk(ctx, revisions[:len(revisions)/2], result); err != nil {
			return err
		}
		return p.sendBulk(ctx, revisions[len(revisions)/2:], result)
	case err != nil:
		return err
	}
	writtenCount := len(revisions)
	for _, row := range rows {
		if row.Kind != nil {
			writtenCount--
			result.addFailure(row.ID, row.Revision, fmt.Errorf("%v: %v", row.Kind, row.Reason))
		}
	}
	result.addWritten(writtenCount)
	return nil
}

// listHeldAttachments returns the attachments of the target's copy of revision.sharedAncestor, by name.
// The revpos of a local attachment is no evidence: CouchDB's COPY keeps that of another document.
func (p *pusher) listHeldAttachments(ctx context.Context, revision *outgoingRevision) (map[string]document.AttachmentInput, error) {
	if revision.sharedAncestor == "" {
		return nil, nil
	}
	var ancestor struct {
		Attachments map[string]document.AttachmentInput `json:"_attachments"`
	}
	err := p.remote.exchangeJSON(ctx, request{method: http.MethodGet, path: formatDocumentPath(revision.id), query: url.Values{"rev": {revision.sharedAncestor}}}, nil, &ancestor)
	if isDenial(err) {
		return nil, nil
	}
	return ancestor.Attachments, err
}

// sendWithAttachments streams one revision as multipart/related. Attachments that equal those in held
// are sent as stubs. CouchDB needs a Content-Length, and matches parts to attachments by order.
func (p *pusher) sendWithAttachments(ctx context.Context, revision *outgoingRevision, held map[string]document.AttachmentInput) error {
	isChanged := func(attachment revtree.Attachment) bool {
		other := held[attachment.Name]
		digest, isValid := document.ParseDigest(other.Digest)
		return !isValid || digest != attachment.MD5 || other.Length != attachment.Length || other.ContentType != attachment.ContentType
	}
	encoded := document.AppendJSON(nil, revision.id, &revision.leaf, document.RenderOptions{Path: revision.path, IncludeData: isChanged})
	specification := request{method: http.MethodPut, path: formatDocumentPath(revision.id), query: url.Values{"new_edits": {"false"}}, needsQuorum: true}

	boundary := rand.Text()
	var parts []io.Reader
	var length int64
	addBytes := func(data []byte) {
		parts, length = append(parts, bytes.NewReader(data)), length+int64(len(data))
	}
	addBytes(fmt.Appendf(nil, "--%s\r\nContent-Type: application/json\r\n\r\n%s", boundary, encoded))
	for _, attachment := range revision.leaf.Attachments {
		if !isChanged(attachment) {
			continue
		}
		content, err := p.local.FetchViewedAttachment(ctx, revision.id, attachment)
		if err != nil {
			return fmt.Errorf("open attachment %q: %w", attachment.Name, err)
		}
		defer content.Close()
		addBytes(fmt.Appendf(nil, "\r\n--%s\r\n%s", boundary, document.FormatPartHeader(attachment)))
		parts, length = append(parts, content), length+attachment.Length
	}
	var reply any // PouchDB Server's is an array. findUnconfirmedRevisions verifies the write.
	if len(parts) == 1 {
		return p.remote.exchangeJSON(ctx, specification.withJSON(encoded), nil, &reply)
	}
	addBytes(fmt.Appendf(nil, "\r\n--%s--", boundary))
	specification.headers = http.Header{"Content-Type": {`multipart/related; boundary="` + boundary + `"`}}
	specification.body, specification.length = io.MultiReader(parts...), length
	return p.remote.exchangeJSON(ctx, specification, nil, &reply)
}
