// Package cli implements the coppice command. docs/cli.md is its manual.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/version"
)

// Command groups, in the order of the help text.
const (
	groupRun       = "run"
	groupDocuments = "documents"
	groupOperate   = "operate"
	groupSecurity  = "security"
)

const cleanupTimeout = 2 * time.Second

// Main runs the process's command line and returns its exit code. The first SIGINT
// or SIGTERM cancels the command; the second ends the process. A failed write to standard output fails the command.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	g := &globalOptions{}
	root, output := newRootCommand(g), &errorRecordingWriter{output: os.Stdout}
	root.SetOut(output)
	command, err := root.ExecuteContextC(ctx)
	writeError := output.getFirstError()
	if err = cmp.Or(err, writeError); err == nil {
		return exitSuccess
	}
	fmt.Fprintf(os.Stderr, "coppice: %s\n", describeError(err))
	if g.command == nil && writeError == nil {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return getExitCode(err)
}

// exitAfterCleanup ends an interrupted command that cannot observe its context, such as one
// that is reading standard input.
func exitAfterCleanup() {
	time.Sleep(cleanupTimeout)
	os.Exit(exitInterrupted)
}

func newRootCommand(g *globalOptions) *cobra.Command {
	root := &cobra.Command{
		Use:   "coppice",
		Short: "A multi-master JSON document store for devices and sites that work offline",
		Example: `  coppice demo
  coppice serve --data ./hub
  coppice put orders order-1 '{"status":"open"}' --data ./hub`,
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := command.ValidateRequiredFlags(); err != nil {
				return err
			}
			if err := command.ValidateFlagGroups(); err != nil {
				return err
			}
			g.command = command
			// A misspelt setting could leave a node without TLS. Beside any other command it may belong to the caller's script.
			unknownNames, err := config.CheckEnvironment(os.Environ())
			if err != nil && command.Name() == "serve" {
				return err
			}
			if len(unknownNames) > 0 {
				command.PrintErrf("coppice: warning: unknown environment variables have no effect: %s\n", strings.Join(unknownNames, ", "))
			}
			if command.GroupID != groupRun { // those stop nodes, which may take longer
				context.AfterFunc(command.Context(), exitAfterCleanup)
			}
			return nil
		},
	}
	root.PersistentFlags().BoolVar(&g.json, "json", false, "print the result as JSON")
	root.AddGroup(
		&cobra.Group{ID: groupRun, Title: "Run nodes:"},
		&cobra.Group{ID: groupDocuments, Title: "Work with documents:"},
		&cobra.Group{ID: groupOperate, Title: "Operate a node:"},
		&cobra.Group{ID: groupSecurity, Title: "Secure a fleet:"},
	)
	root.AddCommand(
		newServeCommand(g),
		newSyncCommand(g),
		newClusterCommand(g),
		newDemoCommand(g),
		newCreateCommand(g),
		newGetCommand(g),
		newPutCommand(g),
		newDeleteCommand(g),
		newFindCommand(g), newCountCommand(g),
		newIndexCommand(g),
		newTreeCommand(g), newDiffCommand(g), newHistoryCommand(g), newRevertCommand(g), newPolicyCommand(g),

		newConflictsCommand(g),
		newResolveCommand(g),
		newDiscardCommand(g),
		newQuarantineCommand(g),
		newImportCommand(g),
		newExportCommand(g),
		newStatusCommand(g),
		newDevicesCommand(g),
		newBackupCommand(g),
		newRestoreCommand(g),
		newCompactCommand(g),
		newAttachmentsCommand(g),
		newObjectsCommand(g),
		newCheckCommand(g),
		newRepairCommand(g),
		newAcknowledgeDamageCommand(g),
		newOverrideRecoveryCommand(g),
		newFleetCommand(g),
		newShardCommand(g),
		newGatewayCommand(g),
		newCredentialCommand(g),
		newKeyCommand(g),
		newGroupCommand(g),
		newUserCommand(g),
		newProviderCommand(g),
		newVersionCommand(g),
	)
	for _, command := range root.Commands() {
		if command.HasSubCommands() {
			// Without a RunE, Cobra answers an unknown subcommand with the help text and exit code 0.
			command.Args = cobra.NoArgs
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
		}
	}
	refuseRepeatedOperands(root)
	return root
}
