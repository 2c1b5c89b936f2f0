package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A spaceLevel is the free space that a kind of write must leave, in eighths of the reserve.
// Attachments stop first, so that documents still arrive. A download that has started continues
// while documents use some of the space that it found.
type spaceLevel uint64

const (
	spaceForCompactions   spaceLevel = 6
	spaceForDocuments     spaceLevel = 8
	spaceForBlobs         spaceLevel = 9
	spaceForDownloadStart spaceLevel = 10
)

// AuthDatabaseName is the system database of keys, users and revocations.
const AuthDatabaseName = "_auth"

const (
	// minFreeBytes is what a write that may use the reserve must find.
	minFreeBytes = 64 << 10
	// shortageDuration is how long a refused attachment keeps space reclamation urgent.
	shortageDuration = 10 * time.Minute
	// freeSpaceInterval is the longest time for which a free space reading is reused.
	freeSpaceInterval = 100 * time.Millisecond
)

// checkSpace returns ErrDiskFull unless writing byteCount bytes leaves level.
func (s *Store) checkSpace(byteCount int64, level spaceLevel) error {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	reservedBytes := s.computeReservedBytes(usage.TotalBytes, level)
	if err != nil || usage.AvailBytes >= reservedBytes+uint64(byteCount) {
		return nil // Without a reading, the write itself reports a full disk.
	}
	s.freeBytesAtRefusal.Store(new(usage.AvailBytes))
	if byteCount == 0 {
		return fmt.Errorf("%w: %d bytes are available, and writes need %d", ErrDiskFull, usage.AvailBytes, reservedBytes)
	}
	// Whole numbers keep the text stable, which sync stores as the reason for deferring a document.
	return fmt.Errorf("%w: %d MiB are needed beyond a reserve of %d MiB, and the free space is %d MiB",
		ErrDiskFull, (byteCount+1<<20-1)>>20, (reservedBytes+1<<20-1)>>20, usage.AvailBytes>>20)
}

// checkFreeSpace returns ErrDiskFull if less than the reserve is available.
func (s *Store) checkFreeSpace() error { return s.checkSpace(0, spaceForDocuments) }

// checkBlobSpace is checkSpace, but it frees what it may before it fails. It waits for commits, so
// the caller must hold no lock of a document or a blob.
func (s *Store) checkBlobSpace(byteCount int64, level spaceLevel) error {
	if s.checkSpace(byteCount, level) == nil {
		return nil
	}
	err := s.freeAttachmentSpace(byteCount, level)
	if err == nil {
		return nil
	}
	if s.checkSpace(max(0, byteCount-int64(s.countAttachmentBytes())), level) == nil {
		s.lastShortage.Store(new(time.Now()))
	}
	s.requestReclamation()
	return err
}

// freeAttachmentSpace frees garbage, then evictable files, then retained ones, until checkSpace passes, whose error it returns.
func (s *Store) freeAttachmentSpace(byteCount int64, level spaceLevel) (err error) {
	evictFiles := func(missingBytes int64) error {
		var failures []error
		for _, d := range s.getOpenDatabases() {
			if evictor := d.onDemand.evictor.Load(); evictor != nil {
				failures = append(failures, (*evictor)(missingBytes))
			}
		}
		return errors.Join(failures...)
	}
	steps := []func(missingBytes int64) error{nil, evictFiles}
	// byteCount may be a client's mere claim, which must not end every retention. A hub refuses instead, because it has the last copy.
	if byteCount <= blob.MaxLength && s.options.Profile != ProfileServer {
		steps = append(steps, s.freeRetainedFiles)
	}
	for _, free := range steps {
		if missingBytes := s.measureMissingBytes(byteCount, level); free != nil && missingBytes > 0 && missingBytes <= int64(s.countAttachmentBytes()) {
			_ = free(missingBytes) // The check below tells whether it has freed enough.
		}
		for _, d := range s.getOpenDatabases() {
			d.collector.tryCollect(policyLowSpace)
		}
		if err = s.checkSpace(byteCount, level); err == nil {
			break
		}
	}
	return err
}

