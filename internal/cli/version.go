package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/version"
)

func newVersionCommand(g *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  coppice version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			result := map[string]string{"version": version.Get(), "go": runtime.Version(), "platform": platform}
			return g.printResult(command, result, func(w io.Writer) {
				fmt.Fprintf(w, "coppice %s %s %s\n", version.Get(), runtime.Version(), platform)
			})
		},
	}
}
