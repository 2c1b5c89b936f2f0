package readiness_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/node/readiness"
)

// modelHub has a machine unless it is down.
type modelHub struct {
	machine *readiness.Machine
	sources []int
	// heldDisks has one bit for each hub whose disk's data this hub holds.
	heldDisks uint
}

// Every hub of a ring with random chords is restored, and some are down. A hub must serve if and only
// if it holds the data of every hub.
func TestRestoredHubsServeExactlyWhenTheyHoldEveryDisk(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		hubs := make([]modelHub, 2+random.IntN(5))
		for index := range hubs {
			hub, config := &hubs[index], readiness.Config{Name: fmt.Sprint(index), Role: readiness.RoleHub, IsRecovering: true}
			for _, offset := range slices.Compact([]int{0, random.IntN(len(hubs)-1) * random.IntN(2)}) {
				hub.sources, config.ServerCounts = append(hub.sources, (index+1+offset)%len(hubs)), append(config.ServerCounts, 1)
			}
			hub.heldDisks = 1 << index
			if random.IntN(6) > 0 {
				hub.machine = readiness.New(config)
			}
		}
		for range 400 {
			hub := &hubs[random.IntN(len(hubs))]
			source := random.IntN(len(hub.sources))
			switch server := hubs[hub.sources[source]]; {
			case hub.machine == nil:
			case server.machine == nil || random.IntN(4) == 0:
				hub.machine.Step(readiness.RoundEnded{Source: source})
			default:
				hub.heldDisks |= server.heldDisks
				hub.machine.Step(readiness.Delivered{Source: source, Server: fmt.Sprint(hub.sources[source]), Coverage: server.machine.Verdict().Coverage})
			}
			checkService(t, seed, hubs, false)
		}
		checkService(t, seed, hubs, true)
	}
}

func checkService(t *testing.T, seed uint64, hubs []modelHub, isFinal bool) {
	t.Helper()
	for index, hub := range hubs {
		if hub.machine == nil {
			continue
		}
		required := uint(1)<<len(hubs) - 1
		if isServing := hub.machine.Verdict().Documents == readiness.ServeAll; isServing != (hub.heldDisks == required) && (isServing || isFinal) {
			t.Fatalf("seed %d: hub %d holds the disks %b of %b, but serving is %t", seed, index, hub.heldDisks, required, isServing)
		}
	}
}
