package residency

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
)

// This file runs random histories of one document on real states, with the sync layer reduced to feed
// positions and transfers. After historyCount histories, a third as many have a wide document, which travels as a difference.

var historyCount = flag.Int("histories", 1000, "number of random histories per test")

type plantedFault string

const (
	faultOneHub     plantedFault = "one hub confirms a removal"
	faultNoCoverage plantedFault = "a removal need not cover the state"
	faultNoAnswer   plantedFault = "an offer gets no removal"
	faultNoRules    plantedFault = "no node maintains the register"
)

type modelRole uint8

const (
	roleHub modelRole = iota
	roleDepot
	roleTablet
)

// A modelNode may read exactly its subscription, and write everything.
type modelNode struct {
	name         string
	role         modelRole
	subscription []string
	// isOld is set for release 0.2.0, which carries the register but neither writes nor reads it.
	isOld bool

	state                   *revtree.State
	location                Location
	hasPulled               bool // since the state was last empty
	writer                  revtree.WriterID
	epoch, sequence, origin uint64
	pushed, pulled          map[uint64]uint64 // by the server's epoch
	// history routes the feed, and dropped is the version vector of the removals that the node has followed.
	history                       []string
	dropped, replicated, everHeld revtree.VersionVector
	// attested holds the attestations that the node has stored, by signer.
	attested map[*modelNode]modelAttestation
}

type modelAttestation struct {
	number  uint64
	history []string
}

// listAttestations returns what accompanies the state of n: its own attestation, and those that it has stored.
func (f *modelFleet) listAttestations(n *modelNode) map[*modelNode]modelAttestation {
	if !f.hasAttestations {
		return nil
	}
	attestations, own := maps.Clone(n.attested), modelAttestation{history: n.state.ChannelHistory()}
	if !n.isOld {
		own.number = n.state.Assignment().Number
	}
	attestations[n] = own
	return attestations
}

func (n *modelNode) storeAttestations(attestations map[*modelNode]modelAttestation) {
	for signer, added := range attestations {
		stored := n.attested[signer]
		n.attested[signer] = modelAttestation{max(stored.number, added.number), revtree.UnionChannels(stored.history, added.history)}
	}
}

type modelFleet struct {
	random                       *rand.Rand
	fault                        plantedFault
	nodes                        []*modelNode // two hubs, two depots, four tablets
	lastID                       uint64
	edits                        revtree.VersionVector
	trace                        []string
	violation                    error
	hasLostDisk, hasAttestations bool
	// hasAdHocSessions replaces a third of the random syncs with a _replicate.
	hasAdHocSessions bool
	// needsTombstones is set until the first write has made the document wide.
	needsTombstones bool
	// secretLeaves maps the reassignment and each revision after it to its author. Only tablets of secretChannel may receive them.
	secretLeaves  map[revtree.RevisionID]*modelNode
	secretChannel string
}

func newModelFleet(seed uint64, fault plantedFault) *modelFleet {
	f := &modelFleet{random: rand.New(rand.NewPCG(seed, 1)), fault: fault, secretChannel: "b", secretLeaves: map[revtree.RevisionID]*modelNode{}}
	f.needsTombstones = seed >= uint64(*historyCount)
	for index, channels := range []string{"abc", "abc", "ab", "ac", "a", "a", "b", "c"} {
		n := &modelNode{role: min(modelRole(index/2), roleTablet), subscription: strings.Split(channels, "")}
		n.name = fmt.Sprint([]string{"hub", "depot", "tablet"}[n.role], index)
		n.isOld = fault == faultNoRules || n.role == roleTablet && f.random.IntN(3) == 0
		f.eraseDisk(n)
		f.nodes = append(f.nodes, n)
	}
	return f
}

func (f *modelFleet) generateID() uint64 {
	f.lastID++
	return f.lastID
}

func (f *modelFleet) reportViolation(format string, arguments ...any) {
	if f.violation == nil {
		f.violation = fmt.Errorf(format, arguments...)
	}
}

func (f *modelFleet) eraseDisk(n *modelNode) {
	*n = modelNode{
		name: n.name, role: n.role, subscription: n.subscription, isOld: n.isOld, everHeld: n.everHeld,
		state: new(revtree.State), writer: revtree.WriterID(f.generateID()), epoch: f.generateID(),
		pushed: map[uint64]uint64{}, pulled: map[uint64]uint64{}, attested: map[*modelNode]modelAttestation{},
	}
}

