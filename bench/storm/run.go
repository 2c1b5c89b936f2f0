//go:build linux

package storm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/workload"
)

// system is a running Coppice or CouchDB fleet.
type system interface {
	// start may leave processes behind when it fails; stop ends them.
	start(ctx context.Context) (*harness.Deployment, error)
	// connectHubs runs after set-up and leaves the hubs syncing with each other.
	connectHubs(ctx context.Context) error
	stop() error
}

// run is the state of one storm from set-up to verification.
type run struct {
	// repairHub, if not nil, ends a failure that outlasts the storm.
	repairHub func() error
	settings
	cores      coreAssignment
	system     system
	deployment *harness.Deployment
	// wholeDeployment keeps deployment while that omits a lagging hub.
	wholeDeployment *harness.Deployment
	// hubLoads has the servers that this machine measures, keyed by their index in listServers.
	hubLoads map[int]*harness.HubLoad
	report   harness.Report
}

func runStorm(ctx context.Context, s settings) (_ harness.Report, err error) {
	r := &run{settings: s, hubLoads: map[int]*harness.HubLoad{}}
	if s.machines.IsSingle() {
		if r.cores, err = assignCores(s.fleet.HubCount+s.shardHubCount, s.hubCoreCount); err != nil {
			return r.report, err
		}
	}
	if r.siteDirectory == "" {
		r.siteDirectory = r.Directory
	}
	for _, directory := range []*string{&r.Directory, &r.siteDirectory} {
		if *directory, err = os.MkdirTemp(*directory, "storm-"); err != nil {
			return r.report, err
		}
		defer os.RemoveAll(*directory)
	}
	if s.couchDB != "" {
		r.system = &couchDBSystem{settings: r.settings, cores: r.cores}
	} else {
		r.system = &coppiceSystem{settings: r.settings, cores: r.cores}
	}
	defer func() { err = errors.Join(err, r.system.stop()) }()
	if err := r.runPhases(ctx); err != nil {
		return r.report, err
	}
	return r.machines.MergeReports(r.report)
}

func (r *run) runPhases(ctx context.Context) error {
	var timings []string
	defer func() { r.machines.Printf("%-19s %s\n", "phases", strings.Join(timings, ", ")) }()
	for _, phase := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"start", func(ctx context.Context) (err error) { r.deployment, err = r.system.start(ctx); return err }},
		{"policy", r.setPolicy},
		{"age", r.age},
		{"index", r.createIndexes},
		{"start lag", r.startHubLag},
		{"load", func(ctx context.Context) error { return r.selectHubCrews().LoadDocuments(ctx) }},
		{"prepare and edit", r.writeOfflineHistory},
		{"end outage", r.endHubOutage},
		{"restart", r.restartHubs},
		{"settle", r.settle},
		{"storm", r.measure},
		{"converge", r.converge},
		{"rebuild", r.rebuildHub},
		{"verify", r.verify},
		{"bare", r.measureBareTransfers},
	} {
		start := time.Now()
		phaseContext, cancel := context.WithTimeout(ctx, r.storm.OfflineDuration+r.storm.Duration+2*r.storm.Timeout)
		err := phase.run(phaseContext)
		cancel()
		if err == nil {
			err = r.machines.WaitForAll()
		}
		if seconds := time.Since(start).Seconds(); seconds >= 0.05 {
			timings = append(timings, fmt.Sprintf("%s %.1f s", phase.name, seconds))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return nil
}

// selectHubCrews returns the crews whose region's hub runs on this machine, which writes for them.
// With external servers, each machine writes for the crews of its tablets.
func (r *run) selectHubCrews() *harness.Deployment {
	if r.external.IsUsed() {
		return r.deployment
	}
	return r.deployment.SelectCrews(func(crew int) bool { return r.machines.RunsHub(r.fleet.GetCrewHub(crew)) })
}

// age runs one writer for all the crews of this machine's hubs.
func (r *run) age(ctx context.Context) error {
	deployment := r.selectHubCrews()
	if r.fleet.AgeDays == 0 || len(deployment.Crews) == 0 {
		return nil
	}
	system := r.system.(*coppiceSystem)
	if err := deployment.AgeHotDocuments(ctx, system.clusters[1], deployment.Hubs[r.machines.Index], system.secrets); err != nil {
		return err
	}
	return deployment.WaitUntilServersConverge(ctx)
}

// writeOfflineHistory prepares the tablets that go offline in each period, then writes that period's server edits.
func (r *run) writeOfflineHistory(ctx context.Context) error {
	for period := range r.fleet.CountPeriods() {
		if err := r.deployment.PrepareTablets(ctx, period, func(workload.Tablet) bool { return r.storm.IsThroughDepot }); err != nil {
			return err
		}
		if err := r.machines.WaitForAll(); err != nil {
			return err
		}
		if err := r.selectHubCrews().WriteServerEdits(ctx, period); err != nil {
			return err
		}
		if err := r.machines.WaitForAll(); err != nil {
			return err
		}
	}
	return nil
}

// restartHubs empties the memtables and caches of this machine's hubs if hubCacheMiB is set.
// Otherwise a small fleet would be served from the memtables, whatever the cache size.
func (r *run) restartHubs(ctx context.Context) error {
	if r.hubCacheMiB == 0 {
		return nil
	}
	for index, hub := range r.system.(*coppiceSystem).hubs {
		if err := errors.Join(hub.Stop(ctx), hub.Start(ctx)); err != nil {
			return err
		}
		r.deployment.Hubs[index].ProcessID = hub.PID()
	}
	return nil
}

// settle waits, for at most 20 s, until the background work that set-up caused has ended.
func (r *run) settle(ctx context.Context) error {
	if err := r.system.connectHubs(ctx); err != nil {
		return err
	}
	if err := r.prepareHubLoads(ctx); err != nil {
		return err
	}
	const interval, idleCoreCount = 250 * time.Millisecond, 0.2
	var processIDs []int
	for _, server := range r.listServers() {
		processIDs = append(processIDs, server.ProcessID)
	}
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); {
		initial := harness.ReadUsage(processIDs...)
		if err := harness.Sleep(ctx, interval); err != nil {
			return err
		}
		if harness.ReadUsage(processIDs...).CPUSeconds-initial.CPUSeconds < idleCoreCount*interval.Seconds() {
			break
		}
	}
	return nil
}

