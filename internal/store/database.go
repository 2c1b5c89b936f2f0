package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/queries"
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
	*keyspaceStore
	settingsStore
	metadataStore

	blobs *blobStore

	partitioning partitioning
	isSealed     atomic.Bool

	writers writerIDs
	locks   lockTable

	feed feed

	// subscription is the set form of settings.Subscription. It is replaced under the commit lock.
	subscription    atomic.Pointer[layout.ChannelSet]
	refetches       refetchSet
	firstSyncs      firstSyncs
	offeredLeaves   offeredLeaves
	staging         stagingStore
	fingerprints    fingerprintStore
	codebooks       codebookStore
	compactor       compactor
	historyLog      historyLog
	mergeSchedule   mergeSchedule
	tombstoneHashes *lru.Cache[string, cachedTombstoneHash]
	pending         pendingIndex
	growth          growthLedger
	deltaBudgets    sync.Map // *delta.Budget by the name of a credential
	indexes         *queries.Indexes
	blobIndex       blobIndex
	onDemand        onDemandState
	backups         backupState
	collector       *blobCollector
	references      atomic.Pointer[referenceIndex]
	// designVersion counts the changes of index definitions, after they are applied.
	designVersion    atomic.Uint64
	indexDefinitions atomic.Pointer[indexDefinitions]
	// firstUnacknowledged follows SetUploadedSequence, and is 0 without an upstream.
	firstUnacknowledged atomic.Uint64
	// mayBeUnmerged follows SetUnmergedFilter.
	mayBeUnmerged    atomic.Pointer[func(id string) bool]
	unmergedChannels unmergedChannels
	// localWriteCount belongs to commitLocalChange.
	localWriteCount atomic.Uint64
	// hadNoLocalDocument is set once a scan of NeedsWholeIDs has found none.
	hadNoLocalDocument atomic.Bool
	// restoreSeconds mirrors restoreTimeKey, which every session reads.
	restoreSeconds atomic.Uint32
}

func (s *Store) loadDatabase(e *engine, name string, space layout.Keyspace) (*Database, error) {
	keys := &keyspaceStore{name: name, space: space, engine: e, closed: notify.NewLatch()}
	d := &Database{
		keyspaceStore: keys, settingsStore: settingsStore{keyspaceStore: keys, settingsSemaphore: make(chan struct{}, 1)},
		metadataStore: metadataStore{keyspaceStore: keys}, writers: writerIDs{generateID: s.generateID},
	}
	d.partitioning = newPartitioning(s.options.ShardLayout, name)
	d.refetches.unconfirmed = make(unconfirmedQueues, len(d.partitioning.heldShards))
	d.staging.database, d.fingerprints.database, d.codebooks.database = d, d, d
	d.compactor = compactor{database: d, semaphore: make(chan struct{}, 1)}
	d.tombstoneHashes = newTombstoneHashCache()
	d.writers.replaceWriter()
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
	d.onDemand.pinSemaphore = make(chan struct{}, 1)
	d.collector = newBlobCollector(&d.blobIndex)
	if d.indexes, err = queries.LoadIndexes(indexedDatabase{d}); err != nil {
		return nil, err
	}
	if err := d.loadHistoryLog(); err != nil {
		return nil, err
	}
	if err := d.loadRefetches(); err != nil {
		return nil, err
	}
	return d, d.loadPendingIndex()
}

// startEpoch adds a new epoch to batch, which must be durable before d is used.
func (d *Database) startEpoch(batch kv.Batch) {
	next := *d.settings.Load()
	next.Name = d.name
	next.setPolicy(d.Policy())
	if len(next.Epochs) == 0 && d.feed.applied.Sequence == 0 {
		d.blobIndex.setPhase(batch, phaseFiles) // a new database has nothing to index
	}
	kept := d.truncateEpochs(next.Epochs)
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

// waitForSequence waits until a read that saw changes up to sequence may be shown.
// It also fails if the database was deleted during the read.
func (d *Database) waitForSequence(sequence uint64) error {
	if sequence > d.DurableSequence() {
		return d.WaitUntilDurable()
	}
	return d.closed.Err()
}

// DurableSequence returns the end of the change feed.
func (d *Database) DurableSequence() uint64 { return d.feed.durable.Load().Sequence }

// Info returns the durable counters.
func (d *Database) Info() Info {
	c := d.feed.durable.Load()
	return Info{
		DocumentCount: c.Live, DeletedCount: c.Deleted, ConflictCount: c.Conflicted,
		UpdateSequence: c.Sequence, CompactRunning: len(d.compactor.semaphore) > 0,
	}
}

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
