package routing

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var historyCount = flag.Uint64("histories", 40, "number of random histories of each workload")

// TestRandomHistoriesConverge runs native nodes only. The features of a workload are:
//
//	serial     each move has seen the previous one, so the last must hold
//	gateway    only gateways reach the hubs
//	skew       the servers' clocks differ by more than a history lasts
//	unlisted   depots forward for credentials that do not list them
//	creations  several nodes create the id
//	equal      several nodes create the id, in a channel that they read
//	disk       a server loses its disk
//	outsider   another crew forges states of the id
//	unserved   depots also write after the document has left their channels, and most edits change the channels
//	partition  nodes lose their uplinks for many steps, documents have one channel, and the hubs only create them
//	narrow     two tablets write only their own channel
//	rollback   tablets restart on an earlier or an empty disk
func TestRandomHistoriesConverge(t *testing.T) {
	for _, workload := range []string{"plain", "serial", "disk", "creations disk", "outsider", "gateway serial skew unlisted", "gateway skew creations", "gateway outsider", "equal", "equal gateway skew",
		"unserved rollback", "unserved partition", "unserved partition narrow rollback", "unserved partition gateway skew"} {
		t.Run(workload, func(t *testing.T) {
			t.Parallel()
			for seed := range *historyCount {
				if !t.Run(fmt.Sprint(seed), func(t *testing.T) { newHistory(t, seed, workload).runHistory() }) {
					return
				}
			}
		})
	}
}

// A history checks a fleet against what its authors did and saw.
type history struct {
	*fleet
	random          *rand.Rand
	workload        string
	servers, active []*node
	// truth has every acknowledged revision, and openDeletions the deletions that no author has overridden.
	truth         tree
	openDeletions map[*Leaf]bool
	// moves lists the revisions that set the channels. replaced has the moves that each revision's author knew to be replaced.
	// corrected has those that only a correction has replaced.
	moves               []*Leaf
	replaced, corrected map[*Leaf][]*Leaf
	// predecessors has the moves that each move replaces, directly or not.
	predecessors               map[*Leaf][]*Leaf
	snapshots                  []document
	hasLostDisk, hasRolledBack bool
	// tabletImages holds the earlier disks of each tablet.
	tabletImages map[*node][]node
	isCutOff     map[*node]bool
}

func newHistory(t *testing.T, seed uint64, workload string) *history {
	h := &history{
		fleet: newFleet(t), random: rand.New(rand.NewPCG(seed, 0)), workload: workload, snapshots: []document{{}},
		openDeletions: map[*Leaf]bool{}, replaced: map[*Leaf][]*Leaf{}, corrected: map[*Leaf][]*Leaf{},
		predecessors: map[*Leaf][]*Leaf{}, tabletImages: map[*node][]node{}, isCutOff: map[*node]bool{},
	}
	for name := range strings.FieldsSeq("h1 h2 g1 g2 d1 d2 ta tb tc tab") {
		if n := h.nodes[name]; !n.hasRole("g") || h.hasFeature("gateway") {
			h.active = append(h.active, n)
			n.access.WriteAll = n.access.WriteAll || n.hasRole("gd") && h.hasFeature("unserved")
			if h.hasFeature("skew") {
				h.clockOffsets[n] = h.random.Uint64N(20_000)
			}
		}
	}
	h.servers = slices.DeleteFunc(slices.Clone(h.active), func(n *node) bool { return n.hasRole("t") })
	if h.hasFeature("partition") {
		h.nodes["d2"].access.Read = pickOne(h.random, []string{"c"}, []string{"b", "c"})
	}
	if h.hasFeature("narrow") {
		h.nodes["ta"].access.Write, h.nodes["tc"].access.Write = []string{"a"}, []string{"c"}
	}
	if h.hasFeature("unlisted") {
		h.nodes["d1"].listedClients, h.nodes["d2"].listedClients = []string{"ta"}, []string{"tc"}
	}
	return h
}

func (h *history) hasFeature(name string) bool { return strings.Contains(h.workload, name) }

