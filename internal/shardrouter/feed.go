package shardrouter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/shard"
)

// A Feed merges the change feeds of all shards. Rows of different shards have no order. It is not safe for concurrent use.
//
// It reads pages of the replicas' _changes. A shard's token advances only with the rows that were taken, so any moment is a position.
type Feed struct {
	router *Router
	// request has the reader's filters. The parameters of a page follow them, and so override theirs.
	request Request
	shards  []shardFeed
	tokens  []string
	// Events delivers the rows and ends of the pages that were requested. Each must be passed to Take or Discard.
	Events chan FeedEvent

	ctx     context.Context
	cancel  context.CancelFunc
	readers sync.WaitGroup
	// largeRowSlot is a semaphore for the one reader that holds a large row.
	largeRowSlot chan struct{}
}

type shardFeed struct {
	// limit is that of the latest page, of which rowCount rows were taken and discardedCount were not.
	limit, rowCount, discardedCount int
	isReading, isComplete           bool
	pendingCount                    uint64
}

// A FeedEvent is a row of a shard, or else the end of its page.
type FeedEvent struct {
	shardIndex int
	// Row is the text from the value of the member id to before the closing brace.
	Row          []byte
	token        string
	pendingCount uint64
	err          error
	// release lets the reader overwrite Row.
	release chan struct{}
}

// OpenFeed returns a Feed at since, which may be "now". The caller must close it.
func (r *Router) OpenFeed(ctx context.Context, request Request, since string) (*Feed, error) {
	f := &Feed{router: r, request: request, shards: make([]shardFeed, r.Map.Count), Events: make(chan FeedEvent), largeRowSlot: make(chan struct{}, 1)}
	f.tokens = slices.Repeat([]string{since}, r.Map.Count)
	var err error
	if since != "now" {
		f.tokens, err = feedposition.SplitShards(since, r.Map.Count)
	}
	f.ctx, f.cancel = context.WithCancel(ctx)
	return f, err
}

// Close ends the requests.
func (f *Feed) Close() {
	f.cancel()
	f.readers.Wait()
}

// FormatToken returns the two halves of the position after the rows that were taken.
func (f *Feed) FormatToken() (sequence uint64, suffix string) {
	return feedposition.JoinShards(f.tokens)
}

// EstimatePending returns an upper bound of the remaining rows, as of each shard's latest page.
func (f *Feed) EstimatePending() (count uint64) {
	for _, s := range f.shards {
		count += s.pendingCount
	}
	return count
}

// IsReading reports whether a page has yet to end.
func (f *Feed) IsReading() bool {
	return slices.ContainsFunc(f.shards, func(s shardFeed) bool { return s.isReading })
}

// CountIncompleteShards returns the number of shards whose latest page has not reached the end of their feed.
func (f *Feed) CountIncompleteShards() (count int) {
	for _, s := range f.shards {
		if !s.isComplete {
			count++
		}
	}
	return count
}

func (f *Feed) buildRequest(shardIndex, limit int, parameters string) *Request {
	f.shards[shardIndex] = shardFeed{limit: limit, isReading: true, pendingCount: f.shards[shardIndex].pendingCount}
	request := f.request
	request.RawQuery += fmt.Sprintf("&last-event-id=&limit=%d&since=%s&%s", limit, url.QueryEscape(f.tokens[shardIndex]), parameters)
	return &request
}

// RequestPages requests up to limit rows, with parameters, from each incomplete shard. It returns once all have begun to answer.
func (f *Feed) RequestPages(limit int, parameters string) error {
	responses, err := f.router.Scatter(f.ctx, func(shardIndex int) *Request {
		if f.shards[shardIndex].isComplete {
			return nil
		}
		return f.buildRequest(shardIndex, limit, "feed=normal&"+parameters)
	})
	for index, response := range responses {
		if response != nil {
			f.readers.Go(func() { f.readPage(index, response, nil) })
		}
	}
	return err
}

// AwaitChanges starts a long poll for up to limit rows on each shard that has no page in progress.
func (f *Feed) AwaitChanges(limit int) {
	for index := range f.shards {
		if !f.shards[index].isReading {
			request := f.buildRequest(index, limit, "feed=longpoll&heartbeat=0&timeout=60000")
			f.readers.Go(func() {
				response, err := f.router.Send(f.ctx, shard.Shard{Index: index, Count: len(f.shards)}, request)
				f.readPage(index, response, err)
			})
		}
	}
}

func (f *Feed) sendEvent(event FeedEvent) bool {
	select {
	case f.Events <- event:
		return true
	case <-f.ctx.Done():
		return false
	}
}

func (f *Feed) readPage(shardIndex int, response *Response, err error) {
	end := FeedEvent{shardIndex: shardIndex, err: err}
	if err == nil {
		defer response.Close()
		end.err = f.readRows(shardIndex, response)
		end.err = cmp.Or(end.err, response.DecodeMember("last_seq", &end.token), response.DecodeMember("pending", &end.pendingCount))
	}
	f.sendEvent(end)
}

func (f *Feed) readRows(shardIndex int, response *Response) error {
	release := make(chan struct{}, 1)
	err := response.BeginRows("results")
	for err == nil && !response.isEnded {
		err = f.deliverRow(shardIndex, response, release)
	}
	return err
}

// deliverRow passes the next row of response, if it has one, to Events, and waits for release.
func (f *Feed) deliverRow(shardIndex int, response *Response, release chan struct{}) error {
	row, err := response.peekRow()
	if errors.Is(err, errLargeRow) {
		select {
		case f.largeRowSlot <- struct{}{}:
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
		defer func() { <-f.largeRowSlot }()
		row, err = response.completeRow()
	}
	if row == nil {
		return err
	}
	defer response.releaseRow()
	token := FindMember(row, "seq") // the first member
	event := FeedEvent{shardIndex: shardIndex, Row: row[len(`{"seq":,"id":`)+len(token) : len(row)-1], release: release}
	if err := json.Unmarshal(token, &event.token); err != nil || !f.sendEvent(event) {
		return cmp.Or(err, f.ctx.Err())
	}
	<-release
	return nil
}

// Take advances the position past event. If that is a row, it then calls visit.
func (f *Feed) Take(event FeedEvent, visit func(row []byte)) error {
	s := &f.shards[event.shardIndex]
	if event.err != nil {
		return event.err
	}
	if s.discardedCount == 0 {
		f.tokens[event.shardIndex] = event.token
	}
	if event.Row == nil {
		s.isReading, s.isComplete, s.pendingCount = false, s.rowCount < s.limit && s.discardedCount == 0, event.pendingCount+uint64(s.discardedCount)
		return nil
	}
	s.rowCount++
	visit(event.Row)
	event.release <- struct{}{}
	return nil
}

// Discard leaves the position before the row of event. No later row of its page may be taken.
func (f *Feed) Discard(event FeedEvent) {
	f.shards[event.shardIndex].discardedCount++
	event.release <- struct{}{}
}
