package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/test/simulation/simnet"
)

// hubTopology is how the hubs are linked to each other.
type hubTopology string

const (
	peerMesh     hubTopology = "peer mesh"
	peerRing     hubTopology = "peer ring"
	upstreamRing hubTopology = "upstream ring"
)

var allChannels = []string{"a", "b", "c"}

// configuration holds what a seed varies besides the order of events. Each feature and each action is
// absent from many seeds, because a bug that needs one fault is often masked by another.
type configuration struct {
	// ShardCount is positive in VariantShards, whose depots are gateways.
	ShardCount                        int
	HubCount, DepotCount, TabletCount int
	HubTopology                       hubTopology
	DocumentCount, StepCount          int
	MeanStepInterval                  time.Duration
	MeanFaultDuration                 time.Duration

	HasSubscriptions, HasRestrictedAccess bool
	// HasUnlistedForwarders leaves the forwarders of every credential empty, instead of listing all depots.
	HasUnlistedForwarders bool
	// HasReassignmentWorkload restricts the writes; see reassignment.go.
	HasReassignmentWorkload        bool
	HasAttachments, HasLargeBodies bool
	// HasOnDemandLinks lets tablets and depots leave attachments upstream; see on_demand.go.
	HasOnDemandLinks bool
	// HasObjectStorage keeps the attachments of all hubs in one bucket.
	HasObjectStorage bool
	// HasUnreliableLinks gives every connection a budget; see unreliable.go.
	HasUnreliableLinks bool
	// HasSmallDisks limits every disk; see small_disks.go.
	HasSmallDisks bool
	// HasLegacyDocuments starts the run with states of release 0.4.0; see migration.go.
	HasLegacyDocuments bool
	// HasMergeWorkload replaces the documents with those of mergeWorkload.
	HasMergeWorkload bool
	// HasWrongStamps makes nodes store wrong delta stamps for half of their changes.
	HasWrongStamps bool
	// HasWatchers checks a node after each change, instead of only when a client reads.
	HasWatchers      bool
	MaximumRevsLimit int
	FingerprintBytes int64

	Network             simnet.Options
	MaximumFsyncLatency time.Duration
	PreemptRate         int
	Tuning              replicate.Tuning

	// ActionWeights maps the name of each enabled action to its relative frequency.
	ActionWeights map[string]int
}

// A Variant selects the fault, if any, that lasts to the end of a run.
type Variant int

// The variants.
const (
	VariantDefault Variant = iota
	VariantUnreliableLinks
	VariantSmallDisks
	// VariantAuthentication simulates credentials instead of documents; see authFleet.
	VariantAuthentication
	// VariantMerge keeps history and merges automatically; see mergeWorkload.
	VariantMerge
	// VariantGroups moves tablets and crews; see groupFleet.
	VariantGroups
	// VariantShards moves shards between hubs; see shardFleet.
	VariantShards
)

