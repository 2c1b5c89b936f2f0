package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/require"
)

func TestReplacementOfADamagedWideDocumentKeepsItsUnsentEdit(t *testing.T) {
	const id = "wide"
	replacements := map[string]func(t *testing.T, hub, tablet *fixture){
		"transfer": func(t *testing.T, hub, tablet *fixture) { copyWideDocument(t, hub, tablet, id) },
		"removal": func(t *testing.T, hub, tablet *fixture) {
			removal := &Removal{VersionVector: hub.getVersionVector(id), Channels: []string{"crew"}, Confirmed: true}
			require.NoError(t, mergeIncoming(t, tablet.Handle, Incoming{ID: id, Removal: removal}, true).Err)
		},
		"replicated edit": func(t *testing.T, _, tablet *fixture) { tablet.apply(newPathEdit(t, id, "branch0", 10, 5, "crew")) },
	}
	for name, replace := range replacements {
		for _, part := range []string{"body", "leaf", "record"} {
			t.Run(name+"/"+part, func(t *testing.T) {
				hub, tablet := newHub(t), newFixture(t)
				hub.addBranches(id, 30)
				require.NoError(t, tablet.db.SetSubscription([]string{"crew"}))
				copyWideDocument(t, hub, tablet, id)
				unsent := tablet.put(id, "unsent", "crew")
				expected, header, prefix := tablet.getLeaves(id), tablet.getPointer(id), tablet.db.space.AppendWidePrefix(nil, id)
				key := map[string][]byte{
					"body": layout.AppendPartRevision(slices.Clip(prefix), layout.PartBody, expected[3]), "leaf": layout.AppendPartRevision(slices.Clip(prefix), layout.PartLeaf, expected[3]),
					"record": tablet.db.space.AppendRecordKey(nil, header.LocalityKey, header.Sequence),
				}[part]
				require.NoError(t, tablet.db.commitDurably(func(batch kv.Batch) { batch.Set(key, bytes.Repeat([]byte{1}, 40)) }))
				tablet.reopen()
				require.ErrorIs(t, readTransfer(t, tablet.Handle, TransferRequest{ID: id}, nil).Err, ErrCorruption)

				replace(t, hub, tablet)
				tablet.reopen()
				requireEqual(t, "winner", tablet.getLeaves(id)[0], unsent)
				tablet.checkWideKeyCount(id)
				copyWideDocument(t, tablet, hub, id)
				copyWideDocument(t, hub, tablet, id)
				requireEqual(t, "leaves on the hub", hub.getLeaves(id), expected)
				requireEqual(t, "digest", tablet.getPointer(id).Digest, hub.getPointer(id).Digest)
				requireEqual(t, "AlarmCount of the hub", hub.store.Statistics().AlarmCount, 0)
			})
		}
	}
}
