package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/revtreetest"
)

func (f *fixture) getDeviceHandle(name string) *Handle {
	return f.db.WithAccess(Access{Name: name, Read: []string{"crew"}, WriteAll: true})
}

// buildDefectiveTransfer returns a whole state with the revision of edit, a dot of writer 7, and entries in its version vector.
func buildDefectiveTransfer(edit Edit, entries revtree.VersionVector) Incoming {
	leaf := revtree.Leaf{ID: edit.Path[0], Deleted: edit.Deleted, Body: edit.Body, Channels: edit.Channels, Attachments: edit.Attachments}
	return Incoming{ID: edit.ID, Transfer: revtreetest.EncodeTransfer(leaf, edit.Path, revtree.Options{DocumentID: edit.ID, Writer: 7}, entries)}
}

// pullDocument is copyDocument for a receiver that also fetches the missing bodies.
func pullDocument(t testing.TB, source, target *fixture, id string) (isChanged bool) {
	t.Helper()
	result := copyDocument(t, source.Handle, target.Handle, id, false)
	if errors.Is(result.Err, revtree.ErrStaleHaveSet) {
		result = copyDocument(t, source.Handle, target.Handle, id, false)
	}
	if result.IsIncomplete {
		require.NoError(t, source.ReadBodies(id, result.MissingBodies, func(revision revtree.RevisionID, body []byte) bool {
			require.NoError(t, target.StageBodies(id, []StagedBody{{Revision: revision, Body: body}}))
			return true
		}))
		result = copyDocument(t, source.Handle, target.Handle, id, false)
	}
	require.NoError(t, result.Err)
	requireEqual(t, "IsIncomplete", result.IsIncomplete, false)
	return result.Changed
}

// syncUntilUnchanged requires that the exchange of id ends, with equal digests and live bodies, which it returns.
func syncUntilUnchanged(t testing.TB, first, second *fixture, id string) []string {
	t.Helper()
	for round := 0; pullDocument(t, first, second, id) || pullDocument(t, second, first, id); round++ {
		if round == 6 {
			t.Fatalf("document %q still changes", id)
		}
	}
	requireEqual(t, "digest", scanAll(t, first.Handle, "")[0].Digest, scanAll(t, second.Handle, "")[0].Digest)
	requireEqual(t, "live bodies", first.listLiveTexts(id), second.listLiveTexts(id))
	return first.listLiveTexts(id)
}

// listLiveTexts returns the sorted texts that newEdit gave to the live leaves.
func (f *fixture) listLiveTexts(id string) (texts []string) {
	require.NoError(f.t, f.View(id, func(d *Document) error {
		for _, leaf := range d.State.Leaves()[:d.State.LiveLeafCount()] {
			loaded, err := d.LoadLeaf(leaf)
			require.NoError(f.t, err)
			_, text, _ := strings.Cut(string(loaded.Body), `"text":"`)
			texts = append(texts, strings.TrimSuffix(text, `"}`))
		}
		return nil
	}))
	slices.Sort(texts)
	return texts
}

func TestInflatedCounterErasesNoLaterEdit(t *testing.T) {
	for _, isRemoval := range []bool{false, true} {
		// For one writer id in 32,768, the checksum of the inflated counter would be valid.
		hub, tablet := newHub(t), openFixture(t, Options{FS: vfs.NewMem(), Random: rand.NewChaCha8([32]byte{})})
		tablet.put("order", "first", "crew")
		pullDocument(t, tablet, hub, "order")
		inflated := hub.getVersionVector("order")
		inflated[0].Counter = 1 << 62
		mergeIncoming(t, hub.getDeviceHandle("defective"), buildDefectiveTransfer(newPathEdit(t, "order", "defective", 5000, 5000, "crew"), inflated), false)
		requireEqual(t, "alarm", hub.store.Statistics().AlarmCount > 0, true)
		tablet.put("order", "later", "crew")
		tablet.reopen()
		if isRemoval {
			require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
			removal := &Removal{VersionVector: hub.getVersionVector("order"), Channels: []string{"crew"}, Confirmed: true}
			requireEqual(t, "Dropped", mergeIncoming(t, tablet.Handle, Incoming{ID: "order", Removal: removal}, true).Dropped, false)
		}
		requireEqual(t, "live bodies", syncUntilUnchanged(t, tablet, hub, "order"), []string{"defective", "later"})
	}
}

