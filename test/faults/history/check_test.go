package history

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
)

// builder appends sequential operations on one document to the record of two hubs and a tablet of crew-1.
type builder struct {
	Record
	now     Time
	written map[string]Leaf
}

func newBuilder() *builder {
	return &builder{written: map[string]Leaf{}, Record: Record{
		Nodes: []Node{
			{Name: "hub-1", Servers: []string{"hub-2"}}, {Name: "hub-2", Servers: []string{"hub-1"}},
			{Name: "tablet", Channels: []string{"crew-1"}, Servers: []string{"hub-1"}},
		},
		Credentials: []Credential{{Name: "device", Read: []string{"crew-1"}, Write: []string{"crew-1"}}},
	}}
}

// addOperation's result is valid until the next call.
func (b *builder) addOperation(kind Kind, node string, status int) *Operation {
	b.now += 10
	b.Operations = append(b.Operations, Operation{Kind: kind, Node: node, Document: "order", Start: b.now, End: b.now + 5, Status: status})
	return b.getLastOperation()
}

func (b *builder) getLastOperation() *Operation { return &b.Operations[len(b.Operations)-1] }

func (b *builder) getLastLeaf() *Leaf { return &b.Leaves[len(b.Leaves)-1] }

func (b *builder) addWrite(node, parent, channel string) string {
	return b.addEdit(node, Edit{Parent: parent, Content: Content{
		Body: fmt.Sprintf(`{"channels":[%q],"write":%d}`, channel, b.now), Attachments: []Attachment{{"photo", "md5-a", "aa"}},
	}})
}

func (b *builder) addReplicatedWrite(node, parent string) string {
	revision := b.addWrite(node, parent, "crew-1")
	b.Operations[len(b.Operations)-1].ConfirmedHubs = []string{"hub-1", "hub-2"}
	return revision
}

func (b *builder) addEdit(node string, edit Edit) string {
	operation := b.addOperation(KindWrite, node, http.StatusCreated)
	operation.Edits, operation.Revision = []Edit{edit}, computeRevision(edit)
	b.written[operation.Revision] = Leaf{Content: edit.Content, Revision: operation.Revision}
	return operation.Revision
}

func (b *builder) addDeletion(parent, body string) string {
	return b.addEdit("hub-1", Edit{Parent: parent, Content: Content{Deleted: true, Body: body}})
}

func (b *builder) addReply(kind Kind, node string, revisions ...string) *Operation {
	operation := b.addOperation(kind, node, http.StatusNotFound)
	for _, revision := range revisions {
		operation.Status, operation.Leaves = http.StatusOK, append(operation.Leaves, int32(len(b.Leaves)))
		b.Leaves = append(b.Leaves, b.written[revision])
	}
	return operation
}

func (b *builder) addSync(node string) { b.addOperation(KindSync, node, http.StatusOK).Document = "" }

func (b *builder) addDiskLoss(node string, imageTime Time, mustCatchUp bool) {
	b.now += 10
	b.DiskLosses = append(b.DiskLosses, DiskLoss{Node: node, Start: b.now, End: b.now + 5, ImageTime: imageTime, MustCatchUp: mustCatchUp})
}

// addFinalReads is addRoutedReads for the winner's channels.
func (b *builder) addFinalReads(revisions ...string) {
	winner := b.written[revisions[0]]
	b.addRoutedReads(winner.ListChannels(), revisions...)
}

// addMoveWithConflict returns a reassignment of parent, and a longer branch of the former holder.
func (b *builder) addMoveWithConflict(parent string) (move, stale string) {
	return b.addWrite("hub-1", parent, "crew-2"), b.addWrite("tablet", b.addWrite("tablet", parent, "crew-1"), "crew-1")
}

// addIneffectiveReturn moves parent to crew-2, and back on author. A concurrent edit exists, and the document stays with a tablet of crew-2.
func (b *builder) addIneffectiveReturn(parent, author string) {
	b.Nodes = slices.Insert(b.Nodes, 2, Node{Name: "new-tablet", Channels: []string{"crew-2"}, Servers: []string{"hub-1"}})
	stale := b.addWrite("hub-1", parent, "crew-1")
	b.addRoutedReads([]string{"crew-2"}, b.addWrite(author, b.addWrite("tablet", parent, "crew-2"), "crew-1"), stale)
}

