//go:build linux

package storm

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/proxy"
)

// scenarios change the settings that the flags gave.
var scenarios = []struct {
	name, description string
	apply             func(*settings)
}{
	{"lan", "the standard storm", func(*settings) {}},
	{"wan", "80 ms and 10 Mbit/s per tablet", func(s *settings) {
		s.storm.Link = proxy.Profile{RoundTrip: 80 * time.Millisecond, MegabitsPerSecond: 10}
	}},
	{"unreliable", "500 ms and 64 kbit/s, reset every 5 to 20 s; 5% of tablets bring 500 edits", func(s *settings) {
		s.useUnreliableLink(0.064)
	}},
	{"oversized", "the same at 500 kbit/s, with photos, 7 MB bodies and 2,000 branches", func(s *settings) {
		s.useUnreliableLink(0.5)
		s.fleet.PhotoFraction, s.fleet.HasOversizedEdits = 0.05, true
	}},
	{"burst", "all tablets in one second", func(s *settings) { s.isBurst = true }},
	{"kill-hub", "one hub is killed halfway", func(s *settings) { s.killsHub = true }},
	{"depots", "tablets sync with their depots", func(s *settings) { s.storm.IsThroughDepot = true }},
	{"large", "four 50,000-document first syncs and six stalled links as well", func(s *settings) { s.fleet.LargeDocumentCount = 50_000 }},
	{"photos", "5% of tablets upload ten 3 MB photos", func(s *settings) { s.fleet.PhotoFraction = 0.05 }},
	{"checkpoint", "every tablet has a checkpoint; hubs do nothing else", func(s *settings) { s.isolateClass(0, 0) }},
	{"no-checkpoint", "no tablet has a checkpoint; hubs do nothing else", func(s *settings) { s.isolateClass(0, 1) }},
	{"new", "every tablet is empty; hubs do nothing else", func(s *settings) { s.isolateClass(1, 0) }},
	{"unchanged", "nothing has changed; hubs do nothing else", func(s *settings) {
		s.isolateClass(0, 0)
		s.fleet.Unchanged = true
	}},
	{"round-trips", "a round trip takes 1 s, so that latency counts them", func(s *settings) {
		s.isolateClass(0, 0)
		s.storm.Link = proxy.Profile{RoundTrip: time.Second}
	}},
}

func (s *settings) useUnreliableLink(megabitsPerSecond float64) {
	s.storm.Link = proxy.Profile{
		RoundTrip: 500 * time.Millisecond, MegabitsPerSecond: megabitsPerSecond, MinimumLifetime: 5 * time.Second, MaximumLifetime: 20 * time.Second,
	}
	s.fleet.BusyFraction = 0.05
}

func (s *settings) isolateClass(newFraction, noCheckpointFraction float64) {
	s.fleet.NewFraction, s.fleet.NoCheckpointFraction, s.hubLoad = newFraction, noCheckpointFraction, harness.HubLoadOptions{}
}

func describeScenarios() string {
	var text strings.Builder
	for _, scenario := range scenarios {
		fmt.Fprintf(&text, "  %-14s %s\n", scenario.name, scenario.description)
	}
	return text.String()
}

func applyScenario(s settings, name string) (settings, error) {
	for _, scenario := range scenarios {
		if scenario.name != name {
			continue
		}
		s.scenario = name
		scenario.apply(&s)
		if s.couchDB != "" && (s.killsHub || s.storm.IsThroughDepot || s.fleet.DepotCount > 0 || s.fleet.PhotoFraction > 0) {
			return s, errors.New("the CouchDB tablet has no failover, depots or photos")
		}
		if s.killsHub && s.fleet.HubCount < 2 {
			return s, fmt.Errorf("scenario %s needs at least 2 hubs", name)
		}
		return s, nil
	}
	return s, fmt.Errorf("unknown scenario %q, expected one of:\n%s", name, describeScenarios())
}

// findHighestRate doubles or halves the arrival rate until p99 crosses latencyLimit, then bisects to within 20%.
func findHighestRate(ctx context.Context, s settings, latencyLimit time.Duration) error {
	const stormSeconds, minimumTabletCount = 8, 100
	maximumTabletCount := s.tabletCount
	sustained, exceeded := 0.0, math.Inf(1)
	for s.rate = s.getRate(); exceeded > 1.2*sustained; {
		s.tabletCount = min(maximumTabletCount, max(minimumTabletCount, int(s.rate*stormSeconds)))
		if duration := float64(s.tabletCount) / s.rate; duration < 4*latencyLimit.Seconds() || duration > 10*stormSeconds {
			fmt.Printf("stopped at %.1f/s, at which %d tablets would arrive in %.1f s\n", s.rate, s.tabletCount, duration)
			break
		}
		report, err := runAndPrint(ctx, s)
		if err != nil {
			return err
		}
		if harness.ComputePercentile(report.ListLatencies(), 99) <= latencyLimit.Seconds() {
			sustained = s.rate
		} else {
			exceeded = s.rate
		}
		switch {
		case math.IsInf(exceeded, 1):
			s.rate *= 2
		case sustained == 0:
			s.rate /= 2
		default:
			s.rate = math.Sqrt(sustained * exceeded)
		}
	}
	fmt.Printf("== p99 held within %v at %.1f tablets/s and did not at %.1f/s\n", latencyLimit, sustained, exceeded)
	return nil
}
