package cli

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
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

// printConfirmation prints {"ok":true,"name":name} with --json, and otherwise the sentence.
func (g *globalOptions) printConfirmation(command *cobra.Command, name, sentenceFormat string) error {
	return g.printResult(command, map[string]any{"ok": true, "name": name}, func(output io.Writer) {
		fmt.Fprintf(output, sentenceFormat+"\n", name)
	})
}

// printRows prints a listing as JSON with --json, and otherwise as aligned columns.
func printRows[T any](g *globalOptions, command *cobra.Command, path, member string, header []any, listCells func(T) []any) error {
	var response map[string][]T
	if err := g.callServer(command.Context(), http.MethodGet, path, nil, &response); err != nil {
		return err
	}
	return g.printResult(command, response, func(output io.Writer) {
		rows := [][]any{header}
		for _, row := range response[member] {
			rows = append(rows, listCells(row))
		}
		printTable(output, rows)
	})
}
