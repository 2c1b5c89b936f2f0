package connected

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/workload"
)

const (
	credentialBatchSize = 1000
	zipfExponent        = 1.1
)

// sites holds the depots of this machine and their crews. A depot shares one store with its tablets.
type sites struct {
	*settings
	hubs     *hubs
	random   *rand.Rand
	stores   []*store.Store
	crews    []*crew
	replicas []*replica

	pendingCount atomic.Int64
	// failovers, if not nil, receives each catch-up that follows a replica's first.
	failovers atomic.Pointer[failovers]

	failureMutex  sync.Mutex
	failureCounts map[string]int

	feeds     errgroup.Group
	stopFeeds context.CancelFunc
}

type failovers struct {
	samples
	lossTime time.Time
}

// open creates the replicas, and the first revision of each document on its writer.
func (s *sites) open(ctx context.Context, settings *settings, h *hubs) error {
	s.settings, s.hubs, s.random = settings, h, rand.New(rand.NewPCG(settings.fleet.Seed, uint64(settings.machines.Index)))
	var credentials []harness.Credential
	for depot := range s.fleet.DepotCount {
		if s.machines.RunsShare(depot, hubCount) {
			credentials = append(credentials, s.addSite(depot)...)
		}
	}
	for batch := range slices.Chunk(credentials, credentialBatchSize) {
		tokens, err := harness.IssueTokens(ctx, h.listHubPair()[0], batch)
		if err != nil {
			return err
		}
		for _, r := range s.replicas {
			r.token += tokens[r.name]
		}
	}
	ctx, s.stopFeeds = context.WithCancel(ctx)
	if err := s.createDatabases(ctx); err != nil {
		return err
	}
	for _, r := range s.replicas {
		s.feeds.Go(func() error { return r.followFeed(ctx) })
	}
	return writeOffline(ctx, s.crews, s.documentCount)
}

// addSite puts one tablet of each crew on the other hub, so that a fifth of the deliveries cross both.
func (s *sites) addSite(depotIndex int) (credentials []harness.Credential) {
	depotChannel, hub := workload.FormatDepotChannel(depotIndex), s.fleet.GetDepotHub(depotIndex)
	depot := &replica{name: depotChannel, role: "depot", slot: depotSlot, firstHub: hub, channels: []string{depotChannel}}
	s.replicas = append(s.replicas, depot)
	for _, crewIndex := range s.fleet.ListCrews(func(crew int) bool { return s.fleet.GetDepot(crew) == depotIndex }) {
		c := newCrew(s.settings, crewIndex, &s.pendingCount)
		s.crews, depot.crews, depot.channels, c.replicas[depotSlot] = append(s.crews, c), append(depot.crews, c), append(depot.channels, c.Channels[0]), depot
		for slot := range workload.TabletsPerCrew {
			name := harness.FormatTabletName(crewIndex*workload.TabletsPerCrew + slot)
			c.replicas[slot] = &replica{name: name, role: "tablet", edits: make(chan struct{}, 1), slot: slot, firstHub: hub, channels: c.Channels[:1], crews: []*crew{c}}
			s.replicas, credentials = append(s.replicas, c.replicas[slot]), append(credentials, harness.NewCredential(name, "tablet", c.Channels[:1], c.Channels))
		}
		c.replicas[crewIndex%workload.TabletsPerCrew].firstHub = hub ^ 1
	}
	credentials = append(credentials, harness.NewCredential(depot.name, "depot", depot.channels, []string{"*"}))
	for index := 0; s.external.IsUsed() && index < len(credentials); index++ {
		credentials[index].Groups = s.external.Manifest.Hubs[hub].Groups
	}
	return credentials
}

func (s *sites) createDatabases(ctx context.Context) error {
	var mutex sync.Mutex
	depots := slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool { return r.slot != depotSlot })
	return harness.RunParallel(ctx, depots, func(_ context.Context, depot *replica) error {
		shared, err := store.Open(store.Options{Directory: filepath.Join(s.siteDirectory, depot.name), Profile: store.ProfileDepot})
		if err != nil {
			return err
		}
		mutex.Lock()
		s.stores = append(s.stores, shared)
		mutex.Unlock()
		members, engine := []*replica{depot}, replicate.NewEngine(replicate.Tuning{})
		for _, c := range depot.crews {
			members = append(members, c.replicas[:depotSlot]...)
		}
		for index, r := range members {
			database, err := shared.CreateDatabase("replica-" + strconv.Itoa(index))
			if err != nil {
				return err
			}
			if err := errors.Join(database.SetSubscription(r.channels), database.SetRevsLimit(workload.RevsLimit)); err != nil {
				return err
			}
			database.SetUploadedSequence(0)
			r.handle, r.engine = database.WithAccess(store.FullAccess), engine
		}
		return nil
	})
}

