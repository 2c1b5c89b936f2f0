package readiness

import "time"

// An Action is work that the node performs for the machine.
type Action interface{ isAction() }

// StoreRecovery stores that the database is recovering. If that fails, the session that caused it
// must merge nothing, or a restart would take a partial database for a complete one.
type StoreRecovery struct{}

// RecordRollback is StoreRecovery for a disk whose documents may be out of date. The database also
// takes a new replica ID, because a copy of the disk may be running too.
type RecordRollback struct{}

// StoreCompletion deletes the stored evidence that the database is empty, copied or recovering.
type StoreCompletion struct{}

// StoreBlock stores Config.BlockReason.
type StoreBlock struct{ Reason string }

// StoreOldDisk stores Config.IsDiskOld.
type StoreOldDisk struct{ IsOld bool }

// Timer names a timeout of the machine.
type Timer string

// The timers.
const (
	TimerDelivery   Timer = "delivery"
	TimerRetry      Timer = "retry"
	TimerDepots     Timer = "depots"
	TimerReconnects Timer = "reconnects"
	// TimerSilence limits how long a peer that sends nothing keeps a hub from admitting its depots.
	TimerSilence Timer = "silence"
)

// StartTimer asks for TimerExpired after Duration.
type StartTimer struct {
	Timer    Timer
	Duration time.Duration
}

// Pull asks for one additional session with each server of Source after Delay, and then for PullEnded.
type Pull struct {
	Source int
	Delay  time.Duration
}

// AwaitDepots asks for DepotReported and DepotsReported as soon as each is true.
type AwaitDepots struct{}

// EndClientSessions ends the sessions and feeds of every credential, which may have been revoked.
type EndClientSessions struct{}

// EndReaderSessions ends the read-only sessions of hubs, which then reconnect with full access.
type EndReaderSessions struct{}

func (StoreRecovery) isAction()     {}
func (RecordRollback) isAction()    {}
func (StoreCompletion) isAction()   {}
func (StoreBlock) isAction()        {}
func (StoreOldDisk) isAction()      {}
func (StartTimer) isAction()        {}
func (Pull) isAction()              {}
func (AwaitDepots) isAction()       {}
func (EndClientSessions) isAction() {}
func (EndReaderSessions) isAction() {}