func (n *modelNode) getOptions() revtree.Options {
	return revtree.Options{DocumentID: "order", Writer: n.writer, RevsLimit: 2}
}

func (n *modelNode) getCurrentChannels() []string {
	if n.isOld {
		return n.state.LeafChannels()
	}
	return n.state.CurrentChannels()
}

func meetsChannels(first, second []string) bool {
	return len(revtree.SubtractChannels(first, second)) < len(first)
}

// isSentTo reports whether client gets the state of n, and not a removal.
func (n *modelNode) isSentTo(client *modelNode) bool {
	return n.location == Visible && (client.role == roleHub || meetsChannels(n.getCurrentChannels(), client.subscription))
}

func (f *modelFleet) recordChange(n *modelNode, location Location, origin uint64, cause string) {
	n.location, n.origin, n.sequence = location, origin, n.sequence+1
	n.history, n.everHeld = revtree.UnionChannels(n.history, n.state.ChannelHistory()), n.everHeld.Union(n.state.VersionVector())
	f.trace = append(f.trace, fmt.Sprintf("%s (old: %v) %s: location %d, %s", n.name, n.isOld, cause, location, describeState(n.state)))
	for _, leaf := range n.state.Leaves() {
		if author := f.secretLeaves[leaf.ID]; author != nil && author != n && n.role == roleTablet && !slices.Contains(n.subscription, f.secretChannel) {
			f.reportViolation("leak: %s holds %s", n.name, leaf.ID)
		}
	}
}

// writeLeaf extends parent, which may be nil, on the node n.
func (f *modelFleet) writeLeaf(n *modelNode, parent *revtree.Leaf, isDeleted bool, channels []string) revtree.RevisionID {
	path := []revtree.RevisionID{newRevisionID(1, f.generateID())}
	if parent != nil {
		path = []revtree.RevisionID{newRevisionID(parent.ID.Generation()+1, f.generateID()), parent.ID}
	}
	write := BeginWrite(n.state, Author{IsReader: true, IsServer: n.role != roleTablet, IsHub: n.role == roleHub}, path[1:])
	if _, err := n.state.AddPath(revtree.Leaf{ID: path[0], Deleted: isDeleted, Channels: channels, Body: []byte("{}")}, path, n.getOptions()); err != nil {
		f.reportViolation("write: %w", err)
	}
	if !n.isOld && n.location == Hidden {
		write.FinishHidden(n.state, path[0])
	} else if !n.isOld {
		write.Finish(n.state, path[0])
	}
	f.edits = f.edits.Union(n.state.Leaf(path[0]).Dots)
	f.recordChange(n, Visible, 0, "writes")
	if f.needsTombstones {
		f.needsTombstones = false
		return f.addResolvedConflicts(n, path[0])
	}
	return path[0]
}

// addResolvedConflicts gives the only leaf, root, a live child and enough tombstones for a wide state. It returns the child.
func (f *modelFleet) addResolvedConflicts(n *modelNode, root revtree.RevisionID) revtree.RevisionID {
	const tombstoneCount = 17
	parent := n.state.Leaf(root)
	child := f.writeLeaf(n, parent, false, parent.Channels)
	for range tombstoneCount {
		id := newRevisionID(2, f.generateID())
		if _, err := n.state.AddPath(revtree.Leaf{ID: id, Deleted: true, Body: []byte("{}")}, []revtree.RevisionID{id, root}, n.getOptions()); err != nil {
			f.reportViolation("write: %w", err)
		}
	}
	f.recordChange(n, Visible, 0, "resolves conflicts")
	return child
}

// pickLeaf returns a live leaf, or the winning tombstone, or nil if the document reads as missing.
func (f *modelFleet) pickLeaf(n *modelNode) *revtree.Leaf {
	if n.location != Visible {
		return nil
	}
	return n.state.Leaves()[f.random.IntN(max(1, n.state.LiveLeafCount()))]
}

