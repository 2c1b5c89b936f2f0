package fieldmerge

import (
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
)

// attachmentsMember is the first segment of the path of an attachment. No body has such a member.
const attachmentsMember = "_attachments"

// A Change is a value that at least one side changed. An absent value is nil.
type Change struct {
	Path                jsontext.Pointer
	Base, Winner, Loser jsontext.Value
	// Merged is the result unless IsConflict.
	Merged jsontext.Value
	// IsConflict tells that both sides changed the value differently, and that no rule decides.
	IsWinnerChanged, IsLoserChanged, IsConflict bool
}

// ListChanges descends into objects and by_index arrays, and returns the changes in path order: members by
// their bytes and elements by index. Merger.MergeLoser fails exactly if one is a conflict.
func (p *Policy) ListChanges(base, winner, loser Content) []Change {
	return appendChanges(nil, "", &p.root, base.buildNode(), winner.buildNode(), loser.buildNode())
}

// attachmentRule compares an attachment as a whole.
var attachmentRule = ruleNode{strategy: StrategyAtomic}

func appendChanges(changes []Change, path jsontext.Pointer, rule *ruleNode, base, winner, loser *node) []Change {
	if !rule.splitOperands(base, winner, loser) {
		change := Change{Path: path, Base: base.value, Winner: winner.value, Loser: loser.value}
		change.IsWinnerChanged, change.IsLoserChanged = !areEqual(base.value, winner.value), !areEqual(base.value, loser.value)
		if !change.IsWinnerChanged && !change.IsLoserChanged {
			return changes
		}
		merged, ok := rule.mergeValues(base.value, winner.value, loser.value)
		if change.IsConflict = !ok; ok {
			change.Merged = merged
		}
		return append(changes, change)
	}
	names := listNames(base, winner, loser)
	if getKind(base.value) == '{' {
		slices.Sort(names)
	}
	for _, name := range names {
		childRule := rule.getChild(name)
		if path == "" && name == attachmentsMember {
			childRule = &emptyRuleNode
		} else if path == "/"+attachmentsMember {
			childRule = &attachmentRule
		}
		changes = appendChanges(changes, path.AppendToken(name), childRule, base.getChild(name), winner.getChild(name), loser.getChild(name))
	}
	return changes
}

// buildNode returns the body of c, with a member that describes the attachments.
func (c Content) buildNode() *node {
	root, attachments := &node{value: c.Body}, &node{value: []byte("{}")}
	root.split()
	attachments.split()
	for _, attachment := range c.Attachments {
		description := document.AppendString([]byte(`{"content_type":`), attachment.ContentType)
		attachments.setChild(attachment.Name, fmt.Appendf(description, `,"length":%d,"content_sha256":"%x"}`, attachment.Length, attachment.SHA256))
	}
	root.setChild(attachmentsMember, attachments.encode())
	return root
}

// A Lookup finds the values at the paths of changes in one Content.
type Lookup struct{ root *node }

// NewLookup returns the Lookup of c.
func NewLookup(c Content) Lookup { return Lookup{c.buildNode()} }

// HasValue reports whether the value at path equals expected, which is nil for an absent value.
func (l Lookup) HasValue(path jsontext.Pointer, expected jsontext.Value) bool {
	n := l.root
	for name := range path.Tokens() {
		n.split()
		n = n.getChild(name)
	}
	return areEqual(n.value, expected)
}
