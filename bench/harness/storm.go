package harness

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/test/packetnet"
	"github.com/portmere/coppice/test/proxy"
	"github.com/portmere/coppice/test/workload"
)

const (
	// Of the large crew's tablets, the first largeSyncCount sync normally, and the links of the others stall.
	largeSyncCount  = 4
	stallAfterBytes = 64 << 10
)

// Class separates the tablets whose latencies are reported apart.
type Class string

// The classes. The headline latency covers the first three, and on a link of unlimited rate the fourth.
const (
	ClassCheckpoint Class = "checkpoint"
	ClassRoaming    Class = "roaming"
	ClassBusy       Class = "500 edits"
	ClassNew        Class = "new"
	ClassPhotos     Class = "photos"
	ClassLarge      Class = "large"
	ClassStalled    Class = "stalled link"
)

// CatchUp is the record of one tablet's reconnect.
type CatchUp struct {
	Tablet int   `json:"tablet"`
	Class  Class `json:"class"`
	// ScheduledSeconds runs from the start of the storm, and LatencySeconds from the scheduled reconnect.
	ScheduledSeconds float64 `json:"scheduled_s"`
	LatencySeconds   float64 `json:"latency_s"`
	Traffic
	// Link is the traffic of the tablet's link in a packet network.
	Link packetnet.Counters `json:"link,omitzero"`
	// FirstPacketSeconds runs from the return of a continuous link's route.
	FirstPacketSeconds float64 `json:"first_packet_s,omitzero"`
	// FirstOrdersSeconds is the time in which a new tablet got firstOrderCount documents.
	FirstOrdersSeconds float64   `json:"first_orders_s,omitzero"`
	Breakdown          Breakdown `json:"breakdown,omitzero"`
	Error              string    `json:"error,omitempty"`
}

// StormOptions describes one storm.
type StormOptions struct {
	Tablets []workload.Tablet
	// Duration is the interval within which all tablets reconnect.
	Duration       time.Duration
	IsThroughDepot bool
	// IsRoaming, if not nil, adds tablets to ClassRoaming.
	IsRoaming func(workload.Tablet) bool
	// Link is each tablet's link. Outside a packet network, a TCP proxy models its delay and its rate.
	Link packetnet.Profile
	// OfflineDuration, if not zero, gives the tablets continuous links, and takes their network away for
	// at least so long. The reconnect is then its return. It needs a packet network.
	OfflineDuration time.Duration
	// CallsOnline has the application report that return with PUT /_online.
	CallsOnline bool
	// HasBreakdowns measures the Breakdown of some catch-ups. It needs Coppice tablets outside a packet network.
	HasBreakdowns bool
	// Timeout is the latency after which a tablet counts as stalled.
	Timeout time.Duration
}

// Storm is a prepared storm, whose tablets know their upstreams.
type Storm struct {
	deployment *Deployment
	options    StormOptions
	proxies    map[proxyKey]*proxy.Proxy
	resume     chan struct{}
}

type proxyKey struct {
	server    *Node
	isStalled bool
}

// PrepareStorm configures the tablets and their links. Its proxies run until ctx ends.
func (d *Deployment) PrepareStorm(ctx context.Context, options StormOptions) (*Storm, error) {
	storm := &Storm{deployment: d, options: options, proxies: map[proxyKey]*proxy.Proxy{}, resume: make(chan struct{})}
	upstreams := map[int][]string{}
	for _, tablet := range options.Tablets {
		for _, server := range d.listUpstreams(tablet.Crew, options.IsThroughDepot) {
			url, err := storm.getURL(ctx, proxyKey{server, storm.classify(tablet) == ClassStalled})
			if err != nil {
				return nil, err
			}
			upstreams[tablet.Index] = append(upstreams[tablet.Index], url)
		}
	}
	err := RunParallel(ctx, options.Tablets, func(ctx context.Context, tablet workload.Tablet) error {
		if process := d.getNetworkTablet(tablet.Index); process != nil {
			process.Host.SetProfile(options.Link)
			process.IsContinuous = options.OfflineDuration > 0
			if process.IsContinuous {
				if err := process.Host.Detach(); err != nil {
					return err
				}
			}
		}
		return d.Tablets[tablet.Index].SetUpstreams(ctx, upstreams[tablet.Index])
	})
	if err != nil {
		return nil, err
	}
	return storm, Sleep(ctx, options.OfflineDuration)
}

// getNetworkTablet returns nil unless the tablet is in a packet network.
func (d *Deployment) getNetworkTablet(index int) *CoppiceTablet {
	if d.Network == nil {
		return nil
	}
	return d.Tablets[index].(*CoppiceTablet)
}

// StopContinuousLinks leaves each tablet as the storm left it.
func (s *Storm) StopContinuousLinks(ctx context.Context) error {
	return RunParallel(ctx, s.options.Tablets, func(ctx context.Context, tablet workload.Tablet) error {
		if process := s.deployment.getNetworkTablet(tablet.Index); process != nil && process.IsContinuous {
			return process.SetOnline(ctx, false)
		}
		return nil
	})
}

