package auth

import (
	"context"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// HistoryReply answers a store.HistoryQuery.
type HistoryReply struct {
	History []string `json:"history"`
}

// RequestHistory sends query about database to the server at serverURL. A server that lacks the endpoint, or refuses the query, has no history.
func RequestHistory(ctx context.Context, client *http.Client, serverURL, database string, header http.Header, query store.HistoryQuery) ([]string, error) {
	var reply HistoryReply
	body, err := json.Marshal(query)
	if err == nil {
		err = callServer(ctx, client, http.MethodPost, serverURL, "/"+remote.EscapeSegment(database)+"/_channel_history", header, body, &reply)
	}
	switch remote.GetStatusCode(err) {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusRequestEntityTooLarge:
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("query the channel history of document %q at %s: %w", query.ID, remote.RedactURL(serverURL), err)
	}
	return reply.History, nil
}
