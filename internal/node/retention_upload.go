package node

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// minRetentionUploadRate, in bytes per second, extends the timeout of an upload.
const minRetentionUploadRate = 2000

// uploadRetentions gives serverURL the retained attachments that it lacks. A running node serves them on request instead,
// but nothing can ask a stopped one, whose directory may be deleted after its last sync.
func (m *attachmentManager) uploadRetentions(ctx context.Context, serverURL string) error {
	l := m.link
	return l.database.VisitRetentionPages(func(page []store.Retention) error {
		for _, retention := range page {
			sha, id, hasContent := retention.DecodeContentKey()
			if !hasContent || retention.IsLost || l.findMember(id) != l {
				continue
			}
			if err := m.uploadRetentionIfAbsent(ctx, serverURL, retention, id, sha); remote.GetStatusCode(err) == http.StatusForbidden {
				l.node.logger.Error("the server refuses a removed attachment that only this node may have", "database", l.settings.Database, "document", id, "error", err)
			} else if err != nil {
				return fmt.Errorf("document %q: %w", id, err)
			}
		}
		return nil
	})
}

func (m *attachmentManager) uploadRetentionIfAbsent(ctx context.Context, serverURL string, retention store.Retention, id string, sha [32]byte) error {
	l, length := m.link, fmt.Sprint(retention.Length)
	ctx, cancel := context.WithTimeout(ctx, retentionPageTimeout+time.Duration(retention.Length/minRetentionUploadRate)*time.Second)
	defer cancel()
	response, err := l.sendAttachmentRequest(ctx, serverURL, url.Values{"id": {id}, "sha256": {hex.EncodeToString(sha[:])}, "length": {length}, "offset": {length}, "forward": {"false"}})
	if err != nil {
		return err
	} else if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
		return nil
	}
	content, err := l.database.OpenRetainedContent(sha)
	if err != nil {
		return err
	}
	defer content.Close()
	query := url.Values{"key": {hex.EncodeToString(retention.Key)}, "time": {fmt.Sprint(retention.Seconds)}}
	if response, err = l.sendDatabaseContent(ctx, http.MethodPut, serverURL, "_retained", query, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated {
		return remote.ReadStatusError(response)
	}
	return nil
}
