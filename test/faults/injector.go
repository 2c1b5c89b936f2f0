package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/faults/history"
	"github.com/portmere/coppice/test/proxy"
)

// diskImage is a backup file or a copy of a data directory. The zero value is an empty disk.
type diskImage struct {
	path     string
	isBackup bool
	time     history.Time
}

// injector applies faults to a local fleet, one call at a time.
type injector struct {
	options               Options
	random, catchUpRandom *rand.Rand
	load                  *Load
	nodes                 []*cluster.Node
	serverCount           int // nodes starts with the servers
	proxies               []*proxy.Proxy
	paused                []*cluster.Node
	images                map[*cluster.Node][]diskImage
}

func newInjector(options Options) *injector {
	return &injector{
		options: options, images: map[*cluster.Node][]diskImage{},
		random: rand.New(rand.NewPCG(options.Seed, 0)), catchUpRandom: rand.New(rand.NewPCG(0, options.Seed)),
	}
}

func (f *injector) recordFault(format string, arguments ...any) {
	f.load.recorder.update(func(record *history.Record) {
		record.Faults = append(record.Faults, history.Fault{Time: f.load.recorder.getTime(), Description: fmt.Sprintf(format, arguments...)})
	})
}

func (f *injector) findIndex(name string) int {
	return slices.IndexFunc(f.nodes, func(n *cluster.Node) bool { return n.Name == name })
}

// chooseNode selects a server more often than a tablet.
func (f *injector) chooseNode() *cluster.Node {
	if f.random.IntN(2) == 0 {
		return f.nodes[f.random.IntN(f.serverCount)]
	}
	return f.nodes[f.random.IntN(len(f.nodes))]
}

// runRound accumulates faults, loses at most one disk while they are in force, and then repairs everything.
func (f *injector) runRound(ctx context.Context) error {
	for range 4 + f.random.IntN(8) {
		sleep(ctx, time.Duration(f.random.IntN(1200))*time.Millisecond)
		if f.options.IsSharded {
			f.injectShardFault(ctx)
		}
		if err := f.injectFault(ctx); err != nil {
			return err
		}
	}
	sleep(ctx, time.Duration(f.random.IntN(3000))*time.Millisecond)
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if f.random.IntN(4) == 0 {
		return f.repairFleet(ctx, nil)
	}
	n := f.chooseNode()
	candidates := append([]diskImage{{}}, f.images[n]...)
	if err := f.replaceDisk(ctx, n, candidates[f.random.IntN(len(candidates))], f.random.IntN(2) == 0); err != nil {
		return err
	}
	t0 := time.Now()
	ctx, cancel2 := context.WithTimeout(ctx, 90*time.Second)
	defer cancel2()
	_ = f.load.SyncFleet(ctx)
	fmt.Printf("TOTAL %.0f\n", time.Since(t0).Seconds())
	os.Exit(0)
	return nil
}

func (f *injector) injectFault(ctx context.Context) error {
	n, choice := f.chooseNode(), f.random.IntN(12)
	state := proxy.State(f.random.IntN(int(proxy.StateCount)))
	switch {
	case choice < 2:
		side := map[string]bool{}
		for _, n := range f.nodes {
			side[n.Name] = f.random.IntN(2) == 0
		}
		f.recordFault("links between two sides are %v: %v", state, side)
		f.setLinks(state, func(p *proxy.Proxy) bool { return side[p.ClientName] != side[p.ServerName] })
	case choice < 4:
		f.recordFault("links of %s are %v", n.Name, state)
		f.setLinks(state, func(p *proxy.Proxy) bool { return p.ClientName == n.Name || p.ServerName == n.Name })
	case n.PID() == 0:
		f.recordFault("start %s", n.Name)
		return errors.Join(n.Kill(), n.Launch()) // Kill reports a crash.
	case slices.Contains(f.paused, n):
		return f.resumeNode(n)
	case choice < 6:
		f.recordFault("SIGSTOP %s", n.Name)
		f.paused = append(f.paused, n)
		return n.Pause()
	case choice < 8:
		f.recordFault("kill -9 and start %s", n.Name)
		return errors.Join(n.Kill(), n.Launch())
	case choice < 10:
		f.recordFault("kill -9 %s and copy its disk", n.Name)
		image := f.newImage(n, false)
		f.images[n] = append(f.images[n], image)
		return errors.Join(n.Kill(), os.CopyFS(image.path, os.DirFS(n.Config.Data)))
	case !f.isReady(ctx, n):
	case choice < 11:
		f.recordFault("stop %s", n.Name)
		return n.Stop(ctx)
	default:
		return f.takeBackup(n)
	}
	return nil
}

