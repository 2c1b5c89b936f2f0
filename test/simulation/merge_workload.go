package simulation

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// VariantMerge keeps history and merges automatically. Servers then write revisions that the edit graph does not
// predict, so it has documents and checks of its own. Edit N adds the member "eN" and never removes one, so
// the body of any leaf names the edits that it has merged, whatever the revision tree still knows.

// The registers are the values that several edits write. maxRegister has the rule max on some servers.
const (
	plainRegister, maxRegister = "status", "updated_at"
	photoRegister              = "photo"
	orderCount                 = 3
)

// mergeWorkload is the state of VariantMerge. fleet.mutex guards edits.
type mergeWorkload struct {
	// isDisjoint leaves out the registers, moves and stock resolutions, and gives every server the same policy.
	isDisjoint bool
	// hasSubscribers limits the depots and tablets to the channel "a", from which hubs move orders to "b" and back.
	hasSubscribers bool
	policies       map[*replica]*fieldmerge.Policy
	// edits is indexed by the number of an edit.
	edits []*orderEdit
}

// An orderEdit is a write that may have taken effect.
type orderEdit struct {
	id     string
	author *replica
	// seen has the numbers of the edits in the leaves that it has replaced.
	seen []int
	// writes has the value of each register that it sets, or "" for one that it removes.
	writes  map[string]string
	channel string
	// deletedLosers are the leaves that a stock resolution may have deleted. It is not atomic, so its first write can fail alone.
	deletedLosers []order
	// revision is set by the acknowledgement.
	revision revtree.RevisionID
}

// An order is the content of one live leaf.
type order struct {
	revision  revtree.RevisionID
	edits     []int
	registers map[string]string
	channel   string
}

var mergeActions = []action{
	{name: "edit order", weight: 30, runOnProcess: (*process).editOrder},
	{name: "edit order repeatedly", weight: 6, runOnProcess: (*process).editOrderRepeatedly},
	{name: "resolve order", weight: 3, runOnProcess: (*process).resolveOrder},
	{name: "check orders", weight: 10, runOnProcess: (*process).checkOrders},
}

func (c *configuration) selectMergeWorkload() {
	faults := []string{
		"sync", "compact", "go offline", "roam", powerLossAction, "kill", "restart", "pause", "stall fsync", "fail fsync", "fill disk", "take snapshot", "take backup",
		"use old disk", "use empty disk", "partition", "reset connection", "stall connection", "half-open connection", "switch networks",
		"cut connections in mid-frame", "jump clock", "set wall clock",
	}
	maps.DeleteFunc(c.ActionWeights, func(name string, _ int) bool { return !slices.Contains(faults, name) })
	for _, action := range mergeActions {
		c.ActionWeights[action.name] = 2 * action.weight
	}
	c.HasMergeWorkload, c.DocumentCount, c.MeanStepInterval = true, 0, max(c.MeanStepInterval, 30*time.Millisecond)*4
	c.HasSubscriptions, c.HasRestrictedAccess, c.HasUnlistedForwarders, c.HasWatchers, c.HasLargeBodies = false, false, false, false, false
}

func newMergeWorkload(f *fleet, random *rand.Rand) *mergeWorkload {
	w := &mergeWorkload{isDisjoint: generatePercent(random, 40), policies: map[*replica]*fieldmerge.Policy{}}
	w.hasSubscribers = generatePercent(random, 50)
	for _, r := range f.replicas {
		if w.hasSubscribers && r.role != node.RoleHub {
			r.link.Channels, r.subscriptions, r.isRestricted = []string{"a"}, [][]string{{"a"}}, true
		}
		text := `{"history_days":45,"auto_merge":true,"rules":[{"path":"/updated_at","merge":"max"}]}`
		if !w.isDisjoint && generatePercent(random, 30) {
			text = pickOne(random, `{}`, `{"history_days":45}`, `{"history_days":45,"auto_merge":true}`)
		}
		w.policies[r], _ = fieldmerge.ParsePolicy([]byte(text))
	}
	return w
}

// applyPolicy stands for the authenticator, which does so after the links have started.
func (p *process) applyPolicy() {
	if w := p.fleet.merges; w != nil && p.role != node.RoleTablet {
		_ = p.node.Store().SetPolicy(databaseName, w.policies[p.replica]) // It applies even if its copy is not stored.
	}
}

