package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestReviewSkipsARecordThatWasDeletedSinceTheListing(t *testing.T) {
	listed := pendingEntry{PendingRecord: PendingRecord{ID: "df4159d801c6e8ba5ac13d6f7f1dbf62", DocumentID: "order"}, version: 1}
	awaitsReplicas, err := newHub(t).db.reviewQuarantinedRecord(&listed, nil)
	require.NoError(t, err)
	requireEqual(t, "awaitsReplicas", awaitsReplicas, false)
}
