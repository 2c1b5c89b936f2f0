package harness

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"

	"github.com/portmere/coppice/internal/cluster"
)

// RunFunc runs a command whose flags have been parsed.
type RunFunc = func(context.Context) error

// Command is a subcommand of the benchmark program.
type Command struct {
	Name, Description string
	// Declare adds the command's flags.
	Declare func(*flag.FlagSet) RunFunc
	// HasArguments allows arguments after the flags.
	HasArguments bool
}

// Run parses arguments and runs c.
func (c Command) Run(ctx context.Context, arguments []string) error {
	flags := flag.NewFlagSet(c.Name, flag.ContinueOnError)
	run := c.Declare(flags)
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if flags.NArg() > 0 && !c.HasArguments {
		return fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	return run(ctx)
}

// NewCommandGroup returns a command whose first argument selects one of commands.
func NewCommandGroup(name, description string, commands ...Command) Command {
	return Command{Name: name, Description: description, HasArguments: true, Declare: func(flags *flag.FlagSet) RunFunc {
		var usage strings.Builder
		usage.WriteString("expected one of these commands; each describes its flags with -h:")
		for _, command := range commands {
			fmt.Fprintf(&usage, "\n  %-15s %s", command.Name, command.Description)
		}
		flags.Usage = func() { fmt.Fprintln(flags.Output(), &usage) }
		return func(ctx context.Context) error {
			for _, command := range commands {
				if flags.Arg(0) == command.Name {
					return command.Run(ctx, flags.Args()[1:])
				}
			}
			return errors.New(usage.String())
		}
	}}
}

// Workspace is the executable under test and a temporary directory.
type Workspace struct{ Binary, Directory string }

// Declare adds the flags of w. The result prepares w, calls run and removes the directory.
func (w *Workspace) Declare(flags *flag.FlagSet, run RunFunc) RunFunc {
	flags.StringVar(&w.Binary, "binary", "", "coppice executable (default: built from this module)")
	parent := flags.String("directory", os.TempDir(), "parent of the temporary data directory")
	return func(ctx context.Context) (err error) {
		if w.Directory, err = os.MkdirTemp(*parent, "coppice-"+flags.Name()+"-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(w.Directory)) }()
		if w.Binary == "" {
			if w.Binary, err = cluster.BuildBinary(ctx, w.Directory); err != nil {
				return err
			}
		}
		return run(ctx)
	}
}
