package residency

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

// A file in testdata holds scenarios that blank lines separate. Each line is a comment or a command:
//
//	write NODE LEAF PARENT CHANNELS   PARENT is "-" for a root; CHANNELS is "a,b", "-" or "deleted"
//	import NODE LEAF PARENT CHANNELS  the same revision from a stock device
//	foreign NODE LEAF PARENT CHANNELS the same from a stock device that may not read the document
//	resolve NODE LEAF PARENT CHANNELS
//	toggle NODE LEAF PARENT CHANNEL N N writes, of which every second adds a channel to CHANNEL
//	edit NODE LEAF PARENT CHANNELS N  N writes with the same channels
//	mark NODE CHANNEL                 the entry of a channel that was never assigned
//	assign NODE CHANNELS NUMBER       an assignment by release 0.3.0, which has no rank
//	upgrade OLD-NODE NODE             NODE gets a copy of the state
//	pull CLIENT SERVER
//	push CLIENT SERVER SENDER [refused]
//	expect NODE AUDIENCE [conflict | delete-conflict]
//
// The name of a node gives its role. With the prefix "old-" it runs release 0.2.0.
type scenario struct {
	// ancestorCount edits precede each root, each from another writer. With enough, the document is wide.
	ancestorCount int
	// revsLimit is revtree.Options.RevsLimit.
	revsLimit int
	states    map[string]*revtree.State
	hasPulled map[string]bool
	// writers has the id of each node, and paths the path of each named revision.
	writers map[string]revtree.WriterID
	paths   map[string][]revtree.RevisionID
	// fingerprints holds what each node has pruned.
	fingerprints map[prunedRevision]bool
}

type prunedRevision struct {
	node        string
	fingerprint uint64
}

var sendersByName = map[string]Sender{
	"hub": SenderHub, "reader": SenderReader, "foreign-depot": SenderForeignDepot, "foreign-device": SenderForeignDevice,
}

func (s *scenario) getNode(name string) (*revtree.State, revtree.Options) {
	if s.states[name] == nil {
		s.states[name], s.writers[name] = new(revtree.State), revtree.WriterID(len(s.writers)+1)
	}
	return s.states[name], revtree.Options{
		DocumentID: "order", Writer: s.writers[name], RevsLimit: s.revsLimit,
		OnPrune:        func(_, fingerprint uint64) { s.fingerprints[prunedRevision{name, fingerprint}] = true },
		HasFingerprint: func(_, fingerprint uint64) bool { return s.fingerprints[prunedRevision{name, fingerprint}] },
	}
}

func parseChannels(text string) []string {
	if text == "-" || text == "deleted" {
		return nil
	}
	return strings.Split(text, ",")
}

func (s *scenario) addLeaf(node, name string, ancestors []revtree.RevisionID, channels string) error {
	state, options := s.getNode(node)
	if s.paths[name] == nil {
		generation := uint64(1)
		if len(ancestors) > 0 {
			generation += ancestors[0].Generation()
		}
		s.paths[name] = slices.Concat([]revtree.RevisionID{newRevisionID(generation, uint64(len(s.paths)))}, ancestors)
	}
	leaf := revtree.Leaf{ID: s.paths[name][0], Deleted: channels == "deleted", Channels: parseChannels(channels), Body: []byte("{}")}
	_, err := state.AddPath(leaf, s.paths[name], options)
	return err
}

// addAncestors writes the revisions that precede the root name, and returns the name of the last.
func (s *scenario) addAncestors(node, name, channels string) (parent string, err error) {
	writer := s.writers[node]
	defer func() { s.writers[node] = writer }()
	for index := 0; index < s.ancestorCount && err == nil; index++ {
		ancestor := fmt.Sprint("ancestor ", index, " of ", name)
		s.writers[node] = revtree.WriterID(1000 + len(s.paths))
		parent, err = ancestor, s.addLeaf(node, ancestor, s.paths[parent], channels)
	}
	return parent, err
}

