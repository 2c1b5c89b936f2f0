package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/store"
)

// mergePipeline lets consecutive frames merge concurrently. It passes them to onMerged in the
// order of arrival, and an offer or reply waits for the running merge of its document.
type mergePipeline struct {
	*session
	onMerged      func(*frameMerge) error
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
func (p *mergePipeline) startMerge(ctx context.Context, merge *frameMerge, expectsFrame bool) error {
	for len(p.runningMerges) >= p.computeMergeLimit() {
		if err := p.finishOldestMerge(); err != nil {
			return err
		}
	}
	if len(p.runningMerges) == 0 && !expectsFrame {
		return p.mergeInParts(ctx, merge)
	}
	if p.mergingIDs == nil {
		p.mergingIDs = make(map[string]bool)
	}
	for i := range merge.batch.Documents {
		p.mergingIDs[merge.batch.Documents[i].ID] = true
	}
	p.runningMerges, merge.done = append(p.runningMerges, merge), make(chan struct{})
	go func() {
		defer close(merge.done)
		merge.err = p.schedule(ctx, func() (err error) {
			merge.results, err = p.mergeBatch(merge.batch)
			return err
		})
	}()
	return nil
}

// computeMergeLimit lets one frame wait for a scheduler slot, unless other work is waiting already.
// A session between hubs takes no slots, so the limit bounds its processors.
func (p *mergePipeline) computeMergeLimit() int {
	const maxMergeCount = 8
	if scheduler := p.engine.scheduler; !p.local.Peer && scheduler.CountWaiters() == 0 {
		return min(maxMergeCount, scheduler.GetInitialSlotCount()+1)
	}
	return p.computePartLimit()
}

func (p *mergePipeline) mergeInParts(ctx context.Context, merge *frameMerge) (err error) {
	const minPartDocuments = 32
	merge.results, err = scheduleParts(ctx, p.session, merge.batch.Documents, minPartDocuments, func(documents []store.Incoming) ([]store.MergeResult, error) {
		part := merge.batch
		part.Documents = documents
		return p.mergeBatch(part)
	})
	if err != nil {
		return err
	}
	return p.onMerged(merge)
}

// getOldestMergeDone returns nil if no merge is running.
func (p *mergePipeline) getOldestMergeDone() <-chan struct{} {
	if len(p.runningMerges) == 0 {
		return nil
	}
	return p.runningMerges[0].done
}

func (p *mergePipeline) finishOldestMerge() error {
	merge := p.runningMerges[0]
	<-merge.done
	for i := range merge.batch.Documents {
		delete(p.mergingIDs, merge.batch.Documents[i].ID)
	}
	p.runningMerges = slices.Delete(p.runningMerges, 0, 1)
	if len(p.runningMerges) == 0 {
		p.mergingIDs = nil
	}
	p.mergeError = cmp.Or(p.mergeError, merge.err)
	if p.mergeError == nil {
		p.mergeError = p.onMerged(merge)
	}
	return p.mergeError
}

// finishMergeOf must precede the handling of each offer and reply for the document id.
func (p *mergePipeline) finishMergeOf(id string) (err error) {
	for err == nil && p.mergingIDs[id] {
		err = p.finishOldestMerge()
	}
	return err
}

// finishMerges waits for every running merge, even after one has failed.
func (p *mergePipeline) finishMerges() (err error) {
	for len(p.runningMerges) > 0 {
		err = cmp.Or(err, p.finishOldestMerge())
	}
	return err
}

// toleratesFullDisk tells that the session continues on this node's full disk, so that the other direction
// progresses. Any other client tries its next server only if its session fails.
func (s *session) toleratesFullDisk() bool {
	return s.isClient || s.peer.ReplicaID != 0
}

// mergeBatch defers every document of a client's batch that does not fit on the disk.
func (s *session) mergeBatch(batch store.MergeBatch) ([]store.MergeResult, error) {
	results, err := s.getPeerHandle().Merge(batch)
	if errors.Is(err, store.ErrDiskFull) && !s.isClient && !batch.FromUpstream && s.toleratesFullDisk() {
		return slices.Repeat([]store.MergeResult{{Err: err}}, len(batch.Documents)), nil
	}
	s.followMergeResults(batch, results)
	return results, err
}

func (s *session) newMergeBatch() store.MergeBatch {
	return store.MergeBatch{
		Origin: s.options.Handle.Access().DeriveOrigin(s.peer.GetCurrentEpochID()), FromUpstream: s.hasUpstreamPeer(),
		RequiresFingerprints: true,
		LeavesAttachments:    s.options.OnDemand,
		MayCloseGaps:         s.mayCloseGaps(),
		FromDepot:            s.peer.Role == depotRole,
		FromHub:              s.peer.Role == "hub",
	}
}
