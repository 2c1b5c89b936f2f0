package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A backup is backupMagic followed by one checksummed zstd stream of items, each led by its type.
const backupMagic = "coppice backup 1\n"

const (
	itemKey       = 'k' // key and value, each with a uvarint length
	itemBlob      = 'b' // uvarint keyspace, SHA-256, uvarint length, content
	itemReference = 'o' // uvarint keyspace, blob.Reference
	itemEnd       = 'e'
)

// AttestationKeyKey is the metadata key of the node's private attestation key, which no backup holds.
const AttestationKeyKey = linkMetadataPrefix + "attestation-key"

const maxBackupFieldBytes = 1 << 31

// Backup writes one consistent, durable snapshot of all databases and their blobs to destination.
// The store stays online. A document or blob that fails verification fails the backup, which
// then raises the alarm for every damaged document and starts its repair. Once that alarm is acknowledged,
// a backup lists a lost attachment as missing content instead.
func (s *Store) Backup(ctx context.Context, destination io.Writer) error {
	return s.streamBackup(ctx, destination, "")
}

// BackupReferences is Backup, except that it names the objects of attachments and does not read them.
// Before the backup is complete, a hold called holdName keeps them from deletion.
func (s *Store) BackupReferences(ctx context.Context, destination io.Writer, holdName string) error {
	if s.bucket == nil {
		return ErrNoObjectStorage
	}
	if err := s.bucket.CheckAvailable(); err != nil {
		return err
	}
	return s.streamBackup(ctx, destination, holdName)
}

// An objectHold collects the objects that a backup refers to. Without a name, the backup copies them.
type objectHold struct {
	name string
	ids  []blob.ObjectID
}

func (s *Store) streamBackup(ctx context.Context, destination io.Writer, holdName string) error {
	g, err := s.getCatalogSnapshot()
	if err != nil {
		return err
	}
	ctx, cancel := g.engine.Closing.BindContext(ctx)
	defer cancel()
	for _, d := range g.databases {
		d.forgetRepairedLosses()
	}
	if _, err := io.WriteString(destination, backupMagic); err != nil {
		return err
	}
	// The snapshot feeds a pipe, so that closing the store never waits for a blocked destination.
	source, sink := io.Pipe()
	defer context.AfterFunc(ctx, func() { sink.CloseWithError(context.Cause(ctx)) })()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		sink.CloseWithError(s.writeBackup(ctx, g.engine, sink, &objectHold{name: holdName}))
	}()
	_, err = io.Copy(destination, source)
	source.CloseWithError(err)
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err) // A wait that ctx has ended does not name the cause.
	}
	cancel()
	<-finished
	if errors.Is(err, ErrCorruption) || errors.Is(err, blob.ErrCorruption) || errors.Is(err, blob.ErrNotFound) {
		damagedIDs := make(map[*Database][]string)
		_, scrubError := s.checkInvariants(func(d *Database, id string) {
			d.rereadDocument(id)
			damagedIDs[d] = append(damagedIDs[d], id)
		})
		for _, d := range g.databases {
			d.recordReportedLosses(damagedIDs[d])
		}
		return errors.Join(err, scrubError)
	}
	return err
}

