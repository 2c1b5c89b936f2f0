package simulation

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// snapshot is an earlier state of a disk: an image, or else an online backup.
type snapshot struct {
	image  *vfs.MemFS
	backup []byte
	// backupNumber is the number of confirmed backups whose state it includes.
	backupNumber int64
	// shown is what the disk had shown before the snapshot began.
	shown []model.Frontier
	// hasCorrectableDamage is the replica's flag when image was captured. A backup has no alarm.
	hasCorrectableDamage bool
}

// crashSoon crashes now, or at one of the next disk operations while a client writes.
func (p *process) crashSoon(kind stopKind, random *rand.Rand) {
	if generatePercent(random, 30) {
		p.stop(kind, "now")
		return
	}
	p.armCrash(kind, 1+random.IntN(pickOne(random, 2, 4, 30)))
	if generatePercent(random, 50) {
		p.editDocument(random)
	}
}

func (p *process) losePower(random *rand.Rand) { p.crashSoon(stopByPower, random) }

func (p *process) killProcess(random *rand.Rand) { p.crashSoon(stopByKill, random) }

func (p *process) restartCleanly(*rand.Rand) { p.stop(stopCleanly, "restart") }

func (p *process) generateStallDuration(random *rand.Rand) time.Duration {
	return min(generateDuration(random, p.fleet.configuration.MeanFaultDuration), time.Minute)
}

// A stallHistory joins overlapping stalls of one disk, which a commit with several fsyncs sees as one.
type stallHistory struct {
	mutex              sync.Mutex
	startTime, endTime time.Time
	// longStallEndTime is the end of the latest stall of at least store.StallTimeout.
	longStallEndTime time.Time
}

func (h *stallHistory) addStall(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if now.After(h.endTime) {
		h.startTime = now
	}
	if h.endTime = now.Add(max(duration, h.endTime.Sub(now))); h.endTime.Sub(h.startTime) >= store.StallTimeout {
		h.longStallEndTime = h.endTime
	}
}

// mayBeReported reports whether a long stall lasts, or ended so recently that a call which it failed may return now.
func (h *stallHistory) mayBeReported() bool {
	const reportDelay = 5 * time.Second
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Since(h.longStallEndTime) <= reportDelay
}

// addClockJump precedes a jump of the clock, which gives a node no time to recover.
// The store counts the jump as one timer step of a running fsync, which a stall at the instant of the jump prolongs.
func (h *stallHistory) addClockJump(duration time.Duration) {
	const stallStep = time.Second
	isLongStall := h.mayBeReported()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if isLongStall {
		h.longStallEndTime = now.Add(max(duration, h.longStallEndTime.Sub(now)))
	}
	if !h.endTime.After(now) {
		h.startTime, h.endTime = now.Add(duration-stallStep), now.Add(duration)
	}
}

func (p *process) stallSyncs(duration time.Duration) {
	p.stalls.addStall(duration + p.fleet.configuration.MaximumFsyncLatency)
	p.disk.StallSyncs(duration)
}

// pauseProcess is SIGSTOP as other nodes see it: no byte moves and no fsync ends. Local timers still fire.
// For as long again, the process tells its clients that it is starved.
func (p *process) pauseProcess(random *rand.Rand) {
	duration := p.generateStallDuration(random)
	p.logEvent("pause for %v", duration)
	p.starvationCount.Add(1)
	time.AfterFunc(2*duration, func() { p.starvationCount.Add(-1) })
	p.stallSyncs(duration)
	defer p.fleet.blockRoutes([]*replica{p.replica}, p.fleet.replicas, false)()
	p.sleep(duration)
}

// stallFsync opens the window in which a write is applied but not durable, and often ends it with a power loss.
func (p *process) stallFsync(random *rand.Rand) {
	duration := p.generateStallDuration(random)
	p.logEvent("fsync stalls for %v", duration)
	p.stallSyncs(duration)
	clients := []func(*rand.Rand){p.editDocument, p.editConcurrently, p.readFeed, p.syncOnce}
	if p.fleet.merges != nil {
		clients = []func(*rand.Rand){p.editOrder, p.checkOrders, p.syncOnce}
	}
	for _, client := range clients {
		if clientRandom := forkRandom(random); generatePercent(random, 60) {
			p.startClient(func() { client(clientRandom) })
		}
	}
	if p.fleet.isActionEnabled(powerLossAction) && generatePercent(random, 50) && p.sleep(duration*9/10) {
		p.stop(stopByPower, "during a stalled fsync")
	}
}

// sleep returns false, early, if the process stops or the faults are removed.
func (p *process) sleep(duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-p.stopping:
	case <-p.fleet.healed:
	}
	return false
}

func (p *process) failFsync(random *rand.Rand) {
	count := pickOne(random, 1, 1, 2, 5)
	p.logEvent("next %d fsyncs fail", count)
	p.hasDiskFault.Store(true)
	p.disk.FailSyncs(count)
}

func (p *process) fillDisk(random *rand.Rand) {
	p.hasDiskFault.Store(true)
	if generatePercent(random, 30) {
		p.logEvent("disk reports no free space")
		p.disk.SetReportedFull()
	} else {
		p.logEvent("disk is full")
		p.disk.SetFull(true)
	}
	p.sleep(p.generateStallDuration(random))
	p.logEvent("disk has space again")
	p.disk.SetFull(false)
}

