package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// A file in testdata/routing holds scenarios that blank lines separate. Each line is a comment or a command:
//
//	write NODE LEAF PARENT CHANNELS      PARENT is "-" for a root; CHANNELS is "a,b", "-" or "deleted"
//	create NODE LEAF - CHANNELS          a root by an administrator, instead of a user with grants
//	import NODE LEAF PARENT CHANNELS     the same revision from a stock peer
//	resolve NODE LEAF PARENT CHANNELS
//	edit NODE LEAF PARENT CHANNELS N     N writes with the same channels
//	toggle NODE LEAF PARENT CHANNELS N   N writes, of which every second adds a channel
//	subscribe NODE CHANNELS
//	pull CLIENT SERVER
//	push CLIENT SERVER GRANT [refused]   GRANT is admin, reader, or former, which may not read the current channels
//	expect NODE CHANNELS [conflict | delete-conflict]
//
// The name of a node gives its role.
type routingScenario struct {
	t *testing.T
	// ancestorCount edits precede each root, each from another writer. With enough, the document is wide.
	ancestorCount, revsLimit int
	nodes                    map[string]*fixture
	// paths has the path of each named revision.
	paths map[string][]revtree.RevisionID
}

func (s *routingScenario) getNode(name string) *fixture {
	if s.nodes[name] == nil {
		options := Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileTablet}
		if strings.Contains(name, "hub") {
			options.Profile = ProfileServer
		} else if strings.Contains(name, "depot") {
			options.Profile = ProfileDepot
		}
		s.nodes[name] = openFixture(s.t, options)
		require.NoError(s.t, s.nodes[name].db.SetRevsLimit(s.revsLimit))
	}
	return s.nodes[name]
}

func (s *routingScenario) writeLeaf(command, node, name, parent, channels string) (err error) {
	f := s.getNode(node)
	if parent == "-" && command == "write" {
		for index := 0; index < s.ancestorCount && err == nil; index++ {
			ancestor := fmt.Sprint("ancestor ", index, " of ", name)
			parent, err = ancestor, s.addLeaf(command, f, ancestor, parent, channels)
			f.db.writers.replaceWriter()
		}
	}
	return errors.Join(err, s.addLeaf(command, f, name, parent, channels))
}

func (s *routingScenario) addLeaf(command string, f *fixture, name, parent, channels string) (err error) {
	ancestors, edit := s.paths[parent], newEdit("a", noParent, name)
	if edit.Deleted = channels == "deleted"; !edit.Deleted && channels != "-" {
		edit = newEdit("a", noParent, name, strings.Split(channels, ",")...)
	}
	if len(ancestors) > 0 {
		edit.Parent = ancestors[0]
	}
	var revision revtree.RevisionID
	switch command {
	case "import":
		if s.paths[name] == nil {
			s.paths[name] = slices.Concat(parsePath(s.t, fmt.Sprint(len(ancestors)+1, "-", name)), ancestors)
		}
		edit.Parent, edit.Path = noParent, s.paths[name]
		revision, err = writeEdit(f.Handle, edit)
	case "resolve":
		var live []revtree.RevisionID
		require.NoError(s.t, f.View("a", func(d *Document) error {
			for _, leaf := range d.State.Leaves()[:d.State.LiveLeafCount()] {
				live = append(live, leaf.ID)
			}
			return nil
		}))
		revision, err = f.Resolve("a", live, edit)
	case "create":
		revision, err = writeEdit(f.Handle, edit)
	default:
		author := f.Handle
		if len(ancestors) == 0 && len(edit.Channels) > 0 {
			author = f.db.WithAccess(s.buildSenderAccess("dispatcher", f, "reader"))
		}
		revision, err = writeEdit(author, edit)
	}
	s.paths[name] = slices.Concat([]revtree.RevisionID{revision}, ancestors)
	return err
}

// writeAlternately writes a chain of revisions, whose last has channels[1].
func (s *routingScenario) writeAlternately(node, name, parent string, channels [2]string, countText string) error {
	count, err := strconv.Atoi(countText)
	for ; count > 0 && err == nil; count-- {
		child := name + strings.Repeat("'", count-1)
		parent, err = child, s.writeLeaf("write", node, child, parent, channels[count%2])
	}
	return err
}

