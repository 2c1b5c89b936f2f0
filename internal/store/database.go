package store

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// DefaultRevsLimit is the number of revision ids kept per leaf in a new database.
	DefaultRevsLimit = revtree.DefaultRevsLimit
	// MaxRevsLimit is the largest value that SetRevsLimit accepts.
	MaxRevsLimit = revtree.MaxPathLength

	maxEpochCount = 64
)

// A Database is one database during one epoch. All methods are safe for concurrent use.
type Database struct {
	name   string
	space  layout.Keyspace
	engine *engine
	blobs  *blobStore
	closed *notify.Latch

	writers writerIDs
	locks   lockTable

	feed feed

	// settingsSemaphore serializes updates of settings.
	settingsSemaphore chan struct{}
	settings          atomic.Pointer[settings]
	// subscription is the set form of settings.Subscription. It is replaced under the commit lock.
	subscription atomic.Pointer[layout.ChannelSet]
	refetches    refetchSet
	firstSyncs   firstSyncs
	staged       stagedIndex
	fingerprints fingerprintUsage
	growth       growthLedger
	blobIndex    blobIndex
	collector    *blobCollector
	references   atomic.Pointer[referenceIndex]
	// firstUnacknowledged follows SetUploadedSequence, and is 0 without an upstream.
	firstUnacknowledged atomic.Uint64

	compactionSemaphore chan struct{}
}

// settings is stored as JSON. A published value is immutable.
type settings struct {
	// Name is a second copy of the catalog entry, for a repair.
	Name          string `json:"name"`
	RevsLimit     int    `json:"revs_limit"`
	NeedsPruning  bool   `json:"needs_pruning,omitzero"`
	NeedsRecovery bool   `json:"needs_recovery,omitzero"`
	// DamageScope and RecoverySequence describe the loss while NeedsRecovery is set. The next epoch assigns a nil RecoverySequence.
	DamageScope      *damageScope `json:"damage_scope,omitzero"`
	RecoverySequence *uint64      `json:"recovery_sequence,omitzero"`
	// Subscription is nil on a node that holds everything.
	Subscription []string `json:"subscription,omitzero"`
	Epochs       []Epoch  `json:"epochs"`
	// IncarnationID is assigned by the next epoch if it is 0.
	IncarnationID uint64 `json:"incarnation_id,omitzero"`
}

func (s *Store) loadDatabase(e *engine, name string, space layout.Keyspace) (*Database, error) {
	d := &Database{
		name: name, space: space, engine: e, closed: notify.NewLatch(),
		settingsSemaphore: make(chan struct{}, 1), compactionSemaphore: make(chan struct{}, 1),
	}
	d.replaceWriter()
	stored, err := e.loadSettings(space)
	if err != nil {
		return nil, err
	}
	d.settings.Store(stored)
	d.subscription.Store(new(layout.NewChannelSet(stored.Subscription, stored.Subscription == nil)))

	value, err := e.GetValue(space.AppendPrefix(nil, layout.KindCounters))
	var counters layout.Counters
	if err == nil && value != nil {
		counters, err = layout.DecodeCounters(value)
	}
	if err != nil {
		return nil, err
	}
	d.feed.initialize(counters)

	if d.blobs, err = s.openBlobs(space); err != nil {
		return nil, err
	}
	if err := d.blobIndex.load(d); err != nil {
		return nil, err
	}
	d.collector = newBlobCollector(&d.blobIndex)
	return d, d.loadRefetches()
}

func (e *engine) loadSettings(space layout.Keyspace) (*settings, error) {
	value, err := e.GetValue(space.AppendPrefix(nil, layout.KindSettings))
	if err != nil {
		return nil, err
	}
	return decodeSettings(value)
}

// decodeSettings returns the defaults if value is nil.
func decodeSettings(value []byte) (*settings, error) {
	stored := &settings{RevsLimit: DefaultRevsLimit}
	if value != nil {
		if err := json.Unmarshal(value, stored); err != nil {
			return nil, fmt.Errorf("%w: database settings: %w", ErrCorruption, err)
		}
	}
	return stored, nil
}

func (s *settings) encode() []byte {
	value, err := json.Marshal(s)
	if err != nil {
		panic(fmt.Sprintf("encode validated database settings: %v", err))
	}
	return value
}

// startEpoch adds a new epoch to batch, which must be durable before d is used.
func (d *Database) startEpoch(batch kv.Batch) {
	next := *d.settings.Load()
	next.Name = d.name
	if len(next.Epochs) == 0 && d.feed.applied.Sequence == 0 {
		d.blobIndex.setPhase(batch, phaseFiles) // a new database has nothing to index
	}
	kept := next.Epochs[max(0, len(next.Epochs)-maxEpochCount+1):]
	next.Epochs = append(slices.Clone(kept), Epoch{ID: d.engine.store.generateID(), FirstSequence: d.feed.applied.Sequence + 1})
	if next.IncarnationID == 0 || d.engine.store.hasTornTail {
		next.IncarnationID = next.Epochs[len(kept)].ID
	}
	if next.NeedsRecovery && next.RecoverySequence == nil {
		next.RecoverySequence = new(d.feed.applied.Sequence)
	}
	batch.Set(d.space.AppendPrefix(nil, layout.KindSettings), next.encode())
	d.settings.Store(&next)
}

