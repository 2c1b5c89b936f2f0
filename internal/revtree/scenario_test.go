package revtree

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A file in testdata/scenarios holds scenarios, each a "scenario NAME" line and commands.
// A revision is a generation and an optional branch label, such as 900 or 65t. Nodes
// start empty with revs_limit 100. Every scenario runs in both sync orders.
//
//	limit NODE N              set revs_limit and prune
//	edit NODE PARENT TIP      extend PARENT (0: create) one edit at a time up to TIP
//	delete NODE PARENT TIP    write the tombstone TIP
//	refuse NODE PARENT        an edit of PARENT is a conflict
//	path NODE TIP ROOT [FORK] add a path without dots; unlabelled from generation FORK down
//	sync NODE NODE...         sync all pairs in both directions until nothing changes
//	pull NODE SOURCE          sync one direction
//	request NODE              keep the node's have set for a later reply
//	reply NODE SOURCE         merge the answer to that have set
//	restore NODE SOURCE       copy a disk, and draw a new writer id
//	revert NODE SOURCE        copy a disk, and keep the writer id
//	changed true|false        the last path, pull or reply changed the digest
//	alarms N                  the number of alarms so far; otherwise a scenario expects none
//	leaves NODE,... LEAF...   the leaves, winner first; a trailing ! marks a tombstone
//	root NODE LEAF ROOT       the oldest id on the path of LEAF
type scenario struct {
	t            *testing.T
	reversesSync bool
	nodes        map[string]*scenarioNode
	lastWriter   WriterID
	lastChanged  bool
	alarmCount   int
}

type scenarioNode struct {
	state   *State
	options Options
	haveSet []byte
}

func (s *scenario) generateWriter() WriterID {
	s.lastWriter++
	return s.lastWriter
}

func (s *scenario) getNode(name string) *scenarioNode {
	if s.nodes[name] == nil {
		node := &scenarioNode{state: new(State), options: Options{Writer: s.generateWriter(), RevsLimit: 100}}
		node.options.ReplaceWriter = func() WriterID {
			node.options.Writer = s.generateWriter()
			return node.options.Writer
		}
		s.nodes[name] = node
	}
	return s.nodes[name]
}

func (s *scenario) parseRevision(text string) (id RevisionID, label string) {
	label = strings.TrimLeft(text, "0123456789")
	generation, err := strconv.ParseUint(strings.TrimSuffix(text, label), 10, 64)
	if err != nil {
		s.t.Fatalf("revision %q: %v", text, err)
	}
	if label == "" {
		label = "trunk"
	}
	if generation == 0 {
		return RevisionID{}, label
	}
	return newTestID(generation, label), label
}

func (s *scenario) parseID(text string) RevisionID {
	id, _ := s.parseRevision(text)
	return id
}

func (s *scenario) recordResult(result Result) {
	s.lastChanged = result.Changed
	if result.WriterReused || result.ReissuedLeaves > 0 {
		s.alarmCount++
	}
}

func (s *scenario) syncNodes(names []string) {
	if s.reversesSync {
		slices.Reverse(names)
	}
	for round := range 10 {
		changed := false
		for _, target := range names {
			for _, source := range names {
				if target != source {
					s.runCommand("pull", []string{target, source})
					changed = changed || s.lastChanged
				}
			}
		}
		if !changed && round > 0 {
			return
		}
	}
	s.t.Fatalf("nodes %v still change after 10 rounds", names)
}

func (s *scenario) checkLeaves(names string, expected []string) {
	for name := range strings.SplitSeq(names, ",") {
		state := s.getNode(name).state
		checkValid(s.t, state)
		if !slices.EqualFunc(state.Leaves(), expected, func(leaf *Leaf, text string) bool {
			text, deleted := strings.CutSuffix(text, "!")
			return leaf.ID == s.parseID(text) && leaf.Deleted == deleted
		}) || state.Winner() != state.Leaves()[0] {
			s.t.Fatalf("leaves of %s = %v, expected %v", name, listLeafIDs(state), expected)
		}
	}
}