func (s *routingScenario) buildSenderAccess(client string, server *fixture, grant string) Access {
	if grant == "admin" {
		return FullAccess
	}
	channels := []string{"a", "b", "c", "d", "e", "depot", "urgent"}
	access := Access{Name: client, Read: slices.Clone(channels), Write: channels}
	if strings.Contains(client, "depot") {
		access.Tier = TierDepot
	}
	if grant == "former" {
		current := server.getPointer("a").Channels.GetCurrentChannels()
		access.Read = slices.DeleteFunc(access.Read, func(channel string) bool { return slices.Contains(current, channel) })
	}
	return access
}

// transferState repeats a transfer as a session does, if the receiver needs a longer one.
func (s *routingScenario) transferState(source *fixture, target *Handle, isFromUpstream bool) error {
	err := copyDocument(s.t, source.Handle, target, "a", isFromUpstream).Err
	if errors.Is(err, revtree.ErrStaleHaveSet) || errors.Is(err, ErrWholeStateRequired) {
		transfer := readTransfer(s.t, source.Handle, TransferRequest{ID: "a", HaveSet: revtree.AppendFingerprintHaveSet(nil, nil)}, nil)
		err = mergeIncoming(s.t, target, Incoming{ID: "a", Transfer: transfer.Data}, isFromUpstream).Err
	}
	return err
}

func (s *routingScenario) checkState(node string, expected []string) error {
	return s.getNode(node).View("a", func(d *Document) error {
		actual := []string{strings.Join(d.State.CurrentChannels(), ",")}
		if actual[0] == "" {
			actual[0] = "-"
		}
		if d.State.HasDeleteConflict() {
			actual = append(actual, "delete-conflict")
		} else if d.State.IsConflicted() {
			actual = append(actual, "conflict")
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("actual %v", actual)
		}
		return nil
	})
}

func (s *routingScenario) runCommand(fields []string) error {
	time.Sleep(time.Millisecond) // An earlier command has the earlier assignment.
	switch command := fields[0]; command {
	case "write", "create", "import", "resolve":
		return s.writeLeaf(command, fields[1], fields[2], fields[3], fields[4])
	case "toggle":
		return s.writeAlternately(fields[1], fields[2], fields[3], [2]string{fields[4] + ",urgent", fields[4]}, fields[5])
	case "edit":
		return s.writeAlternately(fields[1], fields[2], fields[3], [2]string{fields[4], fields[4]}, fields[5])
	case "subscribe":
		return s.getNode(fields[1]).db.SetSubscription(strings.Split(fields[2], ","))
	case "pull":
		return s.transferState(s.getNode(fields[2]), s.getNode(fields[1]).Handle, true)
	case "push":
		server := s.getNode(fields[2])
		err := s.transferState(s.getNode(fields[1]), server.db.WithAccess(s.buildSenderAccess(fields[1], server, fields[3])), false)
		if isRefused := len(fields) > 4; isRefused && errors.Is(err, ErrForbidden) {
			return nil
		} else if isRefused {
			return errors.Join(errors.New("expected a refusal"), err)
		}
		return err
	case "expect":
		return s.checkState(fields[1], fields[2:])
	default:
		return fmt.Errorf("unknown command %q", command)
	}
}

func TestRoutingScenarios(t *testing.T) {
	paths, err := filepath.Glob("testdata/routing/*.txt")
	require.NoError(t, err)
	requireEqual(t, "has scenario files", len(paths) > 0, true)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		lineNumber := 1
		for scenario := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
			lines := strings.Split(scenario, "\n")
			for shape, sizes := range map[string][2]int{"narrow": {0, 1000}, "wide": {130, 1000}, "pruned": {130, 20}} {
				t.Run(fmt.Sprint(filepath.Base(path), ":", lineNumber, "/", shape), func(t *testing.T) {
					t.Parallel()
					bubbletest.Run(t, func(t *testing.T) { runRoutingScenario(t, lines, sizes[0], sizes[1]) })
				})
			}
			lineNumber += len(lines) + 1
		}
	}
}

func runRoutingScenario(t *testing.T, lines []string, ancestorCount, revsLimit int) {
	s := &routingScenario{t, ancestorCount, revsLimit, map[string]*fixture{}, map[string][]revtree.RevisionID{}}
	for index, line := range lines {
		if line[0] == '#' {
			continue
		}
		if err := s.runCommand(strings.Fields(line)); err != nil {
			t.Errorf("line %d: %s: %v", index+1, line, err)
		}
	}
}