func (s *scenario) writeLeaf(command, node, name, parent, channels string) (err error) {
	state, _ := s.getNode(node)
	if parent == "-" && state.LeafCount() == 0 {
		if parent, err = s.addAncestors(node, name, channels); err != nil {
			return err
		}
	}
	isReplicated, wasDeleted := command == "import" || command == "foreign", state.LeafCount() > 0 && state.LiveLeafCount() == 0
	write := BeginWrite(state, Author{IsReader: command != "foreign", IsServer: !isReplicated && !strings.Contains(node, "tablet"), IsHub: strings.Contains(node, "hub")}, s.paths[parent])
	err = s.addLeaf(node, name, s.paths[parent], channels)
	for _, leaf := range state.Leaves() {
		if command == "resolve" && !leaf.Deleted && leaf.ID != s.paths[name][0] {
			err = errors.Join(err, s.addLeaf(node, "deletion of "+leaf.ID.String(), state.Path(leaf.ID), "deleted"))
		}
	}
	switch {
	case strings.HasPrefix(node, "old-"):
	case command == "resolve":
		write.FinishResolution(state, s.paths[name][0])
	case isReplicated:
		write.DetectDeleteConflict(state, s.paths[name][0], wasDeleted, false)
		write.Finish(state, s.paths[name][0])
	default:
		write.Finish(state, s.paths[name][0])
	}
	return err
}

// writeAlternately writes a chain of revisions, whose last has channels[1].
func (s *scenario) writeAlternately(node, name, parent string, channels [2]string, countText string) error {
	count, err := strconv.Atoi(countText)
	for ; count > 0 && err == nil; count-- {
		child := name + strings.Repeat("'", count-1)
		parent, err = child, s.writeLeaf("write", node, child, parent, channels[count%2])
	}
	return err
}

func (s *scenario) mergeState(target, source string, sender Sender) error {
	state, options := s.getNode(target)
	transfer, isOld := requestTransfer(state, s.states[source]), strings.HasPrefix(target, "old-")
	merge, err := BeginMerge(state, transfer, Link{
		Sender: sender, IsOldDevice: strings.HasPrefix(source, "old-tablet"), WasPruned: options.WasPruned,
		IsOldServer: strings.HasPrefix(source, "old-") && !strings.Contains(source, "tablet"),
		IsHub:       strings.Contains(target, "hub"), IsSenderDepot: strings.Contains(source, "depot"), IsSenderHub: strings.Contains(source, "hub"),
		IsEarlierRelease: strings.HasPrefix(source, "old-"), IsLocalCreation: !s.hasPulled[target], IsSenderTablet: strings.Contains(source, "tablet"),
	})
	if err != nil && !isOld {
		return err
	}
	result, err := state.MergeTransfer(transfer, options)
	s.hasPulled[target] = s.hasPulled[target] || result.Changed && (sender == SenderUpstream || strings.Contains(source, "hub"))
	if result.Changed && !isOld {
		merge.Finish(state)
	}
	return err
}

func (s *scenario) checkState(node string, expected []string) error {
	state := s.states[node]
	actual := []string{strings.Join(state.CurrentChannels(), ",")}
	if len(state.CurrentChannels()) == 0 {
		actual[0] = "-"
	}
	if state.HasDeleteConflict() {
		actual = append(actual, "delete-conflict")
	} else if state.IsConflicted() {
		actual = append(actual, "conflict")
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("actual %v: %s", actual, describeState(state))
	}
	return state.Validate()
}