// addDepot adds a server of the tablet.
func (b *builder) addDepot() {
	b.Nodes[2].Servers = append(b.Nodes[2].Servers, "depot")
	b.Nodes = append(b.Nodes, Node{Name: "depot", Channels: []string{"crew-1"}, Servers: []string{"hub-1"}})
}

// addRoutedReads shows revisions, the winner first, on both hubs, and on the tablet if it holds one of channels.
func (b *builder) addRoutedReads(channels []string, revisions ...string) {
	b.FinalReadsStart = b.now + 6
	b.addOperation(KindReadChannels, "hub-1", http.StatusOK).Channels = channels
	for _, node := range b.Nodes {
		if node.Channels != nil && !intersects(channels, node.Channels) {
			revisions = nil
		}
		for _, kind := range []Kind{KindRead, KindReadWinner, KindFeedRow} {
			b.addReply(kind, node.Name, revisions...)
		}
	}
}

// Each case continues a record in which hub-1 has written root and then child, both in crew-1. Unless the
// case adds its own final reads, every node ends with child.
func TestCheck(t *testing.T) {
	var b *builder
	var root, child string
	for _, test := range []struct {
		name, expectedRule string
		extendRecord       func()
	}{
		{"valid record", "", func() {}},
		{"other node is stale", "", func() { b.addReply(KindRead, "hub-2", root) }},
		{"own write is missing", "lost edit", func() { b.addReply(KindRead, "hub-1", root) }},
		{"read is concurrent with the write", "", func() { b.addReply(KindRead, "hub-1", root).Start -= 8 }},
		{"feed moves backwards", "lost edit", func() { b.addReply(KindFeedRow, "hub-1", root) }},
		{"replicated leaf disappears", "lost edit", func() { b.addReply(KindRead, "tablet", child); b.addReply(KindRead, "tablet") }},
		{"sync pulls nothing", "lost edit", func() { b.addSync("tablet"); b.addReply(KindRead, "tablet", root) }},
		{"reassigned document is dropped", "", func() {
			b.addReply(KindRead, "tablet", child)
			b.addFinalReads(b.addWrite("hub-1", child, "crew-2"))
		}},
		{"tombstone moves the document", "", func() {
			b.addReply(KindRead, "tablet", child)
			b.addFinalReads(b.addDeletion(child, `{"channels":["crew-2"]}`))
		}},
		{"node keeps a moved tombstone", "no convergence", func() {
			tombstone := b.addDeletion(child, `{"channels":["crew-2"]}`)
			b.addFinalReads(tombstone)
			b.addReply(KindRead, "tablet", tombstone)
		}},
		{"plain tombstone misses a holder", "no convergence", func() {
			b.addRoutedReads([]string{"crew-1"}, b.addDeletion(child, "{}"))
			b.addReply(KindRead, "tablet")
		}},
		{"plain tombstone has no channel", "wrong channels", func() { b.addFinalReads(b.addDeletion(child, "{}")) }},
		{"only leaf is routed elsewhere", "wrong channels", func() { b.addRoutedReads([]string{"crew-1"}, b.addWrite("hub-1", child, "crew-2")) }},
		{"reassignment holds", "", func() { move, stale := b.addMoveWithConflict(child); b.addRoutedReads([]string{"crew-2"}, stale, move) }},
		{"stale edit returns the document", "wrong channels", func() { move, stale := b.addMoveWithConflict(child); b.addFinalReads(stale, move) }},
		{"former holder receives the conflict", "leak", func() {
			move, stale := b.addMoveWithConflict(child)
			b.addReply(KindRead, "tablet", stale, move)
			b.addRoutedReads([]string{"crew-2"}, stale, move)
		}},
		{"former holder's credential reads the conflict", "leak", func() {
			move, stale := b.addMoveWithConflict(child)
			b.addReply(KindRead, "hub-1", stale, move).Credential = "device"
			b.addRoutedReads([]string{"crew-2"}, stale, move)
		}},
		{"depot uploads its tablet's reassignment", "", func() {
			b.addDepot()
			move := b.addWrite("tablet", child, "crew-2")
			b.addReply(KindFeedRow, "depot", move)
			b.addFinalReads(move)
		}},
		{"depot receives a hub's reassignment", "leak", func() {
			b.addDepot()
			move, stale := b.addMoveWithConflict(child)
			b.addReply(KindRead, "depot", stale, move)
			b.addRoutedReads([]string{"crew-2"}, stale, move)
		}},
		{"depot shows its tablet's reassignment to a device", "leak", func() {
			b.addDepot()
			stale, move := b.addWrite("hub-1", b.addWrite("hub-1", child, "crew-1"), "crew-1"), b.addWrite("tablet", child, "crew-2")
			b.addReply(KindRead, "depot", stale, move).Credential = "device"
			b.addRoutedReads([]string{"crew-2"}, stale, move)
		}},
		{"depot receives an edit of its tablet's reassignment", "leak", func() {
			b.addDepot()
			stale, edit := b.addWrite("hub-2", child, "crew-1"), b.addWrite("hub-1", b.addWrite("tablet", child, "crew-2"), "crew-2")
			b.addReply(KindRead, "depot", edit, stale)
			b.addRoutedReads([]string{"crew-2"}, edit, stale)
		}},
		{"author of the reassignment receives an edit of it", "leak", func() {
			stale, edit := b.addWrite("hub-2", child, "crew-1"), b.addWrite("hub-1", b.addWrite("tablet", child, "crew-2"), "crew-2")
			b.addReply(KindRead, "tablet", edit, stale)
			b.addRoutedReads([]string{"crew-2"}, edit, stale)
		}},
		{"former holder cannot take its move back", "", func() { b.addIneffectiveReturn(child, "tablet") }},
		{"hub's move back has no effect", "leak", func() { b.addIneffectiveReturn(child, "hub-2") }},
		{"uncontested move back is dropped", "lost edit", func() {
			returned := b.addWrite("tablet", b.addWrite("tablet", child, "crew-2"), "crew-1")
			b.addReply(KindRead, "tablet")
			b.addFinalReads(returned)
		}},
		{"offline edit is dropped", "lost edit", func() {
			b.addWrite("tablet", root, "crew-1")
			b.addFinalReads(b.addWrite("hub-1", child, "crew-2"))
		}},
		{"reassignment is dropped before its upload", "lost edit", func() { b.addWrite("tablet", root, "crew-2"); b.addReply(KindRead, "tablet") }},
		{"only copy is lost", "", func() { b.addWrite("hub-2", child, "crew-1"); b.addDiskLoss("hub-2", 0, false) }},
		{"write with a quorum is lost", "lost edit", func() { b.addReplicatedWrite("tablet", child); b.addDiskLoss("tablet", 0, false) }},
		{"second hub lacks a write with a quorum", "lost edit", func() {
			written := b.addReplicatedWrite("hub-1", child)
			b.addReply(KindRead, "hub-2", child)
			b.addFinalReads(written)
		}},
		{"write with a quorum survives a disk", "", func() {
			written := b.addReplicatedWrite("hub-1", child)
			b.addDiskLoss("hub-1", 0, false)
			b.addReply(KindRead, "hub-1")
			b.addFinalReads(written)
		}},
		{"synced edit is lost", "lost edit", func() { b.addWrite("hub-2", child, "crew-1"); b.addSync("hub-2"); b.addDiskLoss("hub-2", 0, false) }},
		{"edit in the backup is lost", "lost edit", func() { b.addWrite("hub-2", child, "crew-1"); b.addDiskLoss("hub-2", b.now+6, false) }},
		{"empty disk answers early", "lost edit", func() { b.addDiskLoss("hub-2", 0, true); b.addReply(KindRead, "hub-2", root) }},
		{"ancestor beside descendant", "false conflict", func() { b.addReply(KindRead, "hub-2", child, root) }},
		{"leaf twice", "duplicate leaf", func() { b.addReply(KindRead, "hub-2", child, child) }},
		{"leaf without body", "wrong content", func() { b.addReply(KindRead, "hub-2", child); b.getLastLeaf().Body = "{}" }},
		{"damaged attachment", "wrong content", func() {
			b.addReply(KindRead, "hub-2", child)
			b.getLastLeaf().Attachments = []Attachment{{"photo", "md5-a", "bb"}}
		}},
		{"foreign ancestor", "wrong path", func() { b.addReply(KindRead, "hub-2", child); b.getLastLeaf().Ancestors = []string{"1-0"} }},
		{"unexpected hash", "wrong revision id", func() { b.addWrite("hub-1", child, "crew-1"); b.getLastOperation().Revision = "3-0" }},
		{"write without a reply is stored", "", func() {
			revision := b.addWrite("hub-1", child, "crew-1")
			b.getLastOperation().Status = 0
			b.addFinalReads(revision)
		}},
		{"refused write is stored", "unknown leaf", func() {
			revision := b.addWrite("hub-1", root, "crew-1")
			b.getLastOperation().Status = http.StatusConflict
			b.addReply(KindRead, "hub-1", child, revision)
		}},
		{"superseded parent", "stale write accepted", func() { b.addWrite("hub-1", root, "crew-1") }},
		{"live document is created again", "stale write accepted", func() { b.addWrite("hub-1", "", "crew-1") }},
		{"two concurrent writes succeed", "stale write accepted", func() {
			b.addWrite("hub-1", child, "crew-1")
			b.addWrite("hub-1", child, "crew-1")
			b.getLastOperation().Start -= 8
		}},
		{"current parent is refused", "spurious conflict", func() {
			b.addWrite("hub-1", child, "crew-1")
			b.getLastOperation().Status = http.StatusConflict
		}},
		{"true conflict", "", func() { b.addFinalReads(child, b.addWrite("tablet", "", "crew-1")) }},
		{"lower generation wins", "wrong winner", func() { b.addFinalReads(b.addWrite("tablet", "", "crew-1"), child) }},
		{"conflict is not listed", "wrong conflict list", func() {
			b.addFinalReads(child, b.addWrite("tablet", "", "crew-1"))
			b.addReply(KindReadWinner, "tablet", child)
		}},
		{"node keeps a reassigned document", "no convergence", func() {
			b.addFinalReads(b.addWrite("hub-1", child, "crew-2"))
			b.addReply(KindRead, "tablet", child)
		}},
		{"node does not answer", "no convergence", func() { b.addFinalReads(child); b.addOperation(KindRead, "hub-2", http.StatusServiceUnavailable) }},
		{"feed omits the last change", "feed missed a change", func() { b.addFinalReads(child); b.Operations = b.Operations[:len(b.Operations)-1] }},
		{"tablet receives another crew's body", "leak", func() { b.addReply(KindRead, "tablet", b.addWrite("hub-2", child, "crew-2")) }},
		{"device reads another crew's body", "leak", func() { b.addReply(KindRead, "hub-1", b.addWrite("hub-1", child, "crew-2")).Credential = "device" }},
		{"device adds a channel", "write outside grant", func() { b.addWrite("hub-1", child, "office"); b.getLastOperation().Credential = "device" }},
		{"revoked device reads", "revoked credential accepted", func() {
			b.addOperation(KindRevoke, "hub-1", 0).Credential = "device"
			b.addReply(KindRead, "hub-1", child).Credential = "device"
		}},
		{"upstream refuses a granted edit", "stalled document", func() { b.addOperation(KindRefusal, "tablet", 0) }},
		{"disk loss does not explain the refusal", "stalled document", func() { b.addDiskLoss("hub-2", 0, false); b.addOperation(KindRefusal, "tablet", 0) }},
		{"internal error", "unexpected status", func() { b.addOperation(KindRead, "hub-1", http.StatusInternalServerError) }},
		{"guard fires", "alarm", func() { b.addOperation(KindAlarm, "hub-1", http.StatusOK) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			b = newBuilder()
			root = b.addWrite("hub-1", "", "crew-1")
			child = b.addWrite("hub-1", root, "crew-1")
			test.extendRecord()
			if b.FinalReadsStart == 0 {
				b.addFinalReads(child)
			}
			path := filepath.Join(t.TempDir(), "record.json.gz")
			if err := b.WriteFile(path); err != nil {
				t.Fatal(err)
			}
			record, err := ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			report := Check(record)
			isFound := slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == test.expectedRule })
			if test.expectedRule == "" && len(report.Violations) > 0 || test.expectedRule != "" && !isFound {
				t.Errorf("expected the rule %q to be reported, got:\n%v", test.expectedRule, report)
			}
		})
	}
}
