package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

func buildReferenceKey(space layout.Keyspace, sha [32]byte, id string) []byte {
	return append(space.AppendBlobKey(make([]byte, 0, layout.KeyPrefixLength+1+len(sha)+len(id)), layout.SectionReference, sha[:]), id...)
}

// A blobIndex records what keeps each blob of a database on disk. Its invariants:
//
//  1. A document has a reference key for each blob of its leaves. They commit with its record.
//  2. A file without a reference has a candidate key. That is durable before the file exists, and
//     commits again with the deletion of any reference.
//
// So the collector examines only candidates, and a crash loses none.
type blobIndex struct {
	database *Database
	// locks serializes recordFile with the collection of the same blob.
	locks lockTable
	// fileBytes mirrors layout.SectionBytes, and changes under the commit lock.
	fileBytes atomic.Int64
	// phase mirrors layout.SectionPhase. Invariant 1 holds from phaseReferences on, and 2 from phaseFiles.
	phase atomic.Uint32
	// collectedSequence is at least the sequence that deleted the last reference of any removed blob.
	collectedSequence atomic.Uint64
	// wake tells the collector that a candidate may have become removable.
	wake chan struct{}

	// mutex guards the fields below. candidates mirrors its keys, and changes only under the commit lock too.
	mutex      sync.Mutex
	candidates map[[32]byte]*candidate
	leases     leaseTable
	// hasListedCandidates is set by the first listDueBlobs.
	hasListedCandidates bool
}

// A candidate is a blob that may have no reference. It is immutable: a new pointer tells the
// collector that the blob was published or lost a reference again.
type candidate struct {
	// time is zero after a restart.
	time time.Time
	// The other fields describe the document before the change that deleted a reference, if one did.
	id       string
	sequence uint64
	channels layout.ChannelList
	blobs    revtree.BlobCounts
}

