package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
)

func newExportCommand(g *globalOptions) *cobra.Command {
	var withHistory bool
	command := g.newClientCommand(&cobra.Command{
		Use:     "export DATABASE [FILE]",
		GroupID: groupDocuments,
		Short:   "Print documents as JSON Lines",
		Long: `Write the winner of each live document as one line, in id order, with attachments inline.
With --history, write every leaf, conflicts and tombstones included, with its revision ids and routing.
An export is no snapshot of a database that is being written; a backup is.`,
		Example: "  coppice export orders | jq -r .status\n  coppice export orders orders.jsonl --history",
		Args:    validateDatabaseArguments(1, 2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		path := getArgument(arguments, 1)
		e := exporter{client: c, database: arguments[0], diagnostics: g.command.ErrOrStderr()}
		err := writeOutput(g.command, path, func(w io.Writer) error {
			e.output = &exportWriter{output: w}
			export := e.exportWinners
			if withHistory {
				export = e.exportLeaves
			}
			if err := export(ctx); err != nil {
				return err
			}
			if err := e.output.flush(0); err != nil || !withHistory {
				return err
			}
			return e.exportRetentions(ctx, w)
		})
		if err != nil || path == "-" {
			return err
		}
		return g.printResult(g.command, map[string]int{"exported": e.lineCount}, func(w io.Writer) { fmt.Fprintf(w, "Exported %d lines.\n", e.lineCount) })
	})
	command.Flags().BoolVar(&withHistory, "history", false, "export every leaf with its revision history")
	return command
}

type exporter struct {
	client    *client.Client
	database  string
	output    *exportWriter
	lineCount int
	// diagnostics names the retained attachments that the server has lost.
	diagnostics io.Writer
}

func (e *exporter) exportWinners(ctx context.Context) error {
	path := client.JoinPath(e.database, "_all_docs") + "?include_docs=true&conflicts=true&attachments=true"
	return e.copyDocuments(ctx, http.MethodGet, path, nil, "doc")
}

func (e *exporter) exportLeaves(ctx context.Context) error {
	const pageLength = 1000
	for since := "0"; ; {
		var page struct {
			Results []struct {
				ID string `json:"id"`
			} `json:"results"`
			LastSequence string `json:"last_seq"`
		}
		path := fmt.Sprintf("%s?limit=%d&since=%s", client.JoinPath(e.database, "_changes"), pageLength, url.QueryEscape(since))
		if err := e.client.DoJSON(ctx, http.MethodGet, path, nil, &page); err != nil {
			return err
		}
		request, err := json.Marshal(map[string]any{"docs": page.Results})
		if err == nil {
			err = e.copyDocuments(ctx, http.MethodPost, client.JoinPath(e.database, "_bulk_get")+"?revs=true&routing=true&attachments=true", request, "ok")
		}
		if err != nil || len(page.Results) < pageLength {
			return err
		}
		since = page.LastSequence
	}
}

// copyDocuments streams a response and writes each value of the member documentName as a line.
// It fails on a row with an error other than not_found, which is a document dropped meanwhile.
func (e *exporter) copyDocuments(ctx context.Context, method, path string, request []byte, documentName string) error {
	response, err := e.client.Do(ctx, method, path, "application/json", bytes.NewReader(request))
	if err != nil {
		return explainIncompleteResponse(ctx, e.client, err)
	}
	defer response.Body.Close()
	// The server has checked for duplicate names; doing so again doubles the cost.
	decoder := jsontext.NewDecoder(bufio.NewReaderSize(response.Body, 256<<10), jsontext.AllowDuplicateNames(true))
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return explainIncompleteResponse(ctx, e.client, fmt.Errorf("%w after %d lines: %w", errIncompleteResponse, e.lineCount, err))
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind != '{' || length%2 == 0 {
			continue // not a member name
		}
		switch name := token.String(); {
		case name == documentName:
			value, err := decoder.ReadValue()
			if err != nil {
				return explainIncompleteResponse(ctx, e.client, fmt.Errorf("%w after %d lines: %w", errIncompleteResponse, e.lineCount, err))
			}
			if value.Kind() == '{' {
				e.lineCount++
				if err := e.output.add(value); err != nil {
					return err
				}
			}
		case name == "error" && decoder.PeekKind() == '"':
			if kind, err := decoder.ReadToken(); err != nil || kind.String() != "not_found" {
				return explainIncompleteResponse(ctx, e.client,
					errors.Join(fmt.Errorf("%w: the server could not read a document after %d lines: %s", errIncompleteResponse, e.lineCount, kind), err))
			}
		}
	}
}
