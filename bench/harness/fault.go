package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/cluster"
)

// A Fault is what happens to a hub's process. It implements flag.Value.
type Fault string

// The values of Fault.
const (
	FaultKill  Fault = "kill"
	FaultPause Fault = "pause"
	// FaultSlowDisk delays each fsync by slowFsyncDelay. It needs strace.
	FaultSlowDisk Fault = "slow-disk"
	// FaultStarve lets the process run for starvedRunTime of each starvedPeriod.
	FaultStarve Fault = "starve"
	// FaultThrottle lets it run for throttledRunTime of each throttledPeriod.
	FaultThrottle Fault = "throttle"
)

const (
	slowFsyncDelay                    = 2 * time.Second
	starvedRunTime, starvedPeriod     = 5 * time.Millisecond, 100 * time.Millisecond
	throttledRunTime, throttledPeriod = 10 * time.Millisecond, 20 * time.Millisecond
)

var allFaults = []Fault{FaultKill, FaultPause, FaultSlowDisk, FaultStarve, FaultThrottle}

func (f *Fault) String() string { return string(*f) }

// Set implements flag.Value.
func (f *Fault) Set(text string) error {
	if *f = Fault(text); !slices.Contains(allFaults, *f) {
		return fmt.Errorf("fault is %q, expected one of %v", text, allFaults)
	}
	return nil
}

const restartTimeout = 10 * time.Minute

// Inject starts f in process. repair ends it, and restarts a killed process, also after ctx has ended.
func (f Fault) Inject(ctx context.Context, process *cluster.Node) (repair func() error, _ error) {
	switch f {
	case FaultKill:
		return func() error {
			restart, cancel := context.WithTimeout(context.WithoutCancel(ctx), restartTimeout)
			defer cancel()
			return process.Start(restart)
		}, process.Kill()
	case FaultPause:
		return process.Resume, process.Pause()
	case FaultSlowDisk:
		return delayFsyncs(ctx, process)
	case FaultThrottle:
		return limitRunTime(ctx, process, throttledRunTime, throttledPeriod), nil
	}
	return limitRunTime(ctx, process, starvedRunTime, starvedPeriod), nil
}

// limitRunTime pauses process except for runTime of each period.
func limitRunTime(ctx context.Context, process *cluster.Node, runTime, period time.Duration) (repair func() error) {
	starving, stop := context.WithCancel(ctx)
	var cycles errgroup.Group
	cycles.Go(func() (err error) {
		for err == nil && starving.Err() == nil {
			err = process.Pause()
			time.Sleep(period - runTime)
			err = errors.Join(err, process.Resume())
			time.Sleep(runTime)
		}
		return err
	})
	return func() error {
		stop()
		return cycles.Wait()
	}
}

func delayFsyncs(ctx context.Context, process *cluster.Node) (repair func() error, _ error) {
	injection := fmt.Sprintf("inject=fsync,fdatasync:delay_enter=%d", slowFsyncDelay.Microseconds())
	tracer := exec.CommandContext(ctx, "strace", "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(process.PID()), "-e", "trace=fsync,fdatasync", "-e", injection) //nolint:gosec // The arguments are constants and a PID.
	tracer.Stderr = os.Stderr
	if err := tracer.Start(); err != nil {
		return nil, err
	}
	exits := make(chan error, 1)
	go func() { exits <- tracer.Wait() }()
	return func() error {
		if err := tracer.Process.Signal(syscall.SIGTERM); err != nil {
			return fmt.Errorf("strace ended before the fault: %w", errors.Join(err, <-exits))
		}
		<-exits //nolint:errcheck // The error reports the signal.
		return nil
	}, nil
}
