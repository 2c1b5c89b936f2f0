package routing

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
)

// This file runs one document id on a fleet without I/O. Sets of revisions stand for revision trees and their version vectors.

const revsLimit = 3

// A tree maps each revision that a node has seen to whether it is superseded. It is immutable.
type tree map[*Leaf]bool

func joinTrees(left, right tree) tree {
	joined := tree{}
	maps.Copy(joined, left)
	for revision, isSuperseded := range right {
		joined[revision] = joined[revision] || isSuperseded
	}
	return joined
}

func (t tree) hasSeen(revisions ...*Leaf) bool {
	return !slices.ContainsFunc(revisions, func(revision *Leaf) bool { _, isSeen := t[revision]; return !isSeen })
}

func (t tree) covers(other tree) bool { return maps.Equal(joinTrees(t, other), t) }

// listLeaves returns the winner first.
func (t tree) listLeaves() []*Leaf {
	leaves := slices.DeleteFunc(slices.Collect(maps.Keys(t)), func(revision *Leaf) bool { return t[revision] })
	slices.SortFunc(leaves, func(left, right *Leaf) int {
		return cmp.Or(compareTrueFirst(right.IsDeleted, left.IsDeleted), compareRevisions(right.Revision, left.Revision))
	})
	return leaves
}

func (t tree) listLiveLeaves() []*Leaf {
	return slices.DeleteFunc(t.listLeaves(), func(leaf *Leaf) bool { return leaf.IsDeleted })
}

func (t tree) isTombstone(revision Revision) bool {
	return slices.ContainsFunc(t.listLeaves(), func(leaf *Leaf) bool { return leaf.IsDeleted && leaf.Revision == revision })
}

func selectLeaves(leaves []*Leaf, isSelected func(*Leaf) bool) (selected []Leaf) {
	for _, leaf := range leaves {
		if isSelected(leaf) {
			selected = append(selected, *leaf)
		}
	}
	return selected
}

type document struct {
	tree
	State
}

func joinDocuments(left, right document) document {
	joined := joinTrees(left.tree, right.tree)
	return document{joined, Join(left.State, right.State).PruneDeletions(joined.isTombstone)}
}

func (d document) coversDocument(other document) bool {
	return d.covers(other.tree) && d.Covers(other.State, d.isTombstone)
}

func (d document) isEqual(other document) bool {
	return maps.Equal(d.tree, other.tree) && d.Digest() == other.Digest()
}

func (d document) listConflicts() (names []string) {
	var channels [][]string
	for _, leaf := range d.listLiveLeaves() {
		channels = append(channels, leaf.Channels)
	}
	flags := d.DeriveConflicts(slices.Values(channels))
	for index, isSet := range []bool{len(channels) > 1, flags.HasDeleteConflict, flags.HasChannelConflict} {
		if isSet {
			names = append(names, []string{"conflict", "delete_conflict", "channel_conflict"}[index])
		}
	}
	return names
}

// A record is a push with its sender, on its way or pending.
type record struct {
	document
	sender Access
	kind   Kind
}

func (r record) hasEqualKey(other record) bool {
	return r.sender.Name == other.sender.Name && r.CreationKey() == other.CreationKey()
}

func (r record) buildPush(stored document) Push {
	required := stored.listLiveLeaves()
	if len(required) == 0 {
		required = stored.listLeaves()
	}
	return Push{
		Kind: r.kind, State: r.State, HasEveryEdit: r.hasSeen(required...), IsFromDepot: strings.HasPrefix(r.sender.Name, "d"),
		StoredLeaves: selectLeaves(stored.listLeaves(), func(*Leaf) bool { return true }),
		NewLeaves:    selectLeaves(r.listLeaves(), func(leaf *Leaf) bool { return !stored.hasSeen(leaf) }),
	}
}

type node struct {
	document
	// access.Name starts with the role: hub, gateway, depot, tablet or stock device. access.Read is also the subscription.
	access   Access
	pending  []record
	isHidden bool
	// removed holds what the removals of each upstream level have covered.
	removed []document
	// listedClients are the credentials that list this node as a forwarder.
	listedClients []string
	// server, offered and missing describe a stock device's last _revs_diff. offered is nil once that server has restarted.
	server           *node
	offered, missing []*Leaf
}