func TestTwoContentsUnderOneIDAreBothKept(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(*fixture, *Edit)
		expectedTexts []string
		expectsAlarm  bool
	}{
		"deleted flag": {func(_ *fixture, edit *Edit) { edit.Deleted = true }, []string{"a"}, true},
		"body":         {func(_ *fixture, edit *Edit) { edit.Body = []byte(`{"channels":["crew"],"text":"b"}`) }, []string{"a", "b"}, true},
		"attachment": {
			func(f *fixture, edit *Edit) { edit.Attachments = []revtree.Attachment{f.putBlob("photo", "content")} }, []string{"a", "a"}, true,
		},
		"notation": {func(_ *fixture, edit *Edit) { edit.Body = []byte(`{"n":1,"channels":["crew"],"text":"a"}`) }, []string{"a"}, false},
	} {
		for _, route := range []string{"write", "write to a wide document", "transfer with one dot"} {
			t.Run(name+"/"+route, func(t *testing.T) {
				hubs := []*fixture{newFixture(t), newFixture(t)}
				for index, hub := range hubs {
					hub.putBlob("photo", "content")
					edit := newPathEdit(t, "order", "same", 1, 1, "crew")
					edit.Body = []byte(`{"channels":["crew"],"n":1.0,"text":"a"}`)
					if index == 1 {
						test.modify(hub, &edit)
					} else if route == "write to a wide document" {
						for branch := range 20 {
							hub.apply(Edit{ID: "order", Deleted: true, Path: newPathEdit(t, "order", fmt.Sprint(branch), 1, 1).Path})
						}
						pullDocument(t, hub, hubs[1], "order")
					}
					if route == "transfer with one dot" {
						require.NoError(t, mergeIncoming(t, hub.db.WithAccess(Access{ReadAll: true, Write: edit.Channels}), buildDefectiveTransfer(edit, nil), false).Err)
					} else {
						hub.apply(edit)
					}
				}
				requireEqual(t, "live bodies", syncUntilUnchanged(t, hubs[0], hubs[1], "order"), test.expectedTexts)
				requireEqual(t, "alarm", hubs[1].store.Statistics().AlarmCount > 0, test.expectsAlarm)
			})
		}
	}
}

// As in CouchDB, the write changes nothing.
func TestSecondContentOnOneNodeRaisesAlarm(t *testing.T) {
	f := newFixture(t)
	edit := newPathEdit(t, "order", "first", 1, 1, "crew")
	f.apply(edit)
	f.apply(edit)
	requireEqual(t, "AlarmCount after a repetition", f.store.Statistics().AlarmCount, 0)
	edit.Body = newEdit("order", noParent, "second", "crew").Body
	f.apply(edit)
	requireEqual(t, "AlarmCount", f.store.Statistics().AlarmCount, 1)
	requireEqual(t, "live bodies", f.listLiveTexts("order"), []string{"first"})
}

