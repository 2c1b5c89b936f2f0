//go:build linux

package storm

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// coreAssignment divides the cores that this process may use. All fields are nil without pinning.
type coreAssignment struct {
	all, others []int
	hubs        [][]int
}

func assignCores(hubCount, hubCoreCount int) (assignment coreAssignment, err error) {
	if hubCoreCount <= 0 {
		return assignment, nil
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return assignment, err
	}
	for core := 0; len(assignment.all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			assignment.all = append(assignment.all, core)
		}
	}
	if hubCount*hubCoreCount >= len(assignment.all) {
		return assignment, fmt.Errorf("%d hubs of %d cores leave none of the %d available cores for tablets: lower -hub-cores",
			hubCount, hubCoreCount, len(assignment.all))
	}
	for hub := range hubCount {
		assignment.hubs = append(assignment.hubs, assignment.all[hub*hubCoreCount:(hub+1)*hubCoreCount])
	}
	assignment.others = assignment.all[hubCount*hubCoreCount:]
	return assignment, nil
}

// buildCommandPrefix returns the command that starts a program on the hub's cores.
func (a coreAssignment) buildCommandPrefix(hub int) []string {
	if a.hubs == nil {
		return nil
	}
	var names []string
	for _, core := range a.hubs[hub] {
		names = append(names, strconv.Itoa(core))
	}
	return []string{"taskset", "-c", strings.Join(names, ",")}
}

// pinProcesses restricts every thread of the processes to cores, unless cores is nil.
func pinProcesses(processIDs, cores []int) error {
	if cores == nil {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	for _, processID := range processIDs {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // every entry is a number
			if err := unix.SchedSetaffinity(threadID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin thread %d of process %d: %w", threadID, processID, err)
			}
		}
	}
	return nil
}