func (s *Storm) getURL(ctx context.Context, key proxyKey) (string, error) {
	if s.deployment.Network != nil {
		return key.server.URL(), nil
	}
	profile := proxy.Profile{RoundTrip: s.options.Link.RoundTrip, MegabitsPerSecond: s.options.Link.MegabitsPerSecond}
	if key.isStalled {
		profile.StallAfterBytes, profile.Resume = stallAfterBytes, s.resume
	}
	if profile == (proxy.Profile{}) {
		return key.server.URL(), nil
	}
	scheme, address, _ := strings.Cut(key.server.URL(), "://")
	if s.proxies[key] == nil {
		link, err := proxy.StartWithProfile(ctx, address, profile)
		if err != nil {
			return "", err
		}
		s.proxies[key] = link
	}
	return scheme + "://" + s.proxies[key].Address, nil
}

func (s *Storm) classify(tablet workload.Tablet) Class {
	isLarge := s.deployment.Fleet.IsLargeCrew(tablet.Crew)
	switch {
	case isLarge && tablet.Index%workload.TabletsPerCrew < largeSyncCount:
		return ClassLarge
	case isLarge:
		return ClassStalled
	case tablet.HasPhotos:
		return ClassPhotos
	case tablet.IsNew:
		return ClassNew
	case tablet.IsRoaming, s.options.IsRoaming != nil && !tablet.IsBusy && s.options.IsRoaming(tablet):
		return ClassRoaming
	case tablet.IsBusy:
		return ClassBusy
	}
	return ClassCheckpoint
}

// Run reconnects each tablet at its scheduled time, whatever the state of the others (open loop).
// Stalled links resume when all other tablets have finished, just after onFinished has run.
func (s *Storm) Run(ctx context.Context, start time.Time, onFinished func()) Report {
	var depotIDs, tabletIDs []int
	for _, depot := range s.deployment.Depots {
		depotIDs = append(depotIDs, depot.ProcessID)
	}
	for _, tablet := range s.options.Tablets {
		if process, ok := s.deployment.Tablets[tablet.Index].(*CoppiceTablet); ok {
			tabletIDs = append(tabletIDs, process.ProcessID)
		}
	}
	initialDepots, initialTablets := ReadUsage(depotIDs...), ReadUsage(tabletIDs...)
	report := Report{CatchUps: s.reconnectTablets(ctx, start, onFinished), Depots: ReadUsage(depotIDs...), Tablets: ReadUsage(tabletIDs...)}
	report.TabletPeakBytes = readPeakResidentBytes(tabletIDs)
	report.IsRateLimited = s.options.Link.MegabitsPerSecond > 0
	report.Depots.CPUSeconds -= initialDepots.CPUSeconds
	report.Tablets.CPUSeconds -= initialTablets.CPUSeconds
	for _, link := range s.proxies {
		report.LinkBytes += link.ByteCount.Load()
	}
	return report
}

func (s *Storm) reconnectTablets(ctx context.Context, start time.Time, onFinished func()) []CatchUp {
	catchUps := make([]CatchUp, len(s.options.Tablets))
	var running, stalled sync.WaitGroup
	for index, tablet := range s.options.Tablets {
		offset := time.Duration(tablet.Arrival * float64(s.options.Duration))
		record := &catchUps[index]
		*record = CatchUp{Tablet: tablet.Index, Class: s.classify(tablet), ScheduledSeconds: offset.Seconds()}
		group, timeout := &running, s.options.Timeout
		if record.Class == ClassStalled {
			group, timeout = &stalled, s.options.Duration+2*timeout
		}
		group.Go(func() { record.measureLatency(ctx, start, timeout, s.catchUp) })
	}
	running.Wait()
	onFinished()
	close(s.resume)
	stalled.Wait()
	return catchUps
}

// measureLatency calls run at the scheduled time, and records its outcome.
func (c *CatchUp) measureLatency(ctx context.Context, start time.Time, timeout time.Duration, run func(context.Context, *CatchUp) error) {
	scheduled := start.Add(time.Duration(c.ScheduledSeconds * float64(time.Second)))
	ctx, cancel := context.WithDeadline(ctx, scheduled.Add(timeout))
	defer cancel()
	err := Sleep(ctx, time.Until(scheduled))
	if err == nil {
		err = run(ctx, c)
	}
	c.LatencySeconds = time.Since(scheduled).Seconds()
	if err != nil {
		c.Error = err.Error()
	}
}

func (s *Storm) catchUp(ctx context.Context, record *CatchUp) (err error) {
	process := s.deployment.getNetworkTablet(record.Tablet)
	if process == nil {
		tablet := s.deployment.Tablets[record.Tablet]
		run := func() { record.Traffic, err = tablet.CatchUp(ctx) }
		if s.options.HasBreakdowns && record.Tablet%breakdownInterval == 0 {
			record.Breakdown = tablet.(*CoppiceTablet).measureBreakdown(ctx, run)
		} else {
			run()
		}
		return err
	}
	process.Host.TakeCounters()
	if record.Class == ClassNew {
		pollContext, cancel := context.WithCancel(ctx)
		var polling sync.WaitGroup
		polling.Go(func() { record.FirstOrdersSeconds = process.measureFirstOrders(pollContext) })
		defer polling.Wait()
		defer cancel()
	}
	if !process.IsContinuous {
		record.Traffic, err = process.CatchUp(ctx)
		record.Link = process.Host.TakeCounters()
		return err
	}
	err = process.Host.Attach()
	returnTime := time.Now()
	if err == nil && s.options.CallsOnline {
		err = process.SetOnline(ctx, true)
	}
	if err == nil {
		err = process.WaitUntilCaughtUp(ctx)
	}
	record.Link = process.Host.TakeCounters()
	record.FirstPacketSeconds = max(time.Microsecond, record.Link.FirstPacketTime.Sub(returnTime)).Seconds()
	return err
}
