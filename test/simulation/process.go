package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/simdisk"
	"github.com/portmere/coppice/test/simulation/simnet"
)

const dataDirectory = "/data"

type stopKind string

const (
	stopCleanly stopKind = "shutdown"
	stopByKill  stopKind = "kill -9"
	stopByPower stopKind = "power loss"
)

// process is one run of a node. A crashed process keeps running until it has been closed, but it is cut
// off from the network and from the replica's disk, and nothing that it returns counts.
type process struct {
	*replica
	node    *node.Node
	disk    *simdisk.Disk
	host    *simnet.Host
	history *diskHistory
	// unsyncedPercent is the share of unsynced blocks that survives a power loss.
	unsyncedPercent int
	// starvationCount counts the pauses after which the process still reports that it lacks processor time.
	starvationCount atomic.Int64

	lifetime context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	// stopping is closed by the first call of stop, and imageReady once it has returned.
	stopping, imageReady chan struct{}
	// isCrashed changes only under fleet.mutex, before the disk image is taken.
	isCrashed atomic.Bool
	// hasDiskFault is set permanently by the first injected I/O error. It excuses errors, never wrong answers.
	hasDiskFault atomic.Bool
	// stalls excuses only store.ErrStalled.
	stalls    stallHistory
	dialCount atomic.Int64
	// clientCount is the number of running actions, and isSyncing tells that the convergence phase is in Sync.
	clientCount atomic.Int32
	isSyncing   atomic.Bool
	// expectedAlarmCount counts the alarms that the defective device explains.
	expectedAlarmCount atomic.Uint64
	// linkMutex orders changes of the link.
	linkMutex chan struct{}

	isStartFailed bool
	beforeRestart func()
}

// lockedReader is the seeded source of a process's writer ids and epochs.
type lockedReader struct {
	mutex  sync.Mutex
	source *rand.ChaCha8
}

func newLockedReader(random *rand.Rand) *lockedReader {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], random.Uint64())
	return &lockedReader{source: rand.NewChaCha8(seed)}
}

func (r *lockedReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.source.Read(buffer)
}

func (r *replica) buildStoreOptions(fs vfs.FS, random *rand.Rand) store.Options {
	cacheBytes := int64(1 << 20)
	if r.fleet.configuration.HasUnreliableLinks {
		cacheBytes = 64 << 20 // Otherwise every check of a document reads the block of a large body again.
	}
	options := store.Options{
		Directory: dataDirectory, FS: fs, Random: newLockedReader(random),
		AlterStamps: r.fleet.alterStamps, EvictsWideState: r.evictsWideState, CacheBytes: cacheBytes, FingerprintBytes: r.fleet.configuration.FingerprintBytes,
	}
	r.addObjectStorage(&options)
	return options
}

func startProcess(r *replica, random *rand.Rand) *process {
	f, c := r.fleet, &r.fleet.configuration
	p := &process{
		replica: r, host: f.network.Attach(r.name), unsyncedPercent: pickOne(random, 0, 0, 50, 100),
		stopping: make(chan struct{}), imageReady: make(chan struct{}), linkMutex: make(chan struct{}, 1),
	}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	options := node.Options{Name: r.name, Role: r.role, Connect: p.connectServer, Tuning: c.Tuning, Logger: slog.New(logHandler{process: p})}
	options.ProofKey = []byte(r.name)
	options.Tuning.CountEvent = func(event replicate.Event) { f.countEvent(string(event)) }
	options.Tuning.MeasureStarvation = func() time.Duration { return time.Duration(p.starvationCount.Load()) * time.Minute }
	options.Transport = &http.Transport{DialTLSContext: p.dialAttachmentServer, DisableKeepAlives: true}
	var link node.Link
	f.withLock(func() {
		p.disk, p.history, link = simdisk.New(r.image, random.Uint64(), c.MaximumFsyncLatency), r.history, r.link
	})
	p.hasDiskFault.Store(r.isDiskFilled.Load())
	options.Store = r.buildStoreOptions(r.limitDisk(p.disk.FS()), random)
	if options.Store.Objects != nil {
		options.Store.Objects = objectClient{&f.objects, p}
	}
	if len(link.Upstreams)+len(link.Peers) > 0 {
		options.Links = []node.Link{link}
	}
	revsLimit := 1 + random.IntN(c.MaximumRevsLimit)
	p.logEvent("start: upstreams %v peers %v channels %v manual %v restricted %v revs_limit %d",
		link.Upstreams, link.Peers, link.Channels, link.Manual, r.isRestricted, revsLimit)
	if f.isActionEnabled(powerLossAction) && generatePercent(random, 15) {
		p.armCrash(stopByPower, 1+random.IntN(60))
	}

	if err := p.openNode(options, revsLimit); err != nil {
		p.checkError("start", err)
		p.isStartFailed = true
		p.stop(stopByKill, "start failed")
		return p
	}
	f.withLock(func() {
		if !isClosed(p.stopping) {
			r.process = p
		}
	})
	if c.HasWatchers {
		p.startTask(p.watchChanges)
	}
	return p
}

