package node_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

const connectionBudgetBytes, maxWasteBytes = 32_000, 16_000

var crewChannels = []string{"crew"}

// resumeFixture is a hub and a tablet that have synced once.
type resumeFixture struct {
	*fleet
	hub, tablet *member
	random      *rand.ChaCha8
	// releases unpins the attachments of the edits that are not written yet.
	releases []func()
}

func runResumeTest(t *testing.T, test func(*resumeFixture)) {
	bubbletest.Run(t, func(t *testing.T) {
		f := &resumeFixture{fleet: newFleet(t), random: rand.NewChaCha8([32]byte{})}
		f.grants["token"] = store.Access{Name: "tablet", Read: crewChannels, Write: crewChannels}
		f.hub = f.add("hub", node.RoleHub, node.Link{})
		f.tablet = f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub", "second"), Channels: crewChannels, Token: "token", Manual: true})
		f.hub.edit("first", "crew")
		f.tablet.sync()
		defer time.Sleep(time.Hour) // The link delivers its last bytes.
		test(f)
	})
}

func (f *resumeFixture) useSlowLink(budgetBytes int64) *unreliableLink {
	f.link.Store(&unreliableLink{bytesPerSecond: 8000, roundTrip: 500 * time.Millisecond, budgetBytes: budgetBytes})
	return f.link.Load()
}

func (f *resumeFixture) syncFor(timeout time.Duration, onProgress func(replicate.Progress)) (replicate.Result, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return f.tablet.Sync(ctx, databaseName, onProgress)
}

func (f *resumeFixture) generateBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = f.random.Read(content)
	return content
}

func (f *resumeFixture) generateBody(entropyBytes int) []byte {
	return fmt.Appendf(nil, `{"channels":["crew"],"text":"%s"}`, base64.StdEncoding.EncodeToString(f.generateBytes(entropyBytes)))
}

func (f *resumeFixture) writeEdits(m *member, edits ...store.Edit) {
	for index, edit := range edits {
		if leaves := m.listLeaves(edit.ID); len(leaves) > 0 {
			edits[index].Parent = leaves[0]
		}
		edits[index].Channels = crewChannels
	}
	results, err := m.getHandle().Write(edits)
	require.NoError(f.t, err)
	for _, result := range results {
		require.NoError(f.t, result.Err)
	}
	for ; len(f.releases) > 0; f.releases = f.releases[1:] {
		f.releases[0]()
	}
}

func (f *resumeFixture) generateEdit(m *member, id string, bodyBytes, attachmentBytes int) store.Edit {
	edit := store.Edit{ID: id, Body: f.generateBody(bodyBytes)}
	if attachmentBytes > 0 {
		info, release, err := m.getDatabase().PutBlob(bytes.NewReader(f.generateBytes(attachmentBytes)))
		require.NoError(f.t, err)
		f.releases = append(f.releases, release)
		edit.Attachments = []revtree.Attachment{{Name: "photo", ContentType: "image/jpeg", Length: info.Length, SHA256: info.SHA256, MD5: info.MD5}}
	}
	return edit
}

func (f *resumeFixture) writeDocument(m *member, id string, bodyBytes, attachmentBytes int) {
	f.writeEdits(m, f.generateEdit(m, id, bodyBytes, attachmentBytes))
}

func (f *resumeFixture) writeDocuments(m *member, count, bodyBytes, attachmentBytes int) {
	edits := make([]store.Edit, count)
	for index := range edits {
		edits[index] = f.generateEdit(m, fmt.Sprintf("wo-%x", f.generateBytes(10)), bodyBytes, attachmentBytes)
	}
	f.writeEdits(m, edits...)
}

func (f *resumeFixture) writeWorkOrders(m *member, seed, count, version uint64) {
	for index := range count {
		f.writeEdits(m, store.Edit{ID: workload.FormatDocumentID(seed, index), Body: workload.AppendBody(nil, seed, index, version, crewChannels)})
	}
}

