//go:build linux

package storm

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/test/packetnet"
	"github.com/portmere/coppice/test/workload"
)

const mergePolicy = `{"history_days":45,"auto_merge":true,"rules":[
	{"path":"/updated_at","merge":"max"}, {"path":"/notes","merge":"union"}, {"path":"/readings","merge":"union"}, {"path":"/checklist","merge":"by_index"},
	{"path":"/checklist/*/result","merge":"precedence","values":["fail","advisory","pass","not_applicable"]},
	{"path":"/status","merge":"precedence","values":["completed","awaiting_parts","on_hold","in_progress","scheduled","open"]}]}`

type scenario struct {
	name, description string
	apply             func(*settings)
}

// scenarios change the settings that the flags gave. A plus sign joins several into one.
var scenarios = []scenario{
	{"lan", "the standard storm", func(*settings) {}},
	{"wan", "80 ms and 10 Mbit/s per tablet", func(s *settings) {
		s.storm.Link = packetnet.Profile{RoundTrip: 80 * time.Millisecond, MegabitsPerSecond: 10}
	}},
	{"cellular", "300 ms, 1 Mbit/s and 2% loss each way", func(s *settings) {
		s.storm.Link = packetnet.Profile{RoundTrip: 300 * time.Millisecond, MegabitsPerSecond: 1, LossFraction: 0.02}
	}},
	{"unreliable", "500 ms and 64 kbit/s, reset every 5 to 20 s", func(s *settings) { s.useUnreliableLink(0.064) }},
	{"unreliable-silent", "the same, with silence instead of resets", func(s *settings) {
		s.useUnreliableLink(0.064)
		s.storm.Link.HasSilentBreaks = true
	}},
	{"oversized", "unreliable at 500 kbit/s, with photos, 7 MB bodies and 2,000 branches", func(s *settings) {
		s.useUnreliableLink(0.5)
		s.fleet.PhotoFraction, s.fleet.HasOversizedEdits = 0.05, true
	}},
	{"continuous", "tablets have continuous links, and the clock starts when their network returns", func(s *settings) {
		s.storm.OfflineDuration = s.offlineDuration
	}},
	{"continuous-online", "the same, and the application then calls PUT /_online", func(s *settings) {
		s.storm.OfflineDuration, s.storm.CallsOnline = s.offlineDuration, true
	}},
	{"uniform", "every crew has the mean size, so that the classes of a small storm are comparable", func(s *settings) { s.fleet.HasEqualCrews = true }},
	{"staggered", "the tablets of a crew went offline at ten different times", func(s *settings) { s.fleet.HasStaggeredCheckpoints = true }},
	{"small-cache", "the hubs have storage.cache_mib = 1, and restart before the storm", func(s *settings) { s.hubCacheMiB = 1 }},
	{"one-member", "an edit changes a timestamp and one member, not one to three", func(s *settings) { s.fleet.Edits = workload.SingleMemberEdits }},
	{"rewrite", "an edit rewrites 70% of the body", func(s *settings) { s.fleet.Edits = workload.Rewrites }},
	{"250B", "documents of 250 bytes", func(s *settings) { s.fleet.BodySize = workload.SmallBodies }},
	{"50KB", "documents of 50 KB, and 300 of them in a mean crew", func(s *settings) {
		s.fleet.BodySize, s.fleet.MeanDocumentCount = workload.LargeBodies, 300
	}},
	{"aged", "after -age days of writer ids, resolved conflicts, and deleted and reassigned documents", func(s *settings) { s.fleet.AgeDays = s.ageDays }},
	{"indexed", "the hubs have three query indexes, of which every edit changes one", func(s *settings) { s.hasIndexes = true }},
	{"history", "the servers keep history", func(s *settings) { s.policy = `{"history_days":45}` }},
	{"merge", "they also merge automatically, by rules that decide every conflict; leaves are not verified", func(s *settings) { s.policy = mergePolicy }},
	{"rebuild", "afterwards, one hub gets an empty disk, and its rebuild is timed", func(s *settings) { s.rebuildsHub = true }},
	{"burst", "all tablets in one second", func(s *settings) { s.isBurst = true }},
	{"kill-hub", "one hub is killed halfway", func(s *settings) { s.hubFailure = killFailure }},
	{"paused-hub", "one hub is paused from halfway", func(s *settings) { s.hubFailure = string(harness.FaultPause) }},
	{"slow-disk", "each fsync of one hub takes 2 s from halfway; needs strace", func(s *settings) { s.hubFailure = string(harness.FaultSlowDisk) }},
	{"starved-hub", "one hub runs for 5 ms of every 100 from halfway", func(s *settings) { s.hubFailure = string(harness.FaultStarve) }},
	{"throttled-hub", "one hub runs for 10 ms of every 20 from halfway", func(s *settings) { s.hubFailure = string(harness.FaultThrottle) }},
	{"silent-hub", "one hub's link drops every packet from halfway", func(s *settings) { s.hubFailure = silentFailure }},
	{"lagging-hub", "one hub was down until the storm, and its region's tablets last synced with the other", func(s *settings) { s.useHubOutage(laggingHub) }},
	{"replaced-hub", "one hub got an empty disk before the storm", func(s *settings) { s.useHubOutage(replacedHub) }},
	{"depots", "tablets sync with their depots", func(s *settings) { s.storm.IsThroughDepot = true }},
	{"large", "four 50,000-document first syncs and six stalled links as well", func(s *settings) {
		s.fleet.LargeDocumentCount, s.usesLoopback = 50_000, true
	}},
	{"photos", "5% of tablets upload ten 3 MB photos", func(s *settings) { s.fleet.PhotoFraction = 0.05 }},
	{"checkpoint", "every tablet has a checkpoint; hubs do nothing else", func(s *settings) { s.isolateClass(0, 0) }},
	{"roaming", "every tablet last synced with another hub; hubs do nothing else", func(s *settings) { s.isolateClass(0, 1) }},
	{"new", "every tablet is empty; hubs do nothing else", func(s *settings) { s.isolateClass(1, 0) }},
	{"unchanged", "nothing has changed; hubs do nothing else", func(s *settings) {
		s.isolateClass(0, 0)
		s.fleet.Unchanged = true
	}},
	{"round-trips", "a round trip takes 1 s, so that latency counts them", func(s *settings) {
		s.isolateClass(0, 0)
		s.storm.Link = packetnet.Profile{RoundTrip: time.Second}
	}},
}