func TestExhaustedGenerationLeavesDocumentWritable(t *testing.T) {
	for generation := uint64(revtree.MaxGeneration - 2); generation <= revtree.MaxGeneration; generation++ {
		for _, operation := range []string{"edit", "resolve", "delete and create"} {
			t.Run(fmt.Sprint(generation, "/", operation), func(t *testing.T) {
				hub, peer := newHub(t), newFixture(t)
				valid := hub.apply(newPathEdit(t, "order", "valid", 9, 1, "crew"))
				edit := newPathEdit(t, "order", "defective", generation, generation, "crew")
				if _, err := writeEdit(hub.Handle, edit); (err != nil) != (generation == revtree.MaxGeneration) {
					t.Fatalf("Write = %v, expected an error only at MaxGeneration", err)
				}
				require.NoError(t, mergeIncoming(t, hub.Handle, buildDefectiveTransfer(edit, nil), false).Err)
				pullDocument(t, hub, peer, "order")
				expectedTexts := []string{"edit 3"}
				switch operation {
				case "edit":
					expectedTexts = append(expectedTexts, "valid")
				case "resolve":
					_, err := hub.Resolve("order", hub.getLeaves("order"), newEdit("order", valid, "resolved", "crew"))
					require.NoError(t, err)
				default:
					hub.apply(Edit{ID: "order", Parent: valid, Deleted: true})
					for range 3 {
						hub.apply(Edit{ID: "order", Parent: hub.getLeaves("order")[0], Deleted: true})
						requireEqual(t, "live bodies after the deletion", syncUntilUnchanged(t, peer, hub, "order"), nil)
						hub.apply(newEdit("order", noParent, "created", "crew"))
						requireEqual(t, "live bodies after the creation", hub.listLiveTexts("order"), []string{"created"})
					}
				}
				for index := range 4 {
					hub.put("order", fmt.Sprint("edit ", index), "crew")
				}
				if _, err := writeEdit(hub.Handle, newEdit("order", edit.Path[0], "stale", "crew")); !errors.Is(err, ErrConflict) {
					t.Errorf("a second write to the leaf = %v, expected ErrConflict", err)
				}
				requireEqual(t, "live bodies", syncUntilUnchanged(t, peer, hub, "order"), expectedTexts)
			})
		}
	}
}

func buildVersionVector(firstWriter, writerCount int) revtree.VersionVector {
	versionVector := make(revtree.VersionVector, writerCount)
	for index := range versionVector {
		versionVector[index] = revtree.Dot{Writer: revtree.WriterID(firstWriter + index), Counter: 1}
	}
	return versionVector
}

// growUntilRefused adds ever smaller counts, until grow refuses even 1. It returns the total.
func growUntilRefused(t *testing.T, count int, grow func(total, count int) error) (total int) {
	for count > 0 {
		if err := grow(total, count); errors.Is(err, ErrLimitExceeded) {
			count /= 4
		} else {
			require.NoError(t, err)
			total += count
		}
	}
	return total
}

func TestFullDocumentRefusesOnlyTheCredentialThatFilledIt(t *testing.T) {
	for name, test := range map[string]struct {
		firstCount, maxTotal int
		grow                 func(f *fixture, device *Handle, total, count int) error
	}{
		"version vector entries": {1 << 16, 2 * revtree.MaxVersionVectorEntries, func(f *fixture, device *Handle, total, count int) error {
			return mergeIncoming(f.t, device, buildDefectiveTransfer(newPathEdit(f.t, "order", "defective", 1, 1, "crew"), buildVersionVector(100+total, count)), false).Err
		}},
		"channels": {256, revtree.MaxChannelHistory, func(f *fixture, device *Handle, total, count int) error {
			channels := make([]string, count)
			for index := range channels {
				channels[index] = fmt.Sprintf("%0100d", total+index)
			}
			_, err := writeEdit(device, newPathEdit(f.t, "order", fmt.Sprint(total), 1, 1, channels...))
			return err
		}},
		"attachment metadata": {1000, revtree.MaxMetadataBytes / 1000, func(f *fixture, device *Handle, total, count int) error {
			edit := newPathEdit(f.t, "order", fmt.Sprint(total), 1, 1, "crew")
			edit.Attachments = slices.Repeat([]revtree.Attachment{f.putBlob("", "content")}, count)
			for index := range edit.Attachments {
				edit.Attachments[index].Name = fmt.Sprintf("%01000d", index)
			}
			_, err := writeEdit(device, edit)
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hub, tablet := newHub(t), newFixture(t)
			hub.apply(newPathEdit(t, "order", "trunk", 5, 1, "crew"))
			pullDocument(t, hub, tablet, "order")
			total := growUntilRefused(t, test.firstCount, func(total, count int) error {
				if total > test.maxTotal {
					t.Fatalf("the device added %d, expected at most %d", total, test.maxTotal)
				}
				return test.grow(hub, hub.getDeviceHandle("defective"), total, count)
			})
			requireEqual(t, "the document is nearly full", total > test.maxTotal*9/10, true)

			offline := newEdit("order", tablet.getLeaves("order")[0], "offline", "crew", "new")
			offline.Attachments = []revtree.Attachment{tablet.putBlob(strings.Repeat("a", 1024), "content"), hub.putBlob(strings.Repeat("b", 1024), "content")}
			revision := tablet.apply(offline)
			require.NoError(t, copyDocument(t, tablet.Handle, hub.db.WithAccess(Access{Name: "honest", ReadAll: true, WriteAll: true}), "order", false).Err)
			_, err := hub.Resolve("order", hub.getLeaves("order"), newEdit("order", revision, "resolved", "crew", "newer"))
			require.NoError(t, err)
			requireEqual(t, "live bodies", syncUntilUnchanged(t, hub, tablet, "order"), []string{"resolved"})
			if _, byteCount := hub.measureKeys(layout.KindChannel); byteCount > 1<<20 {
				t.Errorf("the feed entries occupy %d bytes, expected at most 1 MiB", byteCount)
			}
		})
	}
}

