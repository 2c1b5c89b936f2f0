package store

import (
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Pin keeps attachments downloaded: those called Name in any leaf of the document ID, or all of them if Name is "".
type Pin struct {
	ID   string `json:"id"`
	Name string `json:"attachment,omitempty"`
}

func (p Pin) getKey() string {
	return string(layout.AppendField([]byte(layout.PinPrefix), p.ID)) + p.Name
}

// AddPin durably stores pin, which also covers attachments that the document gains later. It returns
// ErrNotFound for a document that is not held.
func (d *Database) AddPin(pin Pin) error {
	if len(pin.Name) > document.MaxAttachmentNameBytes {
		return fmt.Errorf("%w: the attachment name has %d bytes, the limit is %d", ErrInvalidArgument, len(pin.Name), document.MaxAttachmentNameBytes)
	}
	defer d.lockPins()()
	if err := d.WithAccess(FullAccess).View(pin.ID, func(*Document) error { return nil }); err != nil {
		return err
	}
	return d.PutMetadata(MetadataEntry{Key: pin.getKey(), Value: []byte{1}})
}

// RemovePin succeeds for an absent pin.
func (d *Database) RemovePin(pin Pin) error { return d.PutMetadata(MetadataEntry{Key: pin.getKey()}) }

func (d *Database) lockPins() (unlock func()) {
	d.onDemand.pinSemaphore <- struct{}{}
	return func() { <-d.onDemand.pinSemaphore }
}

// ListPins returns all pins.
func (d *Database) ListPins() (pins []Pin, err error) {
	err = d.ScanMetadata(layout.PinPrefix, func(key string, _ []byte) error {
		decoder := binread.Decoder{Data: []byte(key[len(layout.PinPrefix):])}
		id := string(decoder.ReadField())
		pins = append(pins, Pin{ID: id, Name: string(decoder.Data)})
		return nil
	})
	return pins, err
}

// RemoveObsoletePins removes the pins of the documents that this node has dropped.
func (d *Database) RemoveObsoletePins() error {
	defer d.lockPins()()
	pins, err := d.ListPins()
	var obsolete []MetadataEntry
	for _, pin := range pins {
		err = errors.Join(err, d.readLocked(pin.ID, func(_ *reader, pointer *layout.Header) error {
			// A discard leaves an eviction marker too, until an upstream has answered its refetch.
			if marker := d.refetches.find(pin.ID); pointer.Exists() && pointer.IsEvicted() && (!marker.isPending || len(marker.discarded) == 0) {
				obsolete = append(obsolete, MetadataEntry{Key: pin.getKey()})
			}
			return nil
		}))
	}
	return errors.Join(err, d.PutMetadataLazily(obsolete...))
}

func (d *Database) visitPinnedBlobs(visit func(sha [32]byte, id string)) error {
	pins, err := d.ListPins()
	if err != nil {
		return err
	}
	handle, isVisited := d.WithAccess(FullAccess), map[MissingAttachment]bool{}
	for _, pin := range pins {
		if err := handle.View(pin.ID, func(stored *Document) error {
			for _, leaf := range stored.State.Leaves() {
				for _, attachment := range leaf.Attachments {
					if key := (MissingAttachment{pin.ID, attachment.SHA256}); !isVisited[key] && (pin.Name == "" || pin.Name == attachment.Name) {
						isVisited[key] = true
						visit(attachment.SHA256, pin.ID)
					}
				}
			}
			return nil
		}); err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}
