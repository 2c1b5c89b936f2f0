package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// stagedLifetime exceeds the three weeks that a tablet may stay offline.
const stagedLifetime = 30 * 24 * time.Hour

// stagingStore owns the keys of unfinished transfers: bodies that a merge will use, and the items of each Staging.
type stagingStore struct {
	database *Database
	index    stagedIndex
}

func (s *stagingStore) expireAll(ctx context.Context) error {
	return errors.Join(s.expireItems(ctx, stagedLifetime), s.sweepValues(ctx))
}

func (s *stagingStore) buildPrefix(id, namespace string) []byte {
	return layout.AppendField(s.database.space.AppendScopedKey(nil, layout.KindStaged, id, ""), namespace)
}

func (h *Handle) buildStagedKey(id string, revision revtree.RevisionID) []byte {
	return revtree.AppendRevisionID(h.database.staging.buildPrefix(id, h.getNamespace()), revision)
}

// deleteStaged deletes the bodies and the content that any credential has staged for id.
func (t *transaction) deleteStaged(id string) error {
	return t.deleteStagedRange(t.database.space.AppendScopedKey(nil, layout.KindStaged, id, ""))
}

func (t *transaction) deleteStagedRange(prefix []byte) error {
	return t.reader.scan(kv.NewPrefixRange(prefix), func(storageKey, _ []byte) error {
		if namespace, key, _, isItem := decodeStagedItemKey(storageKey); isItem {
			t.database.staging.index.removeItem(namespace, key)
			t.batch.Delete(t.database.staging.buildIndexKey(namespace, key))
		}
		t.batch.Delete(storageKey)
		return nil
	})
}

func encodeStaged(content []byte) []byte {
	value := append(binary.AppendUvarint(make([]byte, 4, 16+len(content)), uint64(time.Now().Unix())), content...)
	layout.SealChecksum(value)
	return value
}

func decodeStaged(value []byte) (stagedAt time.Time, body []byte, err error) {
	content, err := layout.VerifyChecksum(value)
	if err != nil {
		return time.Time{}, nil, err
	}
	d := binread.Decoder{Data: content}
	stagedAt = time.Unix(int64(d.ReadUvarint()), 0)
	return stagedAt, d.Data, layout.CheckDecoded(&d, "staged body")
}

// StageBodies durably keeps bodies for a later Merge of id by a Handle with the same Access.Name.
// Merge deletes the bodies that it uses, and Compact expires the others.
func (h *Handle) StageBodies(id string, bodies []StagedBody) error {
	return h.tryFormerAccess(func(h *Handle) error { return h.storeStagedBodies(id, bodies) })
}

func (h *Handle) storeStagedBodies(id string, bodies []StagedBody) error {
	if err := document.ValidateID(id); err != nil {
		return err
	}
	var point durabilityPoint
	if err := h.database.update([]string{id}, &point, func(t *transaction) error {
		if err := h.checkWrite(t.byID[id]); err != nil {
			return err
		}
		for _, staged := range bodies {
			if len(staged.Body) > document.MaxBodyBytes {
				return fmt.Errorf("%w: body of revision %s has %d bytes, the limit is %d",
					ErrLimitExceeded, staged.Revision, len(staged.Body), document.MaxBodyBytes)
			}
			t.batch.Set(h.buildStagedKey(id, staged.Revision), encodeStaged(staged.Body))
		}
		return nil
	}); err != nil {
		return err
	}
	return h.database.waitForPoint(point)
}