func TestScanWithLongChannelHistory(t *testing.T) {
	f := newFixture(t)
	for index := range 10 {
		f.put("order", "text", fmt.Sprintf("%0100d", index))
	}
	f.put("order", "text", "former", "other")
	f.put("order", "text", "current")
	for channel, isDeparted := range map[string]bool{"current": false, "other": true} {
		// The cursor of channel is past the entry, so only the entry of "former" is read.
		page, err := f.Scan(ScanOptions{Cursors: []Cursor{{Channel: "former"}, {Channel: channel, After: f.db.DurableSequence()}}})
		require.NoError(t, err)
		requireEqual(t, "Departed with channel "+channel, page.Entries[0].Departed, isDeparted)
	}
}

func TestDeviceWithEveryGrantIsValidated(t *testing.T) {
	f := newFixture(t)
	device, edit := f.db.WithAccess(Access{ReadAll: true, WriteAll: true}), newPathEdit(t, "order", "defective", 3, 3, "crew")
	malformed := Edit{ID: edit.ID, Path: edit.Path, Body: []byte(`{"text":`)}
	requireEqual(t, "a malformed body is refused", mergeIncoming(t, device, buildDefectiveTransfer(malformed, nil), false).Err != nil, true)

	expected := f.putBlob("photo", "content")
	edit.Attachments = []revtree.Attachment{expected}
	edit.Attachments[0].RevisionPosition, expected.RevisionPosition = 1<<64-1, 3
	require.NoError(t, mergeIncoming(t, device, buildDefectiveTransfer(edit, nil), false).Err)
	require.NoError(t, f.View("order", func(d *Document) error {
		requireEqual(t, "attachment", d.State.Winner().Attachments[0], expected)
		return nil
	}))
}

// Each depot stays within the limit of a write. Their union is five times that.
func TestStatesThatWereAcceptedApartStillMerge(t *testing.T) {
	t.Parallel()
	hub := newHub(t)
	hub.put("order", "created", "crew")
	var depots []*fixture
	for range 5 {
		depot := newFixture(t)
		require.NoError(t, copyDocument(t, hub.Handle, depot.Handle, "order", true).Err)
		depots = append(depots, depot)
	}
	for index, depot := range depots {
		channels := []string{"crew"}
		for len(channels) < revtree.MaxChannelHistory {
			channels = append(channels, fmt.Sprint(index, "-", len(channels)))
		}
		for chunk := range slices.Chunk(channels, 256) {
			depot.put("order", fmt.Sprint(index), chunk...)
		}
		access := Access{Name: fmt.Sprint("depot-", index), Read: []string{"crew"}, WriteAll: true, Tier: TierDepot}
		require.NoError(t, copyDocument(t, depot.Handle, hub.db.WithAccess(access), "order", false).Err)
	}
	hub.put("order", "reassigned", "new")
	requireEqual(t, "live leaf count", len(syncUntilUnchanged(t, hub, newFixture(t), "order")), 5)
}

