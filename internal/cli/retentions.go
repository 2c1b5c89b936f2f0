package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/dump"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// The offline edit of an on-demand node may refer to an attachment that its document has lost. So a move includes those that the server retains.

// exportRetentions writes one line for each retention. It reports and omits a file that the server cannot supply.
func (e *exporter) exportRetentions(ctx context.Context, output io.Writer) error {
	path := client.JoinPath(e.database, "_attachment")
	for afterKey := []byte(nil); ; {
		var page []store.Retention
		err := e.client.DoJSON(ctx, http.MethodGet, fmt.Sprintf("%s?retained_after=%x", path, afterKey), nil, &page)
		if code := remote.GetStatusCode(err); code == http.StatusBadRequest || code == http.StatusForbidden || code == http.StatusNotFound {
			return nil // The server's release lists none, or not for this credential.
		} else if err != nil || len(page) == 0 {
			return err
		}
		for _, listed := range page {
			retention := dump.Retention{Key: listed.Key, Seconds: listed.Seconds}
			if sha, id, hasContent := listed.DecodeContentKey(); listed.IsLost {
				fmt.Fprintf(e.diagnostics, "document %q: a removed attachment that the server retains was not exported: its file is lost\n", id)
				continue
			} else if hasContent {
				retention.Data, err = e.downloadContent(ctx, fmt.Sprintf("%s?id=%s&sha256=%x&length=%d", path, url.QueryEscape(id), sha, listed.Length))
				if remote.GetStatusCode(err) == http.StatusNotFound {
					fmt.Fprintf(e.diagnostics, "document %q: a removed attachment that the server retains was not exported: %v\n", id, err)
					continue
				} else if err != nil {
					return err
				}
			}
			line, _ := json.Marshal(map[string]dump.Retention{dump.RetentionMember: retention}) // cannot fail for bytes and integers
			if _, err := output.Write(append(line, '\n')); err != nil {
				return err
			}
		}
		afterKey = page[len(page)-1].Key
	}
}

func (e *exporter) downloadContent(ctx context.Context, path string) ([]byte, error) {
	response, err := e.client.Do(ctx, http.MethodGet, path, "", nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, remote.ReadStatusError(response)
	}
	return io.ReadAll(response.Body)
}

func (w *importWriter) writeRetention(ctx context.Context, record dump.Record) error {
	path := fmt.Sprintf("%s?key=%x&time=%d", client.JoinPath(w.database, "_retained"), record.Retention.Key, record.Retention.Seconds)
	return retryWhileBusy(ctx, func() error {
		response, err := w.client.Do(ctx, http.MethodPut, path, "application/octet-stream", bytes.NewReader(record.Retention.Data))
		if err != nil {
			return fmt.Errorf("line %d: store a retained attachment: %w", record.Line, err)
		}
		return response.Body.Close()
	})
}
