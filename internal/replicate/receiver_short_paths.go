package replicate

import (
	"context"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// startShortPaths precedes the first merge of a session. It leaves the pass to a server that holds the tablet's documents.
func (q *requestQueue) startShortPaths() (err error) {
	if !q.options.Linked || q.local.Role != tabletRole {
		return nil
	}
	if q.local.NeedsWholeIDs || q.peer.NeedsWholeIDs {
		err = q.database.ScheduleWholePaths()
	}
	q.listsShortPaths = q.peer.Coverage == nil && len(FindMissingChannels(q.peer.SentChannels, q.peer)) == 0
	if errors.Is(err, store.ErrDiskFull) {
		return nil // This session must still upload and drop; a later one schedules the pass.
	}
	return err
}

// queueShortPaths requests the next batch of store.Database.ListShortPaths, once the feed and the previous batch are merged.
func (q *requestQueue) queueShortPaths(ctx context.Context) error {
	if !q.listsShortPaths {
		return nil
	}
	var err error
	if q.shortPathPosition != "" {
		err, q.shortPathPosition = q.database.SetShortPathPosition(q.shortPathPosition), ""
	}
	if err == nil && q.checkpoint.feedComplete && q.retryCount < requestWindow && !slices.ContainsFunc(q.pending, func(p *pendingRequest) bool { return p.extendsPaths }) {
		err = q.requestShortPaths(ctx)
	}
	if errors.Is(err, store.ErrDiskFull) {
		q.listsShortPaths = false // This session must still upload and drop; a later one continues.
		return nil
	}
	return err
}

func (q *requestQueue) requestShortPaths(ctx context.Context) error {
	batchSize := retryBatchSize
	if q.isResumed {
		batchSize = resumedRetryBatchSize
	}
	return q.schedule(ctx, func() error {
		requests, err := q.database.ListShortPaths(batchSize)
		if q.listsShortPaths = len(requests) > 0; q.listsShortPaths {
			items := make([]protocol.RequestItem, len(requests))
			for index, request := range requests {
				items[index] = protocol.RequestItem{ID: request.ID, HaveSet: request.HaveSet}
			}
			q.queueRequests(pendingRequest{extendsPaths: true}, items)
		}
		return err
	})
}
