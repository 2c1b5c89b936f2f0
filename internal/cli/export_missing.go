package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/remote"
)

// A server aborts a response at an attachment that is missing or lost, or lists it as a stub. The export then requests the remaining documents of that page singly.

// A leafReader calls visit with each exported leaf of ids. Without includesData, the attachments are stubs.
type leafReader func(ctx context.Context, ids []string, includesData bool, visit func(text []byte) error) error

// getLeafKey returns the start of text up to the end of its _rev, which the server renders right after _id.
func getLeafKey(text []byte) []byte {
	_, rest, _ := bytes.Cut(text, []byte(`","_rev":"`))
	for index := len(text) - len(rest); index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '"':
			return text[:index+1]
		}
	}
	return text
}

// decodeLeafID returns the _id in a result of getLeafKey, or "" for a nil key.
func decodeLeafID(key []byte) (string, error) {
	var leaf struct {
		ID string `json:"_id"`
	}
	if key != nil && json.Unmarshal(append(slices.Clip(key), '}'), &leaf) != nil {
		return "", fmt.Errorf("%w: a document does not start with _id and _rev", errIncompleteResponse)
	}
	return leaf.ID, nil
}

var errUnexpectedStub = errors.New("the server has listed an attachment without its data")

// refuseStubs returns a visit that fails at a leaf with a stub, and otherwise calls visit.
func refuseStubs(visit func(text []byte) error) func(text []byte) error {
	return func(text []byte) error {
		var leaf struct {
			Attachments map[string]struct {
				IsStub bool `json:"stub"`
			} `json:"_attachments"`
		}
		if bytes.Contains(text, []byte(`"stub":true`)) {
			if err := json.Unmarshal(text, &leaf, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)); err != nil {
				return err
			}
		}
		for _, attachment := range leaf.Attachments {
			if attachment.IsStub {
				return errUnexpectedStub
			}
		}
		return visit(text)
	}
}

// mayBeLostContent reports whether err is one that an attachment without content causes.
func mayBeLostContent(err error) bool {
	return isIncompleteResponse(err) || isLostContent(err) || errors.Is(err, errUnexpectedStub)
}

// needsSmallerRequests is also true if the server lacks memory, as a sharded hub does for one large row of each shard.
func needsSmallerRequests(err error) bool { return mayBeLostContent(err) || isMemoryExhausted(err) }

// isLostContent is false for a transient failure, such as an unreachable bucket or upstream.
func isLostContent(err error) bool {
	response, ok := errors.AsType[*remote.StatusError](err)
	return ok && (response.Kind == "corruption" || response.Code == remote.CodeContentMissing)
}

// exportPage writes each leaf of ids once.
func (e *exporter) exportPage(ctx context.Context, ids []string, readLeaves leafReader) error {
	isWritten := make(map[string]bool)
	var lastKey []byte
	writeLeaf := func(text []byte) error {
		lastKey = append(lastKey[:0], getLeafKey(text)...)
		isWritten[string(lastKey)] = true
		return e.writeLine(text)
	}
	writeOnce := func(text []byte) error {
		if isWritten[string(getLeafKey(text))] {
			return nil
		}
		return writeLeaf(text)
	}
	if err := readLeaves(ctx, ids, true, refuseStubs(writeLeaf)); !needsSmallerRequests(err) || len(ids) == 0 {
		return err
	}
	lastID, err := decodeLeafID(lastKey)
	if err != nil {
		return err
	}
	nextIndex := slices.Index(ids, lastID) + 1
	if e.withHistory { // The last document may have further leaves.
		nextIndex = max(0, nextIndex-1)
	}
	for singleID := range slices.Chunk(ids[nextIndex:], 1) {
		cause := readLeaves(ctx, singleID, true, refuseStubs(writeOnce))
		if cause == nil {
			continue
		} else if !mayBeLostContent(cause) {
			return cause
		}
		if err := e.exportIncompleteDocument(ctx, singleID, readLeaves, writeOnce); err != nil {
			return err
		}
	}
	return nil
}

// exportIncompleteDocument writes the leaves of the only member of ids with each attachment that the server can supply.
func (e *exporter) exportIncompleteDocument(ctx context.Context, ids []string, readLeaves leafReader, write func(text []byte) error) error {
	// Only the stubs of a history have the SHA-256.
	stubsByLeaf := make(map[string][]document.AttachmentInput)
	if err := e.readLeaves(ctx, ids, false, func(text []byte) error {
		parsed, err := document.ParseValue(bytes.Clone(text))
		stubsByLeaf[string(getLeafKey(text))] = parsed.Attachments
		return err
	}); err != nil {
		return err
	}
	return readLeaves(ctx, ids, false, func(text []byte) error {
		parsed, err := document.ParseValue(text)
		if err != nil {
			return err
		} else if len(parsed.Attachments) == 0 {
			return write(text)
		}
		stubs, isListed := stubsByLeaf[string(getLeafKey(text))]
		if !isListed {
			return fmt.Errorf("%w: document %q has changed during its export", errIncompleteResponse, parsed.ID)
		}
		attachments := make(map[string]any, len(stubs))
		for _, stub := range stubs {
			if attachments[stub.Name], err = e.exportAttachment(ctx, &parsed, &stub); err != nil {
				return err
			}
		}
		if text, err = replaceAttachments(text, attachments); err != nil {
			return err
		}
		return write(text)
	})
}

// exportAttachment returns the member of _attachments for stub of leaf. It names and counts one without content.
func (e *exporter) exportAttachment(ctx context.Context, leaf *document.Parsed, stub *document.AttachmentInput) (map[string]any, error) {
	path := client.JoinPath(e.database, leaf.ID, stub.Name) + "?rev=" + url.QueryEscape(leaf.Revision.String())
	download := func() ([]byte, error) {
		response, err := e.client.Do(ctx, http.MethodGet, path, "", nil)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		return io.ReadAll(response.Body)
	}
	data, err := download()
	if err != nil && remote.GetStatusCode(err) == 0 { // The read that first finds damage is aborted, and the next has a status.
		data, err = download()
	}
	member := map[string]any{"content_type": stub.ContentType, "revpos": stub.RevisionPosition, "digest": stub.Digest}
	if !isLostContent(err) {
		member["data"] = data
		return member, err
	}
	e.lostCount++
	fmt.Fprintf(e.diagnostics, "document %q, revision %s: attachment %q: %v\n", leaf.ID, leaf.Revision, stub.Name, err)
	maps.Copy(member, map[string]any{"length": stub.Length, "stub": true, "content_sha256": stub.ContentSHA256, "content_lost": true})
	return member, nil
}

// replaceAttachments returns text, a leaf with _attachments, with the encoding of attachments as that member.
func replaceAttachments(text []byte, attachments map[string]any) ([]byte, error) {
	decoder := jsontext.NewDecoder(bytes.NewReader(text), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	_, err := decoder.ReadToken()
	for err == nil {
		var name jsontext.Token
		if name, err = decoder.ReadToken(); err != nil {
			break
		}
		isFound, start := name.String() == "_attachments", decoder.InputOffset()
		if err = decoder.SkipValue(); err == nil && isFound {
			encoded, err := json.Marshal(attachments, json.Deterministic(true))
			return slices.Concat(text[:start], []byte(":"), encoded, text[decoder.InputOffset():]), err
		}
	}
	return nil, err
}