func (s *Store) writeBackup(ctx context.Context, e *engine, sink io.Writer, hold *objectHold) error {
	// Holding blobCollection shared keeps every blob of the snapshot on disk.
	if err := s.blobCollection.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.blobCollection.Release(1)
	return s.readSnapshot(e, func(snapshot *reader, databases []*Database) error {
		encoder, err := zstd.NewWriter(sink, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		if err != nil {
			return err
		}
		item := layout.AppendField(layout.AppendField([]byte{itemKey}, buildBackupTimeKey()), binary.AppendVarint(nil, time.Now().Unix()))
		if _, err := encoder.Write(item); err != nil {
			return err
		}
		databasesBySpace := make(map[layout.Keyspace]*Database)
		for _, d := range databases {
			databasesBySpace[d.space] = d
		}
		if err := snapshot.scan(kv.Range{}, func(key, value []byte) (err error) {
			switch d, kind := databasesBySpace[layout.DecodeKeyspace(key)], layout.DecodeKind(key); {
			case d == nil:
			case kind == layout.KindCodebook || kind == layout.KindCurrentChannels:
				return nil
			case kind == layout.KindMetadata && string(key[layout.KeyPrefixLength:]) == AttestationKeyKey:
				return nil
			case kind == layout.KindRecord:
				if value, err = snapshot.forDatabase(d).buildPlainRecord(value); err != nil {
					return fmt.Errorf("record at sequence %d: %w", layout.DecodeKeySequence(key), err)
				}
			}
			item = layout.AppendField(layout.AppendField(append(item[:0], itemKey), key), value)
			_, err = encoder.Write(item)
			return err
		}); err != nil {
			return err
		}
		for _, d := range databases {
			if err := snapshot.forDatabase(d).writeBlobs(ctx, encoder, hold); err != nil {
				return fmt.Errorf("database %q: %w", d.name, err)
			}
		}
		if hold.name != "" {
			if err := s.bucket.PutHold(ctx, hold.name, hold.ids); err != nil {
				return err
			}
		}
		if _, err := encoder.Write([]byte{itemEnd}); err != nil {
			return err
		}
		return encoder.Close()
	})
}

func buildBackupTimeKey() []byte { return layout.Catalog.AppendPrefix(nil, layout.KindBackupTime) }

// buildPlainRecord verifies the checksum of a record, and returns an equivalent that needs no codebook.
func (r *reader) buildPlainRecord(value []byte) ([]byte, error) {
	stored, err := layout.DecodeRecord(value)
	if _, isCompressed := findCodebookID(&stored); err != nil || !isCompressed {
		return value, err
	}
	head := value[:len(value)-len(stored.Payload)]
	if err := r.expandRecord(&stored); err != nil {
		return nil, err
	}
	value = slices.Concat(head, stored.Payload)
	layout.SealChecksum(value)
	return value, nil
}

// readSnapshot runs use on a durable snapshot of e and the databases in it, sorted by name.
func (s *Store) readSnapshot(e *engine, use func(snapshot *reader, databases []*Database) error) error {
	s.snapshotCount.Add(1)
	defer s.releaseSnapshot()
	if err := e.Acquire(); err != nil {
		return err
	}
	snapshot := new(reader)
	defer e.closeReader(snapshot)
	// Replacing the engine holds the semaphore while it waits for this reference.
	select {
	case s.catalogSemaphore <- struct{}{}:
	case <-e.Closing.Done():
		return e.Closing.Err()
	}
	g := s.current.Load()
	var err error
	snapshot.pointers, err = e.NewPointIterator()
	<-s.catalogSemaphore
	if err != nil {
		return err
	}
	if err := e.WaitForAll(); err != nil {
		return err
	}
	var databases []*Database
	for _, name := range slices.Sorted(maps.Keys(g.databases)) {
		databases = append(databases, g.databases[name])
	}
	return use(snapshot, databases)
}

// releaseSnapshot removes the blobs of the databases that were deleted while snapshots were read.
func (s *Store) releaseSnapshot() {
	if s.snapshotCount.Add(-1) == 0 && s.hasOrphanedBlobs.Load() {
		_ = s.updateCatalog(func(g *catalogSnapshot) error { // After an error, the next open removes them.
			s.removeOrphanedBlobs(g)
			return nil
		})
	}
}

// forDatabase points a reader of a whole snapshot at d.
func (r *reader) forDatabase(d *Database) *reader {
	r.database = d
	return r
}

func (r *reader) writeBlobs(ctx context.Context, destination io.Writer, hold *objectHold) error {
	lengths := make(map[[32]byte]int64)
	if err := r.visitAttachments(ctx, func(a *revtree.Attachment) {
		lengths[a.SHA256] = a.Length
		if a.RequiresProof { // No content may have confirmed a.Length.
			if info, release, isPresent := r.database.blobs.Pin(a.SHA256); isPresent {
				lengths[a.SHA256] = info.Length
				release()
			}
		}
	}); err != nil {
		return err
	}
	if err := r.addRetainedBlobs(ctx, lengths, hold); err != nil {
		return err
	}
	for _, sha := range slices.SortedFunc(maps.Keys(lengths), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) {
		if err := r.writeBlob(destination, sha, lengths[sha], hold); err != nil {
			return fmt.Errorf("attachment %x: %w", sha, err)
		}
	}
	return nil
}

// addRetainedBlobs adds the content that an offline edit may still need. It quarantines each damaged blob, which raises
// the alarm, and then fails. It omits a blob that was absent or quarantined before, since no client is asked for that.
func (r *reader) addRetainedBlobs(ctx context.Context, lengths map[[32]byte]int64, hold *objectHold) error {
	blobs := r.database.blobs
	prefix := r.database.space.AppendKey(nil, layout.KindMetadata, retainedPrefix)
	var damageError error
	err := r.scan(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		var sha [32]byte
		copy(sha[:], key[len(prefix):])
		if _, isListed := lengths[sha]; isListed {
			return nil
		}
		if err := blobs.ReinstateObject(sha); err != nil {
			return err
		}
		if reference, err := blobs.FindReference(sha); err == nil && reference != nil && hold.name != "" {
			lengths[sha] = reference.Length
		} else if id := string(key[len(prefix)+len(sha):]); blobs.IsAbsent(sha) {
			r.database.engine.store.options.Logger.Warn("the backup lacks a removed attachment that is lost", "database", r.database.name, "document", id, "sha256", fmt.Sprintf("%x", sha))
		} else if info, err := blobs.VerifyOrRepair(sha); err == nil {
			lengths[sha] = info.Length
		} else if isLostBlob(err) {
			damageError = fmt.Errorf("a removed attachment of document %q, which an offline edit may need, is lost: %w", id, err)
		} else {
			return err
		}
		return ctx.Err()
	})
	return cmp.Or(err, damageError)
}

