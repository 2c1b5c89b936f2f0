package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/query"
	"github.com/portmere/coppice/internal/selector"
)

// parseSelectorArgument returns an error that names the argument.
func parseSelectorArgument(name string, text []byte) (jsontext.Value, error) {
	parsed, err := selector.Parse(text)
	if err != nil {
		return nil, newExitError(exitUsage, "%s: %w", name, err)
	}
	return parsed.Text(), nil
}

func newFindCommand(g *globalOptions) *cobra.Command {
	var sort, fields []string
	var isDescending, explains bool
	var limit uint32
	var indexName string
	command := g.newClientCommand(&cobra.Command{
		Use:     "find DATABASE SELECTOR",
		GroupID: groupDocuments,
		Short:   "Print the documents that match a selector, one per line",
		Long:    `Print the winners that match a Mango selector as JSON Lines. "-" reads the selector from standard input.`,
		Example: `  coppice find orders '{"status":"open"}' --sort due --fields _id,due --limit 50
  coppice find orders '{"status":"open"}' --sort due --explain`,
		Args: validateDatabaseArguments(2, 2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		text, err := readBodyArgument(g.command, arguments[1])
		if err != nil {
			return err
		}
		request := map[string]any{"limit": limit, "fields": config.TrimItems(fields), "use_index": indexName}
		if request["selector"], err = parseSelectorArgument("SELECTOR", text); err != nil {
			return err
		}
		if isDescending && len(sort) == 0 {
			return newExitError(exitUsage, "--descending needs --sort")
		}
		request["sort"], request["allow_fallback"] = listSortFields(sort, isDescending), indexName == ""
		if limit == 0 {
			request["limit"] = uint32(math.MaxUint32)
		}
		if !explains {
			return c.Find(ctx, arguments[0], request, g.command.OutOrStdout())
		}
		var plan jsontext.Value
		if err := c.DoJSON(ctx, http.MethodPost, client.JoinPath(arguments[0], "_explain"), request, &plan); err != nil {
			return err
		}
		return g.printJSON(plan)
	})
	flags := command.Flags()
	flags.StringSliceVar(&sort, "sort", nil, "`fields` to sort by, which an index must have")
	flags.BoolVar(&isDescending, "descending", false, "reverse the order of --sort")
	flags.StringSliceVar(&fields, "fields", nil, "print only these `fields`")
	flags.Uint32Var(&limit, "limit", 0, "highest `number` of documents (default: all)")
	flags.StringVar(&indexName, "index", "", "use the index with this `name`; a partial index is used only then")
	flags.BoolVar(&explains, "explain", false, "print the index that the query would use instead")
	return command
}

func newCountCommand(g *globalOptions) *cobra.Command {
	var groupBy []string
	var indexName string
	command := g.newClientCommand(&cobra.Command{
		Use:     "count DATABASE SELECTOR",
		GroupID: groupDocuments,
		Short:   "Count the documents that match a selector, in groups",
		Example: `  coppice count orders '{"status":"open"}' --by crew`,
		Args:    validateDatabaseArguments(2, 2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		text, err := readBodyArgument(g.command, arguments[1])
		if err != nil {
			return err
		}
		groupBy = config.TrimItems(groupBy)
		request := map[string]any{"group_by": groupBy, "use_index": indexName}
		if request["selector"], err = parseSelectorArgument("SELECTOR", text); err != nil {
			return err
		}
		var counts query.Counts
		if err := c.DoJSON(ctx, http.MethodPost, client.JoinPath(arguments[0], "_count"), request, &counts); err != nil {
			return err
		}
		return g.printResult(g.command, counts, func(w io.Writer) { printCounts(w, groupBy, counts) })
	})
	command.Flags().StringSliceVar(&groupBy, "by", nil, "`fields` to group by")
	command.Flags().StringVar(&indexName, "index", "", "count only the documents in the index with this `name`")
	return command
}

func printCounts(w io.Writer, groupBy []string, counts query.Counts) {
	if len(groupBy) == 0 {
		fmt.Fprintln(w, counts.Total)
		return
	}
	rows := [][]any{{"COUNT", strings.Join(groupBy, ", ")}}
	for _, row := range counts.Rows {
		values := make([]string, len(row.Key))
		for column, value := range row.Key {
			values[column] = string(value)
		}
		rows = append(rows, []any{row.Count, strings.Join(values, ", ")})
	}
	printTable(w, rows)
}

func listSortFields(names []string, isDescending bool) (fields []map[string]string) {
	direction := "asc"
	if isDescending {
		direction = "desc"
	}
	for _, name := range config.TrimItems(names) {
		fields = append(fields, map[string]string{name: direction})
	}
	return fields
}

func newIndexCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "index", Short: "Create, list and delete the indexes of queries", GroupID: groupDocuments}
	command.AddCommand(newIndexCreateCommand(g), newIndexListCommand(g), newIndexDeleteCommand(g))
	return addClientFlags(command)
}

