package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/remote"
)

// TrackedDocument edits one document on any nodes and records the leaves of its
// unpruned edit graph, which every holder must converge on. It shares no logic with
// the store, and is not safe for concurrent use.
type TrackedDocument struct {
	Database, ID string
	Channels     []string

	leaves    map[string]jsontext.Value // body by revision; nil for a tombstone
	editCount int
}

// Extend makes editCount consecutive edits on n, starting from parent ("" to create
// the document), and returns the last revision.
func (d *TrackedDocument) Extend(ctx context.Context, n *Node, parent string, editCount int) (string, error) {
	for range editCount {
		d.editCount++
		body, err := json.Marshal(struct {
			Channels []string `json:"channels"`
			EditedOn string   `json:"edited_on"`
			Edit     int      `json:"edit"`
		}{d.Channels, n.Name, d.editCount})
		if err != nil {
			return "", err
		}
		revision, err := n.Client().PutDocument(ctx, d.Database, d.ID, parent, body)
		if err != nil {
			return "", fmt.Errorf("edit %s at %q on %s: %w", d.ID, parent, n.Name, err)
		}
		d.replaceLeaf(parent, revision, body)
		parent = revision
	}
	return parent, nil
}

// Delete extends parent with a tombstone on n and returns its revision.
func (d *TrackedDocument) Delete(ctx context.Context, n *Node, parent string) (string, error) {
	revision, err := n.Client().DeleteDocument(ctx, d.Database, d.ID, parent)
	if err != nil {
		return "", fmt.Errorf("delete %s at %q on %s: %w", d.ID, parent, n.Name, err)
	}
	d.replaceLeaf(parent, revision, nil)
	return revision, nil
}

func (d *TrackedDocument) replaceLeaf(parent, revision string, body jsontext.Value) {
	if d.leaves == nil {
		d.leaves = map[string]jsontext.Value{}
	}
	delete(d.leaves, parent)
	d.leaves[revision] = body
}

// ListLiveLeaves returns the expected live leaves, winner first.
func (d *TrackedDocument) ListLiveLeaves() []string {
	live := slices.DeleteFunc(slices.Collect(maps.Keys(d.leaves)), func(revision string) bool { return d.leaves[revision] == nil })
	slices.SortFunc(live, func(a, b string) int {
		return cmp.Or(cmp.Compare(parseGeneration(b), parseGeneration(a)), strings.Compare(b, a))
	})
	return live
}

func parseGeneration(revision string) int {
	text, _, _ := strings.Cut(revision, "-")
	generation, _ := strconv.Atoi(text) // the node issued revision
	return generation
}

// Verify returns an error unless n holds exactly the expected leaves, bodies and winner.
func (d *TrackedDocument) Verify(ctx context.Context, n *Node) error {
	if err := d.compareState(ctx, n.Client()); err != nil {
		return fmt.Errorf("document %s on %s: %w", d.ID, n.Name, err)
	}
	return nil
}

func (d *TrackedDocument) compareState(ctx context.Context, c *client.Client) error {
	leaves, err := c.GetLeaves(ctx, d.Database, d.ID)
	if err != nil {
		return err
	}
	var revisions []string
	for _, leaf := range leaves {
		revisions = append(revisions, leaf.Revision)
	}
	if expected := slices.Sorted(maps.Keys(d.leaves)); !slices.Equal(revisions, expected) {
		return fmt.Errorf("leaves are %v, expected %v", revisions, expected)
	}
	for _, leaf := range leaves {
		if expected := d.leaves[leaf.Revision]; leaf.Deleted != (expected == nil) || !slices.Equal(leaf.Body, expected) {
			return fmt.Errorf("leaf %s has deleted=%t and body %s, expected body %s", leaf.Revision, leaf.Deleted, leaf.Body, expected)
		}
	}
	winner, err := c.GetWinner(ctx, d.Database, d.ID)
	if err != nil && remote.GetStatusCode(err) != http.StatusNotFound {
		return err
	}
	if expected := cmp.Or(d.ListLiveLeaves()...); winner.Revision != expected {
		return fmt.Errorf("winner is %q, expected %q", winner.Revision, expected)
	}
	return nil
}
