package fieldmerge

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// Content is what a revision holds: a validated JSON object, and attachments sorted by name.
type Content struct {
	Body        []byte
	Attachments []revtree.Attachment
}

// A node is a value that is split into its members or elements on demand.
type node struct {
	// value is out of date once children is set.
	value []byte
	// children is by member name or by decimal index. A removed member stays, with a nil value.
	children map[string]*node
	names    []string
}

// split sets n.children, which is empty unless n.value is an object or an array.
func (n *node) split() {
	if n.children != nil {
		return
	}
	n.children = make(map[string]*node)
	for name, value := range document.IterateMembers(n.value) {
		n.setChild(string(name), value)
	}
	for value := range document.IterateElements(n.value) {
		n.setChild(strconv.Itoa(len(n.names)), value)
	}
}

func (n *node) setChild(name string, value []byte) {
	if n.children[name] == nil {
		n.names = append(n.names, name)
	}
	n.children[name] = &node{value: value}
}

// getChild returns an absent value if n has no such child.
func (n *node) getChild(name string) *node {
	if child := n.children[name]; child != nil {
		return child
	}
	return new(node)
}

func (n *node) encode() []byte {
	if n.children == nil {
		return n.value
	}
	return n.appendTo(make([]byte, 0, len(n.value)))
}

func (n *node) appendTo(dst []byte) []byte {
	if n.children == nil {
		return append(dst, n.value...)
	}
	dst = append(dst, n.value[0])
	start := len(dst)
	for _, name := range n.names {
		child := n.children[name]
		if child.value == nil {
			continue
		}
		if len(dst) > start {
			dst = append(dst, ',')
		}
		if n.value[0] == '{' {
			dst = append(document.AppendString(dst, name), ':')
		}
		dst = child.appendTo(dst)
	}
	return append(dst, n.value[len(n.value)-1])
}

// splitOperands splits the three values and returns true if they merge by member or by element.
func (n *ruleNode) splitOperands(base, winner, loser *node) bool {
	kind := getKind(base.value)
	isContainer := kind == '{' && n.strategy == "" || kind == '[' && n.strategy == StrategyByIndex
	if !isContainer || getKind(winner.value) != kind || getKind(loser.value) != kind {
		return false
	}
	base.split()
	winner.split()
	loser.split()
	return kind == '{' || len(base.names) == len(winner.names) && len(base.names) == len(loser.names)
}

// listNames returns the names of the children of nodes once each, in order of first appearance.
func listNames(nodes ...*node) (names []string) {
	for index, n := range nodes {
		for _, name := range n.names {
			if !slices.ContainsFunc(nodes[:index], func(earlier *node) bool { return earlier.children[name] != nil }) {
				names = append(names, name)
			}
		}
	}
	return names
}

// A Merger merges any number of losers into one winner. Outside union arrays, the cost of each does not
// depend on the members that earlier losers have added.
type Merger struct {
	policy      *Policy
	body        node
	attachments attachmentSet
	// assignments are the changes of the current loser, which apply only if none conflicts.
	assignments []assignment
	// SkipsConflicts makes MergeLoser leave each conflicting value as it is, and apply the other changes.
	SkipsConflicts bool
}

type assignment struct {
	parent *node
	name   string
	value  []byte
}

// NewMerger returns a Merger whose result is winner. It retains the bodies that it is given, and modifies none.
func (p *Policy) NewMerger(winner Content) *Merger {
	return &Merger{policy: p, body: node{value: winner.Body}, attachments: newAttachmentSet(winner.Attachments)}
}