func (f *modelFleet) writeRandomLeaf(n *modelNode, candidates string) {
	switch parent, action := f.pickLeaf(n), f.random.IntN(10); {
	case parent == nil || parent.Deleted || action < 3:
		f.writeLeaf(n, parent, false, []string{string(candidates[f.random.IntN(len(candidates))])})
	case action < 5:
		f.writeLeaf(n, parent, true, nil)
	default:
		f.writeLeaf(n, parent, false, parent.Channels)
	}
}

func (f *modelFleet) mergeState(target, source *modelNode, sender Sender) error {
	previousDigest, transfer := target.state.Digest(), requestTransfer(target.state, source.state)
	merge, err := BeginMerge(target.state, transfer, Link{
		Sender: sender, IsOldDevice: source.isOld && source.role == roleTablet, IsHub: target.role == roleHub, IsSenderDepot: source.role == roleDepot,
		IsOldServer: source.isOld && source.role != roleTablet, IsEarlierRelease: source.isOld, IsLocalCreation: !target.hasPulled,
		IsSenderHub: source.role == roleHub, IsSenderTablet: source.role == roleTablet,
	})
	if err != nil && !target.isOld {
		return err
	}
	result, err := target.state.MergeTransfer(transfer, target.getOptions())
	if err != nil {
		f.reportViolation("merge: %w", err)
	}
	if result.Changed && !target.isOld {
		merge.Finish(target.state)
	}
	if target.state.Digest() == previousDigest && (target.location == Visible || sender != SenderUpstream) {
		return nil
	}
	location, origin := Visible, uint64(0)
	target.hasPulled = target.hasPulled || sender == SenderUpstream || source.role == roleHub
	if sender != SenderUpstream && StaysRemoved(target.state, target.dropped) {
		location = Hidden
	}
	if target.state.Digest() == source.state.Digest() {
		origin = source.epoch
	}
	f.recordChange(target, location, origin, "merges from "+source.name)
	return nil
}

// classifyClient returns the highest authority among client and the signers of its newer assignments.
func classifyClient(client, server *modelNode) Sender {
	sender := classifyCredential(client, server)
	transfer := encodeTransfer(client.state)
	for signer, a := range client.attested {
		if a.number > server.state.Assignment().Number || a.number == transfer.Assignment().Number && HasNewAssignment(server.state, transfer) || !containsAll(server.state.ChannelHistory(), a.history) {
			sender = min(sender, max(SenderReader, classifyCredential(signer, server)))
		}
	}
	return sender
}

func classifyCredential(client, server *modelNode) Sender {
	switch {
	case client.role == roleHub:
		return SenderHub
	case meetsChannels(server.getCurrentChannels(), client.subscription):
		return SenderReader
	case client.role == roleDepot:
		return SenderForeignDepot
	default:
		return SenderForeignDevice
	}
}

func (f *modelFleet) pushChanges(client, server *modelNode) {
	if client.location == Absent || client.pushed[server.epoch] == client.sequence {
		return
	}
	if client.origin != server.epoch {
		if err := f.mergeState(server, client, classifyClient(client, server)); errors.Is(err, ErrUnprovenAssignment) {
			return
		}
		if server.role == roleDepot {
			server.storeAttestations(f.listAttestations(client))
		}
		if client.role != roleHub && !server.isSentTo(client) && f.fault != faultNoAnswer {
			server.sequence++
		}
	}
	client.pushed[server.epoch] = client.sequence
	if client.role == roleHub {
		client.replicated = slices.Clone(client.state.VersionVector())
	}
}

func (f *modelFleet) pullChanges(client, server *modelNode) {
	if client.role == roleDepot && server.replicated.Dominates(client.state.VersionVector()) {
		client.replicated = client.replicated.Union(client.state.VersionVector())
	}
	isDue := client.location == Hidden || client.location == Visible && !client.isSentTo(client)
	isOffered := client.pulled[server.epoch] < server.sequence && meetsChannels(server.history, client.subscription)
	client.pulled[server.epoch] = server.sequence
	switch {
	case client.role == roleHub || !isDue && !isOffered:
	case server.isSentTo(client):
		_ = f.mergeState(client, server, SenderUpstream) // An upstream is never refused.
		client.storeAttestations(f.listAttestations(server))
	default:
		f.applyRemoval(client, server)
	}
}

