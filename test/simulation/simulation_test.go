package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/simulation/outcome"
)

const defaultSeedCount = 30

var (
	firstSeed     = flag.Uint64("first", 1, "first seed")
	seedCount     = flag.Uint64("count-seeds", defaultSeedCount, "number of seeds")
	printsTrace   = flag.Bool("print-trace", false, "print each event as it happens")
	isUnreliable  = flag.Bool("unreliable", false, "give every connection a budget")
	authenticates = flag.Bool("authentication", false, "simulate credentials instead of documents")
	hasSmallDisks = flag.Bool("small-disks", false, "keep every disk small")
	merges        = flag.Bool("merge", false, "keep history and merge automatically")
	movesGroups   = flag.Bool("groups", false, "move tablets and crews between groups")
	movesShards   = flag.Bool("shards", false, "move shards between hubs")
	isWorker      = flag.Bool("worker", false, "report each result as JSON, for cmd/simulate")
)

// TestSeeds runs a fixed set of seeds. Under plain `go test` the runtime is unmodified, so the race detector
// works and, without it, goroutines run in parallel, but a seed does not fix the interleaving. See cmd/simulate.
func TestSeeds(t *testing.T) {
	variant := VariantDefault
	for candidate, isSelected := range map[Variant]bool{
		VariantUnreliableLinks: *isUnreliable, VariantSmallDisks: *hasSmallDisks, VariantAuthentication: *authenticates, VariantMerge: *merges, VariantGroups: *movesGroups,
		VariantShards: *movesShards,
	} {
		if isSelected && variant != VariantDefault {
			t.Fatal("-unreliable, -small-disks, -authentication, -merge, -groups and -shards exclude each other")
		} else if isSelected {
			variant = candidate
		}
	}
	runSeeds(t, variant, *seedCount)
}

func runSeeds(t *testing.T, variant Variant, count uint64) {
	var traceOutput io.Writer
	if *printsTrace {
		traceOutput = os.Stdout
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		RunSeed(t, seed, variant, traceOutput, func(result outcome.Result) {
			if *isWorker {
				if result.Failure == "" {
					result.Trace = nil
				}
				line, err := json.Marshal(result)
				if err != nil {
					panic(err)
				}
				fmt.Printf("%s%s\n", outcome.LinePrefix, line)
			} else if result.Failure != "" {
				fmt.Printf("%s\nseed %d failed: %s\n", strings.Join(result.Trace, "\n"), seed, result.Failure)
			}
			if result.Failure != "" {
				os.Exit(1) // A fleet that has failed may never shut down.
			}
		})
	}
}
