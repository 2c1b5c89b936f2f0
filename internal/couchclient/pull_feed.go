package couchclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// readPage advances two independent readers of the feed. A source that is rolled back reissues
// sequences, so a reader that was answered just before the rollback skips changes. The readers
// never run between the same two barriers, so a rollback that goes undetected affects only one.
func (p *puller) readPage(ctx context.Context, start cursor, wait bool) (page, error) {
	if wait && start.Sequence != start.SecondSequence {
		if err := p.waitForChanges(ctx, start); err != nil {
			return page{}, err
		}
		wait = false
	}
	first, err := p.requestChanges(ctx, start.Sequence, wait)
	if err != nil || len(first.changes) == 0 && newCursor(first.end.Sequence) == start {
		return page{end: start, last: true, pendingCount: new(int64)}, err
	}
	if err := p.writeBarrier(ctx); err != nil {
		return page{}, err
	}
	second, err := p.requestChanges(ctx, start.SecondSequence, false)
	if err != nil {
		return page{}, err
	}
	changes := slices.Concat(first.changes, second.changes)
	if err := p.confirmChanges(ctx, changes); err != nil {
		return page{}, err
	}
	changes = p.removeDuplicates(changes)
	if first.end == second.end {
		clear(p.unmatchedChanges)
	}
	// The reader that ran last runs first on the next page.
	end := cursor{second.end.Sequence, first.end.Sequence}
	return page{changes: changes, end: end, last: first.last && second.last, pendingCount: second.pendingCount}, nil
}

// confirmChanges fails if a rollback has undone changes, or those of the previous pages. The barrier detects any later one.
func (p *puller) confirmChanges(ctx context.Context, changes []change) error {
	if p.filterName != "" {
		if err := p.witness.addNewestChanges(ctx); err != nil {
			return err
		}
	}
	p.witness.addChanges(changes)
	if err := p.writeBarrier(ctx); err != nil {
		return err
	}
	return p.witness.verifyChanges(ctx)
}

// removeDuplicates omits the changes that the other reader has returned.
func (p *puller) removeDuplicates(changes []change) (unique []change) {
	for _, entry := range changes {
		if revisions, found := p.unmatchedChanges[entry.id]; found && slices.Equal(revisions, entry.revisions) {
			delete(p.unmatchedChanges, entry.id)
		} else {
			p.unmatchedChanges[entry.id], unique = entry.revisions, append(unique, entry)
		}
	}
	return unique
}

// waitForChanges blocks until the feed has changes for either reader.
func (p *puller) waitForChanges(ctx context.Context, start cursor) error {
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, 2)
	for _, sequence := range []string{start.Sequence, start.SecondSequence} {
		polls.Go(func() {
			_, err := p.requestChanges(ctx, sequence, true)
			results <- err
		})
	}
	return <-results
}

// requestChanges returns one response of the feed. It does not set end.SecondSequence.
func (p *puller) requestChanges(ctx context.Context, sequence string, wait bool) (page, error) {
	specification := request{method: http.MethodGet, path: "/_changes", query: url.Values{
		"style": {"all_docs"}, "since": {sequence}, "heartbeat": {"10000"}, "seq_interval": {strconv.Itoa(pageLength)},
	}}
	if wait {
		specification.query.Set("feed", "longpoll")
	}
	var input any
	if p.filterName != "" {
		specification.method, input = http.MethodPost, p.filterBody
		specification.query.Set("filter", p.filterName)
	}
	result, err := p.remote.readChanges(ctx, specification, input, pageLength)
	if err == nil {
		result.last, err = p.isEndOfFeed(ctx, sequence, &result)
	}
	return result, err
}

// isEndOfFeed reports whether result, which follows sequence, covers what the source had when the session began.
// A short page does not prove that, because a gateway may remove rows or lower the limit.
func (p *puller) isEndOfFeed(ctx context.Context, sequence string, result *page) (bool, error) {
	switch {
	case result.isFull:
		return false, nil
	case result.end.Sequence == sequence:
		return true, nil
	case result.pendingCount != nil:
		return *result.pendingCount <= 0, nil
	}
	if p.updateCount.Load() == nil {
		var info struct {
			UpdateSequence jsontext.Value `json:"update_seq"`
		}
		if err := p.remote.exchangeJSON(ctx, request{method: http.MethodGet}, nil, &info); err != nil {
			return false, err
		}
		p.updateCount.Store(new(parseUpdateCount(string(info.UpdateSequence))))
	}
	return parseUpdateCount(result.end.Sequence) >= *p.updateCount.Load(), nil
}

var updateCountPattern = regexp.MustCompile(`^["\[]?([0-9]*)`)

// parseUpdateCount returns the number with which sequence starts, or 0.
func parseUpdateCount(sequence string) uint64 {
	count, _ := strconv.ParseUint(updateCountPattern.FindStringSubmatch(sequence)[1], 10, 64)
	return count
}

// pageShrinkFactor divides the limit of a page that has exceeded maxResponseBytes.
const pageShrinkFactor = 8

// readChanges requests at most rowLimit rows of the feed, and fewer if they exceed maxResponseBytes. It does not set last.
func (r *remoteDatabase) readChanges(ctx context.Context, specification request, input any, rowLimit int) (page, error) {
	specification.query.Set("limit", strconv.Itoa(rowLimit))
	var response struct {
		Results []struct {
			ID      string `json:"id"`
			Deleted bool   `json:"deleted"`
			Changes []struct {
				Revision string `json:"rev"`
			} `json:"changes"`
		} `json:"results"`
		LastSequence jsontext.Value `json:"last_seq"`
		PendingCount *int64         `json:"pending"`
	}
	if err := r.exchangeJSON(ctx, specification, input, &response); errors.Is(err, errResponseTooLarge) && rowLimit > 1 {
		return r.readChanges(ctx, specification, input, max(1, rowLimit/pageShrinkFactor))
	} else if err != nil {
		return page{}, err
	}
	result := page{pendingCount: response.PendingCount, isFull: len(response.Results) >= rowLimit}
	switch response.LastSequence.Kind() {
	case '"':
		if err := json.Unmarshal(response.LastSequence, &result.end.Sequence); err != nil {
			return page{}, err
		}
	case '0', '[':
		result.end.Sequence = string(response.LastSequence)
	default:
		return page{}, fmt.Errorf("the _changes response of %s has no last_seq", r.url)
	}
	for _, row := range response.Results {
		entry := change{id: row.ID, isDeleted: row.Deleted}
		for _, leaf := range row.Changes {
			entry.revisions = append(entry.revisions, leaf.Revision)
		}
		result.changes = append(result.changes, entry)
	}
	return result, nil
}
