// Package simdisk is an in-memory disk with fsync latency, I/O errors, limited space and power loss,
// built on Pebble's crashable and error-injecting file systems.
package simdisk

import (
	"io/fs"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/test/simulation/scheduler"
)

const capacityBytes = 1 << 40

// Disk is one process's view of a file system. After an image is taken for a crash, the process may keep
// using the Disk until it has shut down; nothing that it does then reaches the image.
type Disk struct {
	memory              *vfs.MemFS
	maximumFsyncLatency time.Duration

	mutex            sync.Mutex
	random           *rand.Rand
	isFull           bool
	failingSyncCount int
	stalledUntil     time.Time
	trigger          func(operation string)
	triggerCountdown int
}

// New returns a Disk over memory, which must be crashable. Each fsync takes up to maximumFsyncLatency.
func New(memory *vfs.MemFS, seed uint64, maximumFsyncLatency time.Duration) *Disk {
	disk := &Disk{memory: memory, maximumFsyncLatency: maximumFsyncLatency, random: rand.New(rand.NewPCG(seed, 0))}
	disk.SetFull(false)
	return disk
}

// FS returns the file system for the process.
func (d *Disk) FS() vfs.FS { return errorfs.Wrap(d.memory, errorfs.InjectorFunc(d.injectFault)) }

// Memory returns the underlying file system, unsynced data included.
func (d *Disk) Memory() *vfs.MemFS { return d.memory }

// SetFull makes every operation that needs space fail with ENOSPC, or ends that.
func (d *Disk) SetFull(isFull bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFull = isFull
	d.setReportedUsage(isFull)
}

// SetReportedFull changes the reported free space only, as when a disk fills slowly enough to be noticed.
func (d *Disk) SetReportedFull() { d.setReportedUsage(true) }

func (d *Disk) setReportedUsage(isFull bool) {
	usage := vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes}
	if isFull {
		usage.UsedBytes, usage.AvailBytes = capacityBytes, 0
	}
	d.memory.TestingSetDiskUsage(usage)
}

// FailSyncs makes the next count fsyncs fail with EIO, leaving their data unsynced.
func (d *Disk) FailSyncs(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failingSyncCount = count
}

// StallSyncs holds each fsync that starts within duration until its end.
func (d *Disk) StallSyncs(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stalledUntil = time.Now().Add(duration)
}

// SetTrigger calls trigger just before the operationCount-th mutating operation from now takes effect
// (for an fsync, after its latency). It replaces any earlier trigger.
func (d *Disk) SetTrigger(operationCount int, trigger func(operation string)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.triggerCountdown, d.trigger = operationCount, trigger
}

// ClearFaults removes every fault and the trigger.
func (d *Disk) ClearFaults() {
	d.SetFull(false)
	d.FailSyncs(0)
	d.StallSyncs(0)
	d.SetTrigger(0, nil)
}

func (d *Disk) injectFault(operation errorfs.Op) error {
	var name string
	var needsSpace, isSync bool
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		name, isSync = "fsync", true
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		name, needsSpace = "write", true
	case errorfs.OpCreate, errorfs.OpLink, errorfs.OpReuseForWrite:
		name, needsSpace = "create", true
	case errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll, errorfs.OpMkdirAll:
		name = "update directory"
	default:
		return nil
	}
	if isSync {
		scheduler.Stall(d.generateFsyncLatency())
	}

	d.mutex.Lock()
	var trigger func(string)
	d.triggerCountdown--
	if d.triggerCountdown == 0 {
		trigger = d.trigger
	}
	var err error
	switch {
	case needsSpace && d.isFull:
		err = &fs.PathError{Op: name, Path: operation.Path, Err: syscall.ENOSPC}
	case isSync && d.failingSyncCount > 0:
		d.failingSyncCount--
		err = &fs.PathError{Op: name, Path: operation.Path, Err: syscall.EIO}
	}
	d.mutex.Unlock()

	if trigger != nil {
		trigger(name + " " + operation.Path)
	}
	return err
}

func (d *Disk) generateFsyncLatency() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(time.Until(d.stalledUntil), time.Duration(d.random.Int64N(int64(d.maximumFsyncLatency)+1)))
}
