package harness

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/workload"
)

const (
	writeBatchSize = 500
	photoName      = "photo.jpg"
)

type writeResult struct {
	ID       string `json:"id"`
	Revision string `json:"rev"`
	Error    string `json:"error"`
	Reason   string `json:"reason"`
}

// sendBulkDocuments posts a _bulk_docs body and fails if any document was refused.
func (n *Node) sendBulkDocuments(ctx context.Context, crew int, body []byte) ([]writeResult, error) {
	var results []writeResult
	if err := n.Call(ctx, http.MethodPost, n.GetDatabasePath(crew)+"/_bulk_docs", body, &results); err != nil {
		return nil, err
	}
	for _, result := range results {
		if result.Error != "" {
			return nil, fmt.Errorf("write %s on %s: %s: %s", result.ID, n.Name, result.Error, result.Reason)
		}
	}
	return results, nil
}

// WriteReplicated writes the last revision of each edit with its path (new_edits=false). One write
// thus stands for the hundreds that a hot document takes, and revision ids are known in advance.
func (n *Node) WriteReplicated(ctx context.Context, crew *workload.Crew, edits []workload.Edit) error {
	for batch := range slices.Chunk(edits, writeBatchSize) {
		body := encodeReplicated(crew, batch)
		_, err := n.sendBulkDocuments(ctx, crew.Index, body)
		// A new hub refuses clients from its first contact with a peer until it has caught up.
		for remote.GetStatusCode(err) == http.StatusServiceUnavailable && Sleep(ctx, 200*time.Millisecond) == nil {
			_, err = n.sendBulkDocuments(ctx, crew.Index, body)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func encodeReplicated(crew *workload.Crew, edits []workload.Edit) []byte {
	body := append(make([]byte, 0, 2500*len(edits)), `{"new_edits":false,"docs":[`...)
	for index, edit := range edits {
		body = appendSeparator(body, index)
		body = fmt.Appendf(body, `{"_id":%q,"_rev":%q,"_revisions":{"start":%d,"ids":[`,
			edit.Document.ID, formatRevision(crew, edit), edit.Generation)
		for generation := edit.Generation; generation > 0; generation-- {
			body = append(appendSeparator(body, edit.Generation-generation), '"')
			body = append(crew.AppendRevisionHash(body, edit.Document, edit.Author, generation), '"')
		}
		body = appendMembers(append(body, "]}"...), crew, edit)
	}
	return append(body, "]}"...)
}

// WriteEdits makes every edit of each branch as an ordinary write on the preceding revision.
func (n *Node) WriteEdits(ctx context.Context, crew *workload.Crew, edits []workload.Edit) error {
	parents := map[string]string{}
	for depth := 1; ; depth++ {
		body, documentCount := []byte(`{"docs":[`), 0
		for _, edit := range edits {
			document := edit.Document
			if document.BaseGeneration+depth > edit.Generation {
				continue
			}
			if depth == 1 && !document.IsPhoto() {
				parents[document.ID] = formatRevision(crew, getBaseEdit(document))
			}
			edit.Generation = document.BaseGeneration + depth
			body = appendEdit(appendSeparator(body, documentCount), crew, edit, parents[document.ID])
			documentCount++
		}
		if documentCount == 0 {
			return nil
		}
		results, err := n.sendBulkDocuments(ctx, crew.Index, append(body, "]}"...))
		if err != nil {
			return err
		}
		for _, result := range results {
			parents[result.ID] = result.Revision
		}
	}
}

// appendEdit appends the JSON document that writes the edit's revision as a child of parent.
func appendEdit(dst []byte, crew *workload.Crew, edit workload.Edit, parent string) []byte {
	dst = fmt.Appendf(dst, `{"_id":%q`, edit.Document.ID)
	if parent != "" {
		dst = fmt.Appendf(dst, `,"_rev":%q`, parent)
	}
	return appendMembers(dst, crew, edit)
}

// appendMembers completes an open JSON object with the edit's photo, if any, and the members of its body.
func appendMembers(dst []byte, crew *workload.Crew, edit workload.Edit) []byte {
	if edit.Document.IsPhoto() {
		dst = append(dst, `,"_attachments":{"`+photoName+`":{"content_type":"image/jpeg","data":"`...)
		dst = append(base64.StdEncoding.AppendEncode(dst, crew.GeneratePhoto(edit.Document)), `"}}`...)
	}
	braceOffset := len(dst)
	dst = crew.AppendBody(dst, edit.Document, edit.Author, edit.Generation)
	dst[braceOffset] = ','
	return dst
}

func appendSeparator(dst []byte, elementIndex int) []byte {
	if elementIndex > 0 {
		return append(dst, ',')
	}
	return dst
}

func getBaseEdit(document *workload.Document) workload.Edit {
	return workload.Edit{Document: document, Branch: workload.Branch{Generation: document.BaseGeneration}}
}

// formatRevision returns the id that WriteReplicated gives to the edit's last revision.
func formatRevision(crew *workload.Crew, edit workload.Edit) string {
	text := append(strconv.AppendInt(nil, int64(edit.Generation), 10), '-')
	return string(crew.AppendRevisionHash(text, edit.Document, edit.Author, edit.Generation))
}
