//go:build unix

package storage

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/workload"
)

const (
	seed          = 1
	crewSize      = 3000
	changedCount  = 900
	crewsPerDepot = 13
	batchSize     = 300
)

// Consecutive document indexes belong to different crews, so write order does not cluster a crew.
func (b *benchmark) getCrewCount() int { return b.documentCount / crewSize }

// getChangedDocument returns the index of the nth document that the edit phase changes: 3 in 10 of each crew.
func (b *benchmark) getChangedDocument(n int) int {
	position := n / b.getCrewCount()
	return (position/3*10+position%3)*b.getCrewCount() + n%b.getCrewCount()
}

func (b *benchmark) buildEdit(index, crew int, parent revtree.RevisionID) store.Edit {
	crew %= b.getCrewCount()
	channels := []string{workload.FormatCrewChannel(crew), workload.FormatDepotChannel(crew / crewsPerDepot)}
	return store.Edit{
		ID: workload.FormatDocumentID(seed, uint64(index)), Parent: parent, Channels: channels,
		Body: workload.AppendBody(make([]byte, 0, 3000), seed, uint64(index), parent.Generation(), channels),
	}
}

func (b *benchmark) write(edits ...store.Edit) error {
	results, err := b.handle.Write(edits)
	for index := 0; index < len(results) && err == nil; index++ {
		err = results[index].Err
	}
	return err
}

func (b *benchmark) measureLoad() error {
	defer b.printWriteAmplification(b.documentCount, b.store.Statistics())
	return measureRate("create", 16, b.documentCount/batchSize, batchSize, func(batch int) error {
		edits := make([]store.Edit, batchSize)
		for offset := range edits {
			edits[offset] = b.buildEdit(batch*batchSize+offset, batch*batchSize+offset, revtree.RevisionID{})
		}
		return b.write(edits...)
	})
}

// printWriteAmplification waits for the compactions that a phase has caused, so that deferred work counts.
func (b *benchmark) printWriteAmplification(documentCount int, before store.Statistics) {
	const pollInterval = 200 * time.Millisecond
	start, startCPU := time.Now(), getCPUTime()
	for isBusy := true; isBusy; {
		previousCPU := getCPUTime()
		time.Sleep(pollInterval)
		isBusy = getCPUTime()-previousCPU > pollInterval/10
	}
	statistics := b.store.Statistics()
	fmt.Printf(" idle after %.1f s and %.1f CPU-µs more, %d B compacted per document, %d stalls, %d MB on disk",
		time.Since(start).Seconds(), (getCPUTime()-startCPU).Seconds()*1e6/float64(documentCount),
		(statistics.CompactedBytes-before.CompactedBytes)/uint64(documentCount), statistics.WriteStallCount-before.WriteStallCount, statistics.EngineBytes/1e6)
}

// updateDocuments reads and extends the documents, and moves each one crewShift crews on.
func (b *benchmark) updateDocuments(indexes []int, crewShift int) error {
	ids, edits := make([]string, len(indexes)), make([]store.Edit, len(indexes))
	for offset, index := range indexes {
		ids[offset] = workload.FormatDocumentID(seed, uint64(index))
	}
	if err := b.handle.ViewMany(ids, func(offset int, d *store.Document) error {
		if d == nil {
			return fmt.Errorf("document %s is missing", ids[offset])
		}
		edits[offset] = b.buildEdit(indexes[offset], indexes[offset]+crewShift, d.State.Winner().ID)
		return nil
	}); err != nil {
		return err
	}
	return b.write(edits...)
}

func (b *benchmark) measureUpdates(count, crewShift int) error {
	defer b.printWriteAmplification(count, b.store.Statistics())
	return measureRate("read and update", 16, count/batchSize, batchSize, func(batch int) error {
		indexes := make([]int, batchSize)
		for offset := range indexes {
			indexes[offset] = b.getChangedDocument(batch*batchSize + offset)
		}
		return b.updateDocuments(indexes, crewShift)
	})
}

func (b *benchmark) measureEdits() error { return b.measureUpdates(b.getCrewCount()*changedCount, 0) }

