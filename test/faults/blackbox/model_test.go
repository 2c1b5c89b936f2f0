//go:build unix

package blackbox

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/portmere/coppice/test/editgraph"
)

// An edit is one attempted write. Its index in model.edits is in its body, so the model needs no revision hash.
type edit struct {
	index, documentIndex, generation int
	parent                           *edit
	crewIndex                        int
	isDeleted                        bool
	bodyHash                         [sha256.Size]byte
	attachment                       []byte

	// model.mutex guards these.
	revision  string // empty until a reply names it
	isRefused bool
	writer    *replica
	routing   routingHistory
}

func (e *edit) String() string { return fmt.Sprintf("edit %d (%s)", e.index, e.revision) }

func (e *edit) GetID() string      { return e.revision }
func (e *edit) GetParent() *edit   { return e.parent }
func (e *edit) GetGeneration() int { return e.generation }

type frontier = editgraph.Frontier[*edit]

// mergeLeaves modifies neither argument.
func mergeLeaves(leaves, added frontier) frontier { return leaves.Union(added) }

// holdings has, by document index, the newest edits that replies prove a disk to hold.
type holdings [documentCount][]*edit

// model is the unpruned graph of all edits. It checks each reply as it arrives.
type model struct {
	t *testing.T

	mutex           sync.Mutex
	edits           []*edit
	editsByRevision map[string]*edit
	counts          map[string]int
	routingEdits    [documentCount][]*edit
}

func (m *model) withLock(use func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	use()
}

// The remaining methods require m.mutex.

func (m *model) reportViolation(rule, format string, arguments ...any) {
	m.counts["violation: "+rule]++
	if m.counts["violation: "+rule] <= 5 {
		m.t.Errorf("%s: %s: %.2000s", formatTime(), rule, fmt.Sprintf(format, arguments...))
	}
}

// recordRevision notes that a node showed e under revision.
func (m *model) recordRevision(e *edit, revision string) {
	if e.isRefused {
		m.reportViolation("refused write stored", "%v", e)
	}
	if cmp.Or(e.revision, revision) != revision || !strings.HasPrefix(revision, fmt.Sprint(e.generation, "-")) {
		m.reportViolation("wrong revision", "%v of generation %d is shown as %s", e, e.generation, revision)
	}
	e.revision, m.editsByRevision[revision] = revision, e
}

// checkLeaves compares all leaves of one read with what the replica held before the request.
func (m *model) checkLeaves(location string, leaves, required frontier) {
	m.counts[countReads]++
	if len(leaves.Union(nil)) < len(leaves) {
		m.reportViolation("false conflict or duplicate leaf", "%s shows a leaf beside itself or a descendant: %v", location, leaves)
	}
	for _, e := range leaves.ListUncovered(required) {
		m.reportViolation("lost edit", "%s held %v, but shows %v", location, e, leaves)
	}
	if len(leaves) > 1 {
		m.counts[countConflictReads]++
	}
}

// listLiveRevisions returns the winner first, by CouchDB's rule.
func listLiveRevisions(leaves []*edit) (revisions []string) {
	for _, leaf := range slices.SortedFunc(slices.Values(leaves), func(a, b *edit) int {
		return editgraph.CompareWinners(editgraph.Leaf{ID: a.revision}, editgraph.Leaf{ID: b.revision})
	}) {
		if !leaf.isDeleted {
			revisions = append(revisions, leaf.revision)
		}
	}
	return revisions
}