// MergeLoser adds the changes from base to loser. If one conflicts, it returns false and the result stays as it was.
func (m *Merger) MergeLoser(base, loser Content) bool {
	m.assignments = m.assignments[:0]
	baseBody, loserBody := &node{value: base.Body}, &node{value: loser.Body}
	if !m.policy.root.splitOperands(baseBody, &m.body, loserBody) || !m.mergeChildren(&m.policy.root, baseBody, &m.body, loserBody) {
		return false
	}
	baseSet, loserSet := newAttachmentSet(base.Attachments), newAttachmentSet(loser.Attachments)
	var changedNames []string
	for _, attachment := range slices.Concat(base.Attachments, loser.Attachments) {
		name := attachment.Name
		if areEqualAttachments(loserSet[name], baseSet[name]) || areEqualAttachments(loserSet[name], m.attachments[name]) {
			continue
		}
		if areEqualAttachments(m.attachments[name], baseSet[name]) {
			changedNames = append(changedNames, name)
		} else if !m.SkipsConflicts {
			return false
		}
	}
	for _, name := range changedNames {
		m.attachments[name] = loserSet[name]
	}
	for _, a := range m.assignments {
		a.parent.setChild(a.name, a.value)
	}
	return true
}

func (m *Merger) mergeChildren(rules *ruleNode, base, winner, loser *node) bool {
	for _, name := range listNames(loser, base) {
		baseChild, loserChild := base.getChild(name), loser.getChild(name)
		if bytes.Equal(baseChild.value, loserChild.value) {
			continue
		}
		rule, winnerChild := rules.getChild(name), winner.getChild(name)
		if rule.splitOperands(baseChild, winnerChild, loserChild) {
			if !m.mergeChildren(rule, baseChild, winnerChild, loserChild) {
				return false
			}
			continue
		}
		if merged, ok := rule.mergeValues(baseChild.value, winnerChild.encode(), loserChild.value); ok {
			m.assignments = append(m.assignments, assignment{winner, name, merged})
		} else if !m.SkipsConflicts {
			return false
		}
	}
	return true
}

// BuildContent returns the result so far. Members keep the winner's order, followed by the losers' additions.
func (m *Merger) BuildContent() Content {
	content := Content{Body: m.body.encode()}
	for _, attachment := range m.attachments {
		if attachment != nil {
			content.Attachments = append(content.Attachments, *attachment)
		}
	}
	sortAttachments(content.Attachments)
	return content
}

// BuildProjection is BuildContent without the members and attachments that base, winner and loser all lack, where
// ListChanges(base, result, loser) would list them by themselves. So its cost does not grow with the additions of earlier losers.
func (m *Merger) BuildProjection(base, winner, loser Content) Content {
	content := Content{Body: m.policy.root.projectValue(&m.body, &node{value: base.Body}, &node{value: winner.Body}, &node{value: loser.Body})}
	for name := range newAttachmentSet(slices.Concat(base.Attachments, winner.Attachments, loser.Attachments)) {
		if attachment := m.attachments[name]; attachment != nil {
			content.Attachments = append(content.Attachments, *attachment)
		}
	}
	sortAttachments(content.Attachments)
	return content
}

func (n *ruleNode) projectValue(merged, base, winner, loser *node) []byte {
	if !n.splitOperands(base, merged, loser) {
		return merged.encode()
	}
	winner.split()
	projection := node{value: merged.value, children: make(map[string]*node)}
	for _, name := range listNames(base, winner, loser) {
		projection.setChild(name, n.getChild(name).projectValue(merged.getChild(name), base.getChild(name), winner.getChild(name), loser.getChild(name)))
	}
	return projection.appendTo(nil)
}

func sortAttachments(attachments []revtree.Attachment) {
	slices.SortFunc(attachments, func(a, b revtree.Attachment) int { return strings.Compare(a.Name, b.Name) })
}

// An attachmentSet maps names to attachments. nil means absent.
type attachmentSet map[string]*revtree.Attachment

func newAttachmentSet(attachments []revtree.Attachment) attachmentSet {
	set := make(attachmentSet, len(attachments))
	for index := range attachments {
		set[attachments[index].Name] = &attachments[index]
	}
	return set
}

// areEqualAttachments compares the fields that are part of a revision id.
func areEqualAttachments(left, right *revtree.Attachment) bool {
	if left == nil || right == nil {
		return left == right
	}
	return left.ContentType == right.ContentType && left.SHA256 == right.SHA256
}