func (s *settings) useUnreliableLink(megabitsPerSecond float64) {
	s.storm.Link = packetnet.Profile{
		RoundTrip: 500 * time.Millisecond, MegabitsPerSecond: megabitsPerSecond, MinimumBreakInterval: 5 * time.Second, MaximumBreakInterval: 20 * time.Second,
	}
}

func (s *settings) isolateClass(newFraction, roamingFraction float64) {
	s.fleet.NewFraction, s.fleet.RoamingFraction, s.hubLoad = newFraction, roamingFraction, harness.HubLoadOptions{}
	s.fleet.BusyFraction = 0
}

func describeScenarios() string {
	var text strings.Builder
	for _, scenario := range scenarios {
		fmt.Fprintf(&text, "  %-18s %s\n", scenario.name, scenario.description)
	}
	return text.String()
}

func applyScenario(s settings, names string) (settings, error) {
	s.scenario = names
	for name := range strings.SplitSeq(names, "+") {
		index := slices.IndexFunc(scenarios, func(candidate scenario) bool { return candidate.name == name })
		if index < 0 {
			return s, fmt.Errorf("unknown scenario %q, expected one of:\n%s", name, describeScenarios())
		}
		scenarios[index].apply(&s)
	}
	s.usesLoopback = s.usesLoopback || s.couchDB != ""
	link, hasDepots := s.storm.Link, s.storm.IsThroughDepot || s.fleet.DepotCount > 0
	needsPackets := link.LossFraction > 0 || link.MaximumBreakInterval > 0 || s.storm.OfflineDuration > 0 || s.hubFailure == silentFailure
	switch {
	case s.couchDB != "" && (s.hubFailure != "" || hasDepots || s.fleet.PhotoFraction > 0 || s.fleet.AgeDays > 0):
		return s, errors.New("the CouchDB tablet has no failover, depots, photos or age")
	case s.couchDB != "" && (s.fleet.HasStaggeredCheckpoints || s.hubCacheMiB > 0):
		return s, errors.New("the scenarios staggered and small-cache do not support -couchdb")
	case s.fleet.HasGateways && (s.couchDB != "" || s.hubCacheMiB > 0 || s.fleet.AgeDays > 0):
		return s, errors.New("a sharded fleet does not support -couchdb, or the scenarios small-cache and aged")
	case s.external.IsUsed() && (s.hubFailure != "" || hasDepots):
		return s, errors.New("-fleet has no depots, and the benchmark cannot fail its servers")
	case s.rebuildsHub && (s.couchDB != "" || s.external.IsUsed() || !s.machines.IsSingle() || s.fleet.HubCount < 2):
		return s, errors.New("the scenario rebuild needs at least 2 Coppice hubs, on this machine")
	case s.hubOutage != 0 && (s.couchDB != "" || s.external.IsUsed() || !s.machines.IsSingle() || s.fleet.HubCount < 2 || s.fleet.HasGateways || hasDepots):
		return s, errors.New("the scenarios lagging-hub and replaced-hub need at least 2 Coppice hubs on this machine, and no depots or shards")
	case s.usesLoopback && (needsPackets || s.hasBareTransfers || !s.machines.IsSingle() && !s.external.IsUsed()):
		return s, fmt.Errorf("scenario %s runs on loopback, which has no loss, breaks, continuous links, silent hub, -bare or -machines", names)
	case s.hubFailure != "" && s.fleet.HubCount < 2:
		return s, fmt.Errorf("scenario %s needs at least 2 hubs", names)
	}
	return s, nil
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