func (f *modelFleet) applyRemoval(client, server *modelNode) {
	versionVector, isDurable := server.dropped, true
	if server.location != Absent {
		versionVector = server.state.VersionVector()
		isDurable = server.replicated.Dominates(versionVector) || f.fault == faultOneHub && server.role == roleHub
	}
	location := client.location.ApplyRemoval(Removal{
		CoversState: versionVector.Dominates(client.state.VersionVector()) || f.fault == faultNoCoverage && len(versionVector) > 0,
		IsComplete:  containsAll(server.subscription, client.subscription), IsDurable: isDurable,
	})
	if location == client.location {
		return
	}
	if location == Absent {
		for _, hub := range f.nodes[:2] {
			if !hub.everHeld.Dominates(client.state.VersionVector()) {
				f.reportViolation("%s dropped a state that %s has never held", client.name, hub.name)
			}
		}
		client.hasPulled = false
		client.state, client.writer, client.dropped = new(revtree.State), revtree.WriterID(f.generateID()), client.dropped.Union(versionVector)
	}
	f.recordChange(client, location, server.epoch, "follows a removal by "+server.name)
}

// listServers returns the nodes that n may sync with. A settled one is a hub, or a depot with all its channels.
func (f *modelFleet) listServers(n *modelNode, isSettled bool) []*modelNode {
	return slices.DeleteFunc(slices.Clone(f.nodes[:4]), func(server *modelNode) bool {
		isPartial := n.role == roleDepot || !containsAll(server.subscription, n.subscription)
		return server == n || server.role == roleDepot && (n.role == roleHub || isSettled && isPartial)
	})
}

func (f *modelFleet) pickNode(nodes []*modelNode) *modelNode { return nodes[f.random.IntN(len(nodes))] }

func (f *modelFleet) syncRandomly(n *modelNode) {
	f.syncOneDirection(n, f.pickNode(f.listServers(n, false)))
}

func (f *modelFleet) syncOneDirection(client, server *modelNode) {
	isPush := f.random.IntN(2) == 0
	switch isAdHoc := f.hasAdHocSessions && f.random.IntN(3) == 0; {
	case isAdHoc && isPush:
		f.replicateAdHoc(client, server)
	case isAdHoc:
		f.replicateAdHoc(server, client)
	case isPush:
		f.pushChanges(client, server)
	default:
		f.pullChanges(client, server)
	}
}

// replicateAdHoc copies the state with an administrator's authority.
func (f *modelFleet) replicateAdHoc(source, target *modelNode) {
	if source.location == Visible {
		_ = f.mergeState(target, source, SenderHub) // An administrator is never refused.
	}
}

// converge keeps each node with one server until nothing changes, and checks the result.
func (f *modelFleet) converge() {
	const maxRoundCount = 40
	servers := map[*modelNode]*modelNode{}
	for _, n := range f.nodes {
		servers[n] = f.pickNode(f.listServers(n, true))
	}
	for round, idleCount := 0, 0; idleCount < 3; round++ {
		eventCount := len(f.trace)
		for _, n := range f.nodes {
			f.pushChanges(n, servers[n])
			f.pullChanges(n, servers[n])
		}
		idleCount++
		if len(f.trace) > eventCount {
			idleCount = 0
		}
		if round == maxRoundCount {
			f.reportViolation("states still change after %d rounds", maxRoundCount)
			return
		}
	}
	if hub := f.nodes[0].state; hub.Digest() != f.nodes[1].state.Digest() || !hub.VersionVector().Dominates(f.edits) {
		f.reportViolation("an edit did not reach both hubs")
	}
	if slices.ContainsFunc(f.nodes[:4], func(n *modelNode) bool { return !slices.Equal(n.getCurrentChannels(), n.state.CurrentChannels()) }) {
		return // An old server routes this conflict to more channels than a new one.
	}
	for _, n := range f.nodes[2:] {
		if isExpected := servers[n].isSentTo(n); isExpected && (n.location != Visible || n.state.Digest() != f.nodes[0].state.Digest()) {
			f.reportViolation("%s lacks the hubs' state", n.name)
		} else if !isExpected && n.location != Absent {
			f.reportViolation("%s keeps a reassigned document", n.name)
		}
	}
}