func (n *node) hasRole(roles string) bool { return strings.Contains(roles, n.access.Name[:1]) }

func (n *node) getServed() document {
	if n.isHidden || !n.access.mayReadAny(n.Channels()) {
		return document{}
	}
	return n.document
}

func (n *node) findPending(r record) document {
	if index := slices.IndexFunc(n.pending, r.hasEqualKey); index >= 0 {
		return n.pending[index].document
	}
	return document{}
}

func (n *node) storePending(r record) {
	if r.kind == KindWrite {
		r.kind = KindNative
	}
	stored, requests := n.findPending(r), r.Requests
	if stored.covers(r.tree) && len(stored.tree) > len(r.tree) {
		requests = stored.Requests
	}
	n.pending = slices.DeleteFunc(slices.Clone(n.pending), r.hasEqualKey)
	r.document = joinDocuments(stored, r.document)
	r.Requests = requests
	n.pending = append(n.pending, r)
}

func (n *node) eraseDisk() {
	n.document, n.removed, n.pending, n.isHidden = document{}, nil, nil, false
}

type fleet struct {
	t            *testing.T
	nodes        map[string]*node
	hubs         []*node
	revisions    map[Revision]*Leaf
	clock        uint64
	clockOffsets map[*node]uint64
	// isFinalBeforeCorrection has the revisions of the moves that a hub has made current from a push without their corrections.
	isFinalBeforeCorrection map[Revision]bool
}

func splitChannels(letters string) []string { return strings.Split(letters, "") }

func newFleet(t *testing.T) *fleet {
	f := &fleet{t: t, nodes: map[string]*node{}, revisions: map[Revision]*Leaf{}, clockOffsets: map[*node]uint64{}, isFinalBeforeCorrection: map[Revision]bool{}}
	// Each entry is a name, the read grants and the write grants.
	for entry := range strings.FieldsSeq(`h1:*:* h2:*:* g1:abx:abcx g2:abcx:abcx d1:ab:abcx d2:bcx:abcx dx:x:abcx
		ta:a:abc tb:b:abc tc:c:abc tab:ab:abc tr:ac:c tx:x:abcx tac:ac:abc t*:*:* d*:*:* sa:a:abc sb:b:abc sc:c:abc sac:ac:abc s*:*:*`) {
		fields := strings.Split(entry, ":")
		n := &node{access: Access{Name: fields[0], ReadAll: fields[1] == "*", WriteAll: fields[2] == "*", Read: splitChannels(fields[1]), Write: splitChannels(fields[2])}}
		f.nodes[fields[0]], n.access.CanAssign = n, n.hasRole("hg")
	}
	for _, forwarder := range f.nodes {
		for name, client := range f.nodes {
			if forwarder.hasRole("g") && client.hasRole("dts") || forwarder.hasRole("d") && client.hasRole("ts") {
				forwarder.listedClients = append(forwarder.listedClients, name)
			}
		}
	}
	f.hubs, f.nodes["dx"].listedClients = []*node{f.nodes["h1"], f.nodes["h2"]}, []string{"tx"}
	return f
}

func (f *fleet) readClock(n *node) uint64 {
	f.clock++
	return f.clock + f.clockOffsets[n]
}

func (f *fleet) buildPathTree(leaf *Leaf) tree {
	path := tree{leaf: false}
	for _, ancestor := range leaf.Ancestors {
		path[f.revisions[ancestor]] = true
	}
	return path
}

// storeDocument passes the state through the codec, which checks its invariants.
func (f *fleet) storeDocument(n *node, revisions tree, state State) {
	n.document = document{revisions, checkRoundTrip(f.t, state.PruneDeletions(revisions.isTombstone), splitChannels("ab"))}
}

func (f *fleet) mergePush(server *node, r record) bool {
	stored := server.document
	judge := Server{Access: server.access, IsHub: server.hasRole("h"), Serves: server.access.mayReadAny, IsDocumentHidden: server.isHidden, Time: f.readClock(server)}
	admission := Admit(judge, r.sender, stored.State, r.buildPush(stored))
	if admission.Reason != ReasonNone {
		return false
	}
	if admission.DisplacesStored {
		server.storePending(record{document: stored, sender: server.access})
		stored = document{}
	}
	current := admission.State.Current()
	isCorrection := func(move Assignment) bool { return move.IsCorrection && move.Number == current.Number+1 }
	if judge.IsHub && current.Revision != stored.Current().Revision && !slices.ContainsFunc(r.Assignments, isCorrection) {
		f.isFinalBeforeCorrection[current.Revision] = true
	}
	f.storeDocument(server, joinTrees(stored.tree, r.tree), admission.State)
	return true
}