// pickServer with isComplete returns one that holds all of the client's channels, and that its credential lists.
func (h *history) pickServer(client *node, isComplete bool) *node {
	servers := h.servers[len(h.servers)-4:]
	if client.hasRole("hg") {
		servers = h.hubs
	} else if client.hasRole("d") {
		servers = servers[:2]
	}
	return pickOne(h.random, slices.DeleteFunc(slices.Clone(servers), func(server *node) bool {
		return server == client || isComplete && !server.hasRole("h") &&
			(!isSubset(client.access.Read, server.access.Read) || !slices.Contains(server.listedClients, client.access.Name))
	})...)
}

// findMove returns the revision that asked for assignment. For a creation, that is the first one.
func (h *history) findMove(assignment Assignment) *Leaf {
	if assignment.Revision.Generation == 0 {
		return h.moves[0]
	}
	return h.revisions[assignment.Revision]
}

func (h *history) writeRandomly(n *node) {
	before := n.document
	if len(before.tree) == 0 && len(h.truth) > 0 && !h.hasFeature("creations") && !h.hasFeature("equal") || !h.truth.hasSeen(before.listLeaves()...) ||
		len(before.tree) > 0 && (n.isHidden || n.hasRole("gd") && !n.getServed().IsAssigned() && !h.hasFeature("unserved")) {
		return
	}
	editWeight := 4
	if h.hasFeature("unserved") {
		editWeight = 2
	}
	var parent *Leaf
	channels, isResolution := splitChannels(pickOne(h.random, "a", "b", "c", "ab", "ac")), false
	if h.hasFeature("partition") {
		if channels = splitChannels(pickOne(h.random, "a", "b", "c", "c")); n.hasRole("h") && len(before.tree) > 0 {
			return
		}
	}
	if live := before.listLiveLeaves(); len(live) > 0 {
		parent, isResolution = pickOne(h.random, live...), len(before.listConflicts()) > 0 && h.random.IntN(4) == 0
		if channels = pickOne(h.random, channels, channels, nil); isResolution || h.random.IntN(7) < editWeight {
			channels = parent.Channels
		}
	} else if len(before.tree) > 0 {
		parent = before.listLeaves()[0]
	} else if n.hasRole("gd") && h.hasFeature("unserved") && !n.access.mayReadAny(channels) {
		return // Bug 1060.
	} else if h.hasFeature("equal") {
		if channels = splitChannels("a"); !n.access.IsHolder(channels) {
			return
		}
	}
	isMove := channels != nil && (parent == nil || isResolution || !slices.Equal(channels, parent.Channels)) && !slices.Equal(channels, before.Channels())
	if isMove && !n.access.mayWriteEach(channels) {
		return
	}
	if isMove && parent != nil && h.hasFeature("serial") && (h.findMove(before.getLatest()) != h.moves[len(h.moves)-1] || !n.access.IsHolder(before.Channels())) {
		return
	}
	leaf := h.writeRevision(n, parent, channels, isResolution)
	for _, revision := range h.revisions {
		if revision.Revision.Fingerprint >= leaf.Revision.Fingerprint {
			h.truth = joinTrees(h.truth, h.buildPathTree(revision))
		}
	}
	if isMove {
		if h.moves = append(h.moves, leaf); parent != nil {
			base := h.findMove(before.getLatest())
			h.predecessors[leaf] = append(slices.Clone(h.predecessors[base]), base)
		}
	}
	before.visitChain(func(move Assignment) {
		if predecessors := h.predecessors[h.findMove(move)]; move.IsCorrection {
			h.corrected[leaf] = predecessors
		} else {
			h.replaced[leaf] = predecessors
		}
	})
	if leaf.IsDeleted && len(before.listLiveLeaves()) == 1 {
		h.openDeletions[leaf] = true
	} else if isResolution || parent != nil && parent.IsDeleted {
		maps.DeleteFunc(h.openDeletions, func(tombstone *Leaf, _ bool) bool { return before.hasSeen(tombstone) })
	}
}

