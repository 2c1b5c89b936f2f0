package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// Each audience has its own codebooks, trained only on documents with exactly that audience.
// Whoever may read one of its documents may read all of them, and so may receive the codebook.

const (
	defaultSampleCount = 128
	// Training takes about as long as 300 writes. One training per writesPerTraining, after a burst
	// of trainingBurst, bounds its share of the time however many audiences there are.
	writesPerTraining = 1500
	trainingBurst     = 64
	// A copy of a peer's record counts for less, because the peer's codebook is likely to follow.
	copiesPerWrite = 8
)

// compressionState is shared by the databases of an engine.
type compressionState struct {
	codebooks *lru.Cache[codebookKey, *codebook.Codebook]
	audiences *lru.Cache[audienceKey, *audience]
	// sampleCount is the number of documents that a codebook is trained on, or 0 to train none.
	sampleCount int
	// maxLateCount is the number of writes that an audience takes during a training without waiting.
	maxLateCount uint64
	// processors bounds the concurrent trainings.
	processors chan struct{}
	// trainingDebt is the number of writes still needed to amortize earlier trainings.
	trainingDebt atomic.Int64
}

func newCompressionState(s *Store) *compressionState {
	capacity := max(16, int(s.tuning.CacheBytes/2/loadedCodebookBytes))
	state := &compressionState{
		codebooks: newLRU[codebookKey, *codebook.Codebook](capacity), audiences: newLRU[audienceKey, *audience](16 * capacity),
		sampleCount: s.options.CodebookSampleCount, processors: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1)),
	}
	// A tablet only adopts the codebooks of its upstreams.
	if state.sampleCount == 0 && s.options.Profile != ProfileTablet {
		state.sampleCount, state.maxLateCount = defaultSampleCount, 2*defaultSampleCount
	}
	return state
}

type audienceKey struct {
	space layout.Keyspace
	hash  [sha256.Size]byte
}

func (k audienceKey) buildStorageKey() []byte {
	return k.space.AppendKey(nil, layout.KindAudience, string(k.hash[:]))
}

type audience struct {
	key    audienceKey
	choice atomic.Pointer[codebookChoice]
	// plainCount counts the records that were stored uncompressed since the last training.
	// retryCount is the value at which to look for samples again, after too few were found.
	plainCount, retryCount atomic.Uint64
	copyCount              atomic.Uint64
	// training is held while choice is replaced, by a training or by an adoption.
	training *semaphore.Weighted
}

// A codebookChoice is how new records of an audience are compressed. It is immutable.
type codebookChoice struct {
	id codebook.ID
	// maxPerMille is the largest acceptable size of 1,000 bytes, or 0 if there is no codebook.
	maxPerMille uint64
	// Each training quadruples the wait for the next, so an audience has O(log writes) codebooks.
	trainingCount uint64
}

func (c *codebookChoice) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(bytes.Clone(c.id[:]), c.maxPerMille), c.trainingCount)
}

// findAudience returns the audience of c.next.
func (t *transaction) findAudience(c *change) (*audience, error) {
	state := t.database.engine.compression
	if state.trainingDebt.Load() > 0 {
		state.trainingDebt.Add(-1)
	}
	key := audienceKey{t.database.space, c.next.Channels.HashAudience()}
	if cached, found := state.audiences.Get(key); found {
		return cached, nil
	}
	value, err := t.database.engine.GetValue(key.buildStorageKey())
	if err != nil {
		return nil, err
	}
	// An absent or truncated value decodes to the choice of no codebook.
	d, choice := layout.Decoder{Data: value}, new(codebookChoice)
	copy(choice.id[:], d.ReadBytes(uint64(len(choice.id))))
	choice.maxPerMille, choice.trainingCount = d.ReadUvarint(), d.ReadUvarint()
	loaded := &audience{key: key, training: semaphore.NewWeighted(1)}
	loaded.choice.Store(choice)
	if cached, found, _ := state.audiences.PeekOrAdd(key, loaded); found {
		return cached, nil
	}
	return loaded, nil
}

// isTrainingDue reports whether a training was due lateCount writes ago.
func (s *compressionState) isTrainingDue(a *audience, lateCount uint64) bool {
	count := max(a.plainCount.Load(), lateCount) - lateCount
	return count>>(2*a.choice.Load().trainingCount) >= uint64(s.sampleCount) && count >= a.retryCount.Load() &&
		s.trainingDebt.Load() < trainingBurst*writesPerTraining
}

// trainIfDue counts c as an uncompressed record of a, and starts a training once there are enough
// of them. It waits for the training only after maxLateCount further records, as in a bulk load.
func (t *transaction) trainIfDue(a *audience, c *change) error {
	state := t.database.engine.compression
	if state.sampleCount == 0 || c.origin != 0 && a.copyCount.Add(1)%copiesPerWrite != 0 {
		return nil
	}
	if a.plainCount.Add(1); state.isTrainingDue(a, 0) && a.training.TryAcquire(1) {
		if isStarted, err := t.startTraining(a, c.next.Partition); !isStarted {
			a.training.Release(1)
			return err
		}
	}
	if state.isTrainingDue(a, state.maxLateCount) && a.training.Acquire(context.Background(), 1) == nil {
		a.training.Release(1)
	}
	return nil
}

