package faults

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/faults/history"
)

const requestTimeout = 10 * time.Second

// recorder collects a history.Record. It is safe for concurrent use.
type recorder struct {
	mutex       sync.Mutex
	record      history.Record
	leafIndexes map[[sha256.Size]byte]int32 // by the hash of the leaf's JSON
}

func (r *recorder) getTime() history.Time { return history.Time(time.Since(r.record.StartTime)) }

func (r *recorder) update(change func(*history.Record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.record)
}

func (r *recorder) addOperation(operation history.Operation) {
	r.update(func(record *history.Record) { record.Operations = append(record.Operations, operation) })
}

func (r *recorder) listLeaves(operation *history.Operation) (leaves []history.Leaf) {
	r.update(func(record *history.Record) { leaves = record.ListLeaves(operation) })
	return leaves
}

// internLeaf returns the index of the leaf that encoded identifies, calling parse only for a new one.
func (r *recorder) internLeaf(encoded []byte, parse func() history.Leaf) int32 {
	hash := sha256.Sum256(encoded)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index, found := r.leafIndexes[hash]
	if !found {
		index = int32(len(r.record.Leaves))
		r.record.Leaves, r.leafIndexes[hash] = append(r.record.Leaves, parse()), index
	}
	return index
}

func (r *recorder) internRevision(revision string) int32 {
	return r.internLeaf([]byte(revision), func() history.Leaf { return history.Leaf{Revision: revision} })
}

type wireAttachment struct {
	ContentType string `json:"content_type,omitempty"`
	Digest      string `json:"digest,omitempty"`
	Data        []byte `json:"data,omitempty"`
	Stub        bool   `json:"stub,omitzero"`
}

type wireDocument struct {
	ID          string                    `json:"_id,omitempty"`
	Revision    string                    `json:"_rev,omitempty"`
	Deleted     bool                      `json:"_deleted,omitzero"`
	Attachments map[string]wireAttachment `json:"_attachments,omitempty"`
	Revisions   struct {
		Start int      `json:"start"`
		IDs   []string `json:"ids"`
	} `json:"_revisions,omitzero"`
	Conflicts        []string       `json:"_conflicts,omitempty"`
	DeletedConflicts []string       `json:"_deleted_conflicts,omitempty"`
	Body             jsontext.Value `json:",embed"`
}

func computeSHA256(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:])
}

// parseLeaf turns an invalid reply into a leaf that the checker rejects.
func parseLeaf(encoded []byte, hasAttachmentData bool) history.Leaf {
	var document wireDocument
	if err := json.Unmarshal(encoded, &document); err != nil {
		return history.Leaf{Revision: fmt.Sprintf("invalid leaf (%v)", err)}
	}
	leaf := history.Leaf{Revision: document.Revision, Content: history.Content{Deleted: document.Deleted, Body: "{}"}}
	if document.Body != nil {
		leaf.Body = string(document.Body)
	}
	for index := 1; index < len(document.Revisions.IDs); index++ {
		leaf.Ancestors = append(leaf.Ancestors, fmt.Sprintf("%d-%s", document.Revisions.Start-index, document.Revisions.IDs[index]))
	}
	for _, name := range slices.Sorted(maps.Keys(document.Attachments)) {
		attachment := history.Attachment{Name: name, Digest: document.Attachments[name].Digest}
		if hasAttachmentData {
			attachment.SHA256 = computeSHA256(document.Attachments[name].Data)
		}
		leaf.Attachments = append(leaf.Attachments, attachment)
	}
	return leaf
}

// caller sends requests to one node under one credential, and records them.
type caller struct {
	recorder   *recorder
	client     *client.Client
	node       *TargetNode
	credential string
	// quorumHubs, if not nil, makes each single edit ask for w=2, and names the fleet's two hubs.
	quorumHubs []string
	// regionHubs has the administrators of all hubs in the region of a sharded hub.
	regionHubs []*caller
}