func TestTombstoneThatCannotBeReplacedKeepsNoBody(t *testing.T) {
	f := newFixture(t)
	f.put("order", "valid", "crew")
	written, merged := newPathEdit(t, "order", "a", revtree.MaxGeneration, revtree.MaxGeneration), newPathEdit(t, "order", "b", revtree.MaxGeneration, revtree.MaxGeneration)
	written.Deleted, merged.Deleted = true, true
	f.apply(written)
	require.NoError(t, mergeIncoming(t, f.getDeviceHandle("defective"), buildDefectiveTransfer(merged, nil), false).Err)
	require.NoError(t, f.ReadBodies("order", []revtree.RevisionID{written.Path[0], merged.Path[0]}, func(revision revtree.RevisionID, body []byte) bool {
		requireEqual(t, "body of "+revision.String(), string(body), "{}")
		return true
	}))
}

// newInflatedFleet returns a subscriber with an unsent edit of "order", and a hub whose version vector covers it by an inflated counter.
func newInflatedFleet(t *testing.T) (hub, tablet *fixture) {
	hub, tablet = newHub(t), openFixture(t, Options{FS: vfs.NewMem(), Random: rand.NewChaCha8([32]byte{})})
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	tablet.put("order", "first", "crew")
	pullDocument(t, tablet, hub, "order")
	inflated := hub.getVersionVector("order")
	inflated[0].Counter = 1 << 62
	require.NoError(t, mergeIncoming(t, hub.getDeviceHandle("defective"), buildDefectiveTransfer(newPathEdit(t, "order", "defective", 5000, 5000, "crew"), inflated), false).Err)
	tablet.put("order", "later", "crew")
	tablet.reopen()
	return hub, tablet
}

func TestMoveBesideAnInflatedCounterOfTheServerGetsAValidDot(t *testing.T) {
	hub, tablet := newHub(t), newFixture(t)
	hub.put("order", "first", "crew")
	inflated := hub.getVersionVector("order")
	inflated[0].Counter = 1 << 62
	require.NoError(t, copyDocument(t, hub.Handle, tablet.Handle, "order", true).Err)
	tablet.put("order", "moved", "other")
	require.NoError(t, mergeIncoming(t, tablet.getDeviceHandle("defective"), buildDefectiveTransfer(newPathEdit(t, "order", "defective", 1, 1, "other"), inflated), false).Err)
	require.NoError(t, copyDocument(t, tablet.Handle, hub.Handle, "order", false).Err)
	_, _, err := revtree.DecodeVersionVector(revtree.AppendVersionVector(nil, hub.getVersionVector("order")))
	require.NoError(t, err)
}

// sendRemovalAfterLostGrant delivers the confirmed removal of "order" to a tablet that may no longer read any of its channels.
func sendRemovalAfterLostGrant(t *testing.T, hub, tablet *fixture) MergeResult {
	t.Helper()
	request := TransferRequest{ID: "order", HaveSet: getHaveSet(t, tablet.Handle, "order")}
	transfer := readTransfer(t, hub.db.WithAccess(buildAccess("other")), request, nil)
	if transfer.Removal == nil || transfer.Data != nil || len(transfer.Removal.Channels) > 0 {
		t.Fatalf("transfer = %+v, expected only a removal without channels", transfer)
	}
	requireEqual(t, "writer count of the removal", len(transfer.Removal.VersionVector), len(tablet.getVersionVector("order")))
	transfer.Removal.Confirmed = true
	result := mergeIncoming(t, tablet.Handle, Incoming{ID: "order", Removal: transfer.Removal}, true)
	require.NoError(t, result.Err)
	return result
}

func TestInflatedCounterRemovesNoEditAfterLostGrant(t *testing.T) {
	hub, tablet := newInflatedFleet(t)
	requireEqual(t, "Dropped", sendRemovalAfterLostGrant(t, hub, tablet).Dropped, false)
	requireEqual(t, "live bodies", tablet.listLiveTexts("order"), []string{"later"})
	request := TransferRequest{ID: "order", HaveSet: getHaveSet(t, tablet.Handle, "order")}
	requireEqual(t, "next transfer", readTransfer(t, hub.db.WithAccess(buildAccess("other")), request, nil), Transfer{})
}

