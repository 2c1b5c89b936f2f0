//go:build unix

package blackbox

import (
	"fmt"
	"math/big"
	"net/http"
	"slices"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/require"
)

// The model bounds the current channels of a document by the rules of docs/dropping.md, without asking the product.
// A reassignment overrules those that its writer held. Of concurrent ones, any may hold, or several.

// A routingHistory holds two sets of a document's routing edits, as bits by index in model.routingEdits.
// A routing edit is the creation, a reassignment, or a deletion, which can narrow the result of concurrent reassignments.
type routingHistory struct {
	// seen are in every state that has the edit, and overruled route none of those states.
	seen, overruled big.Int
}

func mergeRoutingHistories(edits []*edit) *routingHistory {
	merged := new(routingHistory)
	for _, e := range edits {
		merged.seen.Or(&merged.seen, &e.routing.seen)
		merged.overruled.Or(&merged.overruled, &e.routing.overruled)
	}
	return merged
}

// The methods of model require m.mutex.

// recordRouting precedes the write of e to a replica that is known to hold the edits held.
func (m *model) recordRouting(e *edit, held []*edit) {
	if !isReassignable(e.documentIndex) {
		return
	}
	if e.parent != nil {
		e.routing = *mergeRoutingHistories(append(slices.Clone(held), e.parent))
	}
	isMove := e.parent == nil || e.crewIndex != e.parent.crewIndex
	if isMove {
		e.routing.overruled.Set(&e.routing.seen)
	}
	if edits := &m.routingEdits[e.documentIndex]; isMove || e.isDeleted {
		e.routing.seen.SetBit(&e.routing.seen, len(*edits), 1)
		*edits = append(*edits, e)
	}
}

// listPossibleCrews returns the crews to which a state with leaves can be routed. With mayHaveMore,
// the state may also have any other edit that has been sent.
func (m *model) listPossibleCrews(documentIndex int, leaves []*edit, mayHaveMore bool) (crews []int) {
	if !isReassignable(documentIndex) {
		return []int{getHomeCrew(documentIndex)}
	}
	state, edits := mergeRoutingHistories(leaves), m.routingEdits[documentIndex]
	var moves, deletions []int
	for index, e := range edits {
		switch {
		case e.isRefused, !mayHaveMore && state.seen.Bit(index) == 0:
		case !e.isDeleted:
			moves = append(moves, index)
		case state.overruled.Bit(index) == 0:
			deletions = append(deletions, index)
		}
	}
	isOverruledBy := func(move, other int) bool { return edits[other].routing.overruled.Bit(move) == 1 }
	for _, move := range moves {
		isConcurrent := func(other int) bool {
			return other != move && !isOverruledBy(move, other) && !isOverruledBy(other, move)
		}
		mayRepeat := func(deletion int) bool { return !isOverruledBy(move, deletion) }
		if state.overruled.Bit(move) == 0 || slices.ContainsFunc(deletions, mayRepeat) && slices.ContainsFunc(moves, isConcurrent) {
			crews = append(crews, edits[move].crewIndex)
		}
	}
	return crews
}

// judgeFilter tells whether the filter of r must pass, and whether it may pass, the state of listPossibleCrews.
func (m *model) judgeFilter(r *replica, documentIndex int, leaves []*edit, mayHaveMore bool) (mustPass, mayPass bool) {
	crews := m.listPossibleCrews(documentIndex, leaves, mayHaveMore)
	return !slices.ContainsFunc(crews, func(crew int) bool { return !r.receivesCrew(crew) }), slices.ContainsFunc(crews, r.receivesCrew)
}

// checkDeparture reports each leaf of another writer that only a state outside the filter of r can have brought.
func (m *model) checkDeparture(r *replica, documentIndex int, leaves, held []*edit) {
	if r.channel == "" || r.isUnfiltered || !isReassignable(documentIndex) {
		return
	}
	for _, e := range frontier(held).ListUncovered(leaves) {
		if _, mayPass := m.judgeFilter(r, documentIndex, []*edit{e}, true); !mayPass && e.writer != r {
			m.reportViolation("departed document copied", "%v holds %v of %s", r, e, formatDocumentID(documentIndex))
		}
	}
}

// checkFirstCopies replicates each crew's channel of a hub that no longer changes into a new database.
// Each document must arrive whole in at least one, and in none that the model excludes.
func (f *fleet) checkFirstCopies() {
	expected, err := f.openSession(f.hubs[0]).readFeed()
	require.NoError(f.t, err)
	var isCopied [documentCount]bool
	for crew := range crewCount {
		r := &replica{process: f.hubs[1].process, database: fmt.Sprint("first-copy-", crew), channel: listChannels(crew)[0]}
		r.held.Store(new(holdings))
		require.NoError(f.t, r.process.client.CreateDatabase(f.t.Context(), r.database))
		require.NoError(f.t, f.requestReplication(r.process, replication{f.hubs[0], r}, false))
		shown, err := f.openSession(r).readFeed()
		require.NoError(f.t, err)
		f.withLock(func() {
			for index, leaves := range shown {
				_, mayPass := f.judgeFilter(r, index, expected[index], false)
				if !mayPass && r.receivesCrew(getHomeCrew(index)) {
					f.counts[countDepartures]++
				}
				if isCopied[index] = isCopied[index] || len(leaves) > 0; len(leaves) > 0 && (!mayPass || !isSameSet(leaves, expected[index])) {
					f.reportViolation("wrong first copy", "%v/%s has %v of %v; the filter may pass it: %t", r, formatDocumentID(index), leaves, expected[index], mayPass)
				}
			}
		})
		require.NoError(f.t, f.sendRequest(r.process, http.MethodDelete, client.JoinPath(r.database), nil, nil))
	}
	if index := slices.Index(isCopied[:], false); index >= 0 {
		f.t.Errorf("no crew's channel has %s", formatDocumentID(index))
	}
}

func isSameSet(a, b frontier) bool {
	return len(a) == len(b) && len(a.ListUncovered(b))+len(b.ListUncovered(a)) == 0
}

// checkDepartedDocuments ends the run. It copies what the filters have rightly held back, and then
// requires every document on every replica to have exactly the leaves of the hub.
func (f *fleet) checkDepartedDocuments() {
	hub := f.hubs[0]
	f.withLock(func() {
		for _, r := range f.replicas {
			r.isUnfiltered = true
		}
	})
	require.NoError(f.t, f.replicateOnce(f.docked.process, replication{f.docked, hub}))
	expected, err := f.openSession(hub).readFeed()
	require.NoError(f.t, err)
	for _, r := range f.replicas[1:] {
		shown, err := f.openSession(r).readFeed()
		require.NoError(f.t, err)
		var ids []string
		for index, leaves := range shown {
			if len(leaves) > 0 {
				ids = append(ids, formatDocumentID(index))
			}
		}
		request := map[string]any{"source": formatURL(hub.process.address) + "/" + hub.database, "target": r.database, "doc_ids": ids}
		require.NoError(f.t, f.sendRequest(r.process, http.MethodPost, "/_replicate", request, nil))
		merged, err := f.openSession(r).readFeed()
		require.NoError(f.t, err)
		for index, leaves := range merged {
			if len(shown[index]) > 0 && !isSameSet(leaves, expected[index]) {
				f.t.Fatalf("no convergence: %v/%s has %v, expected %v", r, formatDocumentID(index), leaves, expected[index])
			}
		}
	}
}