func (s *scenario) runCommand(command string, arguments []string) {
	t := s.t
	node := s.getNode(arguments[0])
	var err error
	switch command {
	case "limit":
		node.options.RevsLimit = int(s.parseID(arguments[1]).generation)
		node.state.Prune(node.options)
	case "edit":
		tip, label := s.parseRevision(arguments[2])
		parent := s.parseID(arguments[1])
		if parent.IsZero() && node.state.LeafCount() > 0 {
			err, parent = node.state.Edit(parent, newTestLeaf(tip, false), node.options), tip
		}
		for parent.generation < tip.generation {
			parent = extendLeaf(t, node.state, parent, label, node.options)
		}
	case "delete":
		err = node.state.Edit(s.parseID(arguments[1]), newTestLeaf(s.parseID(arguments[2]), true), node.options)
	case "refuse":
		parent := s.parseID(arguments[1])
		if err := node.state.Edit(parent, newTestLeaf(newTestID(parent.generation+1, "refused"), false), node.options); !errors.Is(err, ErrConflict) {
			t.Fatalf("Edit(%s) = %v, expected ErrConflict", arguments[1], err)
		}
	case "path":
		tip, label := s.parseRevision(arguments[1])
		fork := s.parseID(append(arguments, "0")[3])
		s.recordResult(addTestPath(t, node.state, newTestPath(label, tip.generation, fork.generation, s.parseID(arguments[2]).generation), node.options))
	case "sync":
		s.syncNodes(arguments)
	case "pull":
		result, _ := pullState(t, node.state, s.getNode(arguments[1]).state, node.options)
		s.recordResult(result)
	case "request":
		node.haveSet = AppendHaveSet(nil, node.state)
	case "reply":
		var result Result
		result, err = mergeEncoded(t, node.state, encodeTransfer(t, s.getNode(arguments[1]).state, node.haveSet), node.options)
		s.recordResult(result)
	case "restore":
		node.state, node.options.Writer = reloadState(t, s.getNode(arguments[1]).state), s.generateWriter()
	case "revert":
		node.state = reloadState(t, s.getNode(arguments[1]).state)
	case "changed":
		if strconv.FormatBool(s.lastChanged) != arguments[0] {
			t.Fatalf("changed = %t, expected %s", s.lastChanged, arguments[0])
		}
	case "alarms":
		if strconv.Itoa(s.alarmCount) != arguments[0] {
			t.Fatalf("alarm count = %d, expected %s", s.alarmCount, arguments[0])
		}
		s.alarmCount = 0
	case "leaves":
		s.checkLeaves(arguments[0], arguments[1:])
	case "root":
		if revisions := node.state.Path(s.parseID(arguments[1])); revisions[len(revisions)-1] != s.parseID(arguments[2]) {
			t.Fatalf("root of %s = %s, expected %s", arguments[1], revisions[len(revisions)-1], arguments[2])
		}
	default:
		t.Fatalf("unknown command %q", command)
	}
	if err != nil {
		t.Fatalf("%s %v: %v", command, arguments, err)
	}
}

func TestScenarios(t *testing.T) {
	fileNames, err := filepath.Glob("testdata/scenarios/*.txt")
	if err != nil || len(fileNames) == 0 {
		t.Fatalf("scenario files = %v, %v", fileNames, err)
	}
	for _, fileName := range fileNames {
		content, err := os.ReadFile(fileName)
		if err != nil {
			t.Fatal(err)
		}
		for _, text := range strings.Split(string(content), "\nscenario ")[1:] {
			name, commands, _ := strings.Cut(text, "\n")
			for _, reversesSync := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/reversed=%t", name, reversesSync), func(t *testing.T) {
					s := &scenario{t: t, reversesSync: reversesSync, nodes: make(map[string]*scenarioNode)}
					for line := range strings.Lines(commands) {
						if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
							t.Log(strings.TrimSpace(line))
							s.runCommand(fields[0], fields[1:])
						}
					}
					s.runCommand("alarms", []string{"0"})
				})
			}
		}
	}
}
