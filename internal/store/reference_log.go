package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A hub with on-demand nodes copies its references to files, because one damaged log of the engine loses a record together with
// every key that shows whose its attachments are. Only a rebuild reads them. Each line has a checksum, so any part may be lost.
//
// The snapshot lists every reference, and the log, which is not synced, the later ones. A log that has outgrown
// the snapshot becomes the previous log, until the next snapshot includes it.
const (
	referenceSnapshotName    = "references.snapshot"
	previousReferenceLogName = "references.previous"
	referenceLogName         = "references"
	// minReferenceLogBytes is the size below which the log is not rotated.
	minReferenceLogBytes = 16 << 20
)

// NoteOnDemandNodes durably records that other nodes hold leaves of this database without their attachments.
func (d *Database) NoteOnDemandNodes() error {
	defer d.collector.requestMaintenance() // It writes the snapshot.
	return d.updateSettings(func(s *settings) error {
		s.HasOnDemandNodes = true
		return nil
	})
}

func (d *Database) getReferenceLogDirectory() integrity.Directory {
	s := d.engine.store
	return integrity.Directory{FS: s.options.FS, Path: s.joinPath(blobDirectoryName, d.space.String())}
}

// logReferences follows the commit of t.
func (t *transaction) logReferences() {
	d := t.database
	var lines []byte
	for index := range t.changes {
		if c := &t.changes[index]; c.isModified && c.next.Flags&layout.FlagAttachments != 0 && d.isHub() && d.mayHaveOnDemandNodes() {
			lines = c.appendReferenceLine(lines)
		}
	}
	if len(lines) == 0 {
		return
	}
	if err := d.appendReferenceLog(lines); err != nil && !isNotExist(err) {
		d.engine.store.options.Logger.Warn("copying the references of attachments failed", "database", d.name, "error", err.Error())
	}
}

// appendReferenceLine lists the added blobs, or all after a change of channels. It omits those that the document is not proven to have.
func (c *change) appendReferenceLine(lines []byte) []byte {
	hasSameChannels := bytes.Equal(c.previous.Channels, c.next.Channels)
	if hasSameChannels && len(c.blobs.added) == 0 {
		return lines
	}
	var digests [][32]byte
	isListed := make(map[[32]byte]bool)
	for _, leaf := range c.state.Leaves() {
		for _, attachment := range leaf.Attachments {
			if sha := attachment.SHA256; !attachment.RequiresProof && !isListed[sha] && (!hasSameChannels || c.blobs.previous[sha] == 0) {
				isListed[sha], digests = true, append(digests, sha)
			}
		}
	}
	if len(isListed) == 0 {
		return lines
	}
	return appendReferences(lines, c.id, &c.next, digests)
}

func appendReferences(lines []byte, id string, header *layout.Header, digests [][32]byte) []byte {
	entry := binary.AppendUvarint(make([]byte, layout.ChecksumLength), header.Sequence)
	entry = layout.AppendField(layout.AppendField(entry, id), []byte(header.Channels))
	for _, sha := range digests {
		entry = append(entry, sha[:]...)
	}
	layout.SealChecksum(entry)
	return base64.StdEncoding.AppendEncode(append(lines, '\n'), entry) // The separator also ends a torn line.
}

func (d *Database) appendReferenceLog(lines []byte) error {
	s, directory := d.engine.store, d.getReferenceLogDirectory()
	fs, path := stallAwareFS{directory.FS, s}, directory.FS.PathJoin(directory.Path, referenceLogName)
	defer s.pathLocks.unlock(s.pathLocks.lock([]string{path}))
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := fs.Stat(path)
	if err == nil {
		_, err = file.WriteAt(lines, info.Size())
	}
	if err = errors.Join(err, file.Close()); err != nil || info.Size()+int64(len(lines)) < minReferenceLogBytes {
		return err
	}
	if d.measureReferenceFile(previousReferenceLogName) >= 0 || info.Size() < d.measureReferenceFile(referenceSnapshotName) {
		return nil
	}
	defer d.collector.requestMaintenance()
	return fs.Rename(path, fs.PathJoin(directory.Path, previousReferenceLogName))
}

// measureReferenceFile returns the length of the file name, or -1 if that is unknown.
func (d *Database) measureReferenceFile(name string) int64 {
	directory := d.getReferenceLogDirectory()
	info, err := directory.FS.Stat(directory.FS.PathJoin(directory.Path, name))
	if err != nil {
		return -1
	}
	return info.Size()
}

// updateReferenceSnapshot writes the snapshot if there is none, or a previous log. It requires a complete blobIndex.
func (d *Database) updateReferenceSnapshot(ctx context.Context) error {
	hasPreviousLog := d.measureReferenceFile(previousReferenceLogName) >= 0
	if !d.isHub() || !d.mayHaveOnDemandNodes() || !hasPreviousLog && d.measureReferenceFile(referenceSnapshotName) >= 0 {
		return nil
	}
	directory := d.getReferenceLogDirectory()
	err := directory.ReplaceStream(referenceSnapshotName, func(w io.Writer) error { return d.writeReferenceSnapshot(ctx, w) })
	if err == nil && hasPreviousLog {
		err = directory.FS.Remove(directory.FS.PathJoin(directory.Path, previousReferenceLogName))
	}
	if isNotExist(err) { // The database has never had an attachment.
		return nil
	}
	return err
}

func (d *Database) writeReferenceSnapshot(ctx context.Context, w io.Writer) error {
	prefix := d.space.AppendBlobKey(nil, layout.SectionReference, nil)
	return d.scanPaged(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		var sha [32]byte
		var line []byte
		id := string(key[len(prefix)+copy(sha[:], key[len(prefix):]):])
		if err := d.readLocked(id, func(r *reader, pointer *layout.Header) error {
			isReferenced, err := r.containsKey(key) // The document may have changed since the scan.
			isMissing, markerError := r.hasMissingMarker(sha, id)
			if isReferenced && !isMissing {
				line = appendReferences(nil, id, pointer, [][32]byte{sha})
			}
			return errors.Join(err, markerError)
		}); err != nil {
			return err
		}
		_, err := w.Write(line)
		return cmp.Or(err, ctx.Err())
	})
}

// scanReferenceLog visits each intact reference, with the Sequence and the Channels of the state that had it.
func (d *Database) scanReferenceLog(visit func(sha [32]byte, id string, header layout.Header) error) error {
	for _, name := range []string{referenceSnapshotName, previousReferenceLogName, referenceLogName} {
		content, err := d.getReferenceLogDirectory().ReadFile(name)
		if err != nil { // The documents must be repairable without it.
			d.engine.store.options.Logger.Warn("reading the copied references of attachments failed", "database", d.name, "error", err.Error())
		}
		for line := range bytes.SplitSeq(content, []byte{'\n'}) {
			sealed, _ := base64.StdEncoding.AppendDecode(nil, line) // A partial result fails its checksum.
			entry, err := layout.VerifyChecksum(sealed)
			if err != nil {
				continue
			}
			decoder := binread.Decoder{Data: entry}
			sequence, id := decoder.ReadUvarint(), string(decoder.ReadField())
			header := layout.Header{Sequence: sequence, Channels: decoder.ReadField()}
			for chunk := range slices.Chunk(decoder.Data, 32) {
				var sha [32]byte
				copy(sha[:], chunk)
				if err := visit(sha, id, header); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