func TestInflatedCounterDoesNotBlockTheRemovalOfAPrunedLeaf(t *testing.T) {
	for name, losesFingerprints := range map[string]bool{"with fingerprints": false, "without fingerprints": true} {
		t.Run(name, func(t *testing.T) {
			hub, tablet := newServerFixture(t, ProfileServer), newFixture(t)
			require.NoError(t, errors.Join(hub.db.SetRevsLimit(1), tablet.db.SetSubscription([]string{"crew"})))
			tablet.put("order", "first", "crew")
			pullDocument(t, tablet, hub, "order")
			hub.put("order", "second", "crew")
			inflated := tablet.getVersionVector("order")
			inflated[0].Counter = 1 << 62
			require.NoError(t, mergeIncoming(t, hub.getDeviceHandle("defective"), buildDefectiveTransfer(newPathEdit(t, "order", "defective", 5000, 5000, "crew"), inflated), false).Err)

			if losesFingerprints {
				hub.loseFingerprints("order")
				requireEqual(t, "Dropped before the upload", sendRemovalAfterLostGrant(t, hub, tablet).Dropped, false)
				server := hub.db.WithAccess(buildAccess("other")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("crew")}, nil })
				require.NoError(t, copyDocument(t, tablet.Handle, server, "order", false).Err)
			}
			requireEqual(t, "Dropped", sendRemovalAfterLostGrant(t, hub, tablet).Dropped, true)
		})
	}
}

// mergeValidInflatedCounter returns a restarted subscriber with an unsent edit of "order", and a hub to which a device has
// sent a leaf of generation 50 and the subscriber's counter of ordinal, with a valid checksum.
func mergeValidInflatedCounter(t *testing.T, ordinal uint64) (hub, tablet *fixture) {
	hub, tablet = newHub(t), newFixture(t)
	require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
	tablet.put("order", "first", "crew")
	pullDocument(t, tablet, hub, "order")
	inflated := revtree.VersionVector{revtree.ExpandCounter("order", hub.getVersionVector("order")[0].Writer, ordinal<<1)}
	require.NoError(t, mergeIncoming(t, hub.getDeviceHandle("defective"), buildDefectiveTransfer(newPathEdit(t, "order", "defective", 50, 50, "crew"), inflated), false).Err)
	tablet.put("order", "later", "crew")
	tablet.reopen()
	return hub, tablet
}

func TestImplausibleCounterWithValidChecksumErasesNoEdit(t *testing.T) {
	for _, ordinal := range []uint64{200, 1000, 1 << 30, 1<<46 - 257} {
		hub, tablet := mergeValidInflatedCounter(t, ordinal)
		requireEqual(t, "live bodies of the hub", hub.listLiveTexts("order"), []string{"defective", "first"})
		requireEqual(t, "alarm", hub.store.Statistics().AlarmCount > 0, true)
		removal := &Removal{VersionVector: hub.getVersionVector("order"), Channels: []string{"crew"}, Confirmed: true}
		requireEqual(t, "Dropped", mergeIncoming(t, tablet.Handle, Incoming{ID: "order", Removal: removal}, true).Dropped, false)
		requireEqual(t, "live bodies", syncUntilUnchanged(t, tablet, hub, "order"), []string{"defective", "later"})
	}
}

func TestPlausibleCounterWithValidChecksumErasesNoEdit(t *testing.T) {
	hub, tablet := mergeValidInflatedCounter(t, 40)
	tablet.db.SetUploadedSequence(1)
	requireEqual(t, "live bodies", syncUntilUnchanged(t, tablet, hub, "order"), []string{"defective", "later"})
}

func TestExtensionOfOneOfTwoContentsKeepsTheOther(t *testing.T) {
	knownbug.ExpectFailure(t, 22, "live bodies = [extension], expected [extension original]")
	first, second := newFixture(t), newFixture(t)
	defective := newEdit("order", noParent, "defective", "crew")
	defective.Path = []revtree.RevisionID{first.put("order", "original", "crew")}
	require.NoError(t, mergeIncoming(t, second.getDeviceHandle("defective"), buildDefectiveTransfer(defective, nil), false).Err)
	second.put("order", "extension", "crew")
	requireEqual(t, "live bodies", syncUntilUnchanged(t, first, second, "order"), []string{"extension", "original"})
}

