package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const (
	// AttachmentRetention is how long a hub with on-demand nodes keeps content that a document has lost. An offline edit on
	// such a node may still refer to it. It is the default lifetime of a token, so that node cannot have been offline for longer.
	AttachmentRetention = 90 * 24 * time.Hour
	// depotRetention only covers content that a hub has missed, which on-demand nodes download.
	depotRetention = 30 * 24 * time.Hour
)

// getRetention treats a gateway like a hub, because it may have been one, and the shards may not have its retentions yet.
func (d *Database) getRetention() time.Duration {
	if d.isHub() || d.engine.store.options.ShardLayout.Count > 0 {
		return AttachmentRetention
	}
	return depotRetention
}

// HasOnDemandNodes reports whether NoteOnDemandNodes was ever called.
func (st *settingsStore) HasOnDemandNodes() bool { return st.settings.Load().HasOnDemandNodes }

// rollbackTimeKey holds the Unix time at which the database last recovered from a restore or an old disk, was rebuilt without its latest settings,
// or imported an export with attachments.
const rollbackTimeKey = "attachments/rollback-time"

// mayHaveOnDemandNodes also holds for AttachmentRetention after a rollback, which may have undone NoteOnDemandNodes.
func (d *Database) mayHaveOnDemandNodes() bool {
	stored := d.settings.Load()
	return stored.HasOnDemandNodes || stored.isRolledBack() || time.Since(time.Unix(d.onDemand.rollbackSeconds.Load(), 0)) < AttachmentRetention
}

func (s *settings) isRolledBack() bool { return s.NeedsRecovery && s.DamageScope == nil }

// recordRollbackTime must precede the end of a recovery.
func (d *Database) recordRollbackTime() error {
	if stored := d.settings.Load(); stored.HasOnDemandNodes || !stored.isRolledBack() {
		return nil
	}
	return d.PutMetadata(d.updateRollbackTime())
}

// updateRollbackTime sets rollbackSeconds to the current time, and returns the entry that the caller must store.
func (d *Database) updateRollbackTime() MetadataEntry {
	seconds := time.Now().Unix()
	d.onDemand.rollbackSeconds.Store(seconds)
	return MetadataEntry{Key: rollbackTimeKey, Value: binary.AppendUvarint(nil, uint64(seconds))}
}

// noteImportedAttachments treats an import as a rollback, because an export does not tell whether its source had on-demand nodes.
func (t *transaction) noteImportedAttachments() {
	if d := t.database; !d.HasOnDemandNodes() {
		entry := d.updateRollbackTime()
		t.batch.Set(d.space.AppendKey(nil, layout.KindMetadata, entry.Key), entry.Value)
	}
}

func (d *Database) loadRollbackTime() error {
	value, err := d.engine.GetValue(d.space.AppendKey(nil, layout.KindMetadata, rollbackTimeKey))
	seconds, _ := binary.Uvarint(value)
	d.onDemand.rollbackSeconds.Store(int64(seconds))
	return err
}

// replaceReference accompanies the deletion of the reference of c to the blob. A depot retains content
// too, because a document may gain and lose it before any hub has seen it. A drop proves only that the hubs hold a descendant.
func (t *transaction) replaceReference(c *change, sha [32]byte) {
	d, isMissing := t.database, slices.Contains(c.blobs.missing, sha)
	if isMissing {
		t.endMissingMarker(c.id, sha)
	}
	if !d.isHub() {
		// After a failed read, retaining is the safe choice.
		length, _ := t.reader.readUpstreamMarker(sha, c.id)
		t.batch.Delete(d.space.BuildAttachmentKey(layout.UpstreamMarkerPrefix, sha, c.id))
		if length >= 0 || d.engine.store.options.Profile == ProfileTablet {
			return
		}
	}
	if d.mayHaveOnDemandNodes() && !isMissing {
		t.batch.Set(d.space.BuildAttachmentKey(layout.RetainedPrefix, sha, c.id), binary.AppendUvarint(nil, uint64(time.Now().Unix())))
	}
}

func (r *reader) isRetainedFor(sha [32]byte, id string) (bool, error) {
	return r.containsKey(r.database.space.BuildAttachmentKey(layout.RetainedPrefix, sha, id))
}

func (r *reader) isRetained(sha [32]byte) (bool, error) {
	return layout.ContainsPrefix(layoutReader{r}, r.database.space.BuildAttachmentKey(layout.RetainedPrefix, sha, ""))
}

// openRetainedBlob returns ErrNotFound unless the blob is retained for id.
func (d *Database) openRetainedBlob(id string, sha [32]byte) (*blob.Reader, error) {
	if value, err := d.readDurableValue(d.space.BuildAttachmentKey(layout.RetainedPrefix, sha, id)); value == nil {
		return nil, cmp.Or(err, ErrNotFound)
	}
	return d.openBlob(sha)
}

// reinstateRetainedObject ends the quarantine of an object that is retained for id and has returned, and any missing marker of id for it.
func (d *Database) reinstateRetainedObject(id string, sha [32]byte) error {
	if !d.blobs.HasBucket() {
		return nil
	}
	if value, err := d.readDurableValue(d.space.BuildAttachmentKey(layout.RetainedPrefix, sha, id)); value == nil {
		return err
	}
	if err := d.blobs.ReinstateObject(sha); err != nil {
		return kv.ClassifyError(err)
	}
	return d.clearMissingMarker(id, sha)
}