func (f *fleet) receivePush(server *node, r record, isForwarded bool) {
	if isForwarded && !server.hasRole("h") || !f.mergePush(server, r) {
		server.storePending(r)
	}
	for hasChanged := server.hasRole("h"); hasChanged; {
		previous := server.document
		for _, pending := range server.pending {
			if f.mergePush(server, pending) || server.coversDocument(pending.document) {
				server.pending = slices.DeleteFunc(slices.Clone(server.pending), pending.hasEqualKey)
			}
		}
		hasChanged = !previous.isEqual(server.document)
	}
}

func getForwardedAccess(named Access, forwarder *node) Access {
	name, _, _ := strings.Cut(named.Name, "/")
	if forwarder.hasRole("h") || name == forwarder.access.Name || slices.Contains(forwarder.listedClients, name) {
		return named
	}
	return LimitAccess(named, forwarder.access)
}

func (f *fleet) pushDocument(client, server *node) {
	if client.hasRole("s") {
		f.offerLeaves(client, server)
		for _, leaf := range client.missing {
			f.sendLeaf(client, leaf)
		}
		return
	}
	if len(client.tree) > 0 {
		f.receivePush(server, record{document: client.document, sender: client.access}, false)
	}
	for _, pending := range client.pending {
		forwarded := record{pending.document, getForwardedAccess(pending.sender, client), pending.kind}
		f.receivePush(server, forwarded, true)
		lacksRecord := func(hub *node) bool {
			return !hub.coversDocument(pending.document) && !hub.findPending(forwarded).coversDocument(pending.document)
		}
		if !client.hasRole("h") && !slices.ContainsFunc(f.hubs, lacksRecord) {
			client.pending = slices.DeleteFunc(slices.Clone(client.pending), pending.hasEqualKey)
		}
	}
}

func (f *fleet) offerLeaves(device, server *node) {
	device.server, device.offered = server, device.listLeaves()
	device.missing = slices.DeleteFunc(device.listLeaves(), func(leaf *Leaf) bool { return server.getServed().hasSeen(leaf) })
}

func (f *fleet) sendLeaf(device *node, leaf *Leaf) {
	r := record{document{tree: f.buildPathTree(leaf)}, device.access, KindStock}
	known := joinTrees(joinTrees(device.server.getServed().tree, device.server.findPending(r).tree), r.tree)
	offered, missing := device.offered, device.missing
	if offered == nil {
		offered, missing = known.listLeaves(), []*Leaf{leaf}
	}
	if known.hasSeen(offered...) {
		r.Deletions = InferDeletions(selectLeaves(missing, func(leaf *Leaf) bool { return leaf.IsDeleted }),
			selectLeaves(offered, func(leaf *Leaf) bool { return !leaf.IsDeleted || known[leaf] }))
	}
	f.receivePush(device.server, r, false)
}

func (f *fleet) pullDocument(client, server *node) {
	served := server.getServed()
	switch {
	case !served.IsAssigned() || !client.access.mayReadAny(served.Channels()):
		if !client.hasRole("s") && (server.access.ReadAll || isSubset(client.access.Read, server.access.Read)) {
			f.applyRemoval(client, append([]document{server.document}, server.removed...))
		}
	case client.hasRole("s"):
		for _, leaf := range served.listLeaves() {
			client.tree = joinTrees(client.tree, f.buildPathTree(leaf))
		}
	default:
		joined := joinTrees(client.tree, served.tree)
		state, displacesLocal := Pull(client.State, served.State, client.access, served.covers(client.tree), joined.isTombstone)
		if displacesLocal {
			client.storePending(record{document: client.document, sender: client.access})
			joined = served.tree
		}
		f.storeDocument(client, joined, state)
		client.isHidden = false
	}
}