// listServers returns the hubs or, in a sharded fleet, the gateways and then the hubs.
func (r *run) listServers() []*harness.Node {
	return slices.Concat(r.deployment.Hubs, r.deployment.ShardHubs)
}

func (r *run) prepareHubLoads(ctx context.Context) (err error) {
	if r.fleet.HasGateways && r.machines.RunsHub(0) {
		loads, err := r.deployment.PrepareShardedLoads(ctx, r.hubLoad)
		maps.Insert(r.hubLoads, slices.All(loads))
		return err
	}
	for index := 0; index < len(r.deployment.Hubs) && err == nil; index++ {
		if r.machines.RunsHub(index) {
			r.hubLoads[index], err = r.deployment.PrepareHubLoad(ctx, index, r.hubLoad)
		}
	}
	return err
}

func (r *run) measure(ctx context.Context) (err error) {
	r.storm.Tablets = r.deployment.ListTablets(r.deployment.Crews...)
	r.steps.scheduleTablets(r.storm.Tablets, r.fleet.CrewCount)
	storm, err := r.deployment.PrepareStorm(ctx, r.storm)
	if err == nil {
		err = r.machines.WaitForAll()
	}
	if err != nil {
		return err
	}
	// Set-up and verification may use the hubs' cores, but the storm may not.
	processIDs := []int{os.Getpid()}
	var profiled []*harness.Node
	for index := range r.hubLoads {
		profiled = append(profiled, r.listServers()[index])
	}
	for _, depot := range r.deployment.Depots {
		processIDs = append(processIDs, depot.ProcessID)
	}
	for _, tablet := range r.deployment.Tablets {
		if process, ok := tablet.(*harness.CoppiceTablet); ok {
			processIDs = append(processIDs, process.ProcessID)
			if len(profiled) < len(r.hubLoads)+r.profiledTabletCount {
				profiled = append(profiled, process.Node)
			}
		}
	}
	if err := pinProcesses(processIDs, r.cores.others); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pinProcesses(processIDs, r.cores.all)) }()

	var tasks errgroup.Group
	period, endPeriod := context.WithCancel(ctx)
	defer endPeriod()
	start := time.Now().Add(200 * time.Millisecond)
	hubReports, remoteUsages := make([]harness.Report, len(r.listServers())), make([]harness.Report, len(r.listServers()))
	for index, load := range r.hubLoads {
		tasks.Go(func() error { hubReports[index] = load.Run(ctx, period); return nil })
		if r.external.IsUsed() {
			tasks.Go(func() error {
				remoteUsages[index].Hubs = []harness.Usage{r.listServers()[index].MonitorRemoteUsage(period)}
				return nil
			})
		}
	}
	if r.external.IsUsed() {
		r.machines.Printf("%-19s at Unix time %.1f\n", "storm starts", float64(start.UnixMilli())/1000)
	}
	if r.profileDirectory != "" {
		for _, node := range profiled {
			tasks.Go(func() error { return node.SaveCPUProfile(ctx, r.storm.Duration+time.Second, r.profileDirectory) })
		}
	}
	if r.hubFailure != "" {
		tasks.Go(func() error {
			if err := harness.Sleep(ctx, time.Until(start.Add(r.storm.Duration/2))); err != nil {
				return err
			}
			repair, err := r.system.(*coppiceSystem).failHub(ctx)
			if err != nil || r.hubFailure == killFailure || r.hubFailure == silentFailure {
				r.repairHub = repair
				return err
			}
			<-period.Done() // The hub's interactive writes end only after the repair.
			return repair()
		})
	}
	r.report = storm.Run(ctx, start, func() { err = r.machines.WaitForAll(); endPeriod() })
	err = errors.Join(err, tasks.Wait(), storm.StopContinuousLinks(ctx))
	for index, report := range hubReports {
		mayFail := r.external.IsUsed() || r.hubFailure == killFailure && index == 0
		if writes := report.Interactive; writes.FailureCount > 0 && !mayFail {
			err = errors.Join(err, fmt.Errorf("%d interactive writes failed; the first: %s", writes.FailureCount, writes.FirstFailure))
		}
		hubReports[index].Add(remoteUsages[index])
		r.report.Add(hubReports[index])
	}
	r.printTiers(hubReports)
	return err
}

