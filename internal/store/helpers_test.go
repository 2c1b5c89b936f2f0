package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

const fixtureDirectory = "/data"

// A fixture is a store with one database. Its invariants are checked when the test ends.
type fixture struct {
	*Handle
	t       testing.TB
	options Options
	store   *Store
	db      *Database
	// isDamaged skips the final check.
	isDamaged bool
}

func newFixture(t testing.TB) *fixture { return openFixture(t, Options{FS: vfs.NewCrashableMem()}) }

func openFixture(t testing.TB, options Options) *fixture {
	t.Helper()
	if options.Directory == "" {
		options.Directory, options.Profile = fixtureDirectory, ProfileTablet
	}
	f := &fixture{t: t, options: options}
	f.open()
	t.Cleanup(func() {
		if !f.isDamaged && !t.Failed() {
			f.checkInvariants()
		}
		_ = f.store.Close() // fault tests end with a failed engine
	})
	return f
}

func (f *fixture) open() {
	f.t.Helper()
	var err error
	f.store, err = Open(f.options)
	require.NoError(f.t, err)
	if _, err := f.store.Database("orders"); errors.Is(err, ErrDatabaseNotFound) {
		_, err = f.store.CreateDatabase("orders")
		require.NoError(f.t, err)
	}
	f.bindDatabase()
}

func (f *fixture) bindDatabase() {
	f.t.Helper()
	var err error
	f.db, err = f.store.Database("orders")
	require.NoError(f.t, err)
	f.Handle = f.db.WithAccess(FullAccess)
}

func (f *fixture) reopen() {
	f.t.Helper()
	require.NoError(f.t, f.store.Close())
	f.open()
}

// crash restarts the store on the synced data and the part of the rest that config selects.
func (f *fixture) crash(config vfs.CrashCloneCfg) {
	f.t.Helper()
	f.options.FS = f.options.FS.(*vfs.MemFS).CrashClone(config)
	f.reopen()
}

func (f *fixture) checkInvariants() {
	f.t.Helper()
	if report, err := f.store.CheckInvariants(); err != nil || len(report.Problems) > 0 {
		f.t.Errorf("CheckInvariants() = %q, %v, expected no problems", report.Problems, err)
	}
}

func newEdit(id string, parent revtree.RevisionID, text string, channels ...string) Edit {
	slices.Sort(channels)
	body := fmt.Sprintf(`{"text":%q}`, text)
	if len(channels) > 0 {
		body = fmt.Sprintf(`{"channels":["%s"],"text":%q}`, strings.Join(channels, `","`), text)
	}
	return Edit{ID: id, Parent: parent, Body: []byte(body), Channels: channels}
}

func writeEdit(h *Handle, edit Edit) (revtree.RevisionID, error) {
	results, err := h.Write([]Edit{edit})
	if err != nil {
		return revtree.RevisionID{}, err
	}
	return results[0].Revision, results[0].Err
}

func (f *fixture) apply(edit Edit) revtree.RevisionID {
	f.t.Helper()
	revision, err := writeEdit(f.Handle, edit)
	require.NoError(f.t, err)
	return revision
}

// put extends the winner of id, or creates the document.
func (f *fixture) put(id, text string, channels ...string) revtree.RevisionID {
	f.t.Helper()
	var parent revtree.RevisionID
	if leaves := f.getLeaves(id); len(leaves) > 0 {
		parent = leaves[0]
	}
	return f.apply(newEdit(id, parent, text, channels...))
}

// getLeaves returns nil for a missing document.
func (f *fixture) getLeaves(id string) []revtree.RevisionID {
	f.t.Helper()
	var leaves []revtree.RevisionID
	err := f.View(id, func(d *Document) error {
		for _, leaf := range d.State.Leaves() {
			leaves = append(leaves, leaf.ID)
		}
		return nil
	})
	if !errors.Is(err, ErrNotFound) {
		require.NoError(f.t, err)
	}
	return leaves
}

func (f *fixture) getVersionVector(id string) (versionVector revtree.VersionVector) {
	f.t.Helper()
	require.NoError(f.t, f.View(id, func(d *Document) error {
		versionVector = slices.Clone(d.State.VersionVector())
		return nil
	}))
	return versionVector
}