func (r *reader) writeBlob(destination io.Writer, sha [32]byte, length int64, hold *objectHold) error {
	d := r.database
	if err := d.blobs.ReinstateObject(sha); err != nil {
		return err
	}
	for _, prefix := range [...]string{upstreamMarkerPrefix, missingMarkerPrefix} {
		if hasMarker, err := r.containsPrefix(d.buildAttachmentKey(prefix, sha, "")); err != nil || hasMarker && d.blobs.IsAbsent(sha) {
			return err
		}
	}
	if isWritten, err := r.writeAcknowledgedLoss(destination, sha, length); isWritten || err != nil {
		return err
	}
	if hold.name != "" {
		if reference, err := d.blobs.FindReference(sha); err != nil {
			return err
		} else if reference != nil {
			hold.ids = append(hold.ids, reference.ID)
			_, err = destination.Write(append(binary.AppendUvarint([]byte{itemReference}, uint64(d.space)), reference.Encode()...))
			return err
		}
	}
	item := append(binary.AppendUvarint([]byte{itemBlob}, uint64(d.space)), sha[:]...)
	if _, err := destination.Write(binary.AppendUvarint(item, uint64(length))); err != nil {
		return err
	}
	_, err := d.blobs.CopyTo(destination, sha)
	return err
}

// Restore creates a data directory from the output of Backup, and sets NeedsRecovery on each
// database. The directory must hold no store. After an error it holds none either, and Open refuses it.
func Restore(source io.Reader, options Options) (err error) {
	s, err := newStore(options)
	if err != nil {
		return err
	}
	defer s.closeBucket()
	if err := s.createDirectory(options.Directory); err != nil {
		return kv.ClassifyError(err)
	}
	lock, err := kv.LockDirectory(s.options.FS, options.Directory)
	if errors.Is(err, ErrInUse) {
		return fmt.Errorf("%w: %w; restore into an empty directory", ErrInvalidArgument, err)
	} else if err != nil {
		return kv.ClassifyError(err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := s.beginRestore(); err != nil {
		return err
	}
	input := &failureRecorder{Reader: source}
	decompressor, err := openBackup(input)
	if errors.Is(err, ErrUnsupportedFormat) {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	} else if err != nil {
		return err
	}
	defer decompressor.Close()
	if s.bucket != nil {
		if err := s.bucket.SaveIdentity(); err != nil {
			return kv.ClassifyError(err)
		}
	}
	var sealedCatalogCopy []byte
	var backupTime time.Time
	if err := s.buildReplacement(func(loader *keyLoader) (err error) {
		if err = errors.Join(s.restoreItems(bufio.NewReader(decompressor), loader), loader.flush()); err == nil {
			sealedCatalogCopy, err = loader.encodeCatalogCopy()
			backupTime = loader.backupTime
		}
		if err == nil {
			err = s.holdRestoredObjects()
		}
		return err
	}); err != nil {
		if input.err != nil {
			err = fmt.Errorf("read the backup: %w", input.err) // That is no damage.
		}
		return errors.Join(fmt.Errorf("restore backup: %w", err), s.options.FS.RemoveAll(s.joinPath(blobDirectoryName)))
	}
	if err := s.storeDetachment(); err != nil {
		return kv.ClassifyError(err)
	}
	if err := s.renameDirectory(replacementDirectoryName, engineDirectoryName); err != nil {
		return err
	}
	if err := s.getDataDirectory().ReplaceFile(catalogFileName, sealedCatalogCopy); err != nil {
		return kv.ClassifyError(err)
	}
	if !options.RestoresDetached {
		if err := s.reportDroppedEdits(backupTime); err != nil {
			return err
		}
	}
	return s.finishRestore()
}

// A failureRecorder remembers an error of Reader other than its end.
type failureRecorder struct {
	io.Reader
	err error
}

func (r *failureRecorder) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		r.err = err
	}
	return count, err
}