func TestInflatedCounterAcknowledgesNoUnmergedEdit(t *testing.T) {
	hub, tablet := newInflatedFleet(t)
	upload := Incoming{ID: "order", Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "order"}, nil).Data}
	server := hub.db.WithAccess(buildAccess("other"))
	require.ErrorIs(t, mergeIncoming(t, server, upload, false).Err, ErrForbidden)
	server = server.WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess("crew")}, nil })
	require.NoError(t, mergeIncoming(t, server, upload, false).Err)
	requireEqual(t, "live bodies", hub.listLiveTexts("order"), []string{"defective", "later"})
}

func TestInflatedCounterDoesNotBlockTheRemovalOfAnUploadedEdit(t *testing.T) {
	hub, tablet := newInflatedFleet(t)
	pullDocument(t, tablet, hub, "order")
	request := TransferRequest{ID: "order", HaveSet: getHaveSet(t, tablet.Handle, "order")}
	removal := readTransfer(t, hub.db.WithAccess(buildAccess("other")), request, nil).Removal
	requireEqual(t, "Removal", removal, &Removal{VersionVector: tablet.getVersionVector("order")})
}

func TestContentsAreComparedAfterTheCountersOfTheServersAreInflated(t *testing.T) {
	// For one writer id in 32,768, the checksum of the inflated counter would be valid.
	var hubs []*fixture
	for index, text := range []string{"a", "b"} {
		hub := openFixture(t, Options{FS: vfs.NewMem(), Random: rand.NewChaCha8([32]byte{byte(index)})})
		edit := newPathEdit(t, "order", "same", 1, 1, "crew")
		edit.Body = newEdit("order", noParent, text, "crew").Body
		require.NoError(t, mergeIncoming(t, hub.getDeviceHandle("defective"), buildDefectiveTransfer(edit, nil), false).Err)
		inflated := slices.DeleteFunc(hub.getVersionVector("order"), func(dot revtree.Dot) bool { return dot.Writer == 7 })
		inflated[0].Counter = 1 << 62
		require.NoError(t, mergeIncoming(t, hub.getDeviceHandle("defective"), buildDefectiveTransfer(edit, inflated), false).Err)
		hubs = append(hubs, hub)
	}
	requireEqual(t, "live bodies", syncUntilUnchanged(t, hubs[0], hubs[1], "order"), []string{"a", "b"})
}

// A depot that only forwards a document adds no dot, so the second hub's version has only the device's.
func TestContentsAreComparedBeforeAnInflatedCounterRemovesTheOnlyDistinctDot(t *testing.T) {
	// For one writer id in 32,768, the checksum of the inflated counter would be valid.
	first := openFixture(t, Options{FS: vfs.NewMem(), Random: rand.NewChaCha8([32]byte{1})})
	second, edit := newFixture(t), newPathEdit(t, "order", "same", 1, 1, "crew")
	edit.Body = newEdit("order", noParent, "a", "crew").Body
	require.NoError(t, mergeIncoming(t, first.getDeviceHandle("defective"), buildDefectiveTransfer(edit, nil), false).Err)
	inflated := slices.DeleteFunc(first.getVersionVector("order"), func(dot revtree.Dot) bool { return dot.Writer == 7 })
	inflated[0].Counter, edit.Body = 1<<62, newEdit("order", noParent, "b", "crew").Body
	require.NoError(t, mergeIncoming(t, second.Handle, buildDefectiveTransfer(edit, inflated), false).Err)
	upload := Incoming{ID: "order", Transfer: readTransfer(t, second.Handle, TransferRequest{ID: "order"}, nil).Data}
	require.NoError(t, mergeIncoming(t, first.Handle, upload, true).Err)
	requireEqual(t, "live bodies", syncUntilUnchanged(t, first, second, "order"), []string{"a", "b"})
}
