package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/test/simulation/outcome"
)

// runner distributes seeds over worker processes, which isolate panics and hangs.
type runner struct {
	options
	binaryPath  string
	listedSeeds []uint64
}

func (r *runner) buildCommand(firstSeed, seedCount uint64, arguments ...string) *exec.Cmd {
	arguments = append(arguments, "-test.run=^TestSeeds$", fmt.Sprint("-first=", firstSeed), fmt.Sprint("-count-seeds=", seedCount))
	arguments = append(arguments, fmt.Sprint("-unreliable=", r.hasUnreliableLinks), fmt.Sprint("-small-disks=", r.hasSmallDisks), fmt.Sprint("-authentication=", r.authenticates), fmt.Sprint("-merge=", r.merges), fmt.Sprint("-groups=", r.movesGroups), fmt.Sprint("-shards=", r.movesShards))
	command := exec.Command(r.binaryPath, arguments...)
	// The collector is off during a seed. The limit only keeps a runaway seed from exhausting the machine.
	command.Env = append(os.Environ(), "GOMEMLIMIT=2GiB")
	if !r.usesUnmodifiedRuntime {
		command.Env = append(command.Env, "GOMAXPROCS=1", "GOGC=off")
	}
	return command
}

func (r *runner) runSeeds(seedsPerProcess uint64, s *summary) error {
	var group errgroup.Group
	group.SetLimit(r.workerCount)
	for _, seed := range r.listedSeeds {
		group.Go(func() error {
			_, err := r.runWorker(seed, seed+1, s)
			return err
		})
	}
	endSeed := r.firstSeed + r.seedCount
	for batchStart := r.firstSeed; batchStart < endSeed && !s.hasEnoughFailures(); batchStart += seedsPerProcess {
		group.Go(func() (err error) {
			batchEnd := min(batchStart+seedsPerProcess, endSeed)
			for seed := batchStart; seed < batchEnd && err == nil && !s.hasEnoughFailures(); {
				seed, err = r.runWorker(seed, batchEnd, s)
			}
			return err
		})
	}
	return group.Wait()
}

// runWorker runs seeds until endSeed or the first failure, and returns the next seed to run.
func (r *runner) runWorker(seed, endSeed uint64, s *summary) (nextSeed uint64, err error) {
	command := r.buildCommand(seed, endSeed-seed, "-worker")
	output, err := command.StdoutPipe()
	if err != nil {
		return 0, err
	}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		return 0, err
	}
	// SIGQUIT makes the worker print its goroutines.
	watchdog := time.AfterFunc(r.seedTimeout, func() { _ = command.Process.Signal(syscall.SIGQUIT) })
	defer watchdog.Stop()

	var otherLines []string
	var last outcome.Result
	scanner := bufio.NewScanner(output)
	scanner.Buffer(nil, 1<<30)
	for scanner.Scan() {
		text, isResult := strings.CutPrefix(scanner.Text(), outcome.LinePrefix)
		if last = (outcome.Result{Failure: last.Failure}); !isResult || json.Unmarshal([]byte(text), &last) != nil {
			otherLines = append(otherLines, text)
			continue
		}
		watchdog.Reset(r.seedTimeout)
		s.addResult(last)
		seed++
	}
	waitErr := command.Wait()
	s.addProcessorTime(command.ProcessState.UserTime() + command.ProcessState.SystemTime())
	if last.Failure == "" && (waitErr != nil || seed < endSeed) {
		cause := slices.Concat(slices.DeleteFunc(slices.Clone(otherLines), isTestFrameworkLine), []string{fmt.Sprint(waitErr)})[0]
		s.addResult(outcome.Result{Seed: seed, Failure: "worker: " + cause, Trace: otherLines})
		seed++
	}
	return seed, nil
}

func isTestFrameworkLine(line string) bool { return line == "" || strings.HasPrefix(line, "--- FAIL") }
