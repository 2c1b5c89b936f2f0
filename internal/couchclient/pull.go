package couchclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

// puller copies from the remote database to the local one.
type puller struct {
	local  *store.Handle
	logger *slog.Logger
	remote *remoteDatabase
	// filterName and filterBody select the changes on the server. The name is empty without a filter.
	filterName   string
	filterBody   map[string]any
	transfers    *semaphore.Weighted
	writeBarrier barrierWriter
	witness      *feedWitness
	// channels is nil, or a live leaf must name one of them. A feed may list leaves that its filter does not match.
	channels []string
	// matchSelector is nil, or applies the selector to a revision that the feed has not listed.
	matchSelector func(ctx context.Context, revision []byte) (bool, error)
	// unmatchedChanges holds the revisions, by document id, that only one reader of the feed has returned.
	unmatchedChanges map[string][]string
	// updateCount is nil, or the number in the update_seq of a source whose feed has no pending.
	updateCount atomic.Pointer[uint64]
}

func newPuller(options *Options, remote *remoteDatabase, witness *feedWitness, writeBarrier barrierWriter) (*puller, error) {
	type object = map[string]any
	p := &puller{
		local: options.Local, logger: options.Logger, remote: remote, transfers: semaphore.NewWeighted(maxTransferCount),
		writeBarrier: writeBarrier, witness: witness, unmatchedChanges: map[string][]string{},
	}
	var conditions []any
	if len(options.Selector) > 0 {
		selector := jsontext.Value(options.Selector)
		if !selector.IsValid() || selector.Kind() != '{' {
			return nil, fmt.Errorf("%w: the selector must be a JSON object", ErrInvalidOptions)
		}
		// Inside $and, CouchDB matches nothing with an empty selector.
		if selector = selector.Clone(); selector.Compact() == nil && string(selector) != "{}" {
			conditions, p.matchSelector = append(conditions, selector), compileMatcher(selector)
		}
	}
	if len(options.Channels) > 0 {
		p.channels = options.Channels
		// A tombstone has no channels and CouchDB keeps no channel history, so all tombstones pass.
		conditions = append(conditions, object{"$or": []object{
			{"channels": object{"$elemMatch": object{"$in": options.Channels}}},
			{"_deleted": true},
		}})
	}
	switch {
	case len(conditions) > 0:
		if options.DocumentIDs != nil {
			conditions = append(conditions, object{"_id": object{"$in": options.DocumentIDs}})
		}
		p.filterName, p.filterBody = "_selector", object{"selector": object{"$and": conditions}}
	case options.DocumentIDs != nil:
		p.filterName, p.filterBody = "_doc_ids", object{"doc_ids": options.DocumentIDs}
	}
	return p, nil
}

// compileMatcher matches nothing if only the server can evaluate text. The feed lists every match later.
func compileMatcher(text []byte) func(context.Context, []byte) (bool, error) {
	if parsed, err := selector.Parse(text); err == nil {
		return parsed.MatchesContext
	}
	return func(context.Context, []byte) (bool, error) { return false, nil }
}

// revisionReference is one entry of a _bulk_get request. Without Revision, the answer includes the winner.
type revisionReference struct {
	ID       string `json:"id"`
	Revision string `json:"rev,omitempty"`
}

func (p *puller) copyPage(ctx context.Context, source page, result *pageResult) error {
	if err := p.copyMissingRevisions(ctx, source, result); err != nil {
		return err
	}
	return p.copyDeletedChannels(ctx, source, result)
}

