package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/queries"
	"github.com/portmere/coppice/test/require"
)

var (
	longText    = strings.Repeat("x", 1100) // its stored key is truncated within the primary weights
	queryValues = []string{`null`, `true`, `1`, `1.0`, `2`, `-3`, `"a"`, `"A"`, `"b"`, `[1]`, `[2,"a"]`, `{"k":1}`, `"` + longText + `a"`, `"` + longText + `b"`, `"` + longText + `B"`}
	queryFields = []string{"a", "b", "o.k"}
	testIndexes = []string{`{"fields":["a"]}`, `{"fields":["b","a"]}`, `{"fields":["o.k","_id"],"partial_filter_selector":{"a":{"$gt":1}}}`}
)

func pickRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func generateQueryID(random *rand.Rand) string {
	return fmt.Sprint(pickRandom(random, []string{"a", "B", "c"}), random.IntN(13))
}

func generateQueryEdit(random *rand.Rand, id string) Edit {
	channels := pickRandom(random, [][]string{{"crew"}, {"other"}, {"crew", "second"}, {strings.Repeat("c", 200), "crew"}})
	body := `{"channels":["` + strings.Join(channels, `","`) + `"]`
	for _, format := range []string{`,"a":%s`, `,"b":%s`, `,"o":{"k":%s}`} {
		if random.IntN(6) > 0 {
			body += fmt.Sprintf(format, pickRandom(random, queryValues))
		}
	}
	return Edit{ID: id, Body: []byte(body + "}"), Channels: channels}
}

func generateSelector(random *rand.Rand, depth int) string {
	field, value := pickRandom(random, queryFields), pickRandom(random, queryValues)
	switch choice := random.IntN(12); {
	case choice < 4 && depth > 0:
		return fmt.Sprintf(`{%q:[%s,%s]}`, []string{"$and", "$and", "$or", "$nor"}[choice], generateSelector(random, depth-1), generateSelector(random, depth-1))
	case choice == 4:
		return fmt.Sprintf(`{%q:{"$in":[%s,%s]}}`, field, value, pickRandom(random, queryValues))
	case choice == 5:
		return fmt.Sprintf(`{%q:{"$exists":%t}}`, field, random.IntN(3) > 0)
	case choice == 6:
		field, value = "_id", pickRandom(random, []string{value, fmt.Sprintf("%q", generateQueryID(random))})
	}
	return fmt.Sprintf(`{%q:{%q:%s}}`, field, pickRandom(random, []string{"$eq", "$eq", "$ne", "$lt", "$lte", "$gt", "$gte"}), value)
}

func parseTestSelector(t testing.TB, text string) *selector.Selector {
	t.Helper()
	parsed, err := selector.Parse([]byte(text))
	require.NoError(t, err)
	return parsed
}

// defineIndex writes the design document of one index. It does not wait for the build.
func (f *fixture) defineIndex(name, text string) *index.Definition {
	f.t.Helper()
	definition, err := index.Parse([]byte(text))
	require.NoError(f.t, err)
	design := index.NewDesign()
	design.SetIndex(name, definition)
	body, err := design.Encode()
	require.NoError(f.t, err)
	f.extendWinner(Edit{ID: document.DesignPrefix + name, Body: body})
	return definition
}

func (f *fixture) extendWinner(edit Edit) {
	f.t.Helper()
	if leaves := f.getLeaves(edit.ID); len(leaves) > 0 {
		edit.Parent = leaves[0]
	}
	f.apply(edit)
}

func (f *fixture) waitForIndexes() {
	f.t.Helper()
	require.WaitUntil(f.t, "the indexes are built", func() bool { return !f.db.indexes.IsBuilding() })
}

func formatRows(rows []Row) (documents []string) {
	for _, row := range rows {
		documents = append(documents, string(row.JSON))
	}
	return documents
}

func readRows(t testing.TB, cursor *QueryCursor) (rows []Row) {
	t.Helper()
	for !cursor.IsDone() {
		page, err := cursor.ReadPage(t.Context())
		require.NoError(t, err)
		rows = append(rows, page...)
	}
	return rows
}

// queryInPages continues from the position of each page's last row.
func queryInPages(t testing.TB, h *Handle, query Query) (documents []string) {
	t.Helper()
	for {
		rows := readRows(t, h.NewQueryCursor(query))
		for _, row := range rows {
			documents, query.After = append(documents, string(row.JSON)), row.Position
		}
		if len(rows) < query.Limit {
			return documents
		}
	}
}

