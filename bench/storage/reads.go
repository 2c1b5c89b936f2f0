//go:build unix

package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/workload"
)

// transfersPerCall is the number of documents in one sync frame.
const transfersPerCall = 128

// unknownCount makes readChanges expect a record for each entry of the feed.
const unknownCount = -1

// readChanges reads what the sync layer reads to send the changes of a crew after a sequence.
func (b *benchmark) readChanges(crew int, after uint64, expectedCount int, visit func(id string, data []byte)) error {
	scope := []string{workload.FormatCrewChannel(crew)}
	page, err := b.handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{Channel: scope[0], After: after}}, SyncOnly: true})
	requests := make([]store.TransferRequest, len(page.Entries))
	for index, entry := range page.Entries {
		requests[index] = store.TransferRequest{ID: entry.ID, LocalityKey: entry.LocalityKey, Sequence: entry.Sequence}
	}
	if expectedCount == unknownCount {
		expectedCount = len(requests)
	}
	count := 0
	for start := 0; start < len(requests) && err == nil; start += transfersPerCall {
		err = b.handle.ReadTransfers(requests[start:min(len(requests), start+transfersPerCall)], scope, func(index int, t store.Transfer) bool {
			if t.Data != nil && t.Sequence == requests[start+index].Sequence {
				visit(requests[start+index].ID, t.Data)
				count++
			}
			return true
		})
	}
	if err == nil && count != expectedCount {
		err = fmt.Errorf("crew %d has %d changes, expected %d", crew, count, expectedCount)
	}
	return err
}

// measureCatchUp reads up to 100 crews twice: from the page cache, then from the block cache.
func (b *benchmark) measureCatchUp() error {
	crews := rand.New(rand.NewPCG(seed, 0)).Perm(b.getCrewCount())
	for _, label := range []string{"cold", "warm"} {
		if err := measureRate(label, 1, min(100, len(crews)), 1, func(index int) error {
			return b.readChanges(crews[index], uint64(b.documentCount), changedCount, func(string, []byte) {})
		}); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) measurePointReads() error {
	const count = 300_000
	random := rand.New(rand.NewPCG(seed, 0))
	zipf := rand.NewZipf(random, 1.1, 10, uint64(b.documentCount-1))
	for _, label := range []string{"uniform", "zipf"} {
		ids := make([]string, count)
		for index := range ids {
			number := zipf.Uint64()
			if label == "uniform" {
				number = random.Uint64N(uint64(b.documentCount))
			}
			ids[index] = workload.FormatDocumentID(seed, number)
		}
		if err := measureRate(label, 8, count, 1, func(index int) error {
			return b.handle.View(ids[index], func(d *store.Document) error {
				if len(d.State.Winner().Body) < 500 {
					return fmt.Errorf("document %s has no body", d.ID)
				}
				return nil
			})
		}); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) collectChanges(crew int, after uint64, expectedCount int) (documents []store.Incoming, err error) {
	err = b.readChanges(crew, after, expectedCount, func(id string, data []byte) {
		documents = append(documents, store.Incoming{ID: id, Transfer: bytes.Clone(data)})
	})
	return documents, err
}

// mergeDurably compares and merges documents as the sync layer does. Each must change the target.
func mergeDurably(target *store.Handle, documents []store.Incoming) error {
	offers := make([]store.Offer, len(documents))
	for index := range offers {
		offers[index].ID = documents[index].ID
	}
	if _, err := target.CompareOffers(offers); err != nil {
		return err
	}
	for start := 0; start < len(documents); start += transfersPerCall {
		if err := mergeChanges(target, store.MergeBatch{FromUpstream: true, Documents: documents[start:min(len(documents), start+transfersPerCall)]}); err != nil {
			return err
		}
	}
	return target.Database().WaitUntilDurable()
}

// mergeChanges fails unless each document of batch changes the target.
func mergeChanges(target *store.Handle, batch store.MergeBatch) error {
	results, err := target.Merge(batch)
	for _, result := range results {
		if !result.Changed {
			return errors.Join(errors.New("a merge changed nothing"), result.Err)
		}
	}
	return err
}

// useTemporaryStore runs use on an empty store beside the data directory.
func useTemporaryStore(dataDirectory string, profile store.Profile, use func(*store.Store, *store.Handle) error) error {
	directory := dataDirectory + "-target"
	s, target, err := openStore(store.Options{Directory: directory, Profile: profile})
	if err != nil {
		return err
	}
	return errors.Join(use(s, target), s.Close(), os.RemoveAll(directory))
}

func (b *benchmark) measureBulkMerge() error {
	crews := make([][]store.Incoming, min(96, b.getCrewCount()))
	for crew := range crews {
		var err error
		if crews[crew], err = b.collectChanges(crew, 0, crewSize); err != nil {
			return err
		}
	}
	return useTemporaryStore(b.directory, store.ProfileServer, func(_ *store.Store, target *store.Handle) error {
		return measureRate("merge", 8, len(crews), crewSize, func(crew int) error { return mergeDurably(target, crews[crew]) })
	})
}

// measureTabletMerge merges 900 changes into a tablet that holds the previous revisions of a crew.
func (b *benchmark) measureTabletMerge() error {
	for crew := range min(3, b.getCrewCount()) {
		changes, err := b.collectChanges(crew, uint64(b.documentCount), changedCount)
		if err != nil {
			return err
		}
		if err := useTemporaryStore(b.directory, store.ProfileTablet, func(_ *store.Store, target *store.Handle) error {
			tablet, edits := benchmark{handle: target}, make([]store.Edit, crewSize)
			for position := range edits {
				edits[position] = b.buildEdit(position*b.getCrewCount()+crew, crew, revtree.RevisionID{})
			}
			if err := errors.Join(tablet.write(edits...), target.Database().Compact(context.Background())); err != nil {
				return err
			}
			if err := measureRate("merge", 1, 1, 1, func(int) error { return mergeDurably(target, changes) }); err != nil {
				return err
			}
			if info := target.Database().Info(); info.ConflictCount != 0 || info.DocumentCount != crewSize {
				return fmt.Errorf("tablet has %+v, expected %d documents and no conflict", info, crewSize)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