// startTraining requires a.training, which a started training releases.
func (t *transaction) startTraining(a *audience, partition uint32) (isStarted bool, err error) {
	d, state := t.database, t.database.engine.compression
	if !state.isTrainingDue(a, 0) {
		return false, nil
	}
	samples, err := t.collectSamples(a, partition)
	if err != nil || len(samples) < state.sampleCount {
		a.retryCount.Store(2 * a.plainCount.Load())
		return false, err
	}
	if err := d.acquire(); err != nil {
		return false, err
	}
	state.trainingDebt.Add(writesPerTraining)
	go func() {
		defer d.engine.Release()
		defer a.training.Release(1)
		state.processors <- struct{}{}
		defer func() { <-state.processors }()
		// A commit fails only if other writes fail too, and they report the cause.
		_ = d.train(a, samples)
		a.plainCount.Store(0)
	}()
	return true, nil
}

func (d *Database) train(a *audience, samples [][]byte) error {
	next := *a.choice.Load()
	next.trainingCount++
	book, perMille := codebook.TrainIfUseful(samples)
	return d.storeChoice(a, next, book, uint64(perMille))
}

// adoptCodebook gives an audience without a codebook the one that compressed received.
func (d *Database) adoptCodebook(a *audience, received *compressedBodies) error {
	if len(received.bodies) == 0 || a.choice.Load().maxPerMille != 0 {
		return nil
	}
	if err := a.training.Acquire(context.Background(), 1); err != nil {
		return err
	}
	defer a.training.Release(1)
	if choice := a.choice.Load(); choice.maxPerMille == 0 {
		return d.storeChoice(a, *choice, received.codebook, received.computePerMille())
	}
	return nil
}

// storeChoice makes next the choice of a, with book as its codebook unless that is nil.
// It requires a.training.
func (d *Database) storeChoice(a *audience, next codebookChoice, book *codebook.Codebook, perMille uint64) error {
	if book != nil {
		if err := d.engine.store.ensureCodebookFile(d.space, book.Bytes()); err != nil {
			return err
		}
		next.id, next.maxPerMille = book.ID(), min(900, 2*perMille+50)
	}
	// The codebook precedes every record that uses it in the log.
	if err := d.engine.checkWritable(); err != nil {
		return err
	}
	if err := d.commitKeys(func(batch kv.Batch) {
		if batch.Set(a.key.buildStorageKey(), next.encode()); book != nil {
			batch.Set(codebookKey{d.space, next.id}.buildStorageKey(), book.Bytes())
		}
	}); err != nil {
		return err
	}
	if book != nil {
		d.engine.compression.codebooks.Add(codebookKey{d.space, next.id}, book)
	}
	a.choice.Store(&next)
	return nil
}

// collectSamples returns one body from each of the newest live documents of a.
func (t *transaction) collectSamples(a *audience, partition uint32) (samples [][]byte, err error) {
	d := t.database
	limit := d.engine.compression.sampleCount
	addSample := func(state *revtree.State) {
		if winner := state.Winner(); len(samples) < limit && winner != nil && !winner.Deleted && winner.Body != nil && len(winner.Body) <= codebook.MaxBodyBytes {
			samples = append(samples, bytes.Clone(winner.Body))
		}
	}
	for index := range slices.Backward(t.changes) {
		if c := &t.changes[index]; c.isModified && !c.state.IsWide() && c.next.Channels.HashAudience() == a.key.hash {
			addSample(c.state)
		}
	}
	prefix := d.space.AppendRecordKey(nil, partition, 0)
	bounds := kv.NewPrefixRange(prefix[:len(prefix)-8])
	bounds.Descending = true
	// The transaction's snapshot may predate the writes that made the training due.
	err = d.read(func(r *reader) error {
		remainingCount := 4 * limit
		return r.scan(bounds, func(_, value []byte) error {
			if remainingCount -= 1 + len(value)/codebook.MaxBodyBytes; remainingCount < 0 || len(samples) == limit {
				return kv.ErrStopIteration
			}
			// A damaged record is reported when its document is read.
			stored, err := layout.DecodeRecord(value)
			if err == nil && stored.Flags&(layout.FlagStub|layout.FlagWide) == 0 && t.byID[string(stored.ID)] == nil && stored.Channels.HashAudience() == a.key.hash {
				if state, err := r.decodeNarrowState(bytes.Clone(stored.Payload), nil); err == nil {
					addSample(state)
				}
			}
			return nil
		})
	})
	return samples, err
}
