package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/remote"
)

// maxInlineBytes is the size above which a document is sent as multipart, whose attachments the server does not buffer.
const maxInlineBytes = 8 << 20

// writeMultipart writes one entry that has an id.
func (b *importBatch) writeMultipart(ctx context.Context, entry *importEntry, newEdits bool) error {
	parsed, err := document.ParseValue(entry.Text)
	if err != nil {
		return err
	}
	head, err := encodeMultipartHead(&parsed)
	if err != nil {
		return err
	}
	contents := [][]byte{head}
	for _, attachment := range parsed.Attachments {
		if !attachment.Stub {
			contents = append(contents, attachment.Data)
		}
	}
	source, sink := io.Pipe()
	defer source.Close()
	parts := multipart.NewWriter(sink)
	go func() { sink.CloseWithError(writeParts(parts, contents)) }()
	path := fmt.Sprintf("%s?new_edits=%t", client.JoinPath(b.database, entry.ID), newEdits)
	response, err := b.client.Do(ctx, http.MethodPut, path, "multipart/related; boundary="+parts.Boundary(), source)
	if failure, isResponse := errors.AsType[*remote.StatusError](err); isResponse && slices.Contains(documentRefusalCodes, failure.StatusCode) {
		entry.refusal = client.WriteResult{Error: failure.Kind, Reason: failure.Reason}
		return nil
	} else if err != nil {
		return err
	}
	return response.Body.Close()
}

// documentRefusalCodes are the statuses that _bulk_docs reports as the row of one document.
var documentRefusalCodes = []int{http.StatusForbidden, http.StatusConflict, http.StatusPreconditionFailed, http.StatusRequestEntityTooLarge}

func writeParts(parts *multipart.Writer, contents [][]byte) error {
	for _, content := range contents {
		part, err := parts.CreatePart(nil)
		if err == nil {
			_, err = part.Write(content)
		}
		if err != nil {
			return err
		}
	}
	return parts.Close()
}

// encodeMultipartHead returns the JSON of parsed, in which the content of each attachment follows.
func encodeMultipartHead(parsed *document.Parsed) ([]byte, error) {
	type attachmentHead struct {
		ContentType      string `json:"content_type,omitzero"`
		Digest           string `json:"digest,omitzero"`
		Encoding         string `json:"encoding,omitzero"`
		Length           int64  `json:"length"`
		RevisionPosition uint64 `json:"revpos,omitzero"`
		Stub             bool   `json:"stub,omitzero"`
		Follows          bool   `json:"follows,omitzero"`
		ContentSHA256    any    `json:"content_sha256,omitzero"`
		ContentLost      any    `json:"content_lost,omitzero"`
	}
	// The parts must have the order of the members.
	attachments := []byte{'{'}
	for index, a := range parsed.Attachments {
		head := attachmentHead{a.ContentType, a.Digest, a.Encoding, a.Length, a.RevisionPosition, a.Stub, !a.Stub, a.ContentSHA256, a.ContentLost}
		if !a.Stub && a.Encoding == "" {
			head.Length = int64(len(a.Data))
		}
		encoded, err := json.Marshal(head)
		if err != nil {
			return nil, err
		}
		if index > 0 {
			attachments = append(attachments, ',')
		}
		attachments = append(append(document.AppendString(attachments, a.Name), ':'), encoded...)
	}
	members := map[string]any{"_attachments": jsontext.Value(append(attachments, '}')), "_deleted": parsed.Deleted}
	if !parsed.Revision.IsZero() {
		members["_rev"] = parsed.Revision
	}
	if parsed.Path != nil {
		var hashes []string
		for _, revision := range parsed.Path {
			_, hash, _ := strings.Cut(revision.String(), "-")
			hashes = append(hashes, hash)
		}
		members["_revisions"] = map[string]any{"start": parsed.Revision.Generation(), "ids": hashes, "routing": parsed.Routing}
	}
	head, err := json.Marshal(members)
	if err != nil || bytes.Equal(parsed.Body, []byte("{}")) {
		return head, err
	}
	return append(append(head[:len(head)-1], ','), parsed.Body[1:]...), nil
}