func (f *injector) isReady(ctx context.Context, n *cluster.Node) bool {
	return n.Client().DoJSON(ctx, http.MethodGet, "/_up", nil, nil) == nil
}

func (f *injector) setLinks(state proxy.State, isAffected func(*proxy.Proxy) bool) {
	for _, p := range f.proxies {
		if isAffected(p) {
			p.SetState(state)
		}
	}
}

func (f *injector) resumeNode(n *cluster.Node) error {
	f.recordFault("SIGCONT %s", n.Name)
	f.paused = slices.DeleteFunc(f.paused, func(other *cluster.Node) bool { return other == n })
	return n.Resume()
}

func (f *injector) newImage(n *cluster.Node, isBackup bool) diskImage {
	return diskImage{filepath.Join(f.options.Directory, fmt.Sprintf("%s-image-%d", n.Name, len(f.images[n]))), isBackup, f.load.recorder.getTime()}
}

func (f *injector) takeBackup(n *cluster.Node) error {
	f.recordFault("back up %s", n.Name)
	image := f.newImage(n, true)
	f.images[n] = append(f.images[n], image)
	return f.runOnNode(n, "backup", image.path)
}

// runOnNode runs a command of the release that n runs.
func (f *injector) runOnNode(n *cluster.Node, arguments ...string) error {
	arguments = append(arguments, "--config", n.ConfigPath())
	if n.Binary == "" {
		return f.options.RunCLI("", arguments...)
	}
	if output, err := exec.Command(n.Binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", n.Binary, arguments, err, output)
	}
	return nil
}

// repairFleet ends every fault and waits until the nodes are ready. It leaves excluded, which may be nil, stopped.
func (f *injector) repairFleet(ctx context.Context, excluded *cluster.Node) (err error) {
	f.recordFault("repair")
	f.setLinks(proxy.Healthy, func(*proxy.Proxy) bool { return true })
	for len(f.paused) > 0 {
		err = errors.Join(err, f.resumeNode(f.paused[0]))
	}
	nodes := slices.DeleteFunc(slices.Clone(f.nodes), func(n *cluster.Node) bool { return n == excluded })
	for _, n := range nodes {
		if n.PID() == 0 {
			err = errors.Join(err, n.Kill(), n.Launch())
		}
	}
	if err != nil {
		return err
	}
	return cluster.ForEach(ctx, nodes, func(ctx context.Context, n *cluster.Node) error { return n.WaitUntilReady(ctx) })
}

// replaceDisk restarts n on image and repairs the fleet. If reachesServers is set, the repair comes first.
func (f *injector) replaceDisk(ctx context.Context, n *cluster.Node, image diskImage, reachesServers bool) error {
	f.recordFault("replace the disk of %s with %+v; repair first: %t", n.Name, image, reachesServers)
	f.paused = slices.DeleteFunc(f.paused, func(other *cluster.Node) bool { return other == n })
	loss := history.DiskLoss{Node: f.load.admins[f.findIndex(n.Name)].node.Name, Start: f.load.recorder.getTime(), ImageTime: image.time}
	// An unmarked copy may serve while it is stale, and so may an empty disk that reaches no server.
	loss.MustCatchUp = image.isBackup || image.path == "" && reachesServers
	err := errors.Join(n.Kill(), os.RemoveAll(n.Config.Data))
	loss.End = f.load.recorder.getTime()
	f.load.recorder.update(func(record *history.Record) { record.DiskLosses = append(record.DiskLosses, loss) })
	if image.isBackup {
		err = errors.Join(err, f.runOnNode(n, "restore", image.path))
	} else if image.path != "" {
		err = errors.Join(err, os.CopyFS(n.Config.Data, os.DirFS(image.path)))
	}
	if reachesServers {
		err = errors.Join(err, f.repairFleet(ctx, n))
	}
	if err = errors.Join(err, n.Launch()); err != nil {
		return err
	}
	sleep(ctx, 2*time.Second)
	return f.repairFleet(ctx, nil)
}
