package store

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// pullWithoutHaveSet extends "a" on hub past revs_limit, and pulls it as a receiver does after maxStaleHaveSets.
func pullWithoutHaveSet(t *testing.T, hub, tablet *fixture) {
	require.NoError(t, hub.db.SetRevsLimit(1))
	for index := range 5 {
		hub.put("a", fmt.Sprint("edit ", index), "crew")
	}
	mergeReply := func(haveSet []byte) error {
		incoming := Incoming{ID: "a", Transfer: readTransfer(t, hub.Handle, TransferRequest{ID: "a", HaveSet: haveSet}, nil).Data}
		results, err := tablet.Merge(MergeBatch{Origin: 7, FromUpstream: true, RequiresFingerprints: true, Documents: []Incoming{incoming}})
		require.NoError(t, err)
		require.NoError(t, tablet.db.WaitUntilDurable())
		return results[0].Err
	}
	requireEqual(t, "error without fingerprints", mergeReply(nil), revtree.ErrFingerprintsOmitted)
	request, err := tablet.BuildFingerprintRequest("a", nil, nil)
	require.NoError(t, err)
	require.NoError(t, mergeReply(request))
}

func TestTabletProbesItsUnacknowledgedLeafWithoutAHaveSet(t *testing.T) {
	hub := newHub(t)
	hub.put("a", "first", "crew")
	tablet := newSubscriber(t, hub, "crew")
	tablet.db.SetUploadedSequence(0)
	tablet.put("a", "second", "crew")
	pullDocument(t, tablet, hub, "a")
	pullWithoutHaveSet(t, hub, tablet)
	requireEqual(t, "live bodies", tablet.listLiveTexts("a"), []string{"edit 4"})
}

// The two hubs make an identical edit, so no counter of the second covers the tablet's leaf.
func TestTabletProbesItsPulledLeafWithoutAHaveSet(t *testing.T) {
	hub, otherHub := newHub(t), newHub(t)
	hub.put("a", "first", "crew")
	pullDocument(t, hub, otherHub, "a")
	hub.put("a", "second", "crew")
	otherHub.put("a", "second", "crew")
	tablet := newSubscriber(t, hub, "crew")
	pullWithoutHaveSet(t, otherHub, tablet)
	requireEqual(t, "live bodies", tablet.listLiveTexts("a"), []string{"edit 4"})
}