func (p *process) openNode(options node.Options, revsLimit int) (err error) {
	if p.node, err = node.Open(options); err != nil {
		return err
	}
	p.node.Store().SetPendingAuthority(pendingAuthority{p.fleet})
	p.applyPolicy()
	names := []string{databaseName}
	if p.role != node.RoleTablet {
		names = append(names, "_auth") // A server's authenticator creates it.
	}
	for _, name := range names {
		if _, err := p.node.Store().CreateDatabase(name); err != nil && !errors.Is(err, store.ErrDatabaseExists) {
			return err
		}
	}
	database, err := p.node.Store().Database(databaseName)
	if err != nil {
		return err
	}
	return database.SetRevsLimit(revsLimit)
}

// getHandle returns the handle of the node's own clients.
func (p *process) getHandle() (*store.Handle, error) {
	database, err := p.node.Store().Database(databaseName)
	if err != nil {
		return nil, err
	}
	return database.WithAccess(store.FullAccess), nil
}

// getReadyHandle returns nil where the HTTP API would answer 503.
func (p *process) getReadyHandle() *store.Handle {
	if p.node.CheckReady(databaseName) != nil {
		return nil
	}
	handle, err := p.getHandle()
	p.checkError("open database", err)
	return handle
}

func (p *process) logEvent(format string, arguments ...any) {
	p.fleet.logEvent(p.name, format, arguments...)
}

func (p *process) reportFailure(format string, arguments ...any) {
	if !p.isCrashed.Load() {
		p.fleet.reportFailure(p.name, format, arguments...)
	}
}

// checkError reports whether err is nil. An error that no injected fault explains is a failure.
func (p *process) checkError(operation string, err error) bool {
	switch {
	case err == nil || p.isCrashed.Load():
	case errors.Is(err, blob.ErrUnavailable) && p.fleet.objectFaultCount.Load() > 0, p.isExpectedStall(err):
		p.logEvent("%s: %v", operation, err)
	case !p.isDamaged.Load() && (errors.Is(err, store.ErrCorruption) || !p.hasDiskFault.Load() && !isClosed(p.stopping)):
		p.reportFailure("unexpected error: %s: %v", operation, err)
	default:
		p.logEvent("%s: %v", operation, err)
	}
	return err == nil
}

func (p *process) isExpectedStall(err error) bool {
	return errors.Is(err, store.ErrStalled) && p.stalls.mayBeReported()
}

// withLiveLock runs update under fleet.mutex and returns true, unless the process has crashed.
// Whatever the node returned before a successful call must therefore survive the crash.
func (p *process) withLiveLock(update func()) bool {
	p.fleet.mutex.Lock()
	defer p.fleet.mutex.Unlock()
	if p.isCrashed.Load() {
		return false
	}
	update()
	return true
}

// beginTask returns false if the process is stopping. Otherwise the caller must call p.tasks.Done.
func (p *process) beginTask() (isRunning bool) {
	p.fleet.withLock(func() {
		if isRunning = !isClosed(p.stopping); isRunning {
			p.tasks.Add(1)
		}
	})
	return isRunning
}

// startTask runs task in a goroutine that shutDown waits for. It returns false if the process is stopping.
func (p *process) startTask(task func()) bool {
	if !p.beginTask() {
		return false
	}
	go func() {
		defer p.tasks.Done()
		task()
	}()
	return true
}

// startClient is startTask for work that must end before the fleet counts as converged.
func (p *process) startClient(client func()) {
	p.clientCount.Add(1)
	p.startTask(func() {
		defer p.clientCount.Add(-1)
		client()
	})
}

// connectServer is the node's transport.ConnectFunc.
func (p *process) connectServer(ctx context.Context, serverURL, database, _ string) (transport.Connection, error) {
	conn, err := p.dialServer(ctx, serverURL, database)
	if err != nil {
		return transport.Connection{}, err
	}
	connection := transport.WrapStream(conn)
	// One connection in four stands for a proxy that strips the preface.
	if p.dialCount.Add(1)%4 == 0 {
		connection.Upgrade = func(context.Context, transport.EarlyData) (net.Conn, error) { return conn, nil }
	}
	return connection, nil
}

// dialServer stands in for the HTTP layer and authentication.
func (p *process) dialServer(ctx context.Context, serverURL, database string) (net.Conn, error) {
	return p.dialService(ctx, serverURL, database, (*process).serveSession)
}

