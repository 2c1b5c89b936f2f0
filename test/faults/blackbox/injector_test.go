//go:build unix

package blackbox

import (
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/portmere/coppice/test/proxy"
	"github.com/portmere/coppice/test/require"
)

// diskImage is a copy of a data directory. The zero value is an empty disk.
type diskImage struct {
	directory string
	held      map[*replica]holdings
}

func (f *fleet) recordFault(p *process, description string) {
	f.withLock(func() { f.counts["fault: "+description]++ })
	f.t.Logf("%s: %s: %s", formatTime(), p.name, description)
}

// runRound accumulates faults, which may lose several disks, and then repairs everything.
func (f *fleet) runRound(random *rand.Rand) {
	f.faultPhase.Add(1)
	for range 4 + random.IntN(8) {
		f.injectFault(pickOne(random, f.processes...), random)
		time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
	}
	for _, p := range f.processes {
		for _, link := range p.proxies {
			link.SetState(proxy.Healthy)
		}
		if p.command != nil {
			require.NoError(f.t, p.command.Process.Signal(syscall.SIGCONT))
		}
	}
	for _, p := range f.processes {
		if p.command == nil {
			f.startProcess(p, random)
		}
	}
	f.t.Logf("%s: repaired", formatTime())
	f.faultPhase.Add(1)
	time.Sleep(2 * time.Second)
}

// checkReplicationDurability kills the target as a one-shot replication returns. It requires an idle
// fleet, since another client's fsync or a later replication would hide a loss.
func (f *fleet) checkReplicationDurability(runner *process, r replication, random *rand.Rand) {
	f.openSession(r.source).editInBulk(random)
	require.NoError(f.t, f.replicateOnce(runner, r))
	f.killProcess(r.target.process)
	f.recordFault(r.target.process, "kill -9 after a one-shot replication")
	f.startProcess(r.target.process, random)
	_, err := f.openSession(r.target).readFeed()
	require.NoError(f.t, err)
}

func (f *fleet) injectFault(p *process, random *rand.Rand) {
	switch choice := random.IntN(12); {
	case p.command == nil:
		f.recordFault(p, "start")
		f.startProcess(p, random)
	case choice < 3:
		state := proxy.State(random.IntN(int(proxy.StateCount)))
		f.recordFault(p, state.String()+" links")
		for _, other := range f.processes {
			p.proxies[other].SetState(state)
			other.proxies[p].SetState(state)
		}
	case choice < 5:
		f.recordFault(p, "SIGSTOP")
		require.NoError(f.t, p.command.Process.Signal(syscall.SIGSTOP))
	case choice < 8:
		f.recordFault(p, "kill -9 and start")
		f.killProcess(p)
		f.startProcess(p, random)
	case choice < 10:
		f.recordFault(p, "kill -9 and copy the disk")
		f.copyDisk(p)
	case len(p.images) == 0 || random.IntN(4) == 0:
		f.recordFault(p, "empty disk")
		f.replaceDisk(p, diskImage{}, random)
	default:
		f.recordFault(p, "old disk")
		f.replaceDisk(p, pickOne(random, p.images...), random)
	}
}

func (f *fleet) copyDisk(p *process) {
	f.killProcess(p)
	image := diskImage{f.t.TempDir(), map[*replica]holdings{}}
	require.NoError(f.t, os.CopyFS(image.directory, os.DirFS(p.directory)))
	for _, r := range p.replicas {
		f.withLock(func() { image.held[r] = *r.held.Load() })
	}
	p.images = append(p.images, image)
}

func (f *fleet) replaceDisk(p *process, image diskImage, random *rand.Rand) {
	f.killProcess(p)
	for _, r := range p.replicas {
		r.held.Store(nil)
	}
	require.NoError(f.t, os.RemoveAll(p.directory))
	if image.directory != "" {
		require.NoError(f.t, os.CopyFS(p.directory, os.DirFS(image.directory)))
	}
	f.startProcess(p, random)
	for _, r := range p.replicas {
		held := image.held[r]
		r.held.Store(&held)
	}
}