func newIndexCreateCommand(g *globalOptions) *cobra.Command {
	var filter string
	var channels []string
	command := &cobra.Command{
		Use: "create DATABASE NAME FIELD...", Short: "Define an index in the design document _design/NAME",
		Long: "Define an index, which each node with its design document builds in the background.",
		Example: `  coppice index create orders by-due status due
  coppice index create orders open-by-due due --filter '{"status":"open"}' --channels crew-1,crew-2`,
		Args: validateDatabaseArguments(3, math.MaxInt),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			name := arguments[1]
			if name == "" || strings.Contains(name, "/") {
				return newExitError(exitUsage, "NAME %q is empty or has a slash", name)
			}
			definition := map[string]any{"fields": config.TrimItems(strings.Split(strings.Join(arguments[2:], ","), ","))}
			if definition["partial_filter_selector"], err = parseSelectorArgument("--filter", []byte(filter)); err != nil {
				return err
			}
			request := map[string]any{"index": definition, "ddoc": name, "name": name}
			if command.Flags().Changed("channels") {
				request["channels"] = config.TrimItems(channels)
			}
			if err := g.callServer(command.Context(), http.MethodPost, client.JoinPath(arguments[0], "_index"), request, nil); err != nil {
				return err
			}
			return g.printConfirmation(command, name, "Defined the index %s.")
		},
	}
	command.Flags().StringVar(&filter, "filter", "{}", "index only the documents that match this `selector`")
	command.Flags().StringSliceVar(&channels, "channels", nil, "`channels` whose depots and tablets also get the index (default: only nodes that hold everything)")
	return command
}

func newIndexListCommand(g *globalOptions) *cobra.Command {
	type indexRow struct {
		DesignID   string         `json:"ddoc"`
		Name       string         `json:"name"`
		Definition jsontext.Value `json:"def"`
	}
	return &cobra.Command{
		Use: "list DATABASE", Short: "List the indexes of a database", Args: validateDatabaseArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var response struct {
				Indexes []indexRow `json:"indexes"`
			}
			if err := g.callServer(command.Context(), http.MethodGet, client.JoinPath(arguments[0], "_index")+"?skip=1", nil, &response); err != nil {
				return err
			}
			return g.printResult(command, response, func(output io.Writer) {
				rows := [][]any{{"NAME", "DESIGN DOCUMENT", "DEFINITION"}}
				for _, row := range response.Indexes {
					rows = append(rows, []any{row.Name, row.DesignID, row.Definition})
				}
				printTable(output, rows)
			})
		},
	}
}

func newIndexDeleteCommand(g *globalOptions) *cobra.Command {
	var design string
	command := &cobra.Command{
		Use: "delete DATABASE NAME", Short: "Delete an index on every node", Args: validateDatabaseArguments(2, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if design == "" {
				design = arguments[1]
			}
			if err := g.callServer(command.Context(), http.MethodDelete, client.JoinPath(arguments[0], "_index", design, "json", arguments[1]), nil, nil); err != nil {
				return fmt.Errorf("delete index %q of design document %q: %w", arguments[1], design, err)
			}
			return g.printConfirmation(command, arguments[1], "Deleted the index %s.")
		},
	}
	command.Flags().StringVar(&design, "design", "", "`id` of the design document (default: _design/NAME)")
	return command
}