// writeOffline edits the first documentCount documents of each of crews.
func writeOffline(ctx context.Context, crews []*crew, documentCount int) error {
	return harness.RunParallel(ctx, crews, func(_ context.Context, c *crew) (err error) {
		for index := 0; index < documentCount && err == nil; index++ {
			err = c.writeEdit(index, time.Time{}, nil)
		}
		return err
	})
}

// connectAll starts each link that is stopped at a random time within duration, and times the first catch-up of each tablet from then.
func (s *sites) connectAll(ctx context.Context, duration time.Duration, catchUps *samples) {
	startTime := time.Now()
	for _, r := range s.replicas {
		if r.stopLink != nil {
			continue
		}
		var link errgroup.Group
		ctx, cancel := context.WithCancel(ctx)
		r.stopLink = func() error {
			cancel()
			return link.Wait()
		}
		dueTime := startTime.Add(time.Duration(s.random.Float64() * float64(duration)))
		link.Go(func() error {
			if harness.Sleep(ctx, time.Until(dueTime)) != nil {
				return nil //nolint:nilerr // The link was stopped before its start.
			}
			return r.runLink(ctx, s.hubs, func() {
				if f := s.failovers.Load(); f != nil {
					f.addSince(f.lossTime)
				} else if !r.hasCaughtUp.Load() && r.slot != depotSlot {
					catchUps.addSince(dueTime)
				}
			}, s.recordFailure)
		})
	}
}

var numberPattern = regexp.MustCompile(`[0-9][0-9.:]*`)

// recordFailure counts err by its text without numbers.
func (s *sites) recordFailure(err error) {
	s.failureMutex.Lock()
	defer s.failureMutex.Unlock()
	if s.failureCounts == nil {
		s.failureCounts = map[string]int{}
	}
	s.failureCounts[numberPattern.ReplaceAllString(err.Error(), "N")]++
}

// takeFailures returns the sessions and dials that have failed since the last call.
func (s *sites) takeFailures() (counts map[string]int) {
	s.failureMutex.Lock()
	defer s.failureMutex.Unlock()
	counts, s.failureCounts = s.failureCounts, nil
	return counts
}

func stopLinks(replicas []*replica) error {
	var stopping errgroup.Group
	for _, r := range replicas {
		if r.stopLink != nil {
			stopping.Go(r.stopLink)
			r.stopLink = nil
		}
	}
	return stopping.Wait()
}

// editUntil makes this machine's share of the edits, open loop, until isDone. A crew is drawn uniformly, and a document
// by Zipf's law. The edit is left out if its tablet has not caught up yet.
func (s *sites) editUntil(ctx context.Context, totalPerSecond float64, isDone func() bool, latencies *samples) (editCount int, err error) {
	var writes errgroup.Group
	editsPerSecond := totalPerSecond * float64(len(s.crews)) / float64(s.fleet.CrewCount)
	ranks, dueTime := rand.NewZipf(s.random, zipfExponent, 1, uint64(s.documentCount-1)), time.Now()
	for err == nil && len(s.crews) > 0 && !isDone() {
		dueTime = dueTime.Add(time.Duration(s.random.ExpFloat64() / editsPerSecond * float64(time.Second)))
		err = harness.Sleep(ctx, time.Until(dueTime))
		if c, index, editTime := s.crews[s.random.IntN(len(s.crews))], int(ranks.Uint64()), dueTime; c.getWriter(index).hasCaughtUp.Load() {
			editCount++
			writes.Go(func() error { return c.writeEdit(index, editTime, latencies) })
		}
	}
	return editCount, errors.Join(err, writes.Wait())
}

// hasEveryoneCaughtUp requires a catch-up with a hub from lowestHub on.
func (s *sites) hasEveryoneCaughtUp(lowestHub int32) bool {
	return !slices.ContainsFunc(s.replicas, func(r *replica) bool { return !r.hasCaughtUp.Load() || r.settledHub.Load() < lowestHub })
}

// waitUntilDelivered returns when every replica has caught up and stored every edit of its crews.
func (s *sites) waitUntilDelivered(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	return cluster.WaitUntil(ctx, func() error {
		if count := s.pendingCount.Load(); count > 0 || !s.hasEveryoneCaughtUp(0) {
			return fmt.Errorf("%d deliveries are missing, or a replica has not caught up, after %v", count, s.timeout)
		}
		return nil
	})
}

func (s *sites) close() error {
	err := stopLinks(s.replicas)
	if s.stopFeeds != nil {
		s.stopFeeds()
	}
	err = errors.Join(err, s.feeds.Wait())
	for _, shared := range s.stores {
		err = errors.Join(err, shared.Close())
	}
	return err
}
