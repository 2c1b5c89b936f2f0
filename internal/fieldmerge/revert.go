package fieldmerge

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// IsEmpty reports whether c has no member and no attachment, as a plain tombstone.
func (c Content) IsEmpty() bool { return len(c.Attachments) == 0 && computeKey(c.Body) == "{}" }

// SelectMember returns a content that has only the top-level member name of c, if that exists.
func (c Content) SelectMember(name string) Content {
	source, selected := &node{value: c.Body}, &node{value: []byte("{}")}
	source.split()
	selected.split()
	selected.setChild(name, source.getChild(name).encode())
	return Content{Body: selected.encode()}
}

// ListEdits returns the changes from before to after. Base is the former value, and Winner the new one.
func (p *Policy) ListEdits(before, after Content) []Change {
	return p.ListChanges(before, after, before)
}

// Revert returns the body of current without the changes from before to after. skipped has, in path order, those that
// remain: attachments, and values that have changed again, except in a union array.
func (p *Policy) Revert(current, before, after Content) (body []byte, skipped []jsontext.Pointer) {
	root := &node{value: current.Body}
	for _, change := range p.ListEdits(before, after) {
		if strings.HasPrefix(string(change.Path), "/"+attachmentsMember+"/") || !p.revertValue(root, change, after) {
			skipped = append(skipped, change.Path)
		}
	}
	return root.encode(), skipped
}

// revertValue returns false if the value at change.Path, or the shape of a container above it, is no longer that of after.
func (p *Policy) revertValue(parent *node, change Change, after Content) bool {
	segments, rule, original := slices.Collect(change.Path.Tokens()), &p.root, &node{value: after.Body}
	name := segments[len(segments)-1]
	for _, segment := range segments[:len(segments)-1] {
		original.split()
		parent.split()
		rule, original, parent = rule.getChild(segment), original.getChild(segment), parent.getChild(segment)
		if !rule.splitOperands(original, parent, original) {
			return false
		}
	}
	parent.split()
	if rule = rule.getChild(name); rule.strategy != StrategyUnion {
		rule = &emptyRuleNode
	}
	value, ok := rule.mergeValues(change.Winner, parent.getChild(name).encode(), change.Base)
	if ok {
		parent.setChild(name, value)
	}
	return ok
}
