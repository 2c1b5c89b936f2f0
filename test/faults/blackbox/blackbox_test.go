//go:build unix

// Package blackbox checks the promises on processes that have no configuration and no link, and
// that sync only through POST /_replicate. Its model shares no code with package history.
package blackbox

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

var (
	seed     = flag.Uint64("seed", 1, "seed of the faults and the load")
	duration = flag.Duration("duration", 0, "minimum time under load and faults; 0 skips the test")
)

// A run must have some of each.
const (
	countReads              = "leaf sets checked"
	countConflictReads      = "leaf sets with several leaves"
	countAttachments        = "attachments verified"
	countAcknowledgedWrites = "acknowledged writes"
	countRefusedWrites      = "refused writes"
	countReplications       = "one-shot replications"
	countDepartures         = "departed documents omitted"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func formatTime() string { return time.Now().Format("15:04:05.000") }

func TestAdHocReplicationUnderFaults(t *testing.T) {
	if *duration == 0 {
		t.Skip("needs -duration and idle processors, because a timeout without a fault is a violation")
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	f := startFleet(t, random)
	f.createDocuments(random)
	f.createWideDocument(random)
	stopLoad := f.startLoad()
	t.Cleanup(stopLoad)
	for start := time.Now(); time.Since(start) < *duration; {
		f.runRound(random)
	}
	stopLoad()

	f.checkConvergence()
	for _, tablet := range f.tablets[:2] {
		f.checkReplicationDurability(tablet.process, replication{tablet, f.hubs[1]}, random)
		f.checkReplicationDurability(tablet.process, replication{f.hubs[0], tablet}, random)
	}
	f.checkConvergence()

	var readers errgroup.Group
	for _, r := range f.replicas {
		readers.Go(f.openSession(r).checkDocuments)
	}
	require.NoError(t, readers.Wait())
	f.checkFirstCopies()
	f.checkDepartedDocuments()
	for _, name := range slices.Sorted(maps.Keys(f.counts)) {
		t.Logf("%9d %s", f.counts[name], name)
	}
	for _, name := range []string{countReads, countConflictReads, countAttachments, countAcknowledgedWrites, countRefusedWrites, countReplications, countDepartures} {
		if f.counts[name] == 0 {
			t.Errorf("the run had no %s", name)
		}
	}
}

// checkConvergence restarts nothing: the continuous replications must have reconnected by themselves.
func (f *fleet) checkConvergence() {
	t, start := f.t, time.Now()
	for _, tablet := range f.tablets {
		require.NoError(t, f.replicateOnce(tablet.process, replication{tablet, f.hubs[0]}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
	defer cancel()
	continuous := f.replicas[:len(f.replicas)-len(f.tablets)]
	require.NoError(t, cluster.WaitUntil(ctx, func() error { return f.compareReplicas(continuous) }))
	for _, tablet := range f.tablets {
		require.NoError(t, f.replicateOnce(tablet.process, replication{f.hubs[1], tablet}))
	}
	require.NoError(t, f.compareReplicas(f.replicas))
	t.Logf("seed %d converged in %v", *seed, time.Since(start))
}

// compareReplicas requires each replica to have the leaves of the first, a hub. One of the two may lack
// a leaf of the other only if the other has the document outside the filter that lies between them.
func (f *fleet) compareReplicas(replicas []*replica) error {
	var expected *holdings
	for _, r := range replicas {
		shown, err := f.openSession(r).readFeed()
		if err != nil {
			return err
		}
		if expected == nil {
			expected = shown
		}
		pushTarget := replicas[0]
		if r == f.docked {
			pushTarget = f.depot
		}
		isPulled, pullError := f.applyFilter(replication{replicas[0], r}, expected)
		isPushed, pushError := f.applyFilter(replication{r, pushTarget}, shown)
		if err := errors.Join(pullError, pushError); err != nil {
			return err
		}
		for index, leaves := range shown {
			lacksHubLeaf := isPulled[index] && len(frontier(leaves).ListUncovered(expected[index])) > 0
			if lacksHubLeaf || isPushed[index] && len(frontier(expected[index]).ListUncovered(leaves)) > 0 {
				return fmt.Errorf("no convergence: %v/%s has %v, expected %v", r, formatDocumentID(index), leaves, expected[index])
			}
		}
	}
	return nil
}

// applyFilter tells, by document index, whether r must send the source's leaves. The source's own feed of the channel
// must agree with the model, and decides only between concurrent reassignments.
func (f *fleet) applyFilter(r replication, sourceLeaves *holdings) (isSent [documentCount]bool, err error) {
	var feed struct {
		Results []struct {
			ID string `json:"id"`
		} `json:"results"`
	}
	if r.target.channel != "" {
		err = f.openSession(r.source).callDatabase(http.MethodGet, "_changes?filter=_channel&channels="+r.target.channel, nil, &feed)
	}
	isListed := map[string]bool{}
	for _, row := range feed.Results {
		isListed[row.ID] = true
	}
	f.withLock(func() {
		for index, leaves := range sourceLeaves {
			isSent[index] = r.target.channel == "" || isListed[formatDocumentID(index)]
			mustPass, mayPass := f.judgeFilter(r.target, index, leaves, false)
			if mustPass = mustPass || r.target.receivesAll(leaves); err == nil && len(leaves) > 0 && (mustPass && !isSent[index] || !mayPass && isSent[index]) {
				err = fmt.Errorf("wrong routing: channel %s of %v lists %s: %t, with the leaves %v", r.target.channel, r.source, formatDocumentID(index), isSent[index], leaves)
			}
		}
	})
	return isSent, err
}

// checkDocuments verifies every body, winner and conflict list of a replica that no longer changes.
func (s *session) checkDocuments() error {
	for index := range documentCount {
		leaves, err := s.readLeaves(index)
		if err != nil {
			return err
		}
		var winner wireDocument
		var shown, expected []string
		if err = s.callDatabase(http.MethodGet, formatDocumentID(index)+"?conflicts=true", nil, &winner); err == nil {
			shown = append([]string{winner.Revision}, winner.Conflicts...)
		} else if remote.GetStatusCode(err) != http.StatusNotFound {
			return err
		}
		s.withLock(func() { expected = listLiveRevisions(leaves) })
		if !slices.Equal(shown, expected) {
			return fmt.Errorf("wrong winner or conflict list: %v/%s shows %v, expected %v", s.replica, formatDocumentID(index), shown, expected)
		}
	}
	return nil
}