func (p *puller) copyMissingRevisions(ctx context.Context, source page, result *pageResult) error {
	missing, err := p.findMissingRevisions(source.changes, result)
	if err != nil || len(missing) == 0 {
		return err
	}
	result.deletedIDs = make(map[string]bool, len(source.changes))
	for _, entry := range source.changes {
		result.deletedIDs[entry.id] = entry.isDeleted
	}
	var batch []document.Parsed
	batchBytes, hasUnlistedTombstone := 0, map[string]bool{}
	storeBatch := func() error {
		revisions, err := p.judgeTombstones(ctx, batch, result, func(id string) tombstoneContext {
			return tombstoneContext{mayLackLiveLeaf: p.filterName == "_selector" || hasUnlistedTombstone[id], lacksFeedRow: source.retry || hasUnlistedTombstone[id]}
		})
		if err != nil {
			return err
		}
		if revisions, err = p.readParentChannels(ctx, revisions, result); err != nil {
			return err
		}
		return p.storeRevisions(ctx, revisions, result)
	}
	err = p.remote.fetchRevisions(ctx, missing, func(reference revisionReference, data jsontext.Value, cause remote.StatusError) error {
		if data == nil {
			// A revision that is still absent in a later session was purged, or superseded by a later change.
			if !source.retry || cause.Kind != "not_found" {
				result.addFailure(reference.ID, reference.Revision, errors.New("the source cannot supply the revision: "+cause.Kind+": "+cause.Reason))
			}
			return nil
		}
		parsed, err := document.Parse(data)
		if err == nil && (parsed.ID != reference.ID || len(parsed.Path) == 0) {
			return fmt.Errorf("_bulk_get of %s answered document %q with %q and %d ids in _revisions", p.remote.url, reference.ID, parsed.ID, len(parsed.Path))
		}
		if err != nil {
			result.addFailure(reference.ID, reference.Revision, err)
			return nil
		}
		if p.channels != nil && !parsed.Deleted && !slices.ContainsFunc(parsed.Channels, func(channel string) bool { return slices.Contains(p.channels, channel) }) {
			return nil
		}
		if parsed.Revision.String() != reference.Revision {
			if p.matchSelector != nil {
				if isMatch, err := p.matchSelector(ctx, data); !isMatch {
					return err
				}
			}
			hasUnlistedTombstone[reference.ID] = hasUnlistedTombstone[reference.ID] || parsed.Deleted
		}
		batch = append(batch, parsed)
		batchBytes += len(data)
		if batchBytes < maxBatchBytes {
			return nil
		}
		// A live leaf of this document may still follow, so its tombstones stay for the next batch.
		var withheld []document.Parsed
		batch = slices.DeleteFunc(batch, func(revision document.Parsed) bool {
			isWithheld := revision.Deleted && revision.ID == parsed.ID
			if isWithheld {
				withheld = append(withheld, revision)
			}
			return isWithheld
		})
		err = storeBatch()
		batch, batchBytes = withheld, 0
		return err
	})
	if err != nil {
		return err
	}
	return storeBatch()
}

func (p *puller) findMissingRevisions(changes []change, result *pageResult) ([]revisionReference, error) {
	requests := make([]store.RevisionsRequest, 0, len(changes))
	for _, entry := range changes {
		diffRequest := store.RevisionsRequest{ID: entry.id}
		for _, text := range entry.revisions {
			revision, err := revtree.ParseRevisionID(text)
			if err = errors.Join(err, document.ValidateID(entry.id)); err != nil {
				result.addFailure(entry.id, text, err)
				continue
			}
			diffRequest.Revisions = append(diffRequest.Revisions, revision)
		}
		if len(diffRequest.Revisions) > 0 {
			requests = append(requests, diffRequest)
		}
	}
	differences, err := p.local.DiffRevisions(requests)
	var missing []revisionReference
	for index, difference := range differences {
		for _, revision := range difference.Missing {
			missing = append(missing, revisionReference{requests[index].ID, revision.String()})
		}
	}
	return missing, err
}

// fetchRevisions streams _bulk_get. It calls visit for each leaf that is or extends a reference,
// or once with nil data and the cause if there is none.
func (r *remoteDatabase) fetchRevisions(ctx context.Context, references []revisionReference, visit func(reference revisionReference, data jsontext.Value, cause remote.StatusError) error) error {
	return r.streamBulkGet(ctx, url.Values{"revs": {"true"}, "latest": {"true"}, "att_encoding_info": {"true"}}, references, visit)
}

// maxReferenceCount bounds one request of _bulk_get, which a server answers only once it has read every revision.
const maxReferenceCount = 10 * pageLength

