package fleet

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
)

func reserveAddress(t *testing.T) string {
	t.Helper()
	address, release, err := cluster.ReserveAddress()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return address
}

// setHubsOnline partitions the hubs from each other or heals them, and waits until their links show it.
func setHubsOnline(ctx context.Context, t *testing.T, directory string, online bool) {
	t.Helper()
	s, err := loadShare(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, hub := range s.deployment.Hubs {
		if err := hub.SetOnline(ctx, online); err != nil {
			t.Fatal(err)
		}
		err := cluster.WaitUntil(ctx, func() error {
			var status struct {
				Connected bool `json:"connected"`
			}
			err := hub.Call(ctx, http.MethodGet, "/"+harness.DatabaseName+"/_sync_status", nil, &status)
			if err == nil && status.Connected != online {
				err = fmt.Errorf("%s has connected=%t, expected %t", hub.Name, status.Connected, online)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// TestAllPhasesOnLoopback runs two hubs and two sites as if they were four machines.
func TestAllPhasesOnLoopback(t *testing.T) {
	root := t.TempDir()
	binary, err := cluster.BuildBinary(t.Context(), root)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	var machines sync.WaitGroup
	defer machines.Wait()
	defer cancel()
	run := func(ctx context.Context, arguments ...string) {
		if err := Command.Run(ctx, arguments); err != nil {
			t.Errorf("%v: %v", arguments, err)
			cancel()
		}
	}
	plan := filepath.Join(root, "plan")
	run(ctx, "plan", "-plan", plan, "-hubs", reserveAddress(t)+","+reserveAddress(t), "-sites", "2", "-depots", "2", "-tablets", "20", "-documents", "300")
	var directories []string
	startMachine := func(role, index string) (stop func()) {
		directory := filepath.Join(root, role+index)
		directories = append(directories, directory)
		machineContext, stopMachine := context.WithCancel(ctx)
		stopped := make(chan struct{})
		machines.Go(func() {
			defer close(stopped)
			run(machineContext, "start", "-plan", plan, "-binary", binary, "-directory", directory, "-"+role, index)
		})
		return func() { stopMachine(); <-stopped }
	}
	waitUntilStarted := func() {
		for _, directory := range directories {
			if err := cluster.WaitUntil(ctx, func() error { _, err := loadShare(directory); return err }); err != nil {
				t.Fatal(err)
			}
		}
	}
	stopFirstHub := startMachine("hub", "0")
	startMachine("hub", "1")
	waitUntilStarted()
	startMachine("site", "0")
	startMachine("site", "1")
	waitUntilStarted()
	var resultPaths []string
	for _, line := range []string{
		"load", "wait", "prepare", "storm -cohort 0", "wait", "verify -cohort 0", "storm -cohort 1", "wait", "verify -cohort 1",
		"partition-edit", "wait", "converge", "verify -partitioned",
	} {
		arguments := strings.Fields(line)
		if arguments[0] == "storm" {
			arguments = append(arguments, "-duration", "1s", "-tail", "0s")
		}
		if line == "partition-edit" {
			setHubsOnline(ctx, t, directories[0], false)
		}
		var group sync.WaitGroup
		for _, directory := range directories {
			path := directory + line + ".json"
			resultPaths = append(resultPaths, path)
			command := append([]string{arguments[0], "-directory", directory, "-output", path}, arguments[1:]...)
			if line == "storm -cohort 0" && runtime.GOOS == "linux" {
				command = append(command, "-profile", directory)
			}
			group.Go(func() { run(ctx, command...) })
		}
		group.Wait()
		if t.Failed() {
			return
		}
		if line == "partition-edit" {
			setHubsOnline(ctx, t, directories[0], true)
		}
	}
	stopFirstHub()
	if err := os.RemoveAll(directories[0]); err != nil {
		t.Fatal(err)
	}
	startMachine("hub", "0")
	waitUntilStarted()
	resultPaths = append(resultPaths, filepath.Join(root, "rebuilt.json"))
	run(ctx, "verify", "-directory", directories[0], "-partitioned", "-output", resultPaths[len(resultPaths)-1])
	if Command.Run(ctx, []string{"verify", "-directory", directories[0]}) == nil {
		t.Error("verify without -partitioned accepted the partition edits on the rebuilt hub")
	}
	mergedPath := filepath.Join(root, "merged.json")
	run(ctx, append([]string{"merge", "-output", mergedPath}, resultPaths...)...)
	var merged harness.Report
	if err := harness.LoadJSON(mergedPath, &merged); err != nil {
		t.Fatal(err)
	}
	// The verifications read 4, 4 and 20 tablets, each 3 servers for 2 crews, and then the rebuilt hub.
	if len(merged.CatchUps) != 8 || merged.Findings.ReplicaCount != 4+4+20+3*3*2+2 {
		t.Errorf("%d catch-ups and %d verified replicas, expected 8 and 48", len(merged.CatchUps), merged.Findings.ReplicaCount)
	}
	if runtime.GOOS == "linux" {
		checkProfiles(t, directories[1:4], merged) // The first hub has lost its directory.
	}
}

func checkProfiles(t *testing.T, directories []string, merged harness.Report) {
	t.Helper()
	for _, directory := range directories {
		var samples []machineSample
		if err := harness.LoadJSON(filepath.Join(directory, "machine.json"), &samples); err != nil || len(samples) < 2 || samples[0].CPU.User == 0 {
			t.Errorf("%s has samples %+v and error %v, expected two or more with processor time", directory, samples, err)
		}
	}
	for _, catchUp := range merged.CatchUps {
		b := catchUp.Breakdown
		isMeasured := b.HandshakeSeconds > 0 && b.HandshakeSeconds <= b.PullSeconds && b.PullSeconds <= catchUp.LatencySeconds
		if isPolled := catchUp.Tablet == 0; isMeasured != isPolled {
			t.Errorf("tablet %d has breakdown %+v in %v s, expected phases in order: %t", catchUp.Tablet, b, catchUp.LatencySeconds, isPolled)
		}
	}
}