// forgePush sends a state from an outsider who knows every revision and assignment, and has the credential of the depot dx.
func (h *history) forgePush() {
	victim, leaf := pickOne(h.random, h.snapshots...), h.createRevision(nil, []string{"x"})
	delete(h.revisions, leaf.Revision)
	generateChannels := func() []string {
		return pickOne(h.random, victim.Channels(), uniteChannels(victim.Channels(), leaf.Channels), leaf.Channels)
	}
	request := Assignment{Channels: generateChannels(), Revision: leaf.Revision}
	if victim.IsAssigned() && h.random.IntN(2) == 0 {
		request.Number, request.Source = victim.Current().Number+1, generateChannels()
	}
	claim := request
	claim.Author, claim.IsFinal, claim.IsReadByAuthor = pickOne(h.random, "", "tx", "ta"), pickOne(h.random, false, true), claim.Number == 0
	forged := Normalize(State{Assignments: slices.Concat(pickOne(h.random, victim.Assignments, nil), pickOne(h.random, nil, []Assignment{claim}))})
	if len(forged.listCreations()) == 0 {
		forged = State{}
	}
	forged.Requests = []Assignment{request}
	sender, isForwarded := h.nodes[pickOne(h.random, "tx", "dx")], pickOne(h.random, false, true)
	r := record{document: document{tree{leaf: false}, forged}, sender: sender.access}
	if isForwarded {
		r.sender = getForwardedAccess(pickOne(h.random, h.active...).access, sender)
	}
	h.receivePush(pickOne(h.random, h.servers...), r, isForwarded)
}

// pullAndCheckSecrecy requires that the client receives no body whose author knew all of the client's moves to be replaced.
// A correction does not count if a hub has had its move first: the readers of that move may then edit, which overrules it.
func (h *history) pullAndCheckSecrecy(client *node) {
	before := client.tree
	h.pullDocument(client, h.pickServer(client, false))
	for _, leaf := range client.listLiveLeaves() {
		isReader := func(move *Leaf) bool {
			isCorrected := slices.Contains(h.corrected[leaf], move) && !h.isFinalBeforeCorrection[move.Revision]
			return client.access.mayReadAny(move.Channels) && !slices.Contains(h.replaced[leaf], move) && !isCorrected
		}
		if !before.hasSeen(leaf) && h.truth.hasSeen(leaf) && !slices.ContainsFunc(h.moves, isReader) {
			h.t.Fatalf("%s has received the later body %+v", client.access.Name, leaf)
		}
	}
}

// loseDisk removes from the truth only the revisions that have no other copy.
func (h *history) loseDisk(server *node) {
	server.eraseDisk()
	h.hasLostDisk = true
	for _, n := range h.active {
		n.access.CanAssign = n.access.CanAssign || n.hasRole("d") && server.hasRole("h")
	}
	h.recomputeTruth()
}

// rollBackTablet replaces the disk of tablet by an empty one, or by one of its images.
func (h *history) rollBackTablet(tablet *node) {
	image := pickOne(h.random, append([]node{{}}, h.tabletImages[tablet]...)...)
	tablet.document, tablet.removed, tablet.pending, tablet.isHidden = image.document, image.removed, image.pending, image.isHidden
	h.hasRolledBack = true
	h.recomputeTruth()
}

func (h *history) recomputeTruth() {
	var copies tree
	for _, n := range h.active {
		copies = joinTrees(copies, n.tree)
		for _, pending := range n.pending {
			copies = joinTrees(copies, pending.tree)
		}
	}
	h.truth = copies
}

