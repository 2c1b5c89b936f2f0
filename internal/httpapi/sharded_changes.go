package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/shardrouter"
)

// shardedFeed is one _changes response of the sharded database.
type shardedFeed struct {
	*changesFeed
	shards *shardrouter.Feed
}

func (h *shardedHandler) getChanges() error {
	changes := &changesHandler{documentRenderer{handler: h.handler}}
	options, err := changes.parseChangesOptions()
	if err != nil {
		return err
	}
	// The shards judge the filter.
	body, err := h.readBody(MaxQueryRequestBytes)
	if err != nil {
		return err
	}
	f := &shardedFeed{changesFeed: &changesFeed{changesHandler: changes, options: options, heartbeatTime: time.Now(), recordsLeaves: changes.isCouchDBReplicator()}}
	h.router.Scope.IsLiveFeed = f.isLive()
	request := h.buildRequest(http.MethodPost, "", body)
	request.Header = http.Header{"Content-Type": jsonContentType, "User-Agent": {h.request.UserAgent()}} // for recordListedLeaves
	if f.shards, err = h.router.OpenFeed(h.ctx, *request, strings.Trim(options.since, `"`)); err != nil {
		return errMalformedSequence
	}
	defer f.shards.Close()
	f.appendStart()
	// A token must hold a position of every shard, so nothing is sent before that.
	if options.since == "now" {
		if err := f.appendPages(h.ctx, 0, func() error { return nil }); err != nil {
			return err
		}
	}
	if err = f.appendAvailableRows(h.ctx); err == nil && f.isLive() && h.request.Method != http.MethodHead {
		err = f.followChanges(h.ctx)
	}
	// A live feed that has begun ends as at a shutdown, and the client's next request reports the failure.
	if err != nil && (!f.isLive() || !h.started || classifyError(h.convertShardError(err)).status != http.StatusServiceUnavailable) {
		return err
	}
	f.position, f.suffix = f.shards.FormatToken()
	f.appendEnd(f.shards.EstimatePending())
	return h.finish(http.StatusOK)
}

// appendAvailableRows appends rows until every shard is at the end of its feed, or until the limit.
func (f *shardedFeed) appendAvailableRows(ctx context.Context) error {
	for {
		share := f.options.limit - f.rowCount
		// A descending feed has no position from which a second page could continue.
		if share > 0 && f.options.limit < math.MaxInt && !f.options.descending {
			share = (share-1)/f.shards.CountIncompleteShards() + 1
		}
		err := f.appendPages(ctx, share, f.flushDuringScan)
		if err != nil || f.rowCount == f.options.limit || f.options.descending || f.shards.CountIncompleteShards() == 0 {
			return err
		}
	}
}

// appendPages reads a page of up to share rows from each incomplete shard.
func (f *shardedFeed) appendPages(ctx context.Context, share int, flush func() error) error {
	interval := f.getScanHeartbeat()
	if err := f.shards.RequestPages(share, fmt.Sprint("heartbeat=", interval.Milliseconds())); err != nil {
		return err
	}
	ticker := time.NewTicker(cmp.Or(interval, maxFeedWait))
	defer ticker.Stop()
	for f.shards.IsReading() {
		var err error
		select {
		case event := <-f.shards.Events:
			err = f.takeEvent(event)
		case <-ctx.Done():
			err = ctx.Err()
		case <-ticker.C:
		}
		if err != nil {
			return err
		}
		if err := flush(); err != nil {
			return err
		}
	}
	return nil
}

func (f *shardedFeed) takeEvent(event shardrouter.FeedEvent) error {
	if event.Row != nil && f.rowCount == f.options.limit {
		f.shards.Discard(event)
		return nil
	}
	return f.shards.Take(event, func(row []byte) {
		f.position, f.suffix = f.shards.FormatToken()
		f.beginRow(f.position)
		f.buffer = append(f.buffer, row...)
		f.endRow(f.position)
	})
}

// followChanges is that of changesFeed.
func (f *shardedFeed) followChanges(ctx context.Context) error {
	interval := cmp.Or(f.options.heartbeat, f.options.timeout)
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for isPageEnd := true; f.rowCount < f.options.limit; {
		flush := f.flushIfFull
		if isPageEnd {
			if f.options.mode == feedLongPoll && f.rowCount > 0 {
				return nil
			}
			f.shards.AwaitChanges(f.options.limit - f.rowCount)
			flush = f.flushToClient
		}
		if err := flush(); err != nil {
			return err
		}
		select {
		case event := <-f.shards.Events:
			if err := f.takeEvent(event); err != nil {
				return err
			}
			if isPageEnd = event.Row == nil; !isPageEnd {
				timer.Reset(interval)
			}
		case <-ctx.Done():
			return nil
		case <-timer.C:
			if f.options.heartbeat == 0 {
				return nil
			}
			timer.Reset(interval)
			f.appendHeartbeat()
			isPageEnd = true
		}
	}
	return nil
}