func (f *resumeFixture) writeBranches(m *member, count, bodyBytes, pathLength int) {
	f.grants["token"] = store.FullAccess // These revision ids are not hashes of their content.
	edits := make([]store.Edit, count)
	for index := range edits {
		edits[index] = store.Edit{ID: "wide", Body: f.generateBody(bodyBytes)}
		for generation := pathLength; generation > 0; generation-- {
			edits[index].Path = append(edits[index].Path, revtree.NewHashedRevisionID(uint64(generation), [16]byte(f.generateBytes(16))))
		}
	}
	f.writeEdits(m, edits...)
}

// stateDigests has no routing digest while a request is unanswered: a sync does not wait for the assignment of what it has pushed.
type stateDigests struct {
	tree, routing revtree.Digest
	channels      string
}

func (d stateDigests) matches(other stateDigests) bool {
	return d.tree == other.tree && d.channels == other.channels && (d.routing == other.routing || d.routing == 0 || other.routing == 0)
}

func (m *member) listDigests() map[string]stateDigests {
	page, err := m.getHandle().Scan(store.ScanOptions{Cursors: []store.Cursor{{Channel: "crew"}}})
	require.NoError(m.fleet.t, err)
	digests := make(map[string]stateDigests)
	for _, entry := range page.Entries {
		require.NoError(m.fleet.t, m.getHandle().View(entry.ID, func(d *store.Document) error {
			digest := stateDigests{tree: d.State.TreeDigest(), channels: fmt.Sprintf("%q", d.State.CurrentChannels())}
			if len(d.State.Routing().Requests) == 0 {
				digest.routing = d.State.RoutingDigest()
			}
			digests[entry.ID] = digest
			return nil
		}))
	}
	return digests
}

func (f *resumeFixture) requireConverged() {
	f.t.Helper()
	if hub, tablet := f.hub.listDigests(), f.tablet.listDigests(); !maps.EqualFunc(hub, tablet, stateDigests.matches) {
		f.t.Fatalf("the hub's %d states differ from the tablet's %d", len(hub), len(tablet))
	}
}

// runInBothDirections runs test once with each end as the source.
func runInBothDirections(t *testing.T, name string, test func(t *testing.T, getEnds func(*resumeFixture) (source, target *member))) {
	for direction, getEnds := range map[string]func(*resumeFixture) (*member, *member){
		"pull": func(f *resumeFixture) (*member, *member) { return f.hub, f.tablet },
		"push": func(f *resumeFixture) (*member, *member) { return f.tablet, f.hub },
	} {
		t.Run(name+"/"+direction, func(t *testing.T) {
			t.Parallel()
			test(t, getEnds)
		})
	}
}

// Waste is what the link delivers beyond the same catch-up without resets.
func TestCatchUpFinishesOnShortConnections(t *testing.T) {
	for name, writeBacklog := range map[string]func(f *resumeFixture, source, target *member){
		"changed documents": func(f *resumeFixture, source, _ *member) {
			f.writeWorkOrders(source, 1, 500, 0)
			f.tablet.sync()
			f.writeWorkOrders(source, 1, 500, 1)
		},
		"large body against documents": func(f *resumeFixture, source, target *member) {
			f.writeDocuments(source, 1, 300_000, 0)
			f.writeDocuments(target, 200, 800, 0)
		},
		"medium bodies":     func(f *resumeFixture, source, _ *member) { f.writeDocuments(source, 30, 15_000, 0) },
		"small attachments": func(f *resumeFixture, source, _ *member) { f.writeDocuments(source, 150, 1000, 200) },
		"large attachments": func(f *resumeFixture, source, _ *member) { f.writeDocuments(source, 2, 50_000, 150_000) },
		"long paths":        func(f *resumeFixture, source, _ *member) { f.writeBranches(source, 700, 1, 10) },
		"large basis": func(f *resumeFixture, source, target *member) {
			f.writeBranches(source, 2500, 100, 2)
			f.tablet.sync()
			// A sketch fails only if its receiver has many changes too.
			f.writeBranches(source, 100, 100, 2)
			f.writeBranches(target, 100, 100, 2)
		},
	} {
		runInBothDirections(t, name, func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
			var links []*unreliableLink
			for _, budgetBytes := range []int64{0, connectionBudgetBytes} {
				runResumeTest(t, func(f *resumeFixture) {
					source, target := getEnds(f)
					writeBacklog(f, source, target)
					links = append(links, f.useSlowLink(budgetBytes))
					_, err := f.syncFor(time.Hour, nil)
					require.NoError(f.t, err)
					f.requireConverged()
				})
			}
			resetCount, cleanBytes := links[1].connectionCount.Load()-1, links[0].deliveredBytes.Load()
			wasteBytes := (links[1].deliveredBytes.Load() - cleanBytes) / resetCount
			t.Logf("%d bytes without resets; %d resets waste %d bytes each", cleanBytes, resetCount, wasteBytes)
			if wasteBytes > maxWasteBytes {
				t.Errorf("a reset wastes %d bytes, expected at most %d", wasteBytes, maxWasteBytes)
			}
		})
	}
}

