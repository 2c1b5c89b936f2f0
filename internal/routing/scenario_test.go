package routing

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestScenarios runs the files of testdata/scenarios on the nodes of newFleet. A channel is one letter. The commands are:
//
//	NODE put|resolve NAME PARENT CHANNELS   writes a revision; the parent - starts a new root
//	NODE delete NAME PARENT                 writes a tombstone
//	NODE push|pull SERVER
//	NODE offer SERVER, send NAME..., restart   are the steps of a stock push, and a restart of its server between them
//	NODE release|accept                     releases a hub's quarantine, without or with its moves
//	NODE grant CHANNELS, trust, unlist      replaces the read grants, gives the assign grant, or removes a forwarder from every credential
//	NODE erase, backup                      empties or saves the disk
//	NODE mix OTHER                          forges a state from the node's moves and the other's assignments
//	NODE expect CHANNELS|absent [conflict] [delete_conflict] [channel_conflict] [quarantine|pending]
//	sync, restore                           syncs the hubs and depots, or returns both hubs to the backup
func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("testdata/scenarios/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("Glob() = %v, %v, expected scenario files", paths, err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			script, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			s := scenario{fleet: newFleet(t), named: map[string]*Leaf{}}
			for line := range strings.Lines(string(script)) {
				s.lineNumber++
				s.runLine(strings.Fields(line))
			}
		})
	}
}

type scenario struct {
	*fleet
	named      map[string]*Leaf
	backup     document
	lineNumber int
}

func (s *scenario) runLine(words []string) {
	switch first, second := s.hubs[0], s.hubs[1]; words[0] {
	case "sync":
		s.syncUntilStable([]*node{first, second, s.nodes["d1"], s.nodes["d2"]}, []*node{second, first, first, first})
	case "restore":
		first.document, first.pending, second.document, second.pending = s.backup, nil, s.backup, nil
	default:
		s.runCommand(s.nodes[words[0]], words[1], words[2:])
	}
}

func (s *scenario) runCommand(n *node, verb string, arguments []string) {
	switch verb {
	case "put", "resolve", "delete":
		s.named[arguments[0]] = s.writeRevision(n, s.named[arguments[1]], splitChannels(strings.Join(arguments[2:], "")), verb == "resolve")
	case "push":
		s.pushDocument(n, s.nodes[arguments[0]])
	case "pull":
		s.pullDocument(n, s.nodes[arguments[0]])
	case "offer":
		s.offerLeaves(n, s.nodes[arguments[0]])
	case "send":
		for _, name := range arguments {
			s.sendLeaf(n, s.named[name])
		}
	case "restart":
		n.offered = nil
	case "release", "accept":
		s.releaseQuarantine(n, verb == "accept")
	case "grant":
		n.access.Read = splitChannels(arguments[0])
	case "trust":
		n.access.CanAssign = true
	case "unlist":
		n.listedClients = nil
	case "erase":
		n.eraseDisk()
	case "backup":
		s.backup = n.document
	case "mix":
		n.State = Normalize(State{Assignments: slices.Concat(s.nodes[arguments[0]].Assignments, n.Assignments[len(n.listCreations()):])})
	case "expect":
		actual := append([]string{cmp.Or(strings.Join(n.Channels(), ""), "absent")}, n.listConflicts()...)
		if len(n.pending) > 0 && n.hasRole("h") {
			actual = append(actual, "quarantine")
		} else if len(n.pending) > 0 {
			actual = append(actual, "pending")
		}
		if !slices.Equal(actual, arguments) {
			s.t.Fatalf("line %d: %s has %v, expected %v", s.lineNumber, n.access.Name, actual, arguments)
		}
	default:
		s.t.Fatalf("line %d: unknown command %q", s.lineNumber, verb)
	}
}