func (r *run) converge(ctx context.Context) error {
	if r.repairHub != nil {
		if err := errors.Join(r.repairHub(), r.machines.WaitForAll()); err != nil {
			return err
		}
	}
	return r.waitUntilConverged(ctx)
}

// waitUntilConverged also waits for the return of an external server that is down.
func (r *run) waitUntilConverged(ctx context.Context) error {
	converge := func() error { return r.selectHubCrews().WaitUntilServersConverge(ctx) }
	if r.external.IsUsed() {
		return cluster.WaitUntil(ctx, converge)
	}
	return converge()
}

// verify reads each tablet as the storm left it, with no further sync.
func (r *run) verify(ctx context.Context) error {
	if r.policy == mergePolicy {
		return nil // The edit graph lacks the merges. The simulation checks them.
	}
	selectAll := func(int) bool { return true }
	isLocal := !r.machines.IsSingle() && !r.external.IsUsed()
	deployment, isHubMachine := r.deployment, isLocal && len(r.hubLoads) > 0
	if isHubMachine {
		deployment = deployment.SelectCrews(selectAll)
	}
	findings, err := deployment.Verify(ctx, harness.Verification{
		HasReturned: selectAll, IsChecked: func(int) bool { return !isHubMachine }, IsLocal: isLocal, SkipsRemoteServers: !isHubMachine,
	})
	r.report.Findings.Add(findings)
	for _, load := range r.hubLoads {
		findings, loadErr := load.Verify(ctx)
		r.report.Findings.Add(findings)
		err = errors.Join(err, loadErr)
	}
	return err
}

// measureBareTransfers repeats the storm's bytes, links and schedule without the nodes.
func (r *run) measureBareTransfers(ctx context.Context) (err error) {
	if !r.hasBareTransfers {
		return nil
	}
	secrets := r.system.(*coppiceSystem).secrets
	for index := range r.hubLoads {
		if err := harness.ServeBareTransfers(ctx, r.deployment.Hubs[index].Host, secrets); err != nil {
			return err
		}
	}
	if err := r.machines.WaitForAll(); err != nil {
		return err
	}
	if r.report.BareTransfers, err = harness.RunBareTransfers(ctx, r.deployment.ListBareTransfers(&r.report), secrets, r.storm.Timeout); err != nil {
		return err
	}
	return r.machines.WaitForAll() // the servers stop with ctx
}

func (r *run) createIndexes(ctx context.Context) error {
	if !r.hasIndexes || !r.machines.RunsHub(0) {
		return nil
	}
	for _, fields := range [][]string{{"status", "created_at"}, {"customer.account"}, {"updated_at"}} {
		hub := r.deployment.Hubs[0]
		if err := hub.Call(ctx, http.MethodPost, hub.GetDatabasePath(0)+"/_index", map[string]any{"index": map[string]any{"fields": fields}}, nil); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) setPolicy(ctx context.Context) error {
	if r.policy == "" || !r.machines.RunsHub(0) {
		return nil
	}
	hub := r.deployment.Hubs[0]
	return hub.Call(ctx, http.MethodPut, hub.GetDatabasePath(0)+"/_policy", jsontext.Value(r.policy), nil)
}
