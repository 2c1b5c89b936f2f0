package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/privatefile"
)

// quoteIfNeeded keeps control characters in stored text from reaching the terminal.
func quoteIfNeeded(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// printTable aligns rows in columns.
func printTable(w io.Writer, rows [][]any) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = quoteIfNeeded(fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	table.Flush()
}

func formatTime(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return t.UTC().Format(time.RFC3339)
}

func formatBytes(count int64) string {
	value, units := float64(count), []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for value >= 1024 && len(units) > 1 {
		value, units = value/1024, units[1:]
	}
	return strings.TrimSuffix(fmt.Sprintf("%.1f", value), ".0") + " " + units[0]
}

// getArgument returns arguments[index], or "-" if it is absent.
func getArgument(arguments []string, index int) string {
	if index < len(arguments) {
		return arguments[index]
	}
	return "-"
}

// openInput opens path, or standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, &exitError{exitUsage, err}
	}
	return file, nil
}

// writeOutput streams write to standard output for "-". Any other path must not exist, and
// appears with mode 0600 only once it is complete and on disk.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "-" {
		return write(command.OutOrStdout())
	}
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return newExitError(exitUsage, "output file %s already exists or cannot be examined", path)
	}
	return privatefile.WriteStream(path, write)
}