// recordFormerChannels notes the channels whose readers lose sight of an attachment of the modified document c, because
// either leaves it. Their depots may still forward an offline edit whose sender has omitted or lost that attachment.
// next counts the new references.
func (t *transaction) recordFormerChannels(c *change, next revtree.BlobCounts) {
	d := t.database
	if len(c.blobs.previous) == 0 || d.engine.store.options.Profile == ProfileTablet {
		return
	}
	current := c.state.CurrentChannels()
	for channel, wasCurrent := range c.previous.Channels.All() {
		hasLeft := !slices.Contains(current, string(channel))
		for sha := range c.blobs.previous {
			if wasCurrent && (hasLeft && d.isHub() || (hasLeft || next[sha] == 0) && d.mayHaveOnDemandNodes()) {
				t.batch.Set(append(d.space.BuildFormerChannelPrefix(sha, c.id), channel...), binary.AppendUvarint(nil, uint64(time.Now().Unix())))
			}
		}
	}
}

// wasReadableWith reports whether id had the blob while it was in one of channels, within AttachmentRetention.
func (r *reader) wasReadableWith(sha [32]byte, id string, channels layout.ChannelSet) (wasReadable bool, err error) {
	prefix := r.database.space.BuildFormerChannelPrefix(sha, id)
	err = r.scan(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		wasReadable = wasReadable || channels.Contains(key[len(prefix):])
		return nil
	})
	return wasReadable, err
}

// expireRetainedBlobs ends each retention after getRetention.
func (d *Database) expireRetainedBlobs(ctx context.Context) error {
	for _, prefix := range retentionPrefixes {
		if err := d.scanAttachmentKeys(prefix, func(sha [32]byte, suffix string, seconds int64) error {
			if time.Since(time.Unix(seconds, 0)) < d.getRetention() {
				return ctx.Err()
			}
			return d.endRetention(prefix, sha, suffix, seconds)
		}); err != nil {
			return err
		}
	}
	return nil
}

// retentionPrefixes holds, in order, the prefixes of the keys that last for AttachmentRetention.
var retentionPrefixes = []string{layout.FormerChannelPrefix, layout.RetainedPrefix}

// getRetentionID returns the document of a key that continues with suffix after its prefix and SHA-256.
func getRetentionID(prefix, suffix string) string {
	if prefix == layout.RetainedPrefix {
		return suffix
	}
	decoder := binread.Decoder{Data: []byte(suffix)}
	return string(decoder.ReadField())
}

// endRetention deletes a key that has the Unix time seconds. The document may have gained and lost the blob again since the caller's scan.
func (d *Database) endRetention(prefix string, sha [32]byte, suffix string, seconds int64) error {
	defer d.locks.unlock(d.locks.lock([]string{getRetentionID(prefix, suffix)}))
	key := d.space.BuildAttachmentKey(prefix, sha, suffix)
	value, err := d.readDurableValue(key)
	if current, _ := binary.Uvarint(value); err != nil || int64(current) != seconds {
		return err
	}
	return d.commitKeys(func(batch kv.Batch) {
		batch.Delete(key)
		if prefix == layout.RetainedPrefix {
			d.blobIndex.setCandidate(batch, sha, d.blobIndex.newCandidate(time.Time{}))
		}
	})
}

// A retainedFile is a file that only retentions keep on disk.
type retainedFile struct {
	database  *Database
	sha       [32]byte
	fileBytes int64
	// secondsByID holds the Unix time of each retention, and latestSeconds the highest.
	secondsByID   map[string]int64
	latestSeconds int64
}

func (d *Database) listRetainedFiles() (files []retainedFile, err error) {
	err = d.scanAttachmentKeys(layout.RetainedPrefix, func(sha [32]byte, id string, seconds int64) error {
		if len(files) == 0 || files[len(files)-1].sha != sha {
			files = append(files, retainedFile{database: d, sha: sha, secondsByID: map[string]int64{}})
		}
		file := &files[len(files)-1]
		file.secondsByID[id], file.latestSeconds = seconds, max(file.latestSeconds, seconds)
		return d.read(func(r *reader) error {
			ids, err := r.listReferences(sha, 1)
			if len(ids) == 0 && err == nil {
				file.fileBytes, err = r.readFileBytes(sha)
			}
			return err
		})
	})
	return slices.DeleteFunc(files, func(file retainedFile) bool { return file.fileBytes == 0 }), err
}

// freeRetainedFiles ends the oldest retentions that amount to byteCount, and none if all of them are less.
func (s *Store) freeRetainedFiles(byteCount int64) error {
	var files []retainedFile
	for _, d := range s.getOpenDatabases() {
		if !d.blobs.HasBucket() {
			listed, err := d.listRetainedFiles()
			if err != nil {
				return err
			}
			files = append(files, listed...)
		}
	}
	slices.SortFunc(files, func(a, b retainedFile) int {
		return cmp.Or(cmp.Compare(a.latestSeconds, b.latestSeconds), bytes.Compare(a.sha[:], b.sha[:]))
	})
	lastIndex := slices.IndexFunc(files, func(file retainedFile) bool {
		byteCount -= file.fileBytes
		return byteCount <= 0
	})
	if lastIndex < 0 {
		return nil
	}
	// A small share more keeps a full disk from listing every retention for each new attachment.
	for _, file := range files[:max(lastIndex+1, len(files)/256)] {
		s.options.Logger.Warn("freeing a removed attachment early, to make room for a new one", "database", file.database.name, "sha256", hex.EncodeToString(file.sha[:]))
		for id, seconds := range file.secondsByID {
			if err := file.database.endRetention(layout.RetainedPrefix, file.sha, id, seconds); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Database) retainsAttachments() bool {
	return d.mayHaveOnDemandNodes() && d.engine.store.options.Profile != ProfileTablet
}