// measureMissingBytes returns how much must be freed for checkSpace to pass, with room for the commits that free it.
func (s *Store) measureMissingBytes(byteCount int64, level spaceLevel) int64 {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	if err != nil {
		return 0
	}
	return int64(s.computeReservedBytes(usage.TotalBytes, level)) + byteCount + minFreeBytes - int64(min(usage.AvailBytes, math.MaxInt64))
}

func (s *Store) computeReservedBytes(totalBytes uint64, level spaceLevel) uint64 {
	return min(s.tuning.reserveDiskBytes, totalBytes/4) / 8 * uint64(level)
}

// isOutOfSpace reports whether the store refuses attachments, or has recently refused one that
// would fit without the others.
func (e *engine) isOutOfSpace() bool {
	shortage := e.store.lastShortage.Load()
	return shortage != nil && time.Since(*shortage).Abs() < shortageDuration || e.store.checkSpace(0, spaceForDownloadStart) != nil
}

// getOpenDatabases returns nil until Open has succeeded.
func (s *Store) getOpenDatabases() map[string]*Database {
	if g := s.current.Load(); g != nil {
		return g.databases
	}
	return nil
}

// checkWritable refuses a write before the disk is really full, which leaves room for flushes
// and compactions and keeps the engine open.
func (e *engine) checkWritable() error {
	if e.ReadOnlyCause != nil {
		return e.ReadOnlyCause
	}
	now := time.Now()
	if remaining := e.freeSpaceExpiry.Load() - now.UnixNano(); remaining > 0 && remaining <= int64(freeSpaceInterval) &&
		e.CountCommittedBytes() < e.checkedCommitBytes.Load()+e.store.tuning.MemtableBytes/8 {
		return nil
	}
	err, tuning := e.store.checkFreeSpace(), &e.store.tuning
	// A pass of the collector adjusts the ballast of a small store to its tables.
	mayHaveFlushed := tuning.IsSmall && e.CountCommittedBytes()/tuning.MemtableBytes != e.checkedCommitBytes.Load()/tuning.MemtableBytes
	for _, d := range e.store.getOpenDatabases() {
		d.collector.noteWrite(now)
		if err != nil && d.blobIndex.hasEntries() || err == nil && mayHaveFlushed {
			notify.Send(d.blobIndex.wake)
		}
	}
	e.store.logFullness(err)
	if err != nil {
		e.store.requestReclamation()
		return err
	}
	e.checkedCommitBytes.Store(e.CountCommittedBytes())
	e.freeSpaceExpiry.Store(now.UnixNano() + int64(freeSpaceInterval))
	return nil
}

// logFullness logs each change between the results of checkFreeSpace.
func (s *Store) logFullness(err error) {
	switch wasFull := s.isBelowReserve.Swap(err != nil); {
	case err != nil && !wasFull:
		s.options.Logger.Error("refusing writes until disk space is freed", "error", err.Error())
	case err == nil && wasFull:
		s.options.Logger.Info("the disk has space again; accepting writes")
	}
}

// checkDocumentWritable lets AuthDatabaseName use the reserve: a server that cannot store a revocation must refuse every credential.
func (k *keyspaceStore) checkDocumentWritable() error {
	if k.name == AuthDatabaseName {
		return k.engine.checkReserveWritable()
	}
	return k.engine.checkWritable()
}

// checkReserveWritable is checkWritable for a write that frees space or that sync needs in order to
// upload. Such a write may use the reserve.
func (e *engine) checkReserveWritable() error {
	s, err := e.store, e.checkWritable()
	if err == nil || e.ReadOnlyCause == nil && (s.hasFreeBytes(minFreeBytes) || s.ballast.release() && s.hasFreeBytes(minFreeBytes)) {
		return nil
	}
	return err
}

// checkMetadataWritable is checkReserveWritable for a write that frees nothing. On a tablet or depot it leaves
// commitBallastBytes of the ballast, so that no number of such writes prevents a commit that frees attachments.
func (e *engine) checkMetadataWritable() error {
	s := e.store
	if s.options.Profile == ProfileServer {
		return e.checkReserveWritable()
	}
	err := e.checkWritable()
	if err == nil || e.ReadOnlyCause == nil && (s.hasFreeBytes(minFreeBytes) || s.ballast.shrink(commitBallastBytes) && s.hasFreeBytes(minFreeBytes)) {
		return nil
	}
	return err
}