func formatOrderID(index int) string { return fmt.Sprint("order", index) }

// createOrders tries each creation once, because two would have no common ancestor.
func (f *fleet) createOrders() {
	for attempt := 0; attempt < 600 && !f.hasFailed(); attempt++ {
		time.Sleep(time.Second)
		if p := f.replicas[0].getProcess(); p != nil && p.node.CheckReady(databaseName) == nil {
			p.startClient(func() {
				for index := range orderCount {
					p.writeOrder(formatOrderID(index), []order{{channel: "a"}}, nil, false)
				}
			})
			time.Sleep(30 * time.Second) // Most tablets learn that their upstream keeps history.
			return
		}
	}
}

// readOrders returns the live leaves of id, winner first, or nil if it cannot be read.
func (p *process) readOrders(handle *store.Handle, id string) (orders []order) {
	err := handle.View(id, func(d *store.Document) error {
		for _, leaf := range d.State.Leaves()[:d.State.LiveLeafCount()] {
			leaf, err := d.LoadLeaf(leaf)
			if err != nil {
				return err
			}
			orders = append(orders, decodeOrder(leaf))
		}
		return nil
	})
	if errors.Is(err, store.ErrNotFound) || !p.checkError("read "+id, err) {
		return nil
	}
	return orders
}

func decodeOrder(leaf *revtree.Leaf) order {
	var members map[string]any
	if err := json.Unmarshal(leaf.Body, &members); err != nil {
		panic(err)
	}
	decoded := order{revision: leaf.ID, registers: map[string]string{}, channel: fmt.Sprint(members["channels"].([]any)[0])}
	for name, value := range members {
		if number, err := strconv.Atoi(name[1:]); err == nil {
			decoded.edits = append(decoded.edits, number)
		} else if name != "channels" {
			decoded.registers[name] = value.(string)
		}
	}
	for _, attachment := range leaf.Attachments {
		decoded.registers[attachment.Name] = string(attachment.SHA256[:])
	}
	slices.Sort(decoded.edits)
	return decoded
}

func (p *process) editOrder(random *rand.Rand) {
	p.editOrderOf(formatOrderID(random.IntN(1+random.IntN(orderCount))), random)
}

// editOrderRepeatedly is a depot that keeps editing, or a tablet whose branch outgrows revs_limit.
func (p *process) editOrderRepeatedly(random *rand.Rand) {
	interval := pickOne(random, 0, 0, time.Second)
	for count := 2 + random.IntN(10); count > 0 && p.sleep(interval); count-- {
		p.editOrderOf(formatOrderID(0), random)
	}
}

func (p *process) editOrderOf(id string, random *rand.Rand) {
	handle := p.getReadyHandle()
	if handle == nil {
		return
	}
	orders := p.readOrders(handle, id)
	if len(orders) == 0 {
		return
	}
	parent, writes := orders[0], map[string]string{}
	if !p.fleet.merges.isDisjoint {
		if generatePercent(random, 10) {
			parent = pickOne(random, orders...)
		}
		// The values ascend, and writeOrder makes each unique.
		for _, name := range []string{plainRegister, maxRegister} {
			if generatePercent(random, 12) {
				writes[name] = "#"
			}
		}
		if _, isSet := parent.registers[plainRegister]; isSet && generatePercent(random, 5) {
			writes[plainRegister] = ""
		}
		// The edits that follow a lost move go to the quarantine, which the default variant covers.
		if p.role == node.RoleHub && !p.fleet.mayLoseDisks() && generatePercent(random, 3) {
			parent.channel = pickOne(random, "a", "b")
		}
	}
	if p.fleet.configuration.HasAttachments && generatePercent(random, 15) {
		name, digest := photoRegister, pickOne(random, p.fleet.blobs.digests...)
		if p.fleet.merges.isDisjoint || generatePercent(random, 50) {
			name = fmt.Sprint(photoRegister, random.Uint64())
		}
		writes[name] = string(digest[:])
	}
	p.writeOrder(id, []order{parent}, writes, false)
}

// resolveOrder keeps every edit, and the registers of one leaf.
func (p *process) resolveOrder(random *rand.Rand) {
	id, handle := formatOrderID(random.IntN(orderCount)), p.getReadyHandle()
	if handle == nil || p.fleet.merges.isDisjoint {
		return
	}
	if orders := shuffle(random, p.readOrders(handle, id)); len(orders) > 1 {
		writes := map[string]string{plainRegister: "#", maxRegister: "#"}
		for _, other := range orders {
			for name := range other.registers {
				if isPhoto(name) {
					writes[name] = orders[0].registers[name]
				}
			}
		}
		p.writeOrder(id, orders, writes, generatePercent(random, 30))
	}
}