func (x *blobIndex) load(d *Database) error {
	x.database, x.wake, x.candidates = d, make(chan struct{}, 1), make(map[[32]byte]*candidate)
	for _, section := range []byte{layout.SectionBytes, layout.SectionCandidate, layout.SectionLease, layout.SectionPhase} {
		if err := d.engine.Scan(kv.NewPrefixRange(d.space.AppendBlobKey(nil, section, nil)), func(key, value []byte) error {
			number, _ := binary.Uvarint(value)
			switch suffix := key[layout.KeyPrefixLength+1:]; section {
			case layout.SectionBytes:
				x.fileBytes.Store(int64(number))
			case layout.SectionPhase:
				x.phase.Store(uint32(number))
			case layout.SectionLease:
				x.leases.restore(suffix, value)
			default:
				var sha [32]byte
				copy(sha[:], suffix)
				x.candidates[sha] = new(candidate)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return errors.Join(d.loadRollbackTime(), d.loadRestoreTime(), d.loadBackupState(), d.loadMissingMarkers(), d.loadUnuploadedMarkers())
}

// setPhase, setCandidate, deleteCandidate and addFileBytes require the commit lock, and that batch is applied.
func (x *blobIndex) setPhase(batch kv.Batch, phase uint32) {
	x.phase.Store(max(phase, x.phase.Load()))
	batch.Set(x.database.space.AppendBlobKey(nil, layout.SectionPhase, nil), []byte{byte(x.phase.Load())})
}

func (x *blobIndex) setCandidate(batch kv.Batch, sha [32]byte, c *candidate) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.candidates[sha] = c
	batch.Set(x.database.space.AppendBlobKey(nil, layout.SectionCandidate, sha[:]), nil)
	notify.Send(x.wake)
}

func (x *blobIndex) deleteCandidate(batch kv.Batch, sha [32]byte) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.candidates[sha] != nil {
		delete(x.candidates, sha)
		batch.Delete(x.database.space.AppendBlobKey(nil, layout.SectionCandidate, sha[:]))
	}
}

func (x *blobIndex) addFileBytes(batch kv.Batch, delta int64) {
	if delta != 0 {
		batch.Set(x.database.space.AppendBlobKey(nil, layout.SectionBytes, nil), binary.AppendUvarint(nil, uint64(x.fileBytes.Add(delta))))
	}
}

func (x *blobIndex) findCandidate(sha [32]byte) *candidate {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.candidates[sha]
}

// recordFile counts the file of a blob and, unless c is nil, makes it a candidate.
func (x *blobIndex) recordFile(sha [32]byte, fileBytes int64, c *candidate) error {
	d := x.database
	defer x.locks.unlock(x.locks.lock([]string{string(sha[:])}))
	var recordedBytes int64
	if err := d.read(func(r *reader) (err error) {
		recordedBytes, err = r.readFileBytes(sha)
		return err
	}); err != nil || recordedBytes == fileBytes && c == nil {
		return err
	}
	return d.commitKeys(func(batch kv.Batch) {
		batch.Set(d.space.AppendBlobKey(nil, layout.SectionFile, sha[:]), binary.AppendUvarint(binary.AppendUvarint(nil, uint64(fileBytes)), uint64(time.Now().UnixMilli())))
		x.addFileBytes(batch, fileBytes-recordedBytes)
		if c != nil {
			x.setCandidate(batch, sha, c)
		}
	})
}

// readFileBytes returns 0 for a file that is not counted.
func (r *reader) readFileBytes(sha [32]byte) (int64, error) {
	value, err := r.readValue(r.database.space.AppendBlobKey(nil, layout.SectionFile, sha[:]))
	fileBytes, _ := binary.Uvarint(value)
	return int64(fileBytes), err
}

// listReferences returns up to limit documents that refer to the blob.
func (r *reader) listReferences(sha [32]byte, limit int) (ids []string, err error) {
	prefix := buildReferenceKey(r.database.space, sha, "")
	err = r.scan(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		if ids = append(ids, string(key[len(prefix):])); len(ids) == limit {
			return kv.ErrStopIteration
		}
		return nil
	})
	return ids, err
}

// isReferenced counts a retention as a reference. It also sees commits that are not durable.
func (x *blobIndex) isReferenced(sha [32]byte) (isReferenced bool, err error) {
	err = x.database.read(func(r *reader) error {
		ids, err := r.listReferences(sha, 1)
		if isReferenced = len(ids) > 0; !isReferenced && err == nil {
			isReferenced, err = r.isRetained(sha)
		}
		return err
	})
	return isReferenced, err
}

// blobChanges is the effect of a transaction on the references of one document.
type blobChanges struct {
	previous       revtree.BlobCounts
	added, removed [][32]byte
	// leftUpstream lists the attachments that need an upstream marker, if the document ends up with them.
	leftUpstream []revtree.Attachment
	// unuploaded is Incoming.UnuploadedBlobs of the merges from an upstream.
	unuploaded [][32]byte
	// missing lists the blobs of previous that had a missing marker, if any blob is removed.
	missing [][32]byte
}

// writeReferences adds the changed references of the modified document c to t.batch.
func (t *transaction) writeReferences(c *change) {
	space, next := t.database.space, c.state.CountBlobs()
	for sha := range next {
		if c.blobs.previous[sha] == 0 {
			c.blobs.added = append(c.blobs.added, sha)
			t.batch.Set(buildReferenceKey(space, sha, c.id), nil)
		}
	}
	for sha := range c.blobs.previous {
		if next[sha] == 0 {
			c.blobs.removed = append(c.blobs.removed, sha)
			t.batch.Delete(buildReferenceKey(space, sha, c.id))
		}
	}
	if len(c.blobs.removed) > 0 {
		for sha := range c.blobs.previous {
			// After a failed read, the content is not known to belong to c.
			if isMissing, err := t.reader.hasMissingMarker(sha, c.id); isMissing || err != nil {
				c.blobs.missing = append(c.blobs.missing, sha)
			}
		}
	}
	for _, sha := range c.blobs.removed {
		t.replaceReference(c, sha)
	}
	t.recordFormerChannels(c, next)
	t.writeUpstreamMarkers(c, next)
	if c.hasUnknownReferences() {
		t.batch.Set(space.AppendBlobKey(nil, layout.SectionStale, []byte(c.id)), nil)
	}
}

func (t *transaction) writeUpstreamMarkers(c *change, references revtree.BlobCounts) {
	for index, attachment := range c.blobs.leftUpstream {
		if references[attachment.SHA256] > 0 {
			t.setUpstreamMarker(c.id, &c.blobs.leftUpstream[index])
		}
	}
}

func (c *change) hasUnknownReferences() bool {
	return c.loadError != nil && c.previous.Flags&layout.FlagAttachments != 0
}

// applyChange updates the candidates and the leases for the modified document c, under the commit lock.
func (x *blobIndex) applyChange(t *transaction, c *change) {
	if len(c.blobs.removed) > 0 {
		superseded := &candidate{time: time.Now(), id: strings.Clone(c.id), sequence: c.next.Sequence, channels: c.previous.Channels, blobs: c.blobs.previous}
		if len(c.blobs.missing) > 0 {
			superseded.blobs = maps.Clone(superseded.blobs)
			maps.DeleteFunc(superseded.blobs, func(sha [32]byte, _ int) bool { return slices.Contains(c.blobs.missing, sha) })
			x.database.refetches.lost.announceAddition() // The document may be complete now.
		}
		for _, sha := range c.blobs.removed {
			x.setCandidate(t.batch, sha, superseded)
		}
	}
	for _, sha := range c.blobs.added {
		x.deleteCandidate(t.batch, sha)
	}
	t.writeUnuploadedMarkers(c)
	if c.hasUnknownReferences() {
		x.database.collector.requestMaintenance()
	}
	if x.leases.count.Load() > 0 {
		t.obsoletePartials = append(t.obsoletePartials, x.deleteLeases(t.batch, func(leases *leaseTable) []leaseKey {
			keys := leases.selectKeys(leases.downloadsByDocument[c.id], c.endsLease)
			if c.next.IsEvicted() {
				keys = slices.AppendSeq(keys, maps.Keys(leases.servedByDocument[c.id]))
			}
			if leases.markSupersededDownloads(c) {
				notify.Send(x.wake)
			}
			return keys
		})...)
	}
}

// discardPartials logs an error, because the next open removes every file without a lease.
func (x *blobIndex) discardPartials(partials []blob.Partial) {
	for _, partial := range partials {
		if err := x.database.blobs.DiscardPartial(partial); err != nil {
			x.database.engine.store.options.Logger.Warn("removing a partial download failed", "database", x.database.name, "error", err.Error())
		}
	}
}

// newCandidate returns a candidate that may replace the one of any change that is applied by now.
func (x *blobIndex) newCandidate(since time.Time) *candidate {
	return &candidate{time: since, sequence: x.database.feed.startedSequence.Load()}
}