// runArbitraryHistory lets every node write anything, change its subscription, and one server lose its disk.
func (f *modelFleet) runArbitraryHistory() {
	f.hasAttestations = true
	for range []int{20, 60, 200}[f.random.IntN(3)] {
		switch n, action := f.pickNode(f.nodes), f.random.IntN(100); {
		case action < 15:
			f.writeRandomLeaf(n, "abc")
		case action < 17 && n.role == roleTablet:
			n.subscription, n.pulled = []string{string("abc"[f.random.IntN(3)])}, map[uint64]uint64{}
		case action < 17 && !f.hasLostDisk:
			f.hasLostDisk, f.edits = true, nil
			f.eraseDisk(n)
			for _, other := range f.nodes {
				f.edits = f.edits.Union(other.state.VersionVector())
			}
		default:
			f.syncRandomly(n)
		}
	}
	f.checkDepotCycle()
	if f.hasAdHocSessions {
		f.checkAdHocCycle()
	}
	f.converge()
}

// checkDepotCycle requires that two depots which reach only each other stop changing the document.
func (f *modelFleet) checkDepotCycle() {
	const roundCount = 10
	var eventCount int
	for range roundCount {
		eventCount = len(f.trace)
		f.pushChanges(f.nodes[2], f.nodes[3])
		f.pushChanges(f.nodes[3], f.nodes[2])
	}
	if len(f.trace) > eventCount {
		f.reportViolation("the depots still change the state after %d rounds", roundCount)
	}
}

// checkAdHocCycle requires that continuous ad hoc sessions between any three nodes stop changing the document.
func (f *modelFleet) checkAdHocCycle() {
	const roundCount = 10
	first, second, third := f.pickNode(f.nodes), f.pickNode(f.nodes), f.pickNode(f.nodes)
	var eventCount int
	for range roundCount {
		eventCount = len(f.trace)
		for _, ends := range [][2]*modelNode{{first, second}, {second, first}, {second, third}, {third, second}} {
			f.replicateAdHoc(ends[0], ends[1])
		}
	}
	if len(f.trace) > eventCount {
		f.reportViolation("ad hoc sessions still change the state after %d rounds", roundCount)
	}
}

// runReassignment moves the document from a to b on a hub. The tablets of a and c write anything,
// before and after. The nodes that read b extend the leaves of b, which no other tablet may receive.
func (f *modelFleet) runReassignment() {
	hub := f.nodes[0]
	f.hasAttestations = f.random.IntN(2) == 0
	f.writeLeaf(hub, nil, false, []string{"a"})
	f.converge()
	stepCount := []int{20, 60, 200}[f.random.IntN(3)]
	reassignmentStep := f.random.IntN(stepCount)
	for step := range stepCount {
		n, isWrite := f.pickNode(f.nodes), f.random.IntN(100) < 30
		switch leaf := f.pickLeaf(n); {
		case step == reassignmentStep:
			f.secretLeaves[f.writeLeaf(hub, f.pickLeaf(hub), false, []string{"b"})] = hub
		case !isWrite:
			f.syncRandomly(n)
		case !slices.Contains(n.subscription, "b") && n.role == roleTablet:
			f.writeRandomLeaf(n, "ac")
		case leaf == nil || leaf.Deleted || f.secretLeaves[leaf.ID] == nil:
		// A server that lacks the stale leaf cannot tell an old tablet's deletion from a move to that leaf's channels.
		case !n.isOld && f.random.IntN(5) == 0:
			f.secretLeaves[f.writeLeaf(n, leaf, true, nil)] = n
		default:
			f.secretLeaves[f.writeLeaf(n, leaf, false, leaf.Channels)] = n
		}
	}
	f.converge()
	if !slices.Equal(hub.getCurrentChannels(), []string{"b"}) {
		f.reportViolation("the audience is %v, expected [b]", hub.getCurrentChannels())
	}
}