func (s *Store) restoreItems(source *bufio.Reader, loader *keyLoader) error {
	var key, value bytes.Buffer
	for {
		itemType, err := source.ReadByte()
		switch {
		case err != nil:
		case itemType == itemKey:
			if err = errors.Join(readBackupField(source, &key), readBackupField(source, &value)); err == nil {
				err = s.restoreKey(loader, key.Bytes(), value.Bytes())
			}
		case itemType == itemBlob:
			err = s.restoreBlob(source)
		case itemType == itemReference:
			err = s.restoreReference(source)
		case itemType == itemEnd:
			// Only reading to the end verifies the stream's checksum.
			if _, err = source.ReadByte(); errors.Is(err, io.EOF) {
				return nil
			}
			err = errors.Join(errors.New("data follows the last item"), err)
		default:
			err = fmt.Errorf("unknown item type %#x", itemType)
		}
		if errors.Is(err, ErrDiskFull) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNoObjectStorage) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: the backup is truncated or damaged: %w", ErrCorruption, err)
		}
	}
}

// readBackupField grows field only as data arrives, so a damaged length allocates nothing.
func readBackupField(source *bufio.Reader, field *bytes.Buffer) error {
	field.Reset()
	length, err := binary.ReadUvarint(source)
	if err != nil {
		return err
	}
	if length >= maxBackupFieldBytes {
		return fmt.Errorf("field of %d bytes", length)
	}
	_, err = io.CopyN(field, source, int64(length))
	return err
}

func (s *Store) restoreKey(loader *keyLoader, key, value []byte) error {
	if len(key) < layout.KeyPrefixLength {
		return fmt.Errorf("key of %d bytes", len(key))
	}
	if bytes.Equal(key, buildBackupTimeKey()) {
		seconds, _ := binary.Varint(value)
		loader.backupTime = time.Unix(seconds, 0)
		return nil
	}
	if layout.DecodeKind(key) == layout.KindSettings {
		stored, err := decodeSettings(value)
		if err != nil {
			return err
		}
		stored.NeedsRecovery, stored.IncarnationID, stored.DamageScope, stored.RecoverySequence = true, 0, nil, nil
		value = stored.encode()
	}
	if layout.DecodeKind(key) == layout.KindCodebook {
		if err := s.ensureCodebookFile(layout.DecodeKeyspace(key), value); err != nil {
			return err
		}
	}
	loader.batch.Set(key, value)
	return loader.flushIfFull()
}

func (s *Store) restoreBlob(source *bufio.Reader) error {
	var sha [32]byte
	space, spaceError := binary.ReadUvarint(source)
	_, shaError := io.ReadFull(source, sha[:])
	length, lengthError := binary.ReadUvarint(source)
	if err := errors.Join(spaceError, shaError, lengthError); err != nil {
		return err
	}
	blobs, err := s.openBlobs(layout.Keyspace(space))
	if err != nil {
		return err
	}
	info, release, err := blobs.Put(io.LimitReader(source, int64(min(length, blob.MaxLength))))
	if errors.Is(err, kv.ErrSystemDiskFull) || errors.Is(err, blob.ErrUnavailable) {
		return kv.ClassifyError(err)
	} else if err != nil {
		return err
	}
	release()
	if info.SHA256 != sha {
		return fmt.Errorf("attachment has SHA-256 %x, expected %x", info.SHA256, sha)
	}
	return nil
}

func (s *Store) restoreReference(source *bufio.Reader) error {
	encoded := make([]byte, blob.ReferenceBytes)
	space, spaceError := binary.ReadUvarint(source)
	_, readError := io.ReadFull(source, encoded)
	reference := blob.DecodeReference(encoded)
	if reference == nil {
		return errors.Join(errors.New("invalid object reference"), spaceError, readError)
	}
	if s.bucket == nil {
		return fmt.Errorf("the backup refers to attachments in a bucket: %w", ErrNoObjectStorage)
	}
	blobs, err := s.openBlobs(layout.Keyspace(space))
	if err != nil {
		return err
	}
	return kv.ClassifyError(blobs.PutReference(reference))
}