// queryByListing is the reference. It uses no index, interval or position.
func queryByListing(t testing.TB, h *Handle, query Query) (documents []string) {
	t.Helper()
	var ids []string
	require.NoError(t, h.ListDocuments(IDRange{}, func(entry Entry) bool {
		ids = append(ids, entry.ID)
		return true
	}))
	var fields []index.Field
	if query.Order != nil {
		fields = query.Order.Fields
	}
	require.NoError(t, h.ViewMany(ids, func(_ int, d *Document) error {
		winner, err := d.LoadLeaf(d.State.Winner())
		require.NoError(t, err)
		text := document.AppendJSON(nil, d.ID, winner, document.RenderOptions{})
		isIndexed := !slices.ContainsFunc(fields, func(field index.Field) bool { return field.Path.Find(text) == nil }) &&
			(query.Order == nil || query.Order.Filter == nil || query.Order.Filter.Matches(text))
		if isIndexed && !document.IsDesignID(d.ID) && query.Selector.Matches(text) {
			documents = append(documents, string(text))
		}
		return nil
	}))
	slices.SortStableFunc(documents, func(a, b string) (order int) {
		for number := 0; number < len(fields) && order == 0; number++ {
			path := fields[number].Path
			order = bytes.Compare(path.GetCollation()(nil, path.Find([]byte(a))), path.GetCollation()(nil, path.Find([]byte(b))))
		}
		return order
	})
	if query.IsDescending {
		slices.Reverse(documents)
	}
	return documents
}

func TestQueriesMatchListing(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 19))
		hub, tablet := newFixture(t), newFixture(t)
		require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
		orders, rowCount := []*index.Definition{nil}, 0
		for step := range 300 {
			f, id := pickRandom(random, []*fixture{hub, hub, tablet}), generateQueryID(random)
			switch edit := generateQueryEdit(random, id); random.IntN(24) {
			case 0:
				orders = append(orders, f.defineIndex(fmt.Sprint(random.IntN(3)), pickRandom(random, testIndexes)))
			case 1:
				f.crash(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			case 2, 3:
				f.extendWinner(Edit{ID: id, Deleted: true})
			case 4: // enough branches for a wide document
				for branch := range 1 + random.IntN(20) {
					edit = generateQueryEdit(random, id)
					edit.Path = []revtree.RevisionID{parseTestRevision(t, fmt.Sprintf("%d-s%db%d", 1+random.IntN(4), step, branch))}
					f.apply(edit)
				}
			case 5, 6, 7, 8, 9, 10: // merges, hides and drops
				if len(tablet.getLeaves(id)) > 0 {
					copyDocument(t, tablet.Handle, hub.Handle, id, false)
				}
				if transfer := readTransfer(t, hub.Handle, TransferRequest{ID: id}, []string{"crew"}); transfer.Removal != nil {
					transfer.Removal.IsComplete, transfer.Removal.Confirmed = true, random.IntN(2) == 0
					mergeIncoming(t, tablet.Handle, Incoming{ID: id, Removal: transfer.Removal}, true)
				} else if transfer.Data != nil {
					mergeIncoming(t, tablet.Handle, Incoming{ID: id, Transfer: transfer.Data}, true)
				}
			default:
				f.extendWinner(edit)
			}
			if random.IntN(3) == 0 {
				f.waitForIndexes()
			}
			h := pickRandom(random, []*Handle{f.Handle, f.db.WithAccess(Access{Read: []string{"crew", "second"}})})
			text := generateSelector(random, 2)
			query := Query{Selector: parseTestSelector(t, text), Order: pickRandom(random, orders), IsDescending: random.IntN(2) == 0, Limit: 1 + random.IntN(20)}
			expected := queryByListing(t, h, query)
			requireEqual(t, fmt.Sprintf("seed %d, step %d: result of %s", seed, step, text), queryInPages(t, h, query), expected)
			rowCount += len(expected)
			if step%50 == 0 {
				f.checkInvariants()
			}
		}
		if rowCount < 500 {
			t.Errorf("seed %d: the queries returned %d rows, expected at least 500", seed, rowCount)
		}
	}
}

func parseTestRevision(t testing.TB, text string) revtree.RevisionID {
	t.Helper()
	revision, err := revtree.ParseRevisionID(text)
	require.NoError(t, err)
	return revision
}

