//go:build linux

// Command bench runs the benchmarks that docs/benchmarks.md describes.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/portmere/coppice/bench/api"
	"github.com/portmere/coppice/bench/cli"
	"github.com/portmere/coppice/bench/connected"
	"github.com/portmere/coppice/bench/connections"
	"github.com/portmere/coppice/bench/fleet"
	"github.com/portmere/coppice/bench/floor"
	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/bench/plot"
	"github.com/portmere/coppice/bench/storage"
	"github.com/portmere/coppice/bench/storm"
	"github.com/portmere/coppice/bench/wide"
)

func main() {
	root := harness.NewCommandGroup("bench", "",
		storm.Command, storm.TransferCommand, fleet.Command, connected.Command, connections.Command, api.Command, wide.Command, cli.Command, storage.Command, floor.Command, plot.Command)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.Run(ctx, os.Args[1:])
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}
