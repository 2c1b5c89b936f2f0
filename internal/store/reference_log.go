package store

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/layout"
)

// A hub with on-demand nodes copies its latest references to a file, because one damaged log of the engine loses a record
// together with every key that shows whose its attachments are. Only a rebuild reads the file. It is not synced,
// and each line has a checksum, so any part of it may be lost.
const (
	referenceLogName         = "references"
	previousReferenceLogName = "references.previous"
	maxReferenceLogBytes     = 16 << 20
)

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
	entry := binary.AppendUvarint(make([]byte, layout.ChecksumLength), c.next.Sequence)
	entry = layout.AppendField(layout.AppendField(entry, c.id), []byte(c.next.Channels))
	isListed := make(map[[32]byte]bool)
	for _, leaf := range c.state.Leaves() {
		for _, attachment := range leaf.Attachments {
			if sha := attachment.SHA256; !attachment.RequiresProof && !isListed[sha] && (!hasSameChannels || c.blobs.previous[sha] == 0) {
				isListed[sha], entry = true, append(entry, sha[:]...)
			}
		}
	}
	if len(isListed) == 0 {
		return lines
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
	if err = errors.Join(err, file.Close()); err != nil || info.Size()+int64(len(lines)) < maxReferenceLogBytes {
		return err
	}
	return fs.Rename(path, fs.PathJoin(directory.Path, previousReferenceLogName))
}

// scanReferenceLog visits each intact reference, with the Sequence and the Channels of the state that had it.
func (d *Database) scanReferenceLog(visit func(sha [32]byte, id string, header layout.Header) error) error {
	for _, name := range []string{previousReferenceLogName, referenceLogName} {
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