// putNumbered writes count documents whose member n is their number. One in a hundred is in the channel "crew".
func (f *fixture) putNumbered(count int) {
	f.t.Helper()
	edits := make([]Edit, count)
	for number := range edits {
		channel := []string{"crew", "other", "third"}[min(number%100, 1+number%2)]
		edits[number] = Edit{ID: fmt.Sprintf("d%05d", number), Body: fmt.Appendf(nil, `{"channels":[%q],"n":%d}`, channel, number), Channels: []string{channel}}
	}
	_, err := f.Write(edits)
	require.NoError(f.t, err)
}

func TestQueryReadsFewDocuments(t *testing.T) {
	const documentCount = 6000
	f := newFixture(t)
	f.putNumbered(documentCount)
	byNumber := f.defineIndex("n", `{"fields":["n"]}`)
	f.waitForIndexes()
	crew := f.db.WithAccess(Access{Read: []string{"crew"}})
	for _, testCase := range []struct {
		handle              *Handle
		selector            string
		order               *index.Definition
		limit, maxReadCount int
	}{
		{f.Handle, `{"n":{"$gt":3000}}`, byNumber, 50, 50},
		{f.Handle, `{"n":{"$in":[7,5000]}}`, byNumber, 50, 2},
		{f.Handle, `{"_id":{"$gte":"d05990"}}`, nil, 50, 10},
		{f.Handle, `{"n":{"$gt":5990}}`, nil, 50, documentCount * 11 / 10},
		{f.Handle, `{"n":{"$mod":[3,0]}}`, nil, documentCount, documentCount * 3 / 2},
		{crew, `{"n":{"$gt":0}}`, byNumber, 100, 2 * documentCount / 100},
	} {
		query := Query{Selector: parseTestSelector(t, testCase.selector), Order: testCase.order, Limit: testCase.limit}
		cursor, expected := testCase.handle.NewQueryCursor(query), queryByListing(t, testCase.handle, query)
		requireEqual(t, "result of "+testCase.selector, formatRows(readRows(t, cursor)), expected[:min(len(expected), testCase.limit)])
		if count := cursor.CountDocuments(); count > int64(testCase.maxReadCount) {
			t.Errorf("%s read %d documents, expected at most %d", testCase.selector, count, testCase.maxReadCount)
		}
	}
}

func TestSweepContinuesPastItsMemoryLimit(t *testing.T) {
	f := newFixture(t)
	f.putNumbered(1000)
	unstored, err := index.Parse([]byte(`{"fields":["n"]}`))
	require.NoError(t, err)
	query := Query{Selector: parseTestSelector(t, `{}`), Order: unstored, IsDescending: true, Limit: 2000}
	cursor := queries.NewCursor(querySource{f.Handle}, queries.CursorOptions{MaxCandidateBytes: 4 << 10}, query)
	requireEqual(t, "result", formatRows(readRows(t, cursor)), queryByListing(t, f.Handle, query))
	requireEqual(t, "several sweeps", cursor.CountDocuments() > 5000, true)
}

func TestIndexIsBuiltDuringWrites(t *testing.T) {
	const documentCount = 5 * queries.BuildPageCount
	f := newFixture(t)
	f.putNumbered(documentCount)
	var writers sync.WaitGroup
	stop := make(chan struct{})
	for writer := range 4 {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(writer), 1))
			for !isSignalled(stop) {
				edit := generateQueryEdit(random, fmt.Sprintf("d%05d", 4*random.IntN(documentCount/4)+writer))
				err := f.View(edit.ID, func(d *Document) error {
					edit.Parent = d.State.Winner().ID
					return nil
				})
				if _, writeError := writeEdit(f.Handle, edit); errors.Join(err, writeError) != nil {
					t.Errorf("write %s: %v, %v", edit.ID, err, writeError)
				}
			}
		})
	}
	for _, field := range []string{"n", "channels", "_rev"} {
		definition := f.defineIndex(field, `{"fields":["`+field+`"]}`)
		f.waitForIndexes()
		isBuilt, err := f.db.IsIndexBuilt(definition)
		requireEqual(t, "IsIndexBuilt", fmt.Sprint(isBuilt, err), "true <nil>")
	}
	close(stop)
	writers.Wait()
}

func (f *fixture) listIndexKeys() (keys [][]byte) {
	f.t.Helper()
	require.NoError(f.t, f.db.engine.Scan(kv.NewPrefixRange(f.db.space.AppendPrefix(nil, layout.KindIndexEntry)), func(key, _ []byte) error {
		keys = append(keys, bytes.Clone(key))
		return nil
	}))
	return keys
}