// measureReassignment must run last: it moves documents out of the channels that other phases read.
func (b *benchmark) measureReassignment() error {
	return b.measureUpdates(min(90_000, b.getCrewCount()*changedCount), 1)
}

// createUnique creates a document outside the crews' channels.
func (b *benchmark) createUnique(prefix string, index int) error {
	channels := []string{"interactive"}
	return b.write(store.Edit{
		ID: workload.FormatDocumentID(seed, uint64(index)) + prefix, Channels: channels,
		Body: workload.AppendBody(make([]byte, 0, 3000), seed, uint64(index), 0, channels),
	})
}

func (b *benchmark) measureSingleWrites() error {
	for _, workerCount := range []int{1, 64} {
		before, count := b.store.Statistics().FsyncCount, 1500*workerCount
		prefix := fmt.Sprint(b.handle.Database().DurableSequence())
		if err := measureRate(fmt.Sprint(workerCount, " writers"), workerCount, count, 1, func(index int) error {
			return b.createUnique(prefix, index)
		}); err != nil {
			return err
		}
		fmt.Printf(" %.1f per fsync;", float64(count)/float64(b.store.Statistics().FsyncCount-before))
	}
	return nil
}

// measureCompaction compacts and reports the resulting disk use. During the first 10 seconds, 200
// interactive writes a second arrive. They then stop, because compaction yields to them.
func (b *benchmark) measureCompaction() error {
	d := b.handle.Database()
	start, startCPU, prefix := time.Now(), getCPUTime(), fmt.Sprint(d.DurableSequence())
	var group errgroup.Group
	ctx, cancel := context.WithCancel(context.Background())
	group.Go(func() error {
		defer cancel()
		return d.Compact(ctx)
	})
	var latencies []time.Duration
	for scheduled := start; len(latencies) == 0 || ctx.Err() == nil && time.Since(start) < 10*time.Second; scheduled = scheduled.Add(5 * time.Millisecond) {
		time.Sleep(time.Until(scheduled))
		if err := b.createUnique(prefix, len(latencies)); err != nil {
			cancel()
			return err
		}
		latencies = append(latencies, time.Since(scheduled))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf(" %.1f s, %.1f CPU-s; writes %s; %d B per document", time.Since(start).Seconds(), (getCPUTime() - startCPU).Seconds(),
		formatLatencies(latencies), d.EstimateDiskBytes()/d.Info().DocumentCount)
	return nil
}

// measureSteadyEditing edits each document of one crew 1,200 times, with only automatic compaction, and prints the disk use.
func (b *benchmark) measureSteadyEditing() error {
	const roundCount, roundsPerSample = 1200, 100
	return useTemporaryStore(b.directory, store.ProfileDepot, func(s *store.Store, target *store.Handle) error {
		depot := benchmark{documentCount: crewSize, handle: target}
		if err := target.Database().SetRevsLimit(workload.RevsLimit); err != nil {
			return err
		}
		revisions := make([]revtree.RevisionID, crewSize)
		var peakBytes uint64
		for round := 1; round <= roundCount; round++ {
			var group errgroup.Group
			for start := 0; start < crewSize; start += batchSize {
				group.Go(func() error { return depot.extendRevisions(start, revisions[start:start+batchSize]) })
			}
			if err := group.Wait(); err != nil {
				return err
			}
			peakBytes = max(peakBytes, s.Statistics().DiskBytes)
			if round%roundsPerSample == 0 {
				fmt.Printf(" %d edits: peak %d MB;", round, peakBytes/1e6)
				peakBytes = 0
			}
		}
		return nil
	})
}

// extendRevisions edits consecutive documents and replaces their revisions.
func (b *benchmark) extendRevisions(firstIndex int, revisions []revtree.RevisionID) error {
	edits := make([]store.Edit, len(revisions))
	for offset, parent := range revisions {
		edits[offset] = b.buildEdit(firstIndex+offset, 0, parent)
	}
	results, err := b.handle.Write(edits)
	for offset := 0; offset < len(results) && err == nil; offset++ {
		revisions[offset], err = results[offset].Revision, results[offset].Err
	}
	return err
}