// getShown returns a copy of what the process's disk has shown so far.
func (p *process) getShown() (shown []model.Frontier) {
	p.fleet.withLock(func() { shown = slices.Clone(p.history.shown) })
	return shown
}

// captureSnapshot copies the running disk, as a volume snapshot does.
func (p *process) captureSnapshot() (s snapshot, isValid bool) {
	s.shown, s.backupNumber = p.getShown(), p.confirmedBackupCount.Load()
	s.image = p.disk.CaptureAfterPowerLoss(p.unsyncedPercent)
	s.hasCorrectableDamage = p.hasCorrectableDamage.Load()
	return s, !p.isCrashed.Load()
}

func (p *process) addSnapshot(s snapshot) {
	p.withLiveLock(func() {
		p.logEvent("snapshot %d (backup: %v)", len(p.snapshots), s.image == nil)
		p.snapshots = append(p.snapshots, s)
	})
}

func (p *process) takeSnapshot(*rand.Rand) {
	if s, isValid := p.captureSnapshot(); isValid {
		p.addSnapshot(s)
	}
}

func (p *process) takeBackup(random *rand.Rand) {
	shown, s, backupNumber := p.getShown(), p.node.Store(), p.confirmedBackupCount.Load()+1
	backupID := s.BeginBackup()
	var backup bytes.Buffer
	var err error
	if s.Bucket() != nil && generatePercent(random, 70) {
		err = s.BackupReferences(p.lifetime, &backup, s.GenerateHoldName())
	} else {
		err = s.Backup(p.lifetime, &backup)
	}
	if p.checkError("Backup", err) {
		p.addSnapshot(snapshot{backup: backup.Bytes(), backupNumber: backupNumber, shown: shown})
		p.confirmedBackupCount.Add(1)
		p.recordBackedUpRevisions()
		p.checkError("ConfirmBackup", s.ConfirmBackup(backupID))
	}
}

// restoreBackup uses the object store only for a backup with references, and then waits until it is up. After
// any other backup, a hub has both files and objects.
func restoreBackup(backup []byte, options store.Options) error {
	withoutBucket := options
	withoutBucket.Objects = nil
	err := store.Restore(bytes.NewReader(backup), withoutBucket)
	if !errors.Is(err, store.ErrNoObjectStorage) {
		return err
	}
	for {
		if err := store.Restore(bytes.NewReader(backup), options); !errors.Is(err, blob.ErrUnavailable) {
			return err
		}
		time.Sleep(10 * time.Second)
	}
}

// replaceDisk destroys the disk, and with it the obligation to keep what only it had shown.
func (p *process) replaceDisk(cause string, replacement snapshot, random *rand.Rand) {
	p.stopThen(stopByPower, cause, func() {
		image := vfs.NewCrashableMem()
		p.hasCorrectableDamage.Store(replacement.hasCorrectableDamage)
		if p.fleet.configuration.HubCount == 1 && replacement.backupNumber < p.confirmedBackupCount.Load() {
			p.lacksLatestBackup.Store(true)
		}
		if replacement.image != nil {
			image = replacement.image.CrashClone(vfs.CrashCloneCfg{})
		} else if replacement.backup != nil {
			if err := restoreBackup(replacement.backup, p.buildStoreOptions(image, random)); err != nil {
				p.fleet.reportFailure(p.name, "unexpected error: Restore: %v", err)
			}
		}
		p.fleet.withLock(func() {
			p.image = image
			p.replaceHistory(replacement.shown)
		})
	})
}

func (p *process) useEmptyDisk(random *rand.Rand) {
	p.replaceDisk("restart with an empty disk", snapshot{shown: make([]model.Frontier, len(p.fleet.documents))}, random)
}

func (p *process) useOldDisk(random *rand.Rand) {
	var snapshots []snapshot
	p.fleet.withLock(func() { snapshots = p.snapshots })
	if len(snapshots) > 0 {
		index := random.IntN(len(snapshots))
		p.logEvent("selects snapshot %d", index)
		p.replaceDisk("restart with an old disk", snapshots[index], random)
	}
}

// useClonedDisk restarts with a copy of another node's disk, while that node keeps running.
func (p *process) useClonedDisk(random *rand.Rand) {
	source := pickOne(random, p.fleet.listReplicas(p.role)...).getProcess()
	if source == nil || source == p {
		return
	}
	if s, isValid := source.captureSnapshot(); isValid {
		p.fleet.withLock(func() {
			p.subscriptions = slices.Concat(p.subscriptions, source.subscriptions)
			p.fleet.hasAdHocSessions = true
			p.wasOnDemand.Store(p.wasOnDemand.Load() || source.wasOnDemand.Load())
		})
		p.replaceDisk("restart with a clone of "+source.name, s, random)
	}
}

// removeFaults lets every fault end, and waits for the clients that are still writing.
func (f *fleet) removeFaults() {
	f.logEvent("fleet", "remove faults")
	close(f.healed)
	f.tasks.Wait()
}
