package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/queries"
)

// Check verifies a data directory that no process has open, and changes nothing in it. Damage is
// listed in the Report. An error means that the directory could not be checked.
func Check(options Options) (report Report, err error) {
	options.CacheBytes = min(options.getTuning().CacheBytes, maxCheckCacheBytes)
	s, err := newStore(options)
	if err != nil {
		return Report{}, err
	}
	defer s.closeBucket()
	s.options.FS = kv.OptionalLockFS{FS: s.options.FS}
	if err := s.requireStore(); err != nil {
		return Report{}, err
	}
	lock, err := kv.LockDirectory(s.options.FS, s.options.Directory)
	if err != nil {
		return Report{}, kv.ClassifyError(err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	problems := []string{}
	if err := s.inspectFiles(true, func(inspection *integrity.Inspection) error {
		for _, event := range listDamageEvents(inspection) {
			problems = append(problems, event.Problem)
		}
		return nil
	}); err != nil || len(problems) > 0 {
		// Pebble would fail, or show another state than the one that a repair leads to.
		return Report{Problems: problems[:min(len(problems), maxProblemCount)]}, err
	}
	g, err := s.loadCatalogSnapshot(errors.New("the store is open for checking"))
	if errors.Is(err, ErrCorruption) {
		return Report{Problems: []string{err.Error()}}, nil
	} else if err != nil {
		return Report{}, err
	}
	s.current.Store(g)
	report, err = s.CheckInvariants()
	if err := g.engine.checkCatalogCopy(); err != nil {
		report.Problems = append(report.Problems, err.Error())
	}
	return report, errors.Join(err, g.engine.Close(ErrClosed))
}

// ErrNoStore is the error of Check and Repair for a directory that is absent or holds no store.
var ErrNoStore = fmt.Errorf("the directory is absent or holds no store: %w", fs.ErrNotExist)

// requireStore returns ErrNoStore if the directory has no trace of a store, not even a damaged one.
func (s *Store) requireStore() error {
	names, err := s.listEntries()
	if err == nil && !slices.ContainsFunc(names, isStoreEntry) {
		err = ErrNoStore
	}
	return cmp.Or(s.checkRestoreFinished(), err)
}

// Repair repairs at once the damage that a running Store would repair when it reads it. It also treats
// unreadable sectors as damage. Each of furtherSteps runs while the Store is open; without any, a directory that
// passes Check is not changed. The stored profile overrides that of options. Repair returns the alarm, or nil.
func Repair(options Options, furtherSteps ...func(*Store) error) (*Damage, error) {
	if directory, _ := DescribeDirectory(options); directory.Profile != nil { // An error is part of the damage.
		options.Profile, options.FingerprintBytes = directory.Profile.Profile, directory.Profile.FingerprintBytes
	}
	report, checkError := Check(options)
	// An unavailable bucket is no damage, and opening the store would migrate it.
	if errors.Is(checkError, ErrNoStore) || errors.Is(checkError, blob.ErrUnavailable) && len(report.Problems)+len(furtherSteps) == 0 {
		return nil, checkError
	}
	s, err := newStore(options)
	if err != nil {
		return nil, err
	}
	if checkError == nil && len(report.Problems)+len(furtherSteps) == 0 {
		s.closeBucket()
		err := s.loadDamage()
		return s.Damage(), err
	}
	s.skipsMaintenance = true
	s.options.FS = integrity.ZeroFillFS{FS: s.options.FS}
	s.needsRepair.Store(true)
	if err := s.open(); err != nil {
		return nil, err
	}
	err = s.scrubDatabases()
	for _, step := range furtherSteps {
		err = errors.Join(err, step(s))
	}
	err = errors.Join(err, s.Close())
	return s.Damage(), err
}

func (s *Store) scrubDatabases() error {
	g, err := s.getCatalogSnapshot()
	if err != nil {
		return err
	}
	if g.engine.ReadOnlyCause != nil {
		return g.engine.ReadOnlyCause
	}
	for _, name := range s.DatabaseNames() {
		if err := g.databases[name].codebooks.scrubCodebooks(context.Background()); err != nil {
			return err
		}
	}
	report, err := s.checkInvariants((*Database).rereadDocument)
	for _, name := range s.DatabaseNames() {
		if d := g.databases[name]; err == nil && len(report.Problems) > 0 {
			err = d.commitKeys(func(batch kv.Batch) { queries.MarkObsolete(batch, d.space) })
		}
		if err == nil {
			err = g.databases[name].scrubUnreferencedBlobs()
		}
	}
	if len(report.Problems) > 0 && s.getAlarmState().EventCount == 0 {
		s.RecordDamage(DamageEvent{Problem: report.Problems[0], IsLossless: true}) // Every document is readable.
	}
	return err
}

// scrubUnreferencedBlobs corrects or quarantines the files that no document has. A document that
// returns after a rebuild, or an offline edit, would use such a file without reading it.
func (d *Database) scrubUnreferencedBlobs() error {
	isReferenced := make(map[[32]byte]bool)
	// After an unreadable document, the remaining files are verified a second time.
	_ = d.read(func(r *reader) error {
		return r.visitAttachments(context.Background(), func(attachment *revtree.Attachment) { isReferenced[attachment.SHA256] = true })
	})
	return d.blobs.List(func(sha [32]byte, _ int64) error {
		if isReferenced[sha] {
			return nil
		}
		if _, err := d.blobs.VerifyOrRepair(sha); !blob.IsLost(err) {
			return err
		}
		return nil
	})
}

// rereadDocument reads all of a damaged document. That corrects an attachment if possible, and otherwise raises
// the alarm and marks the document to be requested from other nodes. It also raises an alarm that was acknowledged.
func (d *Database) rereadDocument(id string) {
	handle := d.WithAccess(FullAccess).WithHidden()
	var digests [][32]byte
	failure := handle.View(id, func(document *Document) error {
		for _, leaf := range document.State.Leaves() {
			loaded, err := document.LoadLeaf(leaf)
			if err != nil {
				return err
			}
			for _, attachment := range loaded.Attachments {
				digests = append(digests, attachment.SHA256)
			}
		}
		return nil
	})
	for _, sha := range digests {
		content, err := handle.OpenAttachment(id, sha)
		if err == nil {
			if _, err = io.Copy(io.Discard, content); errors.Is(err, blob.ErrCorruption) {
				err = d.reportLostAttachment(id, err)
			}
			_ = content.Close()
		}
		failure = errors.Join(failure, err)
	}
	s := d.engine.store
	if !s.getAlarmState().MayHaveLostData && (errors.Is(failure, ErrCorruption) || errors.Is(failure, blob.ErrCorruption)) {
		s.RecordDamage(DamageEvent{Problem: fmt.Sprintf("database %q: document %q is still damaged; write it again unless another node has it", d.name, id)})
	}
}