// measureFreeBytes takes a disk without a reading to be unlimited.
func (s *Store) measureFreeBytes() uint64 {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	if err != nil {
		return math.MaxInt64
	}
	return usage.AvailBytes
}

// MeasureFreeBytes returns the free space of the database's disk, the reserve included.
func (k *keyspaceStore) MeasureFreeBytes() uint64 { return k.engine.store.measureFreeBytes() }

// GetFreeBytesAtRefusal returns the reading on which the latest check of space failed, or math.MaxUint64 if none has.
func (k *keyspaceStore) GetFreeBytesAtRefusal() uint64 {
	if freeBytes := k.engine.store.freeBytesAtRefusal.Load(); freeBytes != nil {
		return *freeBytes
	}
	return math.MaxUint64
}

// CheckDocumentSpace returns ErrDiskFull unless byteCount bytes of documents or staged content fit.
func (k *keyspaceStore) CheckDocumentSpace(byteCount int64) error {
	return k.engine.store.checkBlobSpace(byteCount, spaceForDocuments)
}

func (s *Store) hasFreeBytes(byteCount uint64) bool { return s.measureFreeBytes() >= byteCount }

// hasGainedSpace tells the supervisor whether a read-only engine may now open for writes. It need not
// have the reserve, because dropping documents is how it regains that.
func (e *engine) hasGainedSpace() bool {
	freeBytes := e.store.measureFreeBytes()
	e.lowestFreeBytes = min(e.lowestFreeBytes, freeBytes)
	return e.store.checkFreeSpace() == nil || freeBytes-e.lowestFreeBytes >= minFreeBytes
}

// enableCompactionsWithSpace waits for hasCompactionReserve, or for room for a second copy of the tables.
func (e *engine) enableCompactionsWithSpace() {
	for !e.AreCompactionsEnabled() {
		select {
		case <-time.After(maxReopenDelay):
		case <-e.Closing.Done():
		}
		if e.Acquire() != nil {
			return
		}
		tableBytes := uint64(e.Metrics().Total().TablesSize)
		if e.store.hasCompactionReserve(spaceForDocuments) || e.store.hasFreeBytes(tableBytes+minFreeBytes) {
			e.EnableCompactions()
		}
		e.Release()
	}
}

// checkSpace lets a commit use the reserve if all that it does is drop or delete documents, free attachments or change markers.
// hasOtherKeys tells that t.batch was not empty before the documents were encoded.
func (t *transaction) checkSpace(hasOtherKeys bool) error {
	isGrowing := hasOtherKeys
	for index := range t.changes {
		c := &t.changes[index]
		isDeletion := c.previous.IsHeld() && c.next.Flags&^c.previous.Flags&layout.FlagDeleted != 0
		isGrowing = isGrowing || c.isModified && !c.next.IsEvicted() && (len(c.blobs.removed) == 0 && !isDeletion || len(c.blobs.added) > 0)
	}
	if isGrowing && !t.mayUseReserve {
		return t.database.checkDocumentWritable()
	}
	return t.database.engine.checkReserveWritable()
}

var errBelowReserve = fmt.Errorf("%w: the free space is below the reserve", ErrDiskFull)

// checkMergeSpace refuses a transfer that adds leaves to c below the reserve, unless they delete it or omit one of
// its attachments. It lets the other documents of a batch free space.
func (t *transaction) checkMergeSpace(c *change, added []*revtree.Leaf) error {
	if len(added) == 0 || t.database.checkDocumentWritable() == nil {
		return nil
	}
	omitted, isDeletion := maps.Clone(c.blobs.previous), c.previous.IsHeld() && c.previous.Flags&layout.FlagDeleted == 0
	for _, leaf := range added {
		isDeletion = isDeletion && leaf.Deleted
		for _, attachment := range leaf.Attachments {
			delete(omitted, attachment.SHA256)
		}
	}
	if len(omitted) == 0 && !isDeletion {
		return cmp.Or(t.database.engine.ReadOnlyCause, errBelowReserve)
	}
	return nil
}

// failChanges gives err to every document that an interrupted Merge may have failed to store.
func failChanges(results []MergeResult, processedCount int, err error) {
	for index := range results {
		if index >= processedCount || results[index].Changed {
			results[index] = MergeResult{Err: err}
		}
	}
}
