package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/selector"
)

// replicationBody is the body of POST /_replicate.
type replicationBody struct {
	Source           replicationEndpoint `json:"source"`
	Target           replicationEndpoint `json:"target"`
	Continuous       bool                `json:"continuous"`
	CreateTarget     bool                `json:"create_target"`
	Cancel           bool                `json:"cancel"`
	ReplicationID    string              `json:"replication_id"`
	LocalID          string              `json:"_local_id"`
	Channels         []string            `json:"channels"`
	DocumentIDs      []string            `json:"doc_ids"`
	Selector         jsontext.Value      `json:"selector"`
	Filter           string              `json:"filter"`
	WinningRevsOnly  bool                `json:"winning_revs_only"`
	SinceSequence    any                 `json:"since_seq"`
	Proxy            string              `json:"proxy"`
	SourceProxy      string              `json:"source_proxy"`
	TargetProxy      string              `json:"target_proxy"`
	UseCheckpoints   *bool               `json:"use_checkpoints"`
	TargetParameters map[string]any      `json:"create_target_params"`
	// Ignored holds the remaining members. None of them changes what CouchDB's replicator copies.
	Ignored map[string]jsontext.Value `json:",embed"`
}

// listWarnings names the ignored members, so that a misspelt filter does not go unnoticed.
func (b *replicationBody) listWarnings() (warnings []string) {
	for _, name := range slices.Sorted(maps.Keys(b.Ignored)) {
		warnings = append(warnings, fmt.Sprintf("`%.100s` has no effect in Coppice", name))
	}
	return warnings
}

// replicationEndpoint is a database name, a URL, or {"url","headers","auth":{"basic"}}.
type replicationEndpoint adhoc.Endpoint

func (r *replicationEndpoint) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '{' {
		return json.UnmarshalDecode(decoder, &r.URL)
	}
	var object struct {
		URL     string            `json:"url"`
		Headers map[string]string `json:"headers"`
		Auth    struct {
			Basic *struct {
				Username string `json:"username"`
				Password string `json:"password"`
			} `json:"basic"`
		} `json:"auth"`
	}
	if err := json.UnmarshalDecode(decoder, &object); err != nil {
		return err
	}
	r.URL, r.Headers = object.URL, http.Header{}
	for name, value := range object.Headers {
		r.Headers.Set(name, value)
	}
	if basic := object.Auth.Basic; basic != nil {
		r.Headers.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(basic.Username+":"+basic.Password)))
	}
	return nil
}

func (b *replicationBody) convertToRequest() (adhoc.Request, error) {
	request := adhoc.Request{
		Source: adhoc.Endpoint(b.Source), Target: adhoc.Endpoint(b.Target), Continuous: b.Continuous, CreateTarget: b.CreateTarget,
		Channels: b.Channels, DocumentIDs: b.DocumentIDs,
	}
	switch {
	case b.Source.URL == "" || b.Target.URL == "":
		return request, newBadRequestError("`source` and `target` are required.")
	case b.Filter != "":
		return request, newUnimplementedError("JavaScript filters (use channels, selector or doc_ids)")
	case b.WinningRevsOnly, b.SinceSequence != nil && fmt.Sprint(b.SinceSequence) != "0":
		return request, newUnimplementedError("The options winning_revs_only and since_seq")
	case b.UseCheckpoints != nil && !*b.UseCheckpoints:
		return request, newUnimplementedError("Replications without checkpoints (use_checkpoints)")
	case b.Proxy != "" || b.SourceProxy != "" || b.TargetProxy != "":
		return request, newUnimplementedError("Per-replication proxies (set HTTPS_PROXY for the server)")
	}
	for name, value := range b.TargetParameters {
		// Sharding and placement change nothing in a local database. They are not forwarded to a remote one, where they could.
		parameter, isLocal := fmt.Sprintf("%.100s=%.100s", name, fmt.Sprint(value)), !strings.Contains(b.Target.URL, "://")
		if isDefault := parameter == "partitioned=false" || isLocal && name != "partitioned"; b.CreateTarget && !isDefault {
			return request, newUnimplementedError("Values of create_target_params such as " + parameter)
		}
	}
	if isPresent(b.Selector) {
		if _, err := selector.Parse(b.Selector); err != nil {
			return request, err
		}
		request.Selector = b.Selector
	}
	return request, nil
}

func (h *syncHandler) postReplication() error {
	var body replicationBody
	if err := h.decodeJSON(&body); err != nil {
		return err
	}
	if id := cmp.Or(body.ReplicationID, body.LocalID); body.Cancel && id != "" {
		id, _, _ = strings.Cut(id, "+") // CouchDB's ids end in "+continuous"
		return h.cancelReplication(id)
	}
	request, err := body.convertToRequest()
	if err != nil {
		return err
	}
	if body.Cancel {
		return h.cancelReplication(request.ID())
	}
	result, err := h.runReplication(request)
	if err != nil {
		return classifySyncError(err)
	}
	result.Warnings = append(body.listWarnings(), result.Warnings...)
	if request.Continuous {
		return h.sendJSON(http.StatusAccepted, struct {
			OK       bool     `json:"ok"`
			ID       string   `json:"_local_id"`
			Warnings []string `json:"warnings,omitempty"`
		}{true, result.ID, result.Warnings})
	}
	return h.sendJSON(http.StatusOK, struct {
		OK      bool           `json:"ok"`
		Result  tasks.Result   `json:",embed"`
		History []tasks.Result `json:"history"` // where CouchDB reports the counts
	}{true, result, []tasks.Result{result}})
}

// runReplication waits for the result of request while the client is connected. The replication ends
// with the caller's access, but not with the connection: its result is then logged.
func (h *syncHandler) runReplication(request adhoc.Request) (tasks.Result, error) {
	requestContext, replications := h.request.Context(), h.server.node.Replications()
	if request.Continuous {
		return replications.Run(requestContext, request)
	}
	ctx, cancel := context.WithoutCancel(requestContext), func() {}
	if h.needsBinding() {
		ctx, cancel = h.bindToAccess(ctx)
	}
	type outcome struct {
		result tasks.Result
		err    error
	}
	outcomes, logger := make(chan outcome), h.server.options.Logger
	go func() {
		defer cancel()
		result, err := replications.Run(ctx, request)
		select {
		case outcomes <- outcome{result, err}:
		case <-requestContext.Done():
			level := slog.LevelInfo
			if err != nil || result.WriteFailures > 0 {
				level = slog.LevelWarn
			}
			logger.Log(ctx, level, "replication ended after its request", "replication_id", request.ID(),
				"docs_written", result.DocumentsWritten, "doc_write_failures", result.WriteFailures, "error", err)
		}
	}()
	select {
	case finished := <-outcomes:
		return finished.result, finished.err
	case <-requestContext.Done():
		return tasks.Result{}, context.Cause(requestContext)
	}
}

func (h *syncHandler) cancelReplication(id string) error {
	if err := h.server.node.Replications().Cancel(id); err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, map[string]any{"ok": true, "_local_id": id})
}
