package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/portmere/coppice/test/simulation/scheduler"
)

// blockRoutes withholds traffic from sources to destinations, and back unless isOneWay.
func (f *fleet) blockRoutes(sources, destinations []*replica, isOneWay bool) (unblock func()) {
	var unblocks []func()
	for _, source := range sources {
		for _, destination := range destinations {
			unblocks = append(unblocks, f.network.Block(source.name, destination.name))
			if !isOneWay {
				unblocks = append(unblocks, f.network.Block(destination.name, source.name))
			}
		}
	}
	return func() {
		for _, unblock := range unblocks {
			unblock()
		}
	}
}

func (f *fleet) partitionNetwork(random *rand.Rand) {
	replicas := shuffle(random, f.replicas)
	split, isOneWay := 1+random.IntN(len(replicas)-1), generatePercent(random, 40)
	sources, destinations := replicas[:split], replicas[split:]
	f.logEvent("network", "partition %v from %v, one-way %v", listURLs(sources), listURLs(destinations), isOneWay)
	unblock := f.blockRoutes(sources, destinations, isOneWay)
	f.tasks.Go(func() {
		f.waitForFaultEnd(random)
		f.logEvent("network", "end partition of %v", listURLs(sources))
		unblock()
	})
}

func (f *fleet) resetConnection(*rand.Rand) {
	if conn := f.network.PickConnection(); conn != nil {
		f.logEvent("network", "reset %v", conn)
		conn.Reset()
	}
}

func (f *fleet) stallConnection(random *rand.Rand) {
	if conn := f.network.PickConnection(); conn != nil {
		duration := min(generateDuration(random, f.configuration.MeanFaultDuration), time.Minute)
		f.logEvent("network", "stall %v for %v", conn, duration)
		conn.Stall(duration)
	}
}

// makeConnectionHalfOpen is never undone: the nodes must notice by themselves.
func (f *fleet) makeConnectionHalfOpen(random *rand.Rand) {
	if conn := f.network.PickConnection(); conn != nil {
		f.logEvent("network", "half-open %v", conn)
		conn.MakeHalfOpen(generatePercent(random, 50))
	}
}

// switchNetworks silences the node's outgoing connections. Its application may or may not report that.
func (p *process) switchNetworks(random *rand.Rand) {
	isReported := generatePercent(random, 50)
	p.logEvent("switch networks, reported %v", isReported)
	p.fleet.network.SilenceConnections(p.name)
	if isReported && p.node.IsOnline() {
		p.node.SetOnline(true)
	}
}

func (f *fleet) limitConnectionBytes(random *rand.Rand) {
	limit := pickOne(random, 300, 2000, 50_000)
	f.logEvent("network", "new connections fail within %d bytes", limit)
	f.network.SetByteLimit(limit)
	f.resetConnection(random)
	f.tasks.Go(func() {
		f.waitForFaultEnd(random)
		f.network.SetByteLimit(0)
	})
}

func (f *fleet) jumpClock(random *rand.Rand) {
	duration := pickOne(random, 10*time.Second, 2*time.Minute, 2*time.Hour, 21*24*time.Hour)
	f.logEvent("clock", "jump forward by %v", duration)
	for _, r := range f.replicas {
		if p := r.latestProcess.Load(); p != nil {
			p.stalls.addClockJump(duration)
		}
	}
	scheduler.JumpClock(duration)
}

// setWallClock moves the wall clock forward or backward. Every node is down meanwhile: a synctest time has
// no monotonic reading, so a running node would measure negative durations, which real ones never do.
func (f *fleet) setWallClock(random *rand.Rand) {
	offset := time.Duration(pickOne(random, -365, -1, 1, 365)) * 24 * time.Hour
	processes := f.listProcesses()
	if len(processes) < len(f.replicas) {
		return
	}
	stopped, resumed := make(chan struct{}, len(processes)), make(chan struct{})
	defer close(resumed)
	for _, p := range processes {
		p.stopThen(stopByPower, "wall clock change", func() {
			stopped <- struct{}{}
			<-resumed
		})
	}
	timeout := time.After(10 * time.Minute)
	for range processes {
		select {
		case <-stopped:
		case <-timeout: // Another fault stopped a process first.
			return
		}
	}
	offset = scheduler.SetWallClockOffset(offset)
	f.shiftStartTime(offset - f.wallClockOffset)
	f.wallClockOffset = offset
	f.logEvent("clock", "wall clock offset is %v", offset)
}

// listProcesses returns the running processes.
func (f *fleet) listProcesses() []*process {
	var processes []*process
	for _, r := range f.replicas {
		if p := r.getProcess(); p != nil {
			processes = append(processes, p)
		}
	}
	return processes
}