// send returns the operation without recording it. Success is status 200, whichever 2xx the node sent.
func (c *caller) send(ctx context.Context, kind history.Kind, id, method, path string, request, response any) history.Operation {
	timeout := requestTimeout
	if kind == history.KindSync {
		timeout = recoveryTimeout // A sync under load takes 10 s with the race detector.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	operation := history.Operation{Kind: kind, Node: c.node.Name, Credential: c.credential, Document: id, Start: c.recorder.getTime()}
	needsQuorum := c.quorumHubs != nil && kind == history.KindWrite
	if needsQuorum {
		path += "?w=2"
	}
	status, err := c.client.ExchangeJSON(ctx, method, path, request, response)
	operation.End, operation.Status = c.recorder.getTime(), http.StatusOK
	if needsQuorum && err == nil && status == http.StatusCreated {
		operation.ConfirmedHubs = c.quorumHubs
	}
	if err != nil {
		operation.Status = remote.GetStatusCode(err)
		if operation.Status != http.StatusNotFound && operation.Status != http.StatusConflict {
			operation.Error = err.Error()
		}
	}
	return operation
}

// readLeaves returns no leaf and no error if the node lacks the document.
func (c *caller) readLeaves(ctx context.Context, id string, withAttachmentData bool) ([]history.Leaf, error) {
	var rows []struct {
		Document jsontext.Value `json:"ok"`
	}
	path := fmt.Sprintf("%s?open_revs=all&revs=true&attachments=%t", client.JoinPath(database, id), withAttachmentData)
	operation := c.send(ctx, history.KindRead, id, http.MethodGet, path, nil, &rows)
	if operation.IsSuccessful() {
		for _, row := range rows {
			operation.Leaves = append(operation.Leaves, c.recorder.internLeaf(row.Document, func() history.Leaf { return parseLeaf(row.Document, withAttachmentData) }))
		}
	}
	c.recorder.addOperation(operation)
	if operation.Error != "" {
		return nil, errors.New(operation.Error)
	}
	return c.recorder.listLeaves(&operation), nil
}

func (c *caller) readWinner(ctx context.Context, id string) {
	var winner wireDocument
	operation := c.send(ctx, history.KindReadWinner, id, http.MethodGet, client.JoinPath(database, id)+"?conflicts=true&deleted_conflicts=true", nil, &winner)
	if operation.IsSuccessful() {
		for _, revision := range slices.Concat([]string{winner.Revision}, winner.Conflicts, winner.DeletedConflicts) {
			operation.Leaves = append(operation.Leaves, c.recorder.internRevision(revision))
		}
	}
	c.recorder.addOperation(operation)
}

// readCurrentChannels returns nil if the node lacks the document or does not answer.
func (c *caller) readCurrentChannels(ctx context.Context, id string) []string {
	var tree struct {
		Channels []string `json:"channels"`
	}
	operation := c.send(ctx, history.KindReadChannels, id, http.MethodGet, client.JoinPath(database, "_tree", id), nil, &tree)
	operation.Channels = tree.Channels
	c.recorder.addOperation(operation)
	return tree.Channels
}

// writeEdits sends one edit, or resolves a conflict if there are several. uploads has the data of new attachments by name.
// It returns the new revision, or "" unless the write was acknowledged.
func (c *caller) writeEdits(ctx context.Context, id string, edits []history.Edit, uploads map[string][]byte) string {
	return c.sendEdits(ctx, id, edits, uploads, false)
}

// sendEdits is writeEdits. With keepsAll, the request has no stubs, and the server must collect the leaves' attachments.
func (c *caller) sendEdits(ctx context.Context, id string, edits []history.Edit, uploads map[string][]byte, keepsAll bool) string {
	document := wireDocument{Revision: edits[0].Parent, Deleted: edits[0].Deleted, Body: jsontext.Value(edits[0].Body), Attachments: map[string]wireAttachment{}}
	for _, attachment := range edits[0].Attachments {
		if data := uploads[attachment.Name]; data != nil || !keepsAll {
			document.Attachments[attachment.Name] = wireAttachment{ContentType: history.AttachmentContentType, Data: data, Stub: data == nil}
		}
	}
	var result client.WriteResult
	var operation history.Operation
	if len(edits) == 1 {
		operation = c.send(ctx, history.KindWrite, id, http.MethodPut, client.JoinPath(database, id), document, &result)
	} else {
		var parents []string
		for _, edit := range edits {
			parents = append(parents, edit.Parent)
		}
		request := map[string]any{"leaves": parents, "doc": document, "discard_attachments": !keepsAll}
		operation = c.send(ctx, history.KindResolve, id, http.MethodPost, client.JoinPath(database, "_resolve", id), request, &result)
	}
	operation.Edits = edits
	if operation.IsSuccessful() {
		operation.Revision = result.Revision
	}
	c.recorder.addOperation(operation)
	return operation.Revision
}

// readFeed records the rows after *since and advances it.
func (c *caller) readFeed(ctx context.Context, since *string) error {
	var page struct {
		Rows []struct {
			ID      string `json:"id"`
			Removed bool   `json:"removed"`
			Changes []struct {
				Revision string `json:"rev"`
			} `json:"changes"`
		} `json:"results"`
		LastSequence string `json:"last_seq"`
	}
	path := client.JoinPath(database, "_changes") + "?style=all_docs&removals=true&since=" + url.QueryEscape(*since)
	request := c.send(ctx, history.KindFeedRow, "", http.MethodGet, path, nil, &page)
	if !request.IsSuccessful() {
		c.recorder.addOperation(request)
		return fmt.Errorf("read the feed of %s: status %d: %s", c.node.Name, request.Status, request.Error)
	}
	for _, row := range page.Rows {
		if strings.HasPrefix(row.ID, probePrefix) {
			continue
		}
		operation := request
		operation.Document = row.ID
		if row.Removed {
			operation.Status = http.StatusNotFound
		}
		for _, change := range row.Changes {
			operation.Leaves = append(operation.Leaves, c.recorder.internRevision(change.Revision))
		}
		c.recorder.addOperation(operation)
	}
	*since = page.LastSequence
	return nil
}

func (c *caller) runSync(ctx context.Context) error {
	var operation history.Operation
	if c.regionHubs != nil {
		operation = c.syncRegion(ctx)
	} else {
		operation = c.send(ctx, history.KindSync, "", http.MethodPost, client.JoinPath(database, "_sync"), nil, nil)
	}
	c.recorder.addOperation(operation)
	if !operation.IsSuccessful() {
		return fmt.Errorf("sync %s: status %d: %s", c.node.Name, operation.Status, operation.Error)
	}
	return nil
}

// recordAlarms records the node's alarm and corruption counters if they are not zero.
func (c *caller) recordAlarms(ctx context.Context) {
	var status struct {
		Alarms      int `json:"alarms"`
		Corruptions int `json:"corruptions"`
	}
	if operation := c.send(ctx, history.KindAlarm, "", http.MethodGet, "/_status", nil, &status); status.Alarms+status.Corruptions > 0 {
		operation.Error = fmt.Sprintf("%+v", status)
		c.recorder.addOperation(operation)
	}
}
