package store

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

func (h *Handle) buildStagedKey(id string, revision revtree.RevisionID) []byte {
	key := h.database.space.appendScopedKey(nil, kindStaged, h.getNamespace(), "")
	return revtree.AppendRevisionID(appendField(key, id), revision)
}

func decodeStaged(value []byte) (stagedAt time.Time, body []byte, err error) {
	content, err := verifyChecksum(value)
	if err != nil {
		return time.Time{}, nil, err
	}
	d := decoder{data: content}
	stagedAt = time.Unix(int64(d.readUvarint()), 0)
	return stagedAt, d.data, d.getError("staged body")
}

// StageBodies durably keeps bodies for a later Merge of id by a Handle with the same Access.Name.
// Merge deletes the bodies that it uses, and Compact expires the others.
func (h *Handle) StageBodies(id string, bodies []StagedBody) error {
	if err := document.ValidateID(id); err != nil {
		return err
	}
	var point durabilityPoint
	if err := h.database.update([]string{id}, &point, func(t *transaction) error {
		if err := h.checkWrite(t.byID[id]); err != nil {
			return err
		}
		var value []byte
		for _, staged := range bodies {
			if len(staged.Body) > document.MaxBodyBytes {
				return fmt.Errorf("%w: body of revision %s has %d bytes, the limit is %d",
					ErrLimitExceeded, staged.Revision, len(staged.Body), document.MaxBodyBytes)
			}
			value = append(binary.AppendUvarint(append(value[:0], 0, 0, 0, 0), uint64(time.Now().Unix())), staged.Body...)
			sealChecksum(value)
			t.batch.set(h.buildStagedKey(id, staged.Revision), value)
		}
		return nil
	}); err != nil {
		return err
	}
	return h.database.waitForPoint(point)
}
