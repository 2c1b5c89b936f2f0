//go:build upgrade

package upgrade

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
)

// An event is one write of an order.
type event struct {
	isMove, isDeletion, overridesDeletions bool
	revision                               string
	channels                               []string
	// predecessors has the indexes of the events that the writer had.
	predecessors []int
}

// An order is the expected state of one document.
type order struct {
	id     string
	events []event
	// leaves tells for each leaf whether it is live. It lacks the tombstones of resolutions.
	leaves map[string]bool
	// convergedView is the state on which the fleet agreed after the first convergedCount events.
	convergedView  orderView
	convergedCount int
	trace          []string
}

type orderLeaf struct {
	Revision string   `json:"_rev,omitempty"`
	Deleted  bool     `json:"_deleted,omitzero"`
	Channels []string `json:"channels"`
	// Events has the index of the event that wrote the leaf, and its predecessors.
	Events []int `json:"events"`
}

// An orderView is an order as one node shows it. It has no leaves if the node lacks the order.
type orderView struct {
	Winner            string   `json:"winner"`
	Channels          []string `json:"channels"`
	HasDeleteConflict bool     `json:"delete_conflict"`
	leaves            map[string]orderLeaf
}

func (v orderView) listLiveLeaves() (live []orderLeaf) {
	for _, id := range slices.Sorted(maps.Keys(v.leaves)) {
		if !v.leaves[id].Deleted {
			live = append(live, v.leaves[id])
		}
	}
	return live
}

func (v orderView) listEvents() (indexes []int) {
	for _, leaf := range v.leaves {
		indexes = append(indexes, leaf.Events...)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (v orderView) String() string {
	return fmt.Sprintf("channels %v, delete conflict %t, leaves %.7s", v.Channels, v.HasDeleteConflict, slices.Sorted(maps.Keys(v.leaves)))
}

func (f *fleet) readOrder(n *cluster.Node, id string) (view orderView, _ error) {
	var rows []struct {
		Leaf orderLeaf `json:"ok"`
	}
	err := n.Client().DoJSON(f.t.Context(), http.MethodGet, client.JoinPath(database, "_tree", id), nil, &view)
	if err == nil {
		err = n.Client().DoJSON(f.t.Context(), http.MethodGet, client.JoinPath(database, id)+"?open_revs=all", nil, &rows)
	}
	if remote.GetStatusCode(err) == http.StatusNotFound {
		return orderView{}, nil
	}
	view.leaves = map[string]orderLeaf{}
	for _, row := range rows {
		view.leaves[row.Leaf.Revision] = row.Leaf
	}
	return view, err
}

func isSubscriber(n *cluster.Node, channels []string) bool {
	subscription := n.Config.Links[0].Channels
	return subscription == nil || slices.ContainsFunc(channels, func(channel string) bool { return slices.Contains(subscription, channel) })
}

func (o *order) recordWrite(n *cluster.Node, view orderView, leaf orderLeaf, revisionID string, e event) {
	e.revision, e.channels, e.predecessors = revisionID, leaf.Channels, view.listEvents()
	o.trace = append(o.trace, fmt.Sprintf("event %d on %s with %v: %+v", len(o.events), describeNode(n), view, e))
	o.events, o.leaves[revisionID] = append(o.events, e), !leaf.Deleted
}

func (o *order) hasSuccessor(index int, isMatch func(event) bool) bool {
	return slices.ContainsFunc(o.events, func(e event) bool { return isMatch(e) && slices.Contains(e.predecessors, index) })
}

// listAllowedChannels returns the channels of the moves that no later move has seen.
func (o *order) listAllowedChannels() (channels []string) {
	for index, e := range o.events {
		if index >= o.convergedCount && e.isMove && !o.hasSuccessor(index, func(later event) bool { return later.isMove }) {
			channels = append(channels, e.channels...)
		}
	}
	if channels == nil {
		return o.convergedView.Channels
	}
	return channels
}

func (o *order) expectsDeleteConflict() bool {
	for index, e := range o.events {
		if _, isLeaf := o.leaves[e.revision]; isLeaf && e.isDeletion && !o.hasSuccessor(index, func(later event) bool { return later.overridesDeletions }) {
			return slices.Contains(slices.Collect(maps.Values(o.leaves)), true)
		}
	}
	return false
}

// checkLeaves requires every write that no other has replaced, and no other live leaf.
func (o *order) checkLeaves(view orderView) error {
	for id := range o.leaves {
		if _, isHeld := view.leaves[id]; !isHeld {
			return fmt.Errorf("leaf %s is lost", id)
		}
	}
	for _, leaf := range view.listLiveLeaves() {
		if !o.leaves[leaf.Revision] {
			return fmt.Errorf("leaf %s is a false conflict", leaf.Revision)
		}
	}
	return nil
}

func (o *order) checkRouting(view orderView) error {
	if len(o.events) == o.convergedCount {
		if view.String() != o.convergedView.String() {
			return fmt.Errorf("nothing was written since it had %v", o.convergedView)
		}
		return nil
	}
	allowed := o.listAllowedChannels()
	if len(view.Channels) == 0 || slices.ContainsFunc(view.Channels, func(channel string) bool { return !slices.Contains(allowed, channel) }) {
		return fmt.Errorf("a move is lost: expected channels among %v", allowed)
	}
	if expected := o.expectsDeleteConflict(); view.HasDeleteConflict != expected {
		return fmt.Errorf("expected the delete conflict to be %t", expected)
	}
	return nil
}

// checkOrder returns the view of the first hub. The release is not held to the routing rules of the current version.
func (h *history) checkOrder(o *order) (orderView, error) {
	hubView, err := h.readOrder(h.nodes[0], o.id)
	if err == nil {
		err = o.checkLeaves(hubView)
	}
	if err == nil && h.nodes[0].Binary == currentBinary {
		err = o.checkRouting(hubView)
	}
	for _, n := range h.nodes[1:] {
		expected := hubView
		if !isSubscriber(n, hubView.Channels) {
			expected = orderView{}
		}
		if view, readError := h.readOrder(n, o.id); readError != nil || view.String() != expected.String() {
			err = errors.Join(err, readError, fmt.Errorf("%s has %v", describeNode(n), view))
		}
	}
	if err != nil {
		err = fmt.Errorf("%s has %v on hub-1: %w\n%s", o.id, hubView, err, strings.Join(o.trace, "\n"))
	}
	return hubView, err
}

// waitUntilOrdersConverge also requires that no node has a refused or unsent edit left.
func (h *history) waitUntilOrdersConverge() {
	h.setOnline(true)
	views := make([]orderView, len(h.orders))
	clustertest.WaitUntil(h.t, func() (err error) {
		for _, n := range slices.Backward(h.nodes) {
			if syncError := n.Client().Sync(h.t.Context(), database); syncError != nil {
				err = errors.Join(err, fmt.Errorf("sync %s: %w", describeNode(n), syncError))
			}
		}
		for index, o := range h.orders {
			var orderError error
			views[index], orderError = h.checkOrder(o)
			err = errors.Join(err, orderError)
		}
		return err
	})
	for index, o := range h.orders {
		o.convergedView, o.convergedCount = views[index], len(o.events)
		o.trace = append(o.trace, fmt.Sprint("converged: ", views[index]))
	}
}
