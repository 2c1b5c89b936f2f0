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
	"slices"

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
An export is no snapshot of a database that is being written; a backup is. It fails if the database is incomplete, or is rebuilt meanwhile.`,
		Example: "  coppice export orders | jq -r .status\n  coppice export orders orders.jsonl --history",
		Args:    validateDatabaseArguments(1, 2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		path := getArgument(arguments, 1)
		e := exporter{client: c, database: arguments[0], withHistory: withHistory, diagnostics: g.command.ErrOrStderr()}
		err := writeOutput(g.command, path, func(w io.Writer) error { return explainIncompleteResponse(ctx, c, e.exportDatabase(ctx, w)) })
		if err == nil {
			warnOfLostData(ctx, c, e.diagnostics)
		}
		if err == nil && path != "-" {
			err = g.printResult(g.command, map[string]int{"exported": e.lineCount}, func(w io.Writer) { fmt.Fprintf(w, "Exported %d lines.\n", e.lineCount) })
		}
		if err == nil && e.lostCount > 0 {
			return newExitError(exitCorruption, "the export has every document, but the content of %d attachments is missing or lost; they are stubs, which import stores as missing", e.lostCount)
		}
		return err
	})
	command.Flags().BoolVar(&withHistory, "history", false, "export every leaf with its revision history")
	return command
}

type exporter struct {
	client      *client.Client
	database    string
	output      *exportWriter
	lineCount   int
	withHistory bool
	// isSingleResponse tells that one response has supplied every line.
	isSingleResponse bool
	// diagnostics names the attachments that the server has lost. lostCount omits the retained ones.
	diagnostics io.Writer
	lostCount   int
}

// An idRow is a row of a listing, or an entry of a _bulk_get request.
type idRow struct {
	ID string `json:"id"`
}

func getRowIDs(rows []idRow) []string {
	ids := make([]string, len(rows))
	for index, row := range rows {
		ids[index] = row.ID
	}
	return ids
}

const exportPageLength = 1000

// exportDatabase fails if the database is rebuilt or restored between two of its requests, because the later ones may omit documents.
func (e *exporter) exportDatabase(ctx context.Context, output io.Writer) error {
	before, err := getDatabaseInfo(ctx, e.client, e.database)
	if err != nil {
		return err
	}
	e.output = &exportWriter{output: output}
	export := e.exportWinners
	if e.withHistory {
		export = e.exportLeaves
	}
	if err := export(ctx); err != nil {
		return err
	} else if err := e.output.flush(0); err != nil || e.isSingleResponse {
		return err
	}
	if e.withHistory {
		if err := e.exportRetentions(ctx, output); err != nil {
			return err
		}
	}
	after, err := getDatabaseInfo(ctx, e.client, e.database)
	if err == nil && after.IncarnationID != before.IncarnationID {
		return fmt.Errorf("%w: database %q was rebuilt or restored during the export, or another server has answered", errIncompleteResponse, e.database)
	}
	return err
}

func (e *exporter) writeLine(text []byte) error {
	e.lineCount++
	return e.output.add(text)
}

func (e *exporter) buildWinnersPath(includesData bool) string {
	return fmt.Sprintf("%s?include_docs=true&conflicts=true&attachments=%t", client.JoinPath(e.database, "_all_docs"), includesData)
}

// exportWinners reads one response, and continues in pages if that breaks.
func (e *exporter) exportWinners(ctx context.Context) error {
	var lastKey []byte
	if err := e.copyDocuments(ctx, http.MethodGet, e.buildWinnersPath(true), nil, "doc", refuseStubs(func(text []byte) error {
		lastKey = append(lastKey[:0], getLeafKey(text)...)
		return e.writeLine(text)
	})); !needsSmallerRequests(err) {
		e.isSingleResponse = true
		return err
	}
	lastID, err := decodeLeafID(lastKey)
	if err != nil {
		return err
	}
	for {
		var page struct {
			Rows []idRow `json:"rows"`
		}
		startKey, _ := json.Marshal(lastID) // It was decoded from JSON.
		path := fmt.Sprintf("%s?limit=%d&startkey=%s", client.JoinPath(e.database, "_all_docs"), exportPageLength, url.QueryEscape(string(startKey)))
		if err := e.client.DoJSON(ctx, http.MethodGet, path, nil, &page); err != nil {
			return fmt.Errorf("%w after %d lines: %w", errIncompleteResponse, e.lineCount, err)
		}
		ids := slices.DeleteFunc(getRowIDs(page.Rows), func(id string) bool { return id == lastID })
		if len(ids) == 0 {
			return nil
		} else if err := e.exportPage(ctx, ids, e.readWinners); err != nil {
			return err
		}
		lastID = ids[len(ids)-1]
	}
}

func (e *exporter) readWinners(ctx context.Context, ids []string, includesData bool, visit func([]byte) error) error {
	request, _ := json.Marshal(map[string]any{"keys": ids}) // They were decoded from JSON.
	return e.copyDocuments(ctx, http.MethodPost, e.buildWinnersPath(includesData), request, "doc", visit)
}

func (e *exporter) exportLeaves(ctx context.Context) error {
	for since := "0"; ; {
		var page struct {
			Results      []idRow `json:"results"`
			LastSequence string  `json:"last_seq"`
		}
		path := fmt.Sprintf("%s?limit=%d&since=%s", client.JoinPath(e.database, "_changes"), exportPageLength, url.QueryEscape(since))
		if err := e.client.DoJSON(ctx, http.MethodGet, path, nil, &page); err != nil {
			return err
		}
		if err := e.exportPage(ctx, getRowIDs(page.Results), e.readLeaves); err != nil || len(page.Results) < exportPageLength {
			return err
		}
		since = page.LastSequence
	}
}

func (e *exporter) readLeaves(ctx context.Context, ids []string, includesData bool, visit func([]byte) error) error {
	entries := make([]idRow, len(ids))
	for index, id := range ids {
		entries[index].ID = id
	}
	request, _ := json.Marshal(map[string]any{"docs": entries}) // They were decoded from JSON.
	path := fmt.Sprintf("%s?revs=true&routing=true&attachments=%t", client.JoinPath(e.database, "_bulk_get"), includesData)
	return e.copyDocuments(ctx, http.MethodPost, path, request, "ok", visit)
}

// copyDocuments streams a response and calls visit with each value of the member documentName.
// It fails on a row with an error other than not_found, which is a document dropped meanwhile.
func (e *exporter) copyDocuments(ctx context.Context, method, path string, request []byte, documentName string, visit func([]byte) error) error {
	response, err := e.client.Do(ctx, method, path, "application/json", bytes.NewReader(request))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// The server has checked for duplicate names; doing so again doubles the cost.
	decoder := jsontext.NewDecoder(bufio.NewReaderSize(response.Body, 256<<10), jsontext.AllowDuplicateNames(true))
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w after %d lines: %w", errIncompleteResponse, e.lineCount, err)
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind != '{' || length%2 == 0 {
			continue // not a member name
		}
		switch name := token.String(); {
		case name == documentName:
			value, err := decoder.ReadValue()
			if err != nil {
				return fmt.Errorf("%w after %d lines: %w", errIncompleteResponse, e.lineCount, err)
			}
			if value.Kind() == '{' {
				if err := visit(value); err != nil {
					return err
				}
			}
		case name == "error" && decoder.PeekKind() == '"':
			if kind, err := decoder.ReadToken(); err != nil || kind.String() != "not_found" {
				return errors.Join(fmt.Errorf("%w: the server could not read a document after %d lines: %s", errIncompleteResponse, e.lineCount, kind), err)
			}
		}
	}
}