func TestEveryConnectionDeliversDocuments(t *testing.T) {
	runInBothDirections(t, "first included", func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
		runResumeTest(t, func(f *resumeFixture) {
			source, target := getEnds(f)
			f.writeDocuments(source, 2500, 100, 0)
			link, counts := f.useSlowLink(connectionBudgetBytes), []uint64(nil)
			link.onConnection = func() { counts = append(counts, target.getDatabase().Info().DocumentCount) }
			f.tablet.sync()
			if len(counts) < 10 || len(slices.Compact(slices.Clone(counts))) != len(counts) {
				f.t.Errorf("the document counts at the start of each connection are %v, expected at least 10 different ones", counts)
			}
		})
	})
}

func TestCleanCatchUpTakesThreeRoundTrips(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		f.writeDocuments(f.hub, 1500, 100, 0)
		f.writeDocuments(f.tablet, 500, 1000, 0)
		f.link.Store(&unreliableLink{bytesPerSecond: 1e9, roundTrip: time.Second})
		// One is for the Hello, which this dial does not deliver.
		if duration := f.tablet.sync().Duration(); duration > 3100*time.Millisecond {
			f.t.Errorf("the catch-up took %v of simulated time, expected 3 round trips of 1 s", duration)
		}
	})
}

func TestSmallContentOvertakesLargeContent(t *testing.T) {
	for name, budgetBytes := range map[string]int64{"resets": connectionBudgetBytes, "no resets": 0} {
		runInBothDirections(t, name, func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
			runResumeTest(t, func(f *resumeFixture) {
				source, target := getEnds(f)
				f.writeDocuments(source, 1, 1_000_000, 0)
				f.writeDocuments(source, 1, 100, 1_000_000)
				f.writeDocuments(source, 50, 500, 200)
				f.writeDocuments(target, 50, 500, 0)
				f.useSlowLink(budgetBytes)
				result, _ := f.syncFor(90*time.Second, nil)
				target.requireDocumentCount(101)
				source.requireDocumentCount(103)
				if percent := result.Percent(); percent < 10 || percent > 40 {
					f.t.Errorf("Percent() = %d after about a quarter of the bytes: %+v", percent, result)
				}
			})
		})
	}
}

func TestContentThatIsReplacedFasterThanItTransfersAdvances(t *testing.T) {
	for name, sizes := range map[string][2]int{"body": {100_000, 0}, "attachment": {100, 100_000}, "both": {60_000, 60_000}} {
		runInBothDirections(t, name, func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
			runResumeTest(t, func(f *resumeFixture) {
				// The tablet alternates between the hubs, which take their snapshots at different times.
				f.add("second", node.RoleHub, node.Link{Peers: buildURLs("hub")})
				time.Sleep(time.Second)
				source, target := getEnds(f)
				f.writeDocument(source, "hot", sizes[0], sizes[1])
				link := f.useSlowLink(connectionBudgetBytes)
				link.onConnection = func() { f.unreachable = []string{"second", "hub"}[link.connectionCount.Load()%2] }
				done := make(chan error)
				go func() {
					var result replicate.Result
					var err error
					for err == nil && !result.CaughtUp {
						result, err = f.syncFor(time.Hour, nil)
					}
					done <- err
				}()
				for range 40 {
					time.Sleep(3 * time.Second)
					f.writeDocument(source, "hot", sizes[0], sizes[1])
				}
				if leaves := target.listLeaves("hot"); len(leaves) != 1 || leaves[0].Generation() < 5 {
					f.t.Errorf("the target holds %v, expected one leaf of generation 5 or later", leaves)
				}
				require.NoError(f.t, <-done)
			})
		})
	}
}