func generateConfiguration(variant Variant, random *rand.Rand) configuration {
	c := configuration{
		HubCount:          pickOne(random, 1, 2, 2, 2, 3),
		DepotCount:        pickOne(random, 0, 0, 1, 1, 2),
		TabletCount:       pickOne(random, 1, 2, 2, 3),
		HubTopology:       pickOne(random, peerMesh, peerMesh, peerRing, upstreamRing),
		DocumentCount:     pickOne(random, 1, 2, 3, 5, 8, 20),
		StepCount:         pickOne(random, 20, 40, 60, 120),
		MeanStepInterval:  pickOne(random, 3*time.Millisecond, 30*time.Millisecond, 200*time.Millisecond, time.Second),
		MeanFaultDuration: pickOne(random, 20*time.Millisecond, 500*time.Millisecond, 5*time.Second, 40*time.Second),

		HasSubscriptions: generatePercent(random, 65),
		HasAttachments:   generatePercent(random, 30),
		HasLargeBodies:   generatePercent(random, 3),
		HasWatchers:      generatePercent(random, 50),
		MaximumRevsLimit: pickOne(random, 1, 2, 4, 8, 100),
		FingerprintBytes: pickOne[int64](random, 0, 0, 0, 0, 0, 0, 2048, -1),

		Network: simnet.Options{
			Seed:           random.Uint64(),
			MaximumLatency: pickOne(random, 0, time.Millisecond, 10*time.Millisecond, 200*time.Millisecond),
			BytesPerSecond: pickOne(random, 0, 0, 1<<20, 64<<10),
			WindowBytes:    pickOne(random, 512, 64<<10, 1<<20),
		},
		MaximumFsyncLatency: pickOne(random, 0, time.Millisecond, 10*time.Millisecond, 50*time.Millisecond),
		PreemptRate:         pickOne(random, 0, 10, 50, 200),
		Tuning: replicate.Tuning{
			PageOffers:         pickOne(random, 0, 0, 1, 2, 5),
			FrameBytes:         pickOne(random, 0, 0, 1, 300),
			ReconcileThreshold: pickOne(random, 0, 1),
		},
	}
	c.Tuning.QueuedDownloads = c.Tuning.PageOffers
	c.HasRestrictedAccess = c.HasSubscriptions && generatePercent(random, 40)
	if c.HasAttachments || c.HasLargeBodies {
		// A 512-byte window or 1-byte frames would not move them within the convergence timeout.
		c.Network.WindowBytes = max(c.Network.WindowBytes, 64<<10)
		c.Tuning.FrameBytes = pickOne(random, 0, 16<<10)
	}
	if c.HasLargeBodies {
		c.Network.BytesPerSecond = 0
	}
	c.ActionWeights = map[string]int{}
	for _, action := range actions {
		if generatePercent(random, action.seedPercent) {
			c.ActionWeights[action.name] = action.weight * pickOne(random, 1, 2, 4)
		}
	}
	// Half of the seeds concentrate on a few actions, so that rare ones meet each other.
	for range pickOne(random, 0, 0, 3, 5) {
		c.ActionWeights[pickOne(random, actions...).name] = pickOne(random, 20, 40)
	}
	generatePercent(random, 15) // This unused draw keeps the configurations of recorded seeds.
	c.HasWrongStamps = generatePercent(random, 30)
	c.HasUnlistedForwarders = c.HasRestrictedAccess && !generatePercent(random, 70)
	switch variant {
	case VariantDefault:
		if generatePercent(random, 15) {
			c.selectReassignmentWorkload()
			c.HasRestrictedAccess = generatePercent(random, 80)
		}
	case VariantGroups:
		c.HubCount, c.HubTopology, c.DepotCount, c.TabletCount = 2, peerMesh, 2, 3
	case VariantShards:
		c.HubCount, c.HubTopology, c.DepotCount, c.TabletCount, c.ShardCount = 4, peerMesh, 2, 2, pickOne(random, 1, 2, 3)
	case VariantUnreliableLinks:
		c.makeLinksUnreliable(random)
	case VariantSmallDisks:
		c.makeDisksSmall()
	case VariantMerge:
		c.selectMergeWorkload()
	}
	c.Tuning.AbridgedEntries, c.Tuning.InlineListBytes = pickOne(random, 0, 1, 1, 3), pickOne(random, 0, 1)
	if variant == VariantDefault && !c.HasReassignmentWorkload && !c.HasLargeBodies && generatePercent(random, 15) {
		c.makeLinksOnDemand()
	}
	if variant == VariantUnreliableLinks && c.Network.Seed%4 == 0 {
		c.makeLinksOnDemand()
	}
	c.HasObjectStorage = variant == VariantDefault && c.HasAttachments && generatePercent(random, 40)
	c.HasLegacyDocuments = variant == VariantDefault && !c.HasReassignmentWorkload && c.Network.Seed%8 == 0
	return c
}

func (f *fleet) isActionEnabled(name string) bool { return f.configuration.ActionWeights[name] > 0 }

func forkRandom(parent *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(parent.Uint64(), parent.Uint64()))
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func generatePercent(random *rand.Rand, percent int) bool { return random.IntN(100) < percent }

func generateDuration(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

// generateChannels returns one or two of candidates, sorted.
func generateChannels(random *rand.Rand, candidates []string) []string {
	channels := []string{pickOne(random, candidates...)}
	if generatePercent(random, 30) {
		channels = append(channels, pickOne(random, candidates...))
	}
	return unionChannels(channels, nil)
}

func unionChannels(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func shuffle[T any](random *rand.Rand, elements []T) []T {
	elements = slices.Clone(elements)
	random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
	return elements
}
