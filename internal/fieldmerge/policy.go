// Package fieldmerge compares and merges the contents of two revisions against their common ancestor, by the
// rules of a database's policy. It performs no I/O. Package revhistory finds that ancestor.
package fieldmerge

import (
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
)

// Limits on one policy.
const (
	MaxPolicyBytes = 64 << 10
	MaxHistoryDays = 3650
)

// ErrInvalidPolicy reports a policy that is malformed or exceeds a limit.
var ErrInvalidPolicy = errors.New("invalid policy")

// A Strategy decides a value that both sides changed differently. Operands of another type conflict.
type Strategy string

// The values of Strategy.
const (
	// StrategyMax selects the greater of two numbers, or of two strings by their bytes.
	StrategyMax Strategy = "max"
	// StrategyPrecedence selects the earlier in Rule.Values, which must list both.
	StrategyPrecedence Strategy = "precedence"
	// StrategyUnion applies the loser's removals and additions to the winner's array. Duplicate elements conflict.
	StrategyUnion Strategy = "union"
	// StrategyByIndex merges each element of three arrays of equal length.
	StrategyByIndex Strategy = "by_index"
	// StrategyAtomic conflicts, even for objects.
	StrategyAtomic Strategy = "atomic"
)

// anyIndex is the path segment that matches every index of an array.
const anyIndex = "*"

// A Rule assigns a Strategy to the values at a JSON Pointer.
type Rule struct {
	Path   string           `json:"path"`
	Merge  Strategy         `json:"merge"`
	Values []jsontext.Value `json:"values,omitzero"`
}

// A Policy is the history retention and the merge rules of a database. The zero value is the default.
// Any other value comes from ParsePolicy, and must not be modified.
type Policy struct {
	HistoryDays int    `json:"history_days"`
	AutoMerge   bool   `json:"auto_merge"`
	Rules       []Rule `json:"rules"`
	root        ruleNode
}

// A ruleNode is the rule of one path, with those of longer paths by their next segment.
type ruleNode struct {
	strategy Strategy
	// ranks maps the canonical form of each of Rule.Values to its index.
	ranks    map[string]int
	children map[string]*ruleNode
}

var emptyRuleNode ruleNode

func (n *ruleNode) getChild(segment string) *ruleNode {
	if n.strategy == StrategyByIndex {
		segment = anyIndex
	}
	if child := n.children[segment]; child != nil {
		return child
	}
	return &emptyRuleNode
}

// ParsePolicy decodes and validates a policy. Every error wraps ErrInvalidPolicy.
func ParsePolicy(data []byte) (*Policy, error) {
	policy := new(Policy)
	if err := policy.parse(data); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidPolicy, err)
	}
	return policy, nil
}

func (p *Policy) parse(data []byte) error {
	if len(data) > MaxPolicyBytes {
		return fmt.Errorf("%d bytes exceed the limit of %d", len(data), MaxPolicyBytes)
	}
	if jsontext.Value(data).Kind() != '{' {
		return errors.New("expected a JSON object")
	}
	if err := json.Unmarshal(data, p, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if p.HistoryDays < 0 || p.HistoryDays > MaxHistoryDays {
		return fmt.Errorf("history_days is %d, expected 0 to %d", p.HistoryDays, MaxHistoryDays)
	}
	if p.AutoMerge && p.HistoryDays == 0 {
		return errors.New("auto_merge requires history_days above 0")
	}
	for index, rule := range p.Rules {
		if err := p.root.addRule(rule); err != nil {
			return fmt.Errorf("rules[%d] with path %.64q: %w", index, rule.Path, err)
		}
	}
	if byteCount := len(p.Encode()); byteCount > MaxPolicyBytes {
		return fmt.Errorf("%d bytes, with the defaults, exceed the limit of %d", byteCount, MaxPolicyBytes)
	}
	return nil
}

// Encode returns the JSON form of p, with every default. ParsePolicy accepts it.
func (p *Policy) Encode() []byte {
	data, err := json.Marshal(p)
	if err != nil {
		panic(fmt.Sprintf("encode a validated policy: %v", err))
	}
	return data
}

func (n *ruleNode) addRule(rule Rule) error {
	if !slices.Contains([]Strategy{StrategyMax, StrategyPrecedence, StrategyUnion, StrategyByIndex, StrategyAtomic}, rule.Merge) {
		return fmt.Errorf("merge is %.64q, expected max, precedence, union, by_index or atomic", rule.Merge)
	}
	if rule.Merge == StrategyPrecedence && len(rule.Values) == 0 {
		return errors.New("precedence requires values")
	}
	if rule.Merge != StrategyPrecedence && rule.Values != nil {
		return fmt.Errorf("%s takes no values", rule.Merge)
	}
	segments, err := splitPointer(rule.Path)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if n.children == nil {
			n.children = make(map[string]*ruleNode)
		}
		if n.children[segment] == nil {
			n.children[segment] = new(ruleNode)
		}
		n = n.children[segment]
	}
	if n.strategy != "" {
		return errors.New("an earlier rule has the same path")
	}
	n.strategy, n.ranks = rule.Merge, make(map[string]int, len(rule.Values))
	for index, value := range rule.Values {
		key := computeKey(value)
		if earlierIndex, isDuplicate := n.ranks[key]; isDuplicate {
			return fmt.Errorf("values[%d] equals values[%d]", index, earlierIndex)
		}
		n.ranks[key] = index
	}
	return nil
}

// splitPointer returns the unescaped segments of an RFC 6901 pointer to a member.
func splitPointer(pointer string) ([]string, error) {
	if pointer == "" || !jsontext.Pointer(pointer).IsValid() {
		return nil, errors.New(`path must be a JSON Pointer that starts with "/"`)
	}
	segments := slices.Collect(jsontext.Pointer(pointer).Tokens())
	if len(segments) > document.MaxDepth {
		return nil, fmt.Errorf("path has %d segments, above the limit of %d", len(segments), document.MaxDepth)
	}
	return segments, nil
}
