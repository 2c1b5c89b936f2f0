package replicate

import (
	"cmp"
	"context"
	"slices"

	"github.com/portmere/coppice/internal/store"
)

// mergePipeline lets consecutive frames merge concurrently. Their results are recorded in the
// order of arrival, and an offer or reply waits for the running merge of its document.
type mergePipeline struct {
	runningMerges []*frameMerge
	mergingIDs    map[string]bool
	// mergeError is that of the first failed merge. No later result may move the checkpoint past it.
	mergeError error
}

// frameMerge is the merge of one Documents message, or of one segment of a pushed page.
type frameMerge struct {
	batch         store.MergeBatch
	isUnsolicited bool
	segment       *incomingSegment
	// requests lists the request of each reply, and have sets the have set of each document in batch.
	requests     []*pendingRequest
	haveSets     [][]byte
	otherReplies []otherReply

	// A background merge closes done once it has set results and err.
	done    chan struct{}
	results []store.MergeResult
	err     error
}

// startMerge merges in the background if another frame is running or expected.
func (r *receiver) startMerge(ctx context.Context, merge *frameMerge) error {
	for len(r.runningMerges) >= r.computeMergeLimit() {
		if err := r.finishOldestMerge(); err != nil {
			return err
		}
	}
	if expectsSegment := merge.segment != nil && !merge.segment.Complete; len(r.runningMerges) == 0 && !expectsSegment && !slices.ContainsFunc(r.requests, (*pendingRequest).awaitsReplies) {
		return r.mergeInParts(ctx, merge)
	}
	if r.mergingIDs == nil {
		r.mergingIDs = make(map[string]bool)
	}
	for i := range merge.batch.Documents {
		r.mergingIDs[merge.batch.Documents[i].ID] = true
	}
	r.runningMerges, merge.done = append(r.runningMerges, merge), make(chan struct{})
	go func() {
		defer close(merge.done)
		merge.err = r.schedule(ctx, func() (err error) {
			merge.results, err = r.options.Handle.Merge(merge.batch)
			return err
		})
	}()
	return nil
}

// computeMergeLimit lets one frame wait for a scheduler slot, unless other work is waiting already.
// A session between hubs takes no slots, so the limit bounds its processors.
func (r *receiver) computeMergeLimit() int {
	const maxMergeCount = 8
	if scheduler := r.engine.scheduler; !r.local.Peer && scheduler.CountWaiters() == 0 {
		return min(maxMergeCount, scheduler.GetInitialSlotCount()+1)
	}
	return r.computePartLimit()
}

func (r *receiver) mergeInParts(ctx context.Context, merge *frameMerge) (err error) {
	const minPartDocuments = 32
	merge.results, err = scheduleParts(ctx, r.session, merge.batch.Documents, minPartDocuments, func(documents []store.Incoming) ([]store.MergeResult, error) {
		part := merge.batch
		part.Documents = documents
		return r.options.Handle.Merge(part)
	})
	if err != nil {
		return err
	}
	return r.recordResults(merge)
}

// getOldestMergeDone returns nil if no merge is running.
func (r *receiver) getOldestMergeDone() <-chan struct{} {
	if len(r.runningMerges) == 0 {
		return nil
	}
	return r.runningMerges[0].done
}

func (r *receiver) finishOldestMerge() error {
	merge := r.runningMerges[0]
	<-merge.done
	for i := range merge.batch.Documents {
		delete(r.mergingIDs, merge.batch.Documents[i].ID)
	}
	r.runningMerges = slices.Delete(r.runningMerges, 0, 1)
	if len(r.runningMerges) == 0 {
		r.mergingIDs = nil
	}
	r.mergeError = cmp.Or(r.mergeError, merge.err)
	if r.mergeError == nil {
		r.mergeError = r.recordResults(merge)
	}
	return r.mergeError
}

// finishMergeOf must precede the handling of each offer and reply for the document id.
func (r *receiver) finishMergeOf(id string) (err error) {
	for err == nil && r.mergingIDs[id] {
		err = r.finishOldestMerge()
	}
	return err
}

// finishMerges waits for every running merge, even after one has failed.
func (r *receiver) finishMerges() (err error) {
	for len(r.runningMerges) > 0 {
		err = cmp.Or(err, r.finishOldestMerge())
	}
	return err
}
