package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/portmere/coppice/internal/store/layout"
)

// contactEpochKey holds the id of the last epoch in which a source of the database has seen it.
const contactEpochKey = "contact-epoch"

// NoteContact records that a source has seen the current epoch. It causes no fsync.
func (d *Database) NoteContact() error {
	value := binary.BigEndian.AppendUint64(nil, d.CurrentEpoch().ID)
	if stored, err := d.engine.GetValue(d.space.AppendKey(nil, layout.KindMetadata, contactEpochKey)); err != nil || bytes.Equal(stored, value) {
		return err
	}
	return d.PutMetadataLazily(MetadataEntry{Key: contactEpochKey, Value: value})
}

// truncateEpochs makes room for one more epoch. It keeps that of contactEpochKey, so that a source which has seen an
// unlisted later one can tell that the disk is old. The two epochs after it then become one, under an id that nobody has seen.
func (d *Database) truncateEpochs(epochs []Epoch) []Epoch {
	if len(epochs) < maxEpochCount {
		return epochs
	}
	contact, _ := d.engine.GetValue(d.space.AppendKey(nil, layout.KindMetadata, contactEpochKey)) // The start must not fail for it.
	if !bytes.Equal(contact, binary.BigEndian.AppendUint64(nil, epochs[0].ID)) {
		return epochs[len(epochs)-maxEpochCount+1:]
	}
	joined := Epoch{ID: d.engine.store.generateID(), FirstSequence: epochs[1].FirstSequence}
	return slices.Concat([]Epoch{epochs[0], joined}, epochs[len(epochs)-maxEpochCount+3:])
}
