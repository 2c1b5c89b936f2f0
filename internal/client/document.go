package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/remote"
)

// Leaf is one leaf revision of a document.
type Leaf struct {
	Revision string         `json:"_rev"`
	Deleted  bool           `json:"_deleted,omitzero"`
	ID       string         `json:"_id"`
	Body     jsontext.Value `json:",embed"` // the other members, as an object; nil if there are none
}

// WriteResult is one row of a write's response.
type WriteResult struct {
	ID       string `json:"id"`
	Revision string `json:"rev,omitempty"`
	Error    string `json:"error,omitempty"`
	Reason   string `json:"reason,omitempty"`
}

// CreateDatabase creates the database unless it exists.
func (c *Client) CreateDatabase(ctx context.Context, database string) error {
	err := c.DoJSON(ctx, http.MethodPut, JoinPath(database), nil, nil)
	if remote.GetStatusCode(err) == http.StatusPreconditionFailed {
		return nil
	}
	return err
}

// PutDocument writes body as a child of parent, which is "" for a new document,
// and returns the new revision.
func (c *Client) PutDocument(ctx context.Context, database, id, parent string, body any) (string, error) {
	return c.writeDocument(ctx, http.MethodPut, database, id, parent, body)
}

// DeleteDocument extends parent with a tombstone and returns its revision.
func (c *Client) DeleteDocument(ctx context.Context, database, id, parent string) (string, error) {
	return c.writeDocument(ctx, http.MethodDelete, database, id, parent, nil)
}

func (c *Client) writeDocument(ctx context.Context, method, database, id, parent string, body any) (string, error) {
	path := JoinPath(database, id)
	if parent != "" {
		path += "?rev=" + url.QueryEscape(parent)
	}
	var result WriteResult
	err := c.DoJSON(ctx, method, path, body, &result)
	return result.Revision, err
}

// GetWinner returns the winning revision. A missing or deleted document has status 404.
func (c *Client) GetWinner(ctx context.Context, database, id string) (Leaf, error) {
	var winner Leaf
	err := c.DoJSON(ctx, http.MethodGet, JoinPath(database, id), nil, &winner)
	return winner, err
}

// GetLeaves returns every leaf, tombstones included, sorted by revision text.
// A document that the node does not hold has status 404.
func (c *Client) GetLeaves(ctx context.Context, database, id string) ([]Leaf, error) {
	var rows []struct {
		Leaf Leaf `json:"ok"`
	}
	if err := c.DoJSON(ctx, http.MethodGet, JoinPath(database, id)+"?open_revs=all", nil, &rows); err != nil {
		return nil, err
	}
	leaves := make([]Leaf, len(rows))
	for index, row := range rows {
		leaves[index] = row.Leaf
	}
	slices.SortFunc(leaves, func(a, b Leaf) int { return strings.Compare(a.Revision, b.Revision) })
	return leaves, nil
}

// Sync runs one sync over the database's link. Both directions are durable on return.
func (c *Client) Sync(ctx context.Context, database string) error {
	return c.DoJSON(ctx, http.MethodPost, JoinPath(database, "_sync"), nil, nil)
}

// SetOnline allows or ends the node's outgoing sync sessions.
func (c *Client) SetOnline(ctx context.Context, online bool) error {
	return c.DoJSON(ctx, http.MethodPut, "/_online", online, nil)
}
