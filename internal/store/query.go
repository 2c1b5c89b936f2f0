package store

import (
	"cmp"
	"context"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/queries"
)

// Package queries documents these types.
type (
	Query        = queries.Query
	Row          = queries.Row
	QueryCursor  = queries.Cursor
	CountQuery   = queries.CountQuery
	CountVisitor = queries.CountVisitor
)

// MaxIndexCount is queries.MaxIndexCount.
const MaxIndexCount = queries.MaxIndexCount

// NewQueryCursor starts query.
func (h *Handle) NewQueryCursor(query Query) *QueryCursor {
	return queries.NewCursor(querySource{h}, h.buildCursorOptions(), query)
}

// CountMatches is queries.CountMatches under the grants of h.
func (h *Handle) CountMatches(ctx context.Context, query CountQuery, visit CountVisitor) (documentCount int64, err error) {
	return queries.CountMatches(ctx, querySource{h}, h.buildCursorOptions(), query, visit)
}

// IsIndexBuilt reports whether queries read the entries of definition, instead of every document.
func (d *Database) IsIndexBuilt(definition *index.Definition) (isBuilt bool, err error) {
	err = d.read(func(r *reader) (err error) {
		isBuilt, err = queries.HasCompleteIndex(newQueryReader(r), definition)
		return err
	})
	return isBuilt, err
}

func (h *Handle) buildCursorOptions() queries.CursorOptions {
	return queries.CursorOptions{
		ReadChannels: h.read, MayBeStale: h.staleReadPolicy != nil && !h.staleReadPolicy.AreHeldDocumentsCurrent,
		MaxCandidateBytes: int(h.database.engine.store.tuning.MemtableBytes / 4),
	}
}

// A queryReader implements queries.Reader.
type queryReader struct{ layoutReader }

func newQueryReader(r *reader) queries.Reader { return queryReader{layoutReader{r}} }

func (r queryReader) ExpandRecord(stored *layout.Record) error { return r.expandRecord(stored) }
func (r queryReader) NoteReadError(id string, err error) error {
	return r.database.noteReadError(id, err)
}
func (r queryReader) Close() { r.closeIterators() }

func (r queryReader) Clone() (queries.Reader, error) {
	if err := r.openSnapshot(); err != nil {
		return nil, err
	}
	pointers, err := r.pointers.Clone()
	return newQueryReader(&reader{database: r.database, pointers: pointers}), err
}

// A querySource implements queries.Source.
type querySource struct{ *Handle }

func (h querySource) CheckOpen() error { return h.database.closed.Err() }
func (h querySource) CheckCurrent(id string, sequence uint64) error {
	return h.checkCurrent(id, sequence)
}
func (h querySource) CanRead(document *layout.Header) bool   { return h.canRead(document) }
func (h querySource) ListGrantedChannels() ([]string, error) { return h.expandChannel("") }

func (h querySource) CountDocuments() (liveCount, deletedCount uint64) {
	info := h.database.Info()
	return info.DocumentCount, info.DeletedCount
}

func (h querySource) OpenSnapshot(ctx context.Context) (queries.Snapshot, error) {
	snapshot, err := h.database.openBodySnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return querySnapshot{snapshot, h.database.feed.findLastChange(h.read)}, nil
}

func (h querySource) ReadDurably(use func(queries.Reader) error) error {
	var seenSequence uint64
	if err := h.database.read(func(r *reader) error {
		if err := r.openSnapshot(); err != nil {
			return err
		}
		seenSequence = h.database.feed.findLastChange(h.read)
		return use(newQueryReader(r))
	}); err != nil {
		return err
	}
	return h.database.waitForSequence(seenSequence)
}

// A querySnapshot implements queries.Snapshot. It has no readable change after seenSequence.
type querySnapshot struct {
	*bodySnapshot
	seenSequence uint64
}

func (s querySnapshot) Read(ctx context.Context, use func(queries.Reader) error) error {
	d := s.database
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := d.read(func(r *reader) (err error) {
		if s.source == nil {
			return cmp.Or(ctx.Err(), d.closed.Err(), ErrClosed)
		}
		if r.pointers, err = s.source.NewIterator(); err != nil {
			return err
		}
		return use(newQueryReader(r))
	}); err != nil {
		return err
	}
	return d.waitForSequence(s.seenSequence)
}

// An indexedDatabase implements queries.Database.
type indexedDatabase struct{ *Database }

func (d indexedDatabase) GetAppliedSequence() uint64           { return d.feed.appliedSequence.Load() }
func (d indexedDatabase) CheckWritable() error                 { return d.checkDocumentWritable() }
func (d indexedDatabase) LogFailure(message string, err error) { d.collector.logFailure(message, err) }

func (d indexedDatabase) Read(use func(queries.Reader) error) error {
	return d.read(func(r *reader) error { return use(newQueryReader(r)) })
}

func (d indexedDatabase) CommitKeys(commit kv.Commit, fill func(kv.Batch)) error {
	return d.applyKeys(commit, fill)
}
