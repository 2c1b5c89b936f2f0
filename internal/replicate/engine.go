// Package replicate runs native sync sessions over a net.Conn.
//
// A session has two independent directions. In each, a sender pushes or offers pages of its feed,
// and a receiver merges them, requests the states that it still lacks, and stores a checkpoint. Both nodes
// run the same sender and receiver; docs/protocol.md describes the exchange.
package replicate

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/scheduler"
	"github.com/portmere/coppice/internal/store"
)

const (
	// Frames above largeFrameBytes share largeFrameBudget across all sessions.
	largeFrameBytes  = 2 << 20
	largeFrameBudget = 2 * protocol.MaxMessageBytes
	// arrivingFrameBudget bounds their bytes as received, which the first budget does not cover.
	arrivingFrameBudget = 64 << 20
	// largeStagedTransferCount bounds the staged transfers above largeFrameBytes that are in memory to be merged.
	largeStagedTransferCount = 2
	stagedTransferLockCount  = 64
	// Staged transfers that are being sent share the memory of this many frames. The others are read from the store.
	heldStagedTransferFrameCount = 256

	defaultReconcileThreshold = 512
)

// Tuning overrides sizes that affect speed but never results. Tests lower them to reach
// multi-page and reconciliation paths with few documents. A zero field selects the default.
type Tuning struct {
	// PageOffers is the number of feed entries in a page.
	PageOffers int
	// FrameBytes is the uncompressed size at which a frame of documents is sent.
	FrameBytes int
	// ReconcileThreshold is the document count from which range digests are exchanged.
	ReconcileThreshold int
	// QueuedDownloads is the number of unfinished downloads above which a receiver takes no more offers.
	QueuedDownloads int
	// ListedRefusals is the number of refused documents whose IDs a receiver keeps. It is at most protocol.MaxDeferred.
	ListedRefusals int
	// AbridgedEntries is the size of a scan from which its entries omit paths and IDs.
	AbridgedEntries int
	// InlineListBytes is the size of channel lists above which a resumed Hello has their digest.
	InlineListBytes int
	// DisabledCapabilities are not announced, as on a node of an earlier version.
	DisabledCapabilities protocol.Capabilities
	// CountIdleProcessors lets the scheduler adapt to the load. It is nil in deterministic tests.
	CountIdleProcessors func() int
	// MeasureStarvation returns for how long the process has lacked processor time, or 0. It is nil in deterministic tests.
	MeasureStarvation func() time.Duration
	// CountEvent may be nil.
	CountEvent func(Event)
}

// Engine holds what the sessions of one node share.
type Engine struct {
	tuning                                    Tuning
	framer                                    protocol.Framer
	scheduler                                 *scheduler.Scheduler
	scanLimiter                               scanLimiter
	hints                                     hintRegistry
	translations                              translationRegistry
	standbys                                  standbyRegistry
	balancer                                  balancer
	checkpointWriters                         checkpointWriters
	deltaEncoders                             sync.Pool
	largeFrames, arrivingFrames               *semaphore.Weighted
	largeStagedTransfers, heldStagedTransfers *semaphore.Weighted
	stagedTransferLocks                       [stagedTransferLockCount]chan struct{}

	// sessionNumber is that of the latest session that this node has opened.
	sessionNumber atomic.Uint32
	// continuousCount counts the continuous sessions that this node serves.
	continuousCount atomic.Int64

	mutex        sync.Mutex
	receiveLocks map[receiveLockKey]*receiveLock
}

// NewEngine returns an engine that leaves one processor free of sync work, if there are more than two.
func NewEngine(tuning Tuning) *Engine {
	if tuning.PageOffers <= 0 || tuning.PageOffers > protocol.MaxPageOffers {
		tuning.PageOffers = protocol.MaxPageOffers
	}
	if tuning.FrameBytes <= 0 {
		tuning.FrameBytes = 256 << 10
	}
	if tuning.ReconcileThreshold <= 0 {
		tuning.ReconcileThreshold = defaultReconcileThreshold
	}
	if tuning.ListedRefusals <= 0 {
		tuning.ListedRefusals = maxDeferred
	}
	if tuning.QueuedDownloads <= 0 {
		tuning.QueuedDownloads = defaultQueuedDownloads
	}
	tuning.AbridgedEntries = cmp.Or(tuning.AbridgedEntries, defaultAbridgedEntries)
	tuning.InlineListBytes = cmp.Or(tuning.InlineListBytes, defaultInlineListBytes)
	e := &Engine{
		tuning:               tuning,
		hints:                hintRegistry{byDatabase: make(map[string]*sourceList)},
		standbys:             standbyRegistry{peers: make(map[peerKey]*peerState), credentialCounts: make(map[credentialKey]int)},
		balancer:             balancer{groups: make(map[*store.Database]*sessionGroup)},
		checkpointWriters:    checkpointWriters{byKey: make(map[checkpointWriterKey][]*checkpointWriter)},
		scheduler:            scheduler.New(max(scheduler.MinSlotCount, runtime.GOMAXPROCS(0)-1), tuning.CountIdleProcessors),
		largeFrames:          semaphore.NewWeighted(largeFrameBudget),
		arrivingFrames:       semaphore.NewWeighted(arrivingFrameBudget),
		largeStagedTransfers: semaphore.NewWeighted(largeStagedTransferCount),
		heldStagedTransfers:  semaphore.NewWeighted(int64(heldStagedTransferFrameCount * tuning.FrameBytes)),
		receiveLocks:         make(map[receiveLockKey]*receiveLock),
	}
	for index := range e.stagedTransferLocks {
		e.stagedTransferLocks[index] = make(chan struct{}, 1)
	}
	return e
}

func (e *Engine) getDeltaEncoder() *delta.Encoder {
	if encoder, isPooled := e.deltaEncoders.Get().(*delta.Encoder); isPooled {
		encoder.Reset()
		return encoder
	}
	return new(delta.Encoder)
}

// QueueDepth returns the number of units of sync work that wait for a processor.
func (e *Engine) QueueDepth() int { return e.scheduler.CountWaiters() }