// A service answers one connection on a server.
type service func(p *process, conn net.Conn, database string, access store.Access, former []store.Access)

func (p *process) dialService(ctx context.Context, serverURL, database string, serve service) (net.Conn, error) {
	server := p.fleet.findReplica(serverURL)
	clientEnd, serverEnd, err := p.host.Dial(ctx, server.name)
	if err != nil {
		return nil, err
	}
	var access store.Access
	var former []store.Access
	var serverProcess *process
	p.fleet.withLock(func() { access, former, serverProcess = p.getAccess(), p.listFormerAccess(), server.process })
	if database != databaseName {
		access = store.FullAccess
	}
	if serverProcess == nil || !serverProcess.startTask(func() { serve(serverProcess, serverEnd, database, access, former) }) {
		return nil, errors.Join(syscall.ECONNREFUSED, clientEnd.Close(), serverEnd.Close())
	}
	return clientEnd, nil
}

func (p *process) serveSession(conn net.Conn, name string, access store.Access, former []store.Access) {
	database, err := p.node.Store().Database(name)
	if err != nil {
		_ = conn.Close()
		return
	}
	handle := database.WithAccess(access).WithFormerAccess(func() ([]store.Access, error) { return former, nil })
	if err := p.node.ServeSync(context.Background(), conn, handle); err != nil && !p.isCrashed.Load() && name == databaseName {
		p.logEvent("session from %s ended: %v", conn.RemoteAddr(), err)
	}
}

// armCrash stops the process just before its operationCount-th disk operation from now.
func (p *process) armCrash(kind stopKind, operationCount int) {
	p.disk.SetTrigger(operationCount, func(operation string) {
		if !isClosed(p.fleet.healed) {
			p.stop(kind, "before "+operation)
		}
	})
}

// stop decides what the next process finds on the disk. Only the first call has an effect.
func (p *process) stop(kind stopKind, cause string) { p.stopThen(kind, cause, nil) }

// stopThen is stop with a function that runs before the next process starts.
func (p *process) stopThen(kind stopKind, cause string, beforeRestart func()) {
	isFirstCall := false
	p.fleet.withLock(func() {
		if isFirstCall = !isClosed(p.stopping); isFirstCall {
			p.isCrashed.Store(kind != stopCleanly)
			p.process, p.beforeRestart = nil, beforeRestart
			p.fleet.counters[string(kind)]++
			close(p.stopping)
		}
	})
	if !isFirstCall {
		return
	}
	defer close(p.imageReady)
	p.logEvent("%s (%s)", kind, cause)
	image := p.disk.Memory()
	switch kind {
	case stopCleanly:
		return
	case stopByPower:
		p.host.Detach(false)
		image = p.disk.CaptureAfterPowerLoss(p.unsyncedPercent)
	case stopByKill:
		p.host.Detach(true)
		var err error
		if image, err = p.disk.CaptureAfterKill(); err != nil {
			p.fleet.reportFailure(p.name, "simulator error: CaptureAfterKill: %v", err)
		}
	}
	p.fleet.withLock(func() { p.image = image })
	p.disk.ClearFaults()
}

// shutDown closes the node while its clients are still running, as a signal handler would.
func (p *process) shutDown() {
	<-p.imageReady
	p.cancel()
	if p.node != nil {
		statistics, damage := p.node.Store().Statistics(), p.node.Store().Damage()
		// The store logs an alarm after it has counted it, and Close waits for that.
		defer p.checkAlarms(statistics, damage)
		if err := p.node.Close(); err != nil && !p.hasDiskFault.Load() && !p.isDamaged.Load() && !p.isExpectedStall(err) {
			p.reportFailure("unexpected error: Close: %v", err)
		}
	}
	p.host.Detach(true)
	p.tasks.Wait()
}

// checkAlarms fails on any alarm or corruption, unless a file was damaged: a parked compaction raises an alarm too.
func (p *process) checkAlarms(statistics store.Statistics, damage *store.Damage) {
	if p.fleet.mayHaveLostContent() {
		damage = omitMissingContentEvents(damage)
	}
	if p.lacksLatestBackup.Load() {
		damage = omitDamageEvents(damage, "is older than its latest backup")
	}
	hasAlarm := statistics.AlarmCount > p.expectedAlarmCount.Load()
	isCorrected := damage != nil && !damage.MayHaveLostData && p.hasCorrectableDamage.Load()
	if (hasAlarm || (statistics.CorruptionCount > 0 || damage != nil) && !isCorrected) && !p.isDamaged.Load() {
		p.fleet.reportFailure(p.name, "alarm: AlarmCount %d, CorruptionCount %d, Damage %v, expected none", statistics.AlarmCount, statistics.CorruptionCount, damage)
	}
}