// applyRemoval compares only the trees, because a removal has only a version vector.
func (f *fleet) applyRemoval(client *node, summaries []document) {
	client.removed = summaries
	if len(client.tree) > 0 && slices.ContainsFunc(summaries, func(summary document) bool { return summary.covers(client.tree) }) {
		client.isHidden = true
		if !slices.ContainsFunc(f.hubs, func(hub *node) bool { return !hub.covers(client.tree) }) {
			client.document = document{}
		}
	}
}

// createRevision returns a tombstone if channels is empty.
func (f *fleet) createRevision(parent *Leaf, channels []string) *Leaf {
	leaf := &Leaf{Revision: Revision{Generation: 1, Fingerprint: f.readClock(nil)}, Channels: channels, IsDeleted: len(channels) == 0}
	if parent != nil {
		leaf.Revision.Generation += parent.Revision.Generation
		leaf.Ancestors = append([]Revision{parent.Revision}, parent.Ancestors[:min(len(parent.Ancestors), revsLimit-2)]...)
	}
	f.revisions[leaf.Revision] = leaf
	return leaf
}

func (f *fleet) writeRevision(n *node, parent *Leaf, channels []string, isResolution bool) *Leaf {
	leaf := f.createRevision(parent, channels)
	written := joinTrees(n.tree, f.buildPathTree(leaf))
	for _, other := range written.listLiveLeaves() {
		if isResolution && other != leaf {
			written = joinTrees(written, f.buildPathTree(f.createRevision(other, nil)))
		}
	}
	state, err := ApplyWrite(n.State, Write{
		Revision: leaf.Revision, Channels: channels, IsDeleted: leaf.IsDeleted, Parent: parent,
		IsResolution: isResolution, LeavesNoLiveLeaf: len(written.listLiveLeaves()) == 0,
	})
	if err != nil {
		f.t.Fatalf("ApplyWrite: %v", err)
	}
	switch {
	case n.hasRole("gd") && n.access.WriteAll && !n.access.ReadAll:
		f.storeDocument(n, written, f.admitDepotWrite(n, state))
	case n.hasRole("hgd"):
		f.receivePush(n, record{document{written, state}, n.access, KindWrite}, false)
	default:
		f.storeDocument(n, written, state)
		n.isHidden = false
	}
	return leaf
}

// admitDepotWrite is the model of routeWrite in package store, for an administrator's write on a depot with the write grant *.
func (f *fleet) admitDepotWrite(depot *node, written State) State {
	current := depot.Current()
	isUnserved := !depot.access.mayReadAny(current.Channels)
	if isUnserved && (current.IsFinal || current.Author != "") {
		written.Requests = nil
	}
	full := Access{ReadAll: true, WriteAll: true}
	admission := Admit(Server{Access: full, Time: f.readClock(depot)}, full, depot.State, Push{Kind: KindWrite, State: written, IsUnserved: isUnserved})
	if admission.Reason != ReasonNone {
		f.t.Fatalf("%s refuses its own write: %v", depot.access.Name, admission.Reason)
	}
	return admission.State
}

func (f *fleet) releaseQuarantine(hub *node, acceptsMove bool) {
	for _, pending := range hub.pending {
		state, err := Release(hub.State, pending.buildPush(hub.document), acceptsMove, f.readClock(hub))
		if err != nil {
			f.t.Fatalf("Release: %v", err)
		}
		f.storeDocument(hub, joinTrees(hub.tree, pending.tree), state)
	}
	hub.pending = nil
}

// syncUntilStable syncs each of clients with the server of the same index until no client changes.
func (f *fleet) syncUntilStable(clients, servers []*node) {
	const maxRoundCount = 12
	for range maxRoundCount {
		var before []node
		for _, client := range clients {
			before = append(before, *client)
		}
		for index, client := range slices.Backward(clients) {
			f.pushDocument(client, servers[index])
			if !client.hasRole("h") {
				f.pullDocument(client, servers[index])
			}
		}
		if slices.EqualFunc(before, clients, func(old node, client *node) bool {
			hasChanged := func(r record) bool { return !old.findPending(r).isEqual(r.document) }
			return old.isEqual(client.document) && old.isHidden == client.isHidden && slices.EqualFunc(old.removed, client.removed, document.isEqual) &&
				len(old.pending) == len(client.pending) && !slices.ContainsFunc(client.pending, hasChanged)
		}) {
			return
		}
	}
	f.t.Fatalf("no fixed point in %d rounds", maxRoundCount)
}