func TestTransferContinuesAcrossCrashesOfEitherEnd(t *testing.T) {
	runInBothDirections(t, "crashes", func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
		runResumeTest(t, func(f *resumeFixture) {
			source, _ := getEnds(f)
			f.writeDocuments(source, 1, 200_000, 200_000)
			f.writeDocuments(source, 100, 1000, 0)
			link, crashCount := f.useSlowLink(0), int64(0)
			for ; crashCount < 30; crashCount++ {
				victim, disks := []*member{f.tablet, f.hub}[crashCount%2], make(chan func())
				time.AfterFunc(8*time.Second, func() {
					disk := victim.copyDisk()
					disks <- func() { victim.restartFrom(disk) }
				})
				_, err := f.syncFor(8*time.Second+time.Millisecond, nil)
				(<-disks)()
				if err == nil {
					break
				}
			}
			f.requireConverged()
			const contentBytes = 600_000
			if byteCount := link.deliveredBytes.Load(); crashCount < 5 || byteCount > contentBytes+crashCount*maxWasteBytes {
				f.t.Errorf("%d bytes were delivered with %d crashes, expected %d and at most %d for each", byteCount, crashCount, contentBytes, maxWasteBytes)
			}
		})
	})
}

func TestRefusedDocumentsDoNotRestartWithEachConnection(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		const count = 100
		f.grants["token"] = store.Access{Name: "tablet", Read: crewChannels}
		f.writeDocuments(f.tablet, count, 1500, 0)
		f.useSlowLink(connectionBudgetBytes)
		for range 2 {
			if result, err := f.syncFor(time.Hour, nil); !errors.Is(err, node.ErrIncomplete) || result.Push.DeferredCount != count {
				f.t.Fatalf("Sync() = %v with %d documents deferred, expected ErrIncomplete with %d", err, result.Push.DeferredCount, count)
			}
		}
		f.grants["token"] = store.Access{Name: "tablet", Read: crewChannels, Write: crewChannels}
		f.tablet.sync()
		f.requireConverged()
	})
}

func TestProgressFollowsTheWorkAcrossConnections(t *testing.T) {
	runInBothDirections(t, "progress", func(t *testing.T, getEnds func(*resumeFixture) (*member, *member)) {
		runResumeTest(t, func(f *resumeFixture) {
			source, _ := getEnds(f)
			f.writeDocuments(source, 1, 100, 300_000)
			f.writeDocuments(source, 300, 900, 0)
			link, percents := f.useSlowLink(connectionBudgetBytes), map[int64]int64{}
			result, err := f.syncFor(time.Hour, func(p replicate.Progress) { percents[link.deliveredBytes.Load()] = int64(p.Percent()) })
			require.NoError(f.t, err)
			for byteCount, percent := range percents {
				if expected := 100 * byteCount / link.deliveredBytes.Load(); max(percent-expected, expected-percent) > 15 {
					f.t.Fatalf("Percent() = %d after %d%% of the bytes", percent, expected)
				}
			}
			direction, opposite, maxOppositeCount := result.Pull, result.Push, 0
			if source == f.tablet { // Its pull then has the assignments of the pushed documents.
				direction, opposite, maxOppositeCount = result.Push, result.Pull, 301
			}
			if opposite.Done != opposite.Total || int(opposite.Total) > maxOppositeCount {
				f.t.Errorf("%d of %d documents of the opposite direction are done, expected all of at most %d", opposite.Done, opposite.Total, maxOppositeCount)
			}
			if done, total := direction.Done, direction.Total; done != total || done > 301 || done < 250 {
				f.t.Errorf("%d of %d documents are done, expected about 301 of 301", done, total)
			}
		})
	})
}