// updateSettings durably stores the settings as modified by update.
func (d *Database) updateSettings(update func(*settings) error) error {
	d.settingsSemaphore <- struct{}{}
	defer func() { <-d.settingsSemaphore }()
	next := *d.settings.Load()
	if err := update(&next); err != nil {
		return err
	}
	value := next.encode()
	if slices.Equal(value, d.settings.Load().encode()) {
		return d.closed.Err()
	}
	if err := d.commitDurably(func(batch kv.Batch) { batch.Set(d.space.AppendPrefix(nil, layout.KindSettings), value) }); err != nil {
		return err
	}
	d.settings.Store(&next)
	return nil
}

// acquire keeps the engine open until engine.Release.
func (d *Database) acquire() error {
	if err := d.closed.Err(); err != nil {
		return err
	}
	return d.engine.Acquire()
}

// commitKeys applies keys that are not part of a document, and may use the reserve. fill runs under the commit lock.
func (d *Database) commitKeys(fill func(kv.Batch)) error { return d.applyKeys(kv.Commit{}, fill) }

func (d *Database) applyKeys(commit kv.Commit, fill func(kv.Batch)) error {
	if err := d.acquire(); err != nil {
		return err
	}
	defer d.engine.Release()
	if err := d.engine.checkReserveWritable(); err != nil {
		return err
	}
	commit.Batch = d.engine.NewBatch()
	defer commit.Batch.Close()
	commit.Prepare = func(uint64) (kv.Publisher, error) {
		if err := d.closed.Err(); err != nil {
			return nil, err
		}
		fill(commit.Batch)
		return nil, nil
	}
	_, err := d.engine.Apply(commit)
	return err
}

func (d *Database) commitDurably(fill func(kv.Batch)) error {
	if err := d.commitKeys(fill); err != nil {
		return err
	}
	return d.WaitUntilDurable()
}

// WaitUntilDurable waits until everything applied so far is durable.
// After any loss of applied commits, it fails for the remaining life of d.
func (d *Database) WaitUntilDurable() error {
	if err := d.engine.WaitForAll(); err != nil {
		return err
	}
	return d.closed.Err()
}

// waitForSequence waits until a read that saw changes up to sequence may be shown.
// It also fails if the database was deleted during the read.
func (d *Database) waitForSequence(sequence uint64) error {
	if sequence > d.DurableSequence() {
		return d.WaitUntilDurable()
	}
	return d.closed.Err()
}

// raiseAlarm reports a condition that only a bug, a hostile peer or a memory snapshot can cause.
func (d *Database) raiseAlarm(message, id string) {
	d.engine.store.metrics.AlarmCount.Add(1)
	d.engine.store.options.Logger.Error(message, "database", d.name, "document", id)
}

// Name returns the name of the database.
func (d *Database) Name() string { return d.name }

// Closed is closed when d becomes unusable: the database was deleted, the Store was closed,
// or the Store reopened its engine after an I/O failure.
func (d *Database) Closed() <-chan struct{} { return d.closed.Done() }

// DurableSequence returns the end of the change feed.
func (d *Database) DurableSequence() uint64 { return d.feed.durable.Load().Sequence }

// Epochs returns the newest 64 epochs, oldest first. The last one is the current epoch.
func (d *Database) Epochs() []Epoch { return slices.Clone(d.settings.Load().Epochs) }

// CurrentEpoch returns the last of Epochs.
func (d *Database) CurrentEpoch() Epoch { return d.settings.Load().getCurrentEpoch() }

func (s *settings) getCurrentEpoch() Epoch { return s.Epochs[len(s.Epochs)-1] }

// IncarnationID survives restarts, and changes whenever the database is known to have lost
// changes: when it is recreated, restored, repaired, marked as needing recovery, or opened after a torn write.
func (d *Database) IncarnationID() uint64 { return d.settings.Load().IncarnationID }

// Info returns the durable counters.
func (d *Database) Info() Info {
	c := d.feed.durable.Load()
	return Info{
		DocumentCount: c.Live, DeletedCount: c.Deleted, ConflictCount: c.Conflicted,
		UpdateSequence: c.Sequence, CompactRunning: len(d.compactionSemaphore) > 0,
	}
}

// EstimateDiskBytes returns the approximate size of the database's tables, without blobs and
// without changes that are only in the log. It returns 0 once d is closed.
func (d *Database) EstimateDiskBytes() uint64 {
	if d.acquire() != nil {
		return 0
	}
	defer d.engine.Release()
	return d.engine.EstimateDiskBytes(d.space.GetBounds())
}

// RevsLimit returns the number of revision ids kept per leaf.
func (d *Database) RevsLimit() int { return d.settings.Load().RevsLimit }

// SetRevsLimit changes the limit. A document is pruned at its next change, or by Compact.
func (d *Database) SetRevsLimit(limit int) error {
	if limit < 1 || limit > MaxRevsLimit {
		return fmt.Errorf("%w: revs_limit is %d, expected 1 to %d", ErrInvalidArgument, limit, MaxRevsLimit)
	}
	return d.updateSettings(func(s *settings) error {
		s.NeedsPruning = s.NeedsPruning || limit < s.RevsLimit && d.feed.startedSequence.Load() > 0
		s.RevsLimit = limit
		return nil
	})
}