// putBlob returns an attachment whose blob is stored and not pinned.
func (f *fixture) putBlob(name, content string) revtree.Attachment {
	f.t.Helper()
	info, release, err := f.db.Blobs().Put(strings.NewReader(content))
	require.NoError(f.t, err)
	release()
	return revtree.Attachment{Name: name, ContentType: document.DefaultContentType, Length: info.Length, SHA256: info.SHA256, MD5: info.MD5}
}

func scanAll(t testing.TB, h *Handle, channels ...string) []Entry {
	t.Helper()
	var options ScanOptions
	for _, channel := range channels {
		options.Cursors = append(options.Cursors, Cursor{Channel: channel})
	}
	page, err := h.Scan(options)
	require.NoError(t, err)
	return page.Entries
}

func getIDs(entries []Entry) []string {
	var ids []string
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	return ids
}

func readTransfer(t testing.TB, source *Handle, request TransferRequest, scope []string) (result Transfer) {
	t.Helper()
	require.NoError(t, source.ReadTransfers([]TransferRequest{request}, scope, func(_ int, transfer Transfer) bool {
		result = transfer
		result.Data = slices.Clone(transfer.Data)
		return true
	}))
	return result
}

func getHaveSet(t testing.TB, h *Handle, id string) []byte {
	t.Helper()
	comparisons, err := h.CompareOffers([]Offer{{ID: id}})
	require.NoError(t, err)
	return comparisons[0].HaveSet
}

func mergeIncoming(t testing.TB, target *Handle, incoming Incoming, fromUpstream bool) MergeResult {
	t.Helper()
	results, err := target.Merge(MergeBatch{Origin: 7, FromUpstream: fromUpstream, Documents: []Incoming{incoming}})
	require.NoError(t, err)
	require.NoError(t, target.Database().WaitUntilDurable())
	return results[0]
}

// copyDocument transfers id from source to target, as the sync layer does.
func copyDocument(t testing.TB, source, target *Handle, id string, fromUpstream bool) MergeResult {
	t.Helper()
	mergeReply := func(haveSet []byte) MergeResult {
		transfer := readTransfer(t, source, TransferRequest{ID: id, HaveSet: haveSet}, nil)
		require.NoError(t, transfer.Err)
		results, err := target.Merge(MergeBatch{
			Origin: 7, FromUpstream: fromUpstream, RequiresFingerprints: true, Documents: []Incoming{{ID: id, Transfer: transfer.Data, Removal: transfer.Removal}},
		})
		require.NoError(t, errors.Join(err, target.Database().WaitUntilDurable()))
		return results[0]
	}
	result := mergeReply(getHaveSet(t, target, id))
	if errors.Is(result.Err, revtree.ErrFingerprintsOmitted) {
		request, err := target.BuildFingerprintRequest(id, getHaveSet(t, target, id), nil)
		require.NoError(t, err)
		result = mergeReply(request)
	}
	return result
}

// requireEqual compares the printed forms, so nil and empty slices are equal.
func requireEqual[T any](t testing.TB, subject string, actual, expected T) {
	t.Helper()
	if fmt.Sprintf("%+v", actual) != fmt.Sprintf("%+v", expected) {
		t.Fatalf("%s = %+v, expected %+v", subject, actual, expected)
	}
}

func isSignalled(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

var noParent revtree.RevisionID

// propertyT reports failures to a rapid.T, so that rapid can shrink them.
type propertyT struct {
	testing.TB
	property *rapid.T
}

func (p propertyT) Fatalf(format string, arguments ...any) { p.property.Fatalf(format, arguments...) }
func (p propertyT) Errorf(format string, arguments ...any) { p.property.Errorf(format, arguments...) }
func (p propertyT) Failed() bool                           { return p.property.Failed() }
func (p propertyT) Cleanup(cleanup func())                 { p.property.Cleanup(cleanup) }

func newPropertyFixture(t *testing.T, property *rapid.T) *fixture {
	return newFixture(propertyT{TB: t, property: property})
}
