package main

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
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
	run := func(arguments ...string) {
		if err := runCommand(ctx, arguments); err != nil {
			t.Errorf("%v: %v", arguments, err)
			cancel()
		}
	}
	plan := filepath.Join(root, "plan")
	run("plan", "-plan", plan, "-hubs", reserveAddress(t)+","+reserveAddress(t), "-sites", "2", "-depots", "2", "-tablets", "20", "-documents", "300")
	var directories []string
	for _, role := range []string{"hub", "site"} {
		for _, index := range []string{"0", "1"} {
			directory := filepath.Join(root, role+index)
			directories = append(directories, directory)
			machines.Go(func() { run("start", "-plan", plan, "-binary", binary, "-directory", directory, "-"+role, index) })
		}
		for _, directory := range directories {
			if err := cluster.WaitUntil(ctx, func() error { _, err := loadShare(directory); return err }); err != nil {
				t.Fatal(err)
			}
		}
	}
	var resultPaths []string
	for _, line := range []string{
		"load", "wait", "first-sync", "edit", "storm -cohort 0", "verify -cohort 0", "storm -cohort 1", "verify -cohort 1",
		"partition-edit", "wait", "converge -partitioned",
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
			path := filepath.Join(directory, line+".json")
			resultPaths = append(resultPaths, path)
			group.Go(func() {
				run(append([]string{arguments[0], "-directory", directory, "-output", path}, arguments[1:]...)...)
			})
		}
		if group.Wait(); t.Failed() {
			return
		}
		if line == "partition-edit" {
			setHubsOnline(ctx, t, directories[0], true)
		}
	}
	mergedPath := filepath.Join(root, "merged.json")
	run(append([]string{"merge", "-output", mergedPath}, resultPaths...)...)
	var merged harness.Report
	if err := harness.LoadJSON(mergedPath, &merged); err != nil {
		t.Fatal(err)
	}
	// Each verify reads 4 tablets and converge 20, and each of the three reads 3 servers for 2 crews.
	if len(merged.CatchUps) != 8 || merged.Findings.ReplicaCount != 4+4+20+3*3*2 {
		t.Errorf("%d catch-ups and %d verified replicas, expected 8 and 46", len(merged.CatchUps), merged.Findings.ReplicaCount)
	}
}