// shardErrorKind is CouchDB's error for all references in a shard, also if only one of them is unreadable.
const shardErrorKind = "internal_fabric_error"

// checkOutage returns an error if cause, from streamBulkGet, may be an outage. A check for a rollback must not pass during one.
func checkOutage(cause remote.StatusError) error {
	if cause.StatusCode == http.StatusInternalServerError {
		return &cause
	}
	return nil
}

// A bulkGetItem is one revision in the result of _bulk_get for a reference.
type bulkGetItem struct {
	Data  jsontext.Value     `json:"ok"`
	Error remote.StatusError `json:"error"`
}

// streamBulkGet calls visit for each revision with which _bulk_get answers references under query, in their order.
// It splits a request that is too large, or that a shard or a reference makes fail. A cause has a StatusCode only if the request for its reference has failed.
func (r *remoteDatabase) streamBulkGet(ctx context.Context, query url.Values, references []revisionReference, visit func(reference revisionReference, data jsontext.Value, cause remote.StatusError) error) error {
	streamHalves := func(remaining []revisionReference) error {
		for half := range slices.Chunk(remaining, (len(remaining)+1)/2) {
			if err := r.streamBulkGet(ctx, query, half, visit); err != nil {
				return err
			}
		}
		return nil
	}
	if len(references) > maxReferenceCount {
		return streamHalves(references)
	}
	input, err := json.Marshal(map[string]any{"docs": references})
	if err != nil {
		return err
	}
	specification := request{method: http.MethodPost, path: "/_bulk_get", query: query}
	var response *http.Response
	isItemFailure, err := sendBulkRequest(len(references), mayConcernOneRevision, func() (err error) {
		response, err = r.sendRequest(ctx, specification.withJSON(input)) //nolint:bodyclose // It is closed below.
		return err
	}, func() error {
		return r.exchangeJSON(ctx, specification.withJSON([]byte(`{"docs":[]}`)), nil, &struct{}{})
	})
	switch status := remote.GetStatusCode(err); {
	case (isItemFailure || status == http.StatusRequestEntityTooLarge) && len(references) > 1:
		return streamHalves(references)
	case isItemFailure && len(references) == 1:
		return visit(references[0], nil, remote.StatusError{StatusCode: status, Kind: "request_failed", Reason: err.Error()})
	case err != nil:
		return err
	}
	defer response.Body.Close()
	body := &boundedReader{response.Body, maxResponseBytes}
	// document.Parse checks names and encoding, so that only the faulty document is refused.
	decoder := jsontext.NewDecoder(body, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for _, expected := range []string{"{", "results", "["} {
		if token, err := decoder.ReadToken(); err != nil || token.String() != expected {
			return errors.Join(fmt.Errorf("_bulk_get of %s: expected %q", r.url, expected), err)
		}
	}
	// The response has one result per reference, in order.
	for index, reference := range references {
		var entry struct {
			Documents []bulkGetItem `json:"docs"`
		}
		body.remaining = maxResponseBytes
		if err := json.UnmarshalDecode(decoder, &entry); errors.Is(err, errResponseTooLarge) {
			_ = response.Body.Close() // The rest of the response is unread.
			if err := visit(reference, nil, remote.StatusError{Kind: "too_large", Reason: errResponseTooLarge.Error()}); err != nil || index == len(references)-1 {
				return err
			}
			return r.streamBulkGet(ctx, query, references[index+1:], visit)
		} else if err != nil {
			return fmt.Errorf("_bulk_get of %s: read document %q: %w", r.url, reference.ID, err)
		}
		if len(references) > 1 && slices.ContainsFunc(entry.Documents, func(item bulkGetItem) bool { return item.Error.Kind == shardErrorKind }) {
			_ = response.Body.Close() // The rest of the response is unread.
			return streamHalves(references[index:])
		}
		if len(entry.Documents) == 0 {
			err = visit(reference, nil, remote.StatusError{Kind: "not_found", Reason: "missing"})
		}
		for _, item := range entry.Documents {
			if err = visit(reference, item.Data, item.Error); err != nil {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	// Reading to the end lets the connection be reused.
	_, err = io.Copy(io.Discard, body)
	return err
}
