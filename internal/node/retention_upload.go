package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// A running server serves its retained attachments on request. One whose directory may be deleted next must upload them.

// minRetentionUploadRate, in bytes per second, extends the timeout of an upload.
const minRetentionUploadRate = 2000

var errRetentionIncomplete = errors.New("the server has stored only a part of the attachment")

// ImportRetention is Handle.ImportRetention. Content implies on-demand nodes, unlike a former channel, which every hub records.
func (n *Node) ImportRetention(ctx context.Context, handle *store.Handle, retention store.Retention, content io.Reader) error {
	if err := handle.ImportRetention(ctx, retention, content); err != nil {
		return err
	}
	return n.noteImportedRetentions(handle.Database(), retention)
}

// ImportRetentionPart is ImportRetention for Handle.ImportRetentionPart.
func (n *Node) ImportRetentionPart(ctx context.Context, handle *store.Handle, retention store.Retention, length, offset int64, part io.Reader) (RetentionProgress, error) {
	sentBytes, err := handle.ImportRetentionPart(ctx, retention, length, offset, part)
	if err == nil && sentBytes == length {
		err = n.noteImportedRetentions(handle.Database(), retention)
	}
	return RetentionProgress{sentBytes}, err
}

// RetentionProgress is the response to a PUT /{db}/_retained with a length. The retention is stored once Offset is that length.
type RetentionProgress struct {
	Offset int64 `json:"offset"`
}

func (n *Node) noteImportedRetentions(database *store.Database, retentions ...store.Retention) error {
	if !slices.ContainsFunc(retentions, func(retention store.Retention) bool {
		_, _, hasContent := retention.DecodeContentKey()
		return hasContent
	}) {
		return nil
	}
	return noteOnDemandNodes(database, n.getLink(database.Name()))
}

// uploadRetentions returns nil once serverURL durably holds what the shard of l retains, except for what it refuses to the link's credential.
func (l *link) uploadRetentions(ctx context.Context, serverURL string) error {
	var refusedIDs []string
	if err := l.database.VisitRetentionPages(func(page []store.Retention) error {
		page = slices.DeleteFunc(page, func(retention store.Retention) bool {
			id := retention.DecodeDocumentID()
			return retention.IsLost || store.IsPendingRecordID(id) || !l.shard.Contains(id)
		})
		missing, err := l.matchRetentions(ctx, serverURL, page)
		if remote.GetStatusCode(err) == http.StatusForbidden { // The credential is no server's, such as a user's password.
			for _, retention := range page {
				refusedIDs = append(refusedIDs, retention.DecodeDocumentID())
			}
		} else if err != nil {
			return err
		}
		for _, retention := range missing {
			if err := l.uploadRetention(ctx, serverURL, retention); remote.GetStatusCode(err) == http.StatusForbidden {
				refusedIDs = append(refusedIDs, retention.DecodeDocumentID())
			} else if err != nil {
				return fmt.Errorf("document %q: %w", retention.DecodeDocumentID(), err)
			}
		}
		return nil
	}); err != nil {
		return fmt.Errorf("upload the removed attachments that this node retains: %w", err)
	}
	if len(refusedIDs) > 0 {
		l.node.logger.Error("the credential has no grant to upload some removed attachments that this node retains",
			"database", l.settings.Database, "count", len(refusedIDs), "first_document", refusedIDs[0])
	}
	return nil
}

// matchRetentions returns the retentions of page for which serverURL needs an upload.
func (l *link) matchRetentions(ctx context.Context, serverURL string, page []store.Retention) ([]store.Retention, error) {
	if len(page) == 0 {
		return nil, nil
	}
	body, _ := json.Marshal(RetentionPage{page}) // cannot fail for bytes and integers
	var reply RetentionPage
	if err := l.sendRetentionRequest(ctx, http.MethodPost, serverURL, nil, io.NewSectionReader(bytes.NewReader(body), 0, int64(len(body))), &reply); err != nil {
		return nil, err
	}
	// The server selects among the offered keys. It must not name other files.
	isMissing := map[string]bool{}
	for _, retention := range reply.Retentions {
		isMissing[string(retention.Key)] = true
	}
	return slices.DeleteFunc(page, func(retention store.Retention) bool { return !isMissing[string(retention.Key)] }), nil
}

// A RetentionPage is the body of POST /{db}/_retained, and of its response.
type RetentionPage struct {
	Retentions []store.Retention `json:"retentions"`
}

// uploadRetention skips an attachment that is absent or damaged here, because no repetition could send it.
func (l *link) uploadRetention(ctx context.Context, serverURL string, retention store.Retention) error {
	content, err := l.database.OpenRetainedContent(retention.DecodeSHA256())
	if err == nil {
		defer content.Close()
		_, err = io.Copy(io.Discard, io.NewSectionReader(content, 0, content.Size()))
	}
	if blob.IsLost(err) {
		return nil
	} else if err != nil {
		return err
	}
	length := content.Size()
	sendPart := func(offset, byteCount int64) (progress RetentionProgress, err error) {
		query := url.Values{"key": {hex.EncodeToString(retention.Key)}, "time": {fmt.Sprint(retention.Seconds)}, "length": {fmt.Sprint(length)}, "offset": {fmt.Sprint(offset)}}
		err = l.sendRetentionRequest(ctx, http.MethodPut, serverURL, query, io.NewSectionReader(content, offset, byteCount), &progress)
		return progress, err
	}
	// An empty part asks where to continue, and gets a refusal before any content is sent.
	for previousOffset, failure := int64(-1), errRetentionIncomplete; ; {
		progress, err := sendPart(0, 0)
		if err != nil || progress.Offset == length {
			return err
		} else if progress.Offset <= previousOffset || progress.Offset > length {
			return failure
		}
		previousOffset = progress.Offset
		if progress, err = sendPart(previousOffset, length-previousOffset); err == nil && progress.Offset == length {
			return nil
		}
		failure = cmp.Or(err, errRetentionIncomplete)
	}
}

// sendRetentionRequest decodes the response into reply.
func (l *link) sendRetentionRequest(ctx context.Context, method, serverURL string, query url.Values, body *io.SectionReader, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, retentionPageTimeout+time.Duration(body.Size()/minRetentionUploadRate)*time.Second)
	defer cancel()
	response, err := l.sendDatabaseContent(ctx, method, serverURL, "_retained", query, body)
	if err != nil {
		return err
	}
	return remote.DecodeReply(response, maxRetentionPageBytes, reply)
}