func (h *history) runStep() {
	switch n, percent := pickOne(h.random, h.active...), h.random.IntN(100); {
	case h.hasFeature("partition") && percent >= 92:
		h.isCutOff[n] = !h.isCutOff[n]
	case percent < 22 || h.isCutOff[n] && percent >= 32:
		h.writeRandomly(n)
	case percent < 24 && h.hasFeature("disk") && !h.hasLostDisk && n.hasRole("hgd"):
		h.loseDisk(n)
	case percent < 25 && h.hasFeature("rollback") && n.hasRole("t"):
		h.rollBackTablet(n)
	case percent < 32 && h.hasFeature("rollback") && n.hasRole("t"):
		h.tabletImages[n] = append(h.tabletImages[n], *n)
	case percent < 30 && h.hasFeature("outsider"):
		h.forgePush()
	case percent < 62 && !n.hasRole("h"):
		h.pullAndCheckSecrecy(n)
	default:
		h.pushDocument(n, h.pickServer(n, false))
	}
	h.snapshots = append(h.snapshots, pickOne(h.random, h.servers...).document)
	for _, server := range h.servers {
		leaves := server.listLeaves()
		if genuine := selectLeaves(leaves, func(leaf *Leaf) bool { return h.truth.hasSeen(leaf) }); len(genuine) > 0 && len(genuine) < len(leaves) {
			h.t.Fatalf("%s has merged an outsider's revision into the document", server.access.Name)
		}
	}
}

// syncFleet syncs each active node with one server until none changes, and returns those servers.
func (h *history) syncFleet() (servers []*node) {
	for _, client := range h.active {
		servers = append(servers, h.pickServer(client, true))
	}
	h.syncUntilStable(h.active, servers)
	return servers
}

func (h *history) runHistory() {
	hub := h.hubs[0]
	if h.hasFeature("outsider") || h.hasFeature("partition") {
		h.writeRandomly(hub)
	}
	if h.hasFeature("partition") {
		h.syncFleet()
		for _, n := range h.servers {
			h.isCutOff[n] = n.hasRole("d") && h.random.IntN(3) > 0
		}
	}
	for range pickOne(h.random, 30, 80, 200) {
		h.runStep()
	}
	servers := h.syncFleet()
	if index := slices.IndexFunc(h.active, func(n *node) bool { return !n.hasRole("h") && len(n.pending) > 0 }); index >= 0 {
		h.t.Fatalf("the upload of %s has stalled", h.active[index].access.Name)
	}
	if (!hub.hasSeen(h.truth.listLeaves()...) || len(hub.pending) > 0 && !h.hasFeature("outsider")) && !h.hasLostDisk && !h.hasFeature("creations") {
		h.t.Fatalf("a legitimate edit needs a release: %+v", hub.pending)
	}
	if h.hasFeature("outsider") {
		return
	}
	for range 3 {
		h.releaseQuarantine(hub, pickOne(h.random, false, true))
		h.syncUntilStable(h.active, servers)
	}
	h.checkFinalDocument(hub.document)
}

func (h *history) checkFinalDocument(final document) {
	for _, n := range h.active {
		expected := final
		if !n.access.mayReadAny(final.Channels()) {
			expected = document{}
		}
		if !n.isEqual(expected) || len(n.pending)+len(n.Requests) > 0 {
			h.t.Fatalf("%s has %+v and %d pending records, expected %+v", n.access.Name, n.State, len(n.pending), expected.State)
		}
	}
	if !slices.Equal(final.listLeaves(), h.truth.listLeaves()) {
		h.t.Fatalf("the leaves are %v, expected %v", final.listLeaves(), h.truth.listLeaves())
	}
	if len(final.listLiveLeaves()) == 0 {
		return
	}
	isExpected := slices.ContainsFunc(final.listLeaves(), func(leaf *Leaf) bool { return h.openDeletions[leaf] })
	if conflicts := final.listConflicts(); slices.Contains(conflicts, "delete_conflict") != isExpected && (isExpected || !h.hasLostDisk && !h.hasRolledBack) {
		h.t.Fatalf("the conflicts are %v, expected delete_conflict = %v", conflicts, isExpected)
	}
	if expected := h.moves[len(h.moves)-1].Channels; h.hasFeature("serial") && !slices.Equal(final.Channels(), expected) {
		h.t.Fatalf("the channels are %v, expected those of the last move, %v", final.Channels(), expected)
	}
}
