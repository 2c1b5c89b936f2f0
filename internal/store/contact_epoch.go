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
	if stored, err := d.GetMetadata(contactEpochKey); err != nil || bytes.Equal(stored, value) {
		return err
	}
	return d.PutMetadataLazily(MetadataEntry{Key: contactEpochKey, Value: value})
}

// truncateEpochs makes room for one more epoch. It keeps that of contactEpochKey, so that a source which has seen an
// unlisted later one can tell that the disk is old. The two epochs after it then become one. If both have
// writes, it gets an id that nobody has seen. Otherwise the sequences of no id change, so feed tokens stay valid.
func (d *Database) truncateEpochs(epochs []Epoch) []Epoch {
	if len(epochs) < maxEpochCount {
		return epochs
	}
	contact, _ := d.engine.GetValue(d.space.AppendKey(nil, layout.KindMetadata, contactEpochKey)) // The start must not fail for it.
	if !bytes.Equal(contact, binary.BigEndian.AppendUint64(nil, epochs[0].ID)) {
		return epochs[len(epochs)-maxEpochCount+1:]
	}
	joined := epochs[1]
	if epochs[1].FirstSequence == epochs[2].FirstSequence {
		joined = epochs[2]
	} else if epochs[2].FirstSequence != epochs[3].FirstSequence {
		joined.ID = d.engine.store.generateID()
	}
	return slices.Concat([]Epoch{epochs[0], joined}, epochs[len(epochs)-maxEpochCount+3:])
}