// runOnlyMove lets any holder move the document from a to b. Every other write keeps its parent's channels,
// or is a creation of the same id by the tablet of c.
func (f *modelFleet) runOnlyMove() {
	hub, outsider := f.nodes[0], f.nodes[7]
	f.hasAttestations = true
	mover, formerChannel := f.pickNode(f.nodes[:6]), []string{"", "d", "b"}[f.random.IntN(3)]
	// An old tablet's return to a former channel looks like a stale edit, once the tablet has pulled a concurrent one.
	if formerChannel != "" && (formerChannel != "b" || !mover.isOld) {
		f.writeLeaf(hub, nil, false, []string{formerChannel})
	}
	f.writeLeaf(hub, f.pickLeaf(hub), false, []string{"a"})
	f.converge()
	stepCount, hasCreation := []int{10, 30, 100}[f.random.IntN(3)], f.random.IntN(2) == 0
	moveStep := f.random.IntN(stepCount)
	for step := range stepCount {
		n, isWrite := f.pickNode(f.nodes), f.random.IntN(100) < 30
		switch leaf := f.pickLeaf(n); {
		case step == moveStep:
			if leaf = f.pickLeaf(mover); leaf == nil || !slices.Equal(leaf.Channels, []string{"a"}) || !slices.Equal(mover.state.CurrentChannels(), leaf.Channels) {
				return
			}
			f.secretLeaves[f.writeLeaf(mover, leaf, false, []string{"b"})] = mover
		case !isWrite:
			f.syncRandomly(n)
		case leaf == nil && n == outsider && hasCreation:
			f.writeLeaf(n, nil, false, []string{"c"})
		case leaf == nil:
		case f.secretLeaves[leaf.ID] != nil:
			f.secretLeaves[f.writeLeaf(n, leaf, false, leaf.Channels)] = n
		default:
			f.writeLeaf(n, leaf, false, leaf.Channels)
		}
	}
	f.converge()
	if !slices.Equal(hub.getCurrentChannels(), []string{"b"}) {
		f.reportViolation("the audience is %v, expected [b]", hub.getCurrentChannels())
	}
}

// runOnlyDeletion lets one holder delete the document while another edits it. All other nodes only carry the two.
func (f *modelFleet) runOnlyDeletion() {
	hub := f.nodes[0]
	f.hasAttestations = true
	f.writeLeaf(hub, nil, false, []string{"a"})
	f.converge()
	for _, n := range f.nodes {
		n.isOld = false // A release without the counter that joins the two is the first and only node to see the conflict.
	}
	holders := f.random.Perm(6)
	deleter, editor := f.nodes[holders[0]], f.nodes[holders[1]]
	f.writeLeaf(deleter, f.pickLeaf(deleter), true, nil)
	f.writeLeaf(editor, f.pickLeaf(editor), false, []string{"a"})
	for range []int{10, 30, 100}[f.random.IntN(3)] {
		f.syncRandomly(f.pickNode(f.nodes))
	}
	f.converge()
	if !hub.state.HasDeleteConflict() {
		f.reportViolation("the hub has no delete conflict")
	}
}

// runSecondCreation lets the tablet of c create, edit and move the id of a hub's document of a, at any time.
// It syncs with the depot of both, and may receive no leaf of the first.
func (f *modelFleet) runSecondCreation() {
	hub, depot, outsider := f.nodes[0], f.nodes[3], f.nodes[7]
	f.hasAttestations = true
	f.secretChannel = "a"
	f.secretLeaves[f.writeLeaf(hub, nil, false, []string{"a"})] = hub
	if f.random.IntN(3) == 0 {
		f.secretLeaves[f.writeLeaf(hub, f.pickLeaf(hub), true, nil)] = hub
	}
	f.pushChanges(hub, f.nodes[1])
	for range []int{10, 30, 100}[f.random.IntN(3)] {
		switch n, leaf := f.pickNode([]*modelNode{hub, f.nodes[1], depot, depot, outsider, outsider}), f.pickLeaf(outsider); {
		case f.random.IntN(100) >= 30 && n == outsider:
			[]func(client, server *modelNode){f.pushChanges, f.pullChanges}[f.random.IntN(2)](n, depot)
		case n == outsider:
			f.writeLeaf(n, leaf, false, [][]string{{"c"}, {"c", "d"}}[f.random.IntN(2)])
		case n == hub && !hub.state.Winner().Deleted && f.secretLeaves[hub.state.Winner().ID] != nil && f.random.IntN(2) == 0:
			f.secretLeaves[f.writeLeaf(hub, hub.state.Winner(), false, []string{"a"})] = hub
		default:
			server := f.pickNode(slices.DeleteFunc(slices.Clone(f.nodes[:2]), func(server *modelNode) bool { return server == n }))
			f.syncOneDirection(n, server)
		}
	}
	f.converge()
	if !slices.Equal(hub.getCurrentChannels(), []string{"a"}) {
		f.reportViolation("the audience is %v, expected [a]", hub.getCurrentChannels())
	}
}