func isPhoto(register string) bool { return register != plainRegister && register != maxRegister }

// writeOrder extends parents[0] and deletes the other parents: with Resolve, or with isStock as a stock client does.
func (p *process) writeOrder(id string, parents []order, writes map[string]string, isStock bool) {
	w, handle := p.fleet.merges, p.getReadyHandle()
	if p.isRestricted && slices.ContainsFunc(parents, func(parent order) bool { return parent.channel != "a" }) {
		return
	}
	edit := &orderEdit{id: id, author: p.replica, writes: writes, channel: parents[0].channel}
	if isStock {
		edit.deletedLosers = parents[1:]
	}
	var number int
	if handle == nil || isClosed(p.fleet.healed) || !p.withLiveLock(func() {
		for name, value := range writes {
			if value == "#" {
				writes[name] = fmt.Sprintf("%06d", len(w.edits))
			}
		}
		for _, parent := range parents {
			edit.seen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(edit.seen, parent.edits))))
		}
		number, w.edits = len(w.edits), append(w.edits, edit)
	}) {
		return
	}
	handle = handle.Database().WithAccess(p.getAccess())
	written, photos := buildOrderEdit(edit, number, parents[0])
	release, err := p.putAttachments(handle, &written, photos)
	defer release()
	var revision revtree.RevisionID
	if err == nil {
		var deletedLosers []order
		revision, deletedLosers, err = commitOrder(handle, written, parents, isStock)
		p.withLiveLock(func() { edit.deletedLosers = deletedLosers })
	}
	if errors.Is(err, store.ErrConflict) || p.isRestricted && errors.Is(err, store.ErrNotFound) { // The order may have moved.
		p.logEvent("%s: edit %d on %v is refused, stock %v", id, number, written.Parent, isStock)
		return
	} else if !p.checkError("write "+id, err) {
		return
	}
	p.withLiveLock(func() {
		edit.revision = revision
		p.fleet.counters["acknowledged write"]++
		p.logEvent("%s: edit %d is %v on %v, of %d parents, in %s, writes %q", id, number, revision, written.Parent, len(parents), edit.channel, slices.Sorted(maps.Keys(writes)))
	})
}

func buildOrderEdit(edit *orderEdit, number int, parent order) (written store.Edit, photos []model.Attachment) {
	members, registers := map[string]any{"channels": []string{edit.channel}}, map[string]string{}
	for _, seen := range append(slices.Clone(edit.seen), number) {
		members[fmt.Sprint("e", seen)] = 1
	}
	maps.Copy(registers, parent.registers)
	maps.Copy(registers, edit.writes)
	for _, name := range slices.Sorted(maps.Keys(registers)) {
		if value := registers[name]; value != "" && isPhoto(name) {
			photos = append(photos, model.Attachment{Name: name, SHA256: [32]byte([]byte(value))})
		} else if value != "" {
			members[name] = value
		}
	}
	body, _ := json.Marshal(members, json.Deterministic(true))
	return store.Edit{ID: edit.id, Parent: parent.revision, Body: body, Channels: []string{edit.channel}}, photos
}

func commitOrder(handle *store.Handle, written store.Edit, parents []order, isStock bool) (revision revtree.RevisionID, deletedLosers []order, err error) {
	edits, leaves := []store.Edit{written}, []revtree.RevisionID{written.Parent}
	for _, loser := range parents[1:] {
		edits, leaves = append(edits, store.Edit{ID: written.ID, Parent: loser.revision, Deleted: true}), append(leaves, loser.revision)
	}
	if len(parents) > 1 && !isStock {
		revision, err = handle.Resolve(written.ID, leaves, written)
		return revision, nil, err
	}
	results, err := handle.Write(edits)
	if err != nil {
		return revision, parents[1:], err
	}
	for index, loser := range parents[1:] {
		if !errors.Is(results[index+1].Err, store.ErrConflict) {
			deletedLosers = append(deletedLosers, loser)
		}
	}
	return results[0].Revision, deletedLosers, results[0].Err
}
