package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/dump"
)

func newDiscardCommand(g *globalOptions) *cobra.Command {
	return g.newClientCommand(&cobra.Command{
		Use:     "discard DATABASE ID FILE",
		GroupID: groupDocuments,
		Short:   "Export a document that the upstream refuses, and discard its local edits",
		Long: `Write every leaf of the document, with its attachments, to the new file FILE. Once that is on disk,
replace the document with the upstream's state. "coppice status" lists the refused documents,
and "coppice import" reads the file.`,
		Example: "  coppice discard orders order-1 order-1.json",
		Args:    validateDatabaseArguments(3, 3),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		id, outputPath, path := arguments[1], arguments[2], client.JoinPath(arguments[0], "_refused", arguments[1])
		if id == "" || outputPath == "-" {
			return newExitError(exitUsage, "ID must not be empty, and FILE must be a file: standard output cannot confirm that the export is stored")
		}
		var digest string
		if err := writeOutput(g.command, outputPath, func(file io.Writer) (err error) {
			digest, err = downloadExport(ctx, c, path, file)
			return err
		}); err != nil {
			return err
		}
		if err := c.DoJSON(ctx, http.MethodDelete, path+"?digest="+url.QueryEscape(digest), nil, nil); err != nil {
			return fmt.Errorf("the export is in %s, but the discard failed: %w", outputPath, err)
		}
		return g.printResult(g.command, map[string]any{"ok": true, "id": id, "file": outputPath}, func(w io.Writer) {
			fmt.Fprintf(w, "Exported %s to %s, and discarded its local edits.\n", quoteIfNeeded(id), outputPath)
		})
	})
}

var exportEndPattern = regexp.MustCompile(`\],"digest":"([0-9a-f]+)"}\n$`)

// downloadExport copies the export at path to file, and returns the digest with which it ends.
func downloadExport(ctx context.Context, c *client.Client, path string, file io.Writer) (digest string, err error) {
	response, err := c.Do(ctx, http.MethodGet, path, "", nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var tail tailWriter
	var limiter lineLimiter
	byteCount, err := io.Copy(io.MultiWriter(file, &tail, &limiter), response.Body)
	if err != nil {
		return "", fmt.Errorf("read the export after %d bytes: %w", byteCount, err)
	}
	match := exportEndPattern.FindSubmatch(tail)
	if match == nil {
		return "", fmt.Errorf("the export of %d bytes does not end with a digest", byteCount)
	}
	if limiter.isExceeded {
		return "", newExitError(exitUsage, "nothing was discarded: a leaf takes over %d bytes, which import cannot read; save and remove attachments first", dump.MaxDocumentBytes)
	}
	return string(match[1]), nil
}

// A tailWriter keeps the last bytes that were written.
type tailWriter []byte

func (w *tailWriter) Write(data []byte) (int, error) {
	const tailBytes = 64
	joined := append(*w, data[max(0, len(data)-tailBytes):]...)
	*w = joined[max(0, len(joined)-tailBytes):]
	return len(data), nil
}

// A lineLimiter notes whether a line, which in an export is a leaf, exceeds dump.MaxDocumentBytes.
type lineLimiter struct {
	lineBytes  int64
	isExceeded bool
}

func (l *lineLimiter) Write(data []byte) (int, error) {
	for line := range bytes.Lines(data) {
		l.lineBytes += int64(len(line))
		if l.isExceeded = l.isExceeded || l.lineBytes > dump.MaxDocumentBytes; line[len(line)-1] == '\n' {
			l.lineBytes = 0
		}
	}
	return len(data), nil
}
