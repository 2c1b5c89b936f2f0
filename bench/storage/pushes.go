//go:build unix

package storage

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/workload"
)

const (
	// editsPerPush is the mean of a storm.
	editsPerPush = 53
	// pushWorkerCount is low, so that the compactions keep up as they do in a storm.
	pushWorkerCount = 2
)

// A recordedPush is the block that one returning tablet sends, and the digests that it must produce.
type recordedPush struct {
	Crew    int
	Block   delta.Block
	Digests [editsPerPush]revtree.Digest
}

func (b *benchmark) getPushesPath() string { return b.directory + "-pushes" }

// recordPushes edits a copy of the closed data directory, and saves the deltas: about one edit for each document.
// Push n belongs to a crew whose index equals n modulo pushWorkerCount, so one worker applies all pushes of a crew.
func (b *benchmark) recordPushes() error {
	if err := cmp.Or(b.store.Close(), os.CopyFS(b.directory+"-target", os.DirFS(b.directory))); err != nil {
		return err
	}
	pushes := make([]recordedPush, b.documentCount/editsPerPush)
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range pushes {
		pushes[index].Crew = random.IntN(b.getCrewCount()/pushWorkerCount)*pushWorkerCount + index%pushWorkerCount
	}
	if err := useTemporaryStore(b.directory, store.ProfileServer, func(_ *store.Store, handle *store.Handle) error {
		const workerCount = 16
		source := benchmark{documentCount: b.documentCount, handle: handle}
		var group errgroup.Group
		for worker := range workerCount {
			group.Go(func() (err error) {
				for index := 0; index < len(pushes) && err == nil; index++ {
					if pushes[index].Crew%workerCount == worker {
						err = source.encodePush(&pushes[index], rand.New(rand.NewPCG(seed, uint64(index))))
					}
				}
				return err
			})
		}
		return group.Wait()
	}); err != nil {
		return err
	}
	var content bytes.Buffer
	if err := gob.NewEncoder(&content).Encode(pushes); err != nil {
		return err
	}
	return os.WriteFile(b.getPushesPath(), content.Bytes(), 0o600)
}

// encodePush edits documents of push.Crew, of which the busiest is chosen 14 times as often as the least busy.
func (b *benchmark) encodePush(push *recordedPush, random *rand.Rand) error {
	zipf, base := rand.NewZipf(random, 1.1, 300, crewSize-1), b.handle.Database().DurableSequence()
	var indexes []int
	var ids []string
	var requests []store.DeltaRequest
	for len(indexes) < editsPerPush {
		// The factor is coprime with crewSize, and separates the busy documents in the load order.
		if index := int(zipf.Uint64())*1301%crewSize*b.getCrewCount() + push.Crew; !slices.Contains(indexes, index) {
			id := workload.FormatDocumentID(seed, uint64(index))
			indexes, ids, requests = append(indexes, index), append(ids, id), append(requests, store.DeltaRequest{ID: id})
		}
	}
	if err := b.updateDocuments(indexes, 0); err != nil {
		return err
	}
	if err := b.handle.ViewMany(ids, func(index int, d *store.Document) error {
		push.Digests[index] = d.State.Digest()
		return nil
	}); err != nil {
		return err
	}
	var encoder delta.Encoder
	err := b.handle.ReadDeltas(&encoder, requests, store.DeltaOptions{Base: base}, func(int, store.Transfer, bool) bool { return true })
	push.Block = encoder.Finish()
	return err
}

// measurePushes applies the recorded pushes. The first half only fills the levels and the caches.
func (b *benchmark) measurePushes() error {
	content, err := os.ReadFile(b.getPushesPath())
	if err != nil {
		return err
	}
	var pushes []recordedPush
	if err := gob.NewDecoder(bytes.NewReader(content)).Decode(&pushes); err != nil {
		return err
	}
	half := len(pushes) / 2 / pushWorkerCount * pushWorkerCount
	if err := b.replayPushes("first half", pushes[:half]); err != nil {
		return err
	}
	fmt.Printf("\n%15s", "")
	return b.replayPushes("second half", pushes[half:])
}

// replayPushes also reads a pull for every second push, since each of two hubs merges all pushes and serves half of the tablets.
func (b *benchmark) replayPushes(label string, pushes []recordedPush) error {
	defer b.printWriteAmplification(len(pushes)*editsPerPush, b.store.Statistics())
	return measureRate(label, pushWorkerCount, len(pushes), editsPerPush, func(index int) error {
		if index/pushWorkerCount%2 == 0 {
			after := b.handle.Database().DurableSequence() - uint64(b.documentCount)*2/5
			if err := b.readChanges(pushes[index].Crew, after, unknownCount, func(string, []byte) {}); err != nil {
				return err
			}
		}
		return b.mergePush(&pushes[index])
	})
}

func (b *benchmark) mergePush(push *recordedPush) error {
	entries, err := new(delta.Decoder).Decode(push.Block)
	if err != nil {
		return err
	}
	documents, err := b.handle.ExpandDeltas(entries)
	if err != nil {
		return err
	}
	for index, document := range documents {
		if document.Transfer != nil && document.Digest != push.Digests[index] {
			return fmt.Errorf("document %s has the digest %d, expected %d", document.ID, document.Digest, push.Digests[index])
		}
	}
	// A delta fails now and then, by design. A session would request the whole document.
	if documents = slices.DeleteFunc(documents, func(d store.Incoming) bool { return d.Transfer == nil }); len(documents) < editsPerPush*9/10 {
		return fmt.Errorf("%d of %d deltas applied", len(documents), editsPerPush)
	}
	return cmp.Or(mergeChanges(b.handle, store.MergeBatch{FromHub: true, Documents: documents}), b.handle.Database().WaitUntilDurable())
}