// runHandover lets a hub move the document from a to b, and the tablet of b hand it over to d. Meanwhile the depot of a and c,
// which reaches only the hubs, moves its stale copy any number of times.
func (f *modelFleet) runHandover() {
	hub, depot, tablet := f.nodes[0], f.nodes[3], f.nodes[6]
	f.hasAttestations, tablet.isOld = f.random.IntN(2) == 0, false
	f.writeLeaf(hub, nil, false, []string{"a"})
	f.converge()
	f.secretLeaves[f.writeLeaf(hub, f.pickLeaf(hub), false, []string{"b"})] = hub
	f.pushChanges(hub, f.nodes[1])
	f.pullChanges(tablet, hub)
	f.secretLeaves[f.writeLeaf(tablet, f.pickLeaf(tablet), false, []string{"d"})] = tablet
	for range []int{10, 30, 100}[f.random.IntN(3)] {
		n := f.pickNode([]*modelNode{hub, f.nodes[1], depot, depot, depot, tablet})
		server := f.pickNode(slices.DeleteFunc(slices.Clone(f.nodes[:2]), func(server *modelNode) bool { return server == n }))
		switch leaf, action := f.pickLeaf(n), f.random.IntN(10); {
		case n == depot && leaf != nil && action < 6:
			f.writeLeaf(n, leaf, false, []string{string("ac"[f.random.IntN(2)])})
		case action < 9:
			f.pushChanges(n, server)
		default:
			f.pullChanges(n, server)
		}
	}
	for _, server := range f.nodes[:2] {
		f.pushChanges(depot, server) // Any other route could pass through a stale server that may read the depot's moves.
	}
	f.converge()
	if !slices.Equal(hub.getCurrentChannels(), []string{"d"}) {
		f.reportViolation("the audience is %v, expected [d]", hub.getCurrentChannels())
	}
}

// findViolation returns the violation with the shortest trace in historyCount histories, or the first of a planted fault.
func findViolation(fault plantedFault, runHistory func(*modelFleet)) (shortest error) {
	for seed := range uint64(*historyCount + *historyCount/3) {
		f := newModelFleet(seed, fault)
		runHistory(f)
		if f.violation == nil {
			continue
		}
		if err := fmt.Errorf("seed %d: %w\n%s", seed, f.violation, strings.Join(f.trace, "\n")); shortest == nil || len(err.Error()) < len(shortest.Error()) {
			shortest = err
		}
		if fault != "" {
			break
		}
	}
	return shortest
}

func TestRandomHistories(t *testing.T) {
	for name, runHistory := range map[string]func(*modelFleet){
		"arbitrary writes converge":    (*modelFleet).runArbitraryHistory,
		"a reassignment holds":         (*modelFleet).runReassignment,
		"the only move holds":          (*modelFleet).runOnlyMove,
		"a carried deletion conflicts": (*modelFleet).runOnlyDeletion,
		"the first creation holds":     (*modelFleet).runSecondCreation,
		"a handover holds":             (*modelFleet).runHandover,
		"ad hoc sessions converge": func(f *modelFleet) {
			f.hasAdHocSessions = true
			f.runArbitraryHistory()
		},
		"the first creation holds in ad hoc sessions": func(f *modelFleet) {
			f.hasAdHocSessions = true
			f.runSecondCreation()
		},
		"old servers converge": func(f *modelFleet) {
			for _, n := range f.nodes[:4] {
				n.isOld = f.random.IntN(2) == 0
			}
			f.runArbitraryHistory()
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := findViolation("", runHistory); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestModelDetectsPlantedFaults(t *testing.T) {
	for fault, expected := range map[plantedFault]string{
		faultOneHub: "dropped a state", faultNoCoverage: "dropped a state", faultNoAnswer: "keeps a reassigned document", faultNoRules: "leak",
	} {
		runHistory := (*modelFleet).runArbitraryHistory
		if fault == faultNoRules {
			runHistory = (*modelFleet).runReassignment
		}
		if err := findViolation(fault, runHistory); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("with the fault %q, the violation is %.200v, expected %q", fault, err, expected)
		}
	}
}
