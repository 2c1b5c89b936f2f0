package replicate

import (
	"context"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// queueShortPaths requests the next batch of store.Database.ListShortPaths, once the previous one is merged.
func (q *requestQueue) queueShortPaths(ctx context.Context) error {
	if !q.listsShortPaths {
		return nil
	}
	var err error
	if q.local.NeedsWholeIDs || q.peer.NeedsWholeIDs {
		if err = q.database.ScheduleWholePaths(); err != nil {
			return err
		}
	}
	if q.shortPathPosition != "" {
		err, q.shortPathPosition = q.database.SetShortPathPosition(q.shortPathPosition), ""
	}
	if err == nil && q.retryCount < requestWindow && !slices.ContainsFunc(q.pending, func(p *pendingRequest) bool { return p.extendsPaths }) {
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
