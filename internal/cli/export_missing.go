package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// A server aborts a response at an attachment that is missing or lost. The export then requests the remaining documents of that page singly.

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

// mayBeLostContent reports whether err is one that an attachment without content causes.
func mayBeLostContent(err error) bool {
	return isIncompleteResponse(err) || isLostContent(err)
}

// isLostContent is false for a transient failure, such as an unreachable bucket or upstream.
func isLostContent(err error) bool {
	response, ok := errors.AsType[*remote.StatusError](err)
	return ok && (response.Kind == "corruption" || response.Kind == "not_downloaded" && strings.Contains(response.Reason, store.ErrAbsentInFleet.Error()))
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
	if err := readLeaves(ctx, ids, true, writeLeaf); !mayBeLostContent(err) || len(ids) == 0 {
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
		cause := readLeaves(ctx, singleID, true, writeOnce)
		if cause == nil {
			continue
		} else if !mayBeLostContent(cause) {
			return cause
		}
		var leaves [][]byte
		if err := readLeaves(ctx, singleID, false, func(text []byte) error {
			leaves = append(leaves, bytes.Clone(text))
			return nil
		}); err != nil {
			return err
		}
		previousCount := e.lostCount
		for _, text := range leaves {
			if err := e.reportLostAttachments(ctx, singleID[0], text); err != nil {
				return err
			}
		}
		if e.lostCount == previousCount {
			return cause
		}
		for _, text := range leaves {
			if err := writeOnce(text); err != nil {
				return err
			}
		}
	}
	return nil
}

// reportLostAttachments requests each attachment of text, a leaf of id, and names and counts those without content.
func (e *exporter) reportLostAttachments(ctx context.Context, id string, text []byte) error {
	var leaf struct {
		Revision    string              `json:"_rev"`
		Attachments map[string]struct{} `json:"_attachments"`
	}
	if err := json.Unmarshal(text, &leaf, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(leaf.Attachments)) {
		path := client.JoinPath(e.database, id, name) + "?rev=" + url.QueryEscape(leaf.Revision)
		err := e.client.DoJSON(ctx, http.MethodGet, path, nil, nil)
		if err != nil && remote.GetStatusCode(err) == 0 { // The read that first finds damage is aborted, and the next has a status.
			err = e.client.DoJSON(ctx, http.MethodGet, path, nil, nil)
		}
		if isLostContent(err) {
			e.lostCount++
			fmt.Fprintf(e.diagnostics, "document %q, revision %s: attachment %q: %v\n", id, leaf.Revision, name, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