func (s *scenario) runCommand(fields []string) error {
	switch command := fields[0]; command {
	case "write", "import", "foreign", "resolve":
		return s.writeLeaf(command, fields[1], fields[2], fields[3], fields[4])
	case "toggle":
		return s.writeAlternately(fields[1], fields[2], fields[3], [2]string{fields[4] + ",urgent", fields[4]}, fields[5])
	case "edit":
		return s.writeAlternately(fields[1], fields[2], fields[3], [2]string{fields[4], fields[4]}, fields[5])
	case "upgrade":
		s.getNode(fields[2])
		s.states[fields[2]], s.hasPulled[fields[2]] = s.states[fields[1]].Clone(), true
		return nil
	case "mark":
		markUnassignedChannels(s.states[fields[1]], fields[2:])
		return nil
	case "assign":
		number, err := strconv.ParseUint(fields[3], 10, 64)
		s.states[fields[1]].Assign(revtree.Assignment{Number: number, Channels: parseChannels(fields[2])})
		return err
	case "pull":
		return s.mergeState(fields[1], fields[2], SenderUpstream)
	case "push":
		err := s.mergeState(fields[2], fields[1], sendersByName[fields[3]])
		if isRefused := len(fields) > 4; isRefused != errors.Is(err, ErrUnprovenAssignment) || !isRefused && err != nil {
			return errors.Join(errors.New("unexpected outcome of the merge"), err)
		}
		return nil
	case "expect":
		return s.checkState(fields[1], fields[2:])
	default:
		return fmt.Errorf("unknown command %q", command)
	}
}

// wideAncestorCount writers make a document wide, and prunedRevsLimit then removes its first revision.
const wideAncestorCount, prunedRevsLimit = 130, 20

func TestScenarios(t *testing.T) {
	t.Run("narrow", func(t *testing.T) { runScenarios(t, "testdata/*.txt", 0, 0) })
	t.Run("wide", func(t *testing.T) { runScenarios(t, "testdata/*.txt", wideAncestorCount, 0) })
	t.Run("wide and pruned", func(t *testing.T) { runScenarios(t, "testdata/*.txt", wideAncestorCount, prunedRevsLimit) })
}

func TestOpenScenarios(t *testing.T) {
	for _, test := range []struct {
		name      string
		bugNumber int
		failure   string
	}{
		{"old_deletion_after_edit", 144, "expect hub a delete-conflict: actual [a]"},
		{"second_creation_refills_hub", 271, "expect empty-hub a conflict: actual [b conflict]"},
		{"second_creation_overrules_move", 320, "expect hub a conflict: actual [a,c conflict]"},
		{"old_depot_pruned_branch", 52, "expect hub a,b conflict: actual [a conflict]"},
		{"restatement_without_rank", 61, "expect hub d conflict: actual [b conflict]"},
		{"old_server_joined_conflict", 63, "expect hub b conflict: actual [a,b conflict]"},
		{"old_server_return_after_unrecorded_revision", 67, "expect hub a conflict: actual [b conflict]"},
		{"old_tablet_return_after_handover", 68, "expect hub a delete-conflict: actual [b delete-conflict]"},
		{"old_carrier_joins_deletion", 29, "expect hub a delete-conflict: actual [a]"},
	} {
		t.Run(test.name, func(t *testing.T) {
			knownbug.ExpectFailure(t, test.bugNumber, test.failure)
			runScenarios(t, "testdata/open/"+test.name+".txt", 0, 0)
		})
	}
}

func runScenarios(t *testing.T, pattern string, ancestorCount, revsLimit int) {
	paths, err := filepath.Glob(pattern)
	if len(paths) == 0 {
		t.Fatalf("no file matches %q", pattern)
	}
	require.NoError(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		var s *scenario
		for index, line := range strings.Split(string(text), "\n") {
			if s == nil || line == "" {
				s = &scenario{ancestorCount, revsLimit, map[string]*revtree.State{}, map[string]bool{}, map[string]revtree.WriterID{}, map[string][]revtree.RevisionID{}, map[prunedRevision]bool{}}
			}
			if line == "" || line[0] == '#' {
				continue
			}
			if err := s.runCommand(strings.Fields(line)); err != nil {
				t.Errorf("%s:%d: %s: %v", path, index+1, line, err)
			}
		}
	}
}
