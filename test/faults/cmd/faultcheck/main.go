// Command faultcheck runs the load and the checker of test/faults against a fleet on several machines.
// The operator starts the nodes and injects the faults; see docs/testing.md.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/test/faults"
	"github.com/portmere/coppice/test/faults/history"
)

const targetFile = "target.json"

func main() {
	root := &cobra.Command{Use: "faultcheck", SilenceUsage: true}
	root.AddCommand(newPrepareCommand(), newRecordCommand(), newCheckCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare DIRECTORY HOST:PORT...",
		Short: "Write a directory for each of " + strings.Join(faults.NodeNames, ", "),
		Args:  cobra.ExactArgs(1 + len(faults.NodeNames)),
	}
	binary := command.Flags().String("coppice", "coppice", "the coppice executable")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory, err := filepath.Abs(arguments[0])
		if err != nil {
			return err
		}
		runCLI := func(input string, arguments ...string) error {
			process := exec.CommandContext(command.Context(), *binary, arguments...)
			process.Stdin, process.Stderr = strings.NewReader(input), os.Stderr
			return process.Run()
		}
		target, configs, err := faults.GenerateFleet(runCLI, directory, rand.Text(), arguments[1:])
		if err != nil {
			return err
		}
		for _, settings := range configs {
			err = errors.Join(err, settings.WriteFile(filepath.Join(directory, settings.Name, "coppice.toml")))
		}
		encoded, marshalError := json.Marshal(target)
		return errors.Join(err, marshalError, os.WriteFile(filepath.Join(directory, targetFile), encoded, 0o600))
	}
	return command
}

func newRecordCommand() *cobra.Command {
	command := &cobra.Command{Use: "record DIRECTORY RECORD", Short: "Run the load on a fresh fleet, wait for convergence and write the record", Args: cobra.ExactArgs(2)}
	seed := command.Flags().Uint64("seed", 1, "seed of the load")
	duration := command.Flags().Duration("duration", time.Minute, "time under load; all faults must end within it")
	thinkTime := command.Flags().Duration("think-time", 20*time.Millisecond, "mean interval between the steps of one client")
	timeout := command.Flags().Duration("timeout", 3*time.Minute, "limit of the wait for readiness, and of the wait for convergence")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		encoded, err := os.ReadFile(filepath.Join(arguments[0], targetFile))
		if err != nil {
			return err
		}
		var target faults.Target
		if err := json.Unmarshal(encoded, &target); err != nil {
			return err
		}
		load, err := faults.NewLoad(&target)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		if err := errors.Join(load.WaitUntilReady(ctx), load.RevokeStolenDevice(ctx)); err != nil {
			return err
		}
		command.Printf("load started at Unix time %d\n", time.Now().Unix())
		load.Start(command.Context(), *seed, *thinkTime)
		time.Sleep(*duration)
		load.Stop()
		stopTime := time.Now()
		ctx, cancel = context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		err = load.WaitForConvergence(ctx)
		command.Printf("final reads ended %.1f s after the load\n", time.Since(stopTime).Seconds())
		return errors.Join(err, load.GetRecord().WriteFile(arguments[1]))
	}
	return command
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check RECORD", Short: "Check a record; the exit code is 1 if a promise was broken", Args: cobra.ExactArgs(1)}
	lostDisk := command.Flags().String("lost-disk", "",
		"`NODE,START,END`: NODE lost its disk between these Unix times, and restarted empty while it could reach its servers")
	documentID := command.Flags().String("trace", "", "also print the faults and every operation on this `document`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		record, err := history.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		if *lostDisk != "" {
			if err := addDiskLoss(record, *lostDisk); err != nil {
				return err
			}
		}
		if *documentID != "" {
			printTrace(command.OutOrStdout(), record, *documentID)
		}
		report := history.Check(record)
		fmt.Fprint(command.OutOrStdout(), report)
		if len(report.Violations) > 0 {
			return fmt.Errorf("%d violations", len(report.Violations))
		}
		return nil
	}
	return command
}

func addDiskLoss(record *history.Record, text string) error {
	fields := strings.Split(text, ",")
	if len(fields) != 3 {
		return fmt.Errorf("--lost-disk is %q, expected NODE,START,END", text)
	}
	var times [2]history.Time
	for index, field := range fields[1:] {
		seconds, err := strconv.ParseFloat(field, 64)
		if err != nil {
			return fmt.Errorf("--lost-disk: %w", err)
		}
		times[index] = history.Time(time.UnixMilli(int64(seconds * 1000)).Sub(record.StartTime))
	}
	record.DiskLosses = append(record.DiskLosses, history.DiskLoss{Node: fields[0], Start: times[0], End: times[1], MustCatchUp: true})
	return nil
}

func printTrace(output io.Writer, record *history.Record, documentID string) {
	fmt.Fprintln(output, "start:", record.StartTime)
	for _, fault := range record.Faults {
		fmt.Fprintln(output, fault.Time, fault.Description)
	}
	for _, operation := range record.Operations {
		if operation.Document != documentID && operation.Kind != history.KindSync {
			continue
		}
		fmt.Fprintf(output, "%v %v %s %s %s %d %s", operation.Start, operation.End, operation.Node, operation.Credential, operation.Kind, operation.Status, operation.Error)
		for _, edit := range operation.Edits {
			fmt.Fprintf(output, " parent=%.10s deleted=%t %v", edit.Parent, edit.Deleted, edit.ListChannels())
		}
		for _, leaf := range record.ListLeaves(&operation) {
			fmt.Fprintf(output, " %.10s", leaf.Revision)
			if leaf.Body != "" && !leaf.Deleted {
				fmt.Fprint(output, leaf.ListChannels())
			}
		}
		fmt.Fprintf(output, " %.10s\n", operation.Revision)
	}
}