func TestCheckVerifiesIndexesAndRepairRebuildsThem(t *testing.T) {
	for name, damage := range map[string]func(batch kv.Batch, key []byte){
		"missing entry": func(batch kv.Batch, key []byte) { batch.Delete(key) },
		"extra entry":   func(batch kv.Batch, key []byte) { batch.Set(append(key, 'x'), []byte{1}) },
	} {
		f := newFixture(t)
		f.putNumbered(10)
		f.defineIndex("n", `{"fields":["n"]}`)
		f.waitForIndexes()
		keys := f.listIndexKeys()
		require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { damage(batch, bytes.Clone(keys[3])) }))
		if report, err := f.store.CheckInvariants(); err != nil || len(report.Problems) == 0 {
			t.Errorf("%s: CheckInvariants() = %q, %v, expected a problem", name, report.Problems, err)
		}
		require.NoError(t, f.store.Close())
		_, err := Repair(f.options)
		require.NoError(t, err)
		f.open()
		f.waitForIndexes()
		requireEqual(t, name+": keys after the repair", f.listIndexKeys(), keys)
	}
}

func TestDeletedDefinitionLeavesNoEntries(t *testing.T) {
	f := newFixture(t)
	f.putNumbered(10)
	f.defineIndex("first", `{"fields":["n"]}`)
	f.defineIndex("second", `{"fields":[{"n":"desc"}]}`)
	for _, step := range []struct {
		design        string
		expectedCount int
	}{{"first", 10}, {"second", 0}} {
		f.extendWinner(Edit{ID: document.DesignPrefix + step.design, Deleted: true})
		f.waitForIndexes()
		requireEqual(t, "entries without "+step.design, len(f.listIndexKeys()), step.expectedCount)
	}
}

func TestReplacedCorruptDocumentLeavesNoEntry(t *testing.T) {
	f := newFixture(t)
	f.put("a", "old")
	f.defineIndex("text", `{"fields":["text"]}`)
	f.waitForIndexes()
	peer := newFixture(t)
	peer.put("a", "new")
	f.damageRecord("a")
	copyDocument(t, peer.Handle, f.Handle, "a", true)
	f.waitForIndexes()
	requireEqual(t, "entries", len(f.listIndexKeys()), 1)
}

func TestDeviceCannotDefineIndex(t *testing.T) {
	f := newFixture(t)
	device := f.db.WithAccess(Access{Read: []string{"crew"}, Write: []string{"crew"}})
	_, err := writeEdit(device, Edit{ID: "_design/a", Body: []byte(`{"channels":["crew"],"language":"query"}`), Channels: []string{"crew"}})
	require.ErrorIs(t, err, ErrForbidden)
	_, err = writeEdit(device, newEdit("_design/a", noParent, "no index", "crew"))
	require.NoError(t, err)
}

func TestQueryRefusesPossiblyStaleDocumentOutsideItsRange(t *testing.T) {
	f, cause := newFixture(t), errors.New("not ready")
	f.putNumbered(10)
	byNumber := f.defineIndex("n", `{"fields":["n"]}`)
	f.waitForIndexes()
	require.NoError(t, f.db.MarkRolledBack(1))
	cursor := f.WithStaleReadPolicy(StaleReadPolicy{Cause: cause}).NewQueryCursor(Query{Selector: parseTestSelector(t, `{"n":5}`), Order: byNumber, Limit: 1})
	_, err := cursor.ReadPage(t.Context())
	require.ErrorIs(t, err, cause)
}

func TestDeviceCannotRemoveIndex(t *testing.T) {
	for _, isDeleted := range []bool{true, false} {
		f := newFixture(t)
		const id = "_design/a"
		body := `{"channels":["crew"],"language":"query","views":{"n":{"options":{"def":{"fields":["n"]}}}}}`
		_, err := writeEdit(f.Handle, Edit{ID: id, Body: []byte(body), Channels: []string{"crew"}})
		require.NoError(t, err)
		edit := Edit{ID: id, Deleted: isDeleted, Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}}
		require.NoError(t, f.View(id, func(d *Document) error {
			edit.Parent = d.State.Winner().ID
			return nil
		}))
		_, writeError := writeEdit(f.db.WithAccess(Access{Read: []string{"crew"}, Write: []string{"crew"}}), edit)
		indexes, err := f.db.ListIndexes()
		require.NoError(t, err)
		if !errors.Is(writeError, ErrForbidden) || len(indexes) != 1 {
			t.Errorf("Deleted=%t: the write returned %v and left %d indexes, expected ErrForbidden and 1", isDeleted, writeError, len(indexes))
		}
	}
}
