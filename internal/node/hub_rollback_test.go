package node

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/objecttest"
	"github.com/portmere/coppice/test/require"
)

func TestReportedRollbackAfterALongDowntimeRaisesTheAlarm(t *testing.T) {
	const retention = 7 * 24 * time.Hour
	for _, test := range []struct {
		downtime, timeSinceStart time.Duration
		expectsAlarm             bool
	}{
		{retention - 2*time.Hour, time.Hour, false},
		{retention + time.Hour, time.Hour, true},
		{retention + time.Hour, downtimeRetention + time.Hour, false},
	} {
		options := Options{Store: store.Options{Directory: t.TempDir(), Objects: new(objecttest.Server), ObjectRetention: retention}, Role: RoleHub}
		hub, err := Open(options)
		require.NoError(t, err)
		database, err := hub.store.OpenOrCreateDatabase("orders")
		require.NoError(t, err)
		epochID, startTime := database.CurrentEpoch().ID, time.Now().Add(-test.timeSinceStart)
		// No call sets the time of the marker, so the downtime is that of this start.
		hub.directory.StopTime, hub.directory.StartTime = startTime.Add(-test.downtime), startTime
		require.NoError(t, hub.Close())

		hub, err = Open(options)
		require.NoError(t, err)
		database, err = hub.store.Database("orders")
		require.NoError(t, err)
		if damage := hub.store.Damage(); damage != nil {
			t.Errorf("%+v: Damage() = %v before the report, expected nil", test, damage)
		}
		require.NoError(t, hub.AcceptRollbackReport(database.WithAccess(store.FullAccess), url.Values{epochParameter: {fmt.Sprintf("%x", epochID)}}))
		if damage := hub.store.Damage(); (damage != nil) != test.expectsAlarm {
			t.Errorf("%+v: Damage() = %v after the report", test, damage)
		}
		require.NoError(t, hub.Close())
	}
}

func TestDepotDetectsTheRollbackOfAHubAtAnotherAddress(t *testing.T) {
	depot, database := openIsolatedNode(t, t.TempDir(), RoleDepot)
	depot.SetOnline(false)
	for index, serverURL := range []string{"https://hub.invalid", "https://replacement.invalid"} {
		epochs := []protocol.Epoch{{ID: 1, FirstSequence: 1}, {ID: uint64(2 + index), FirstSequence: 5}}
		depot.getLink("orders").prepareRollbackReport(serverURL, &protocol.Hello{Role: string(RoleHub), Epochs: epochs})
	}
	var epochID uint64
	if _, err := database.DecodeMetadata(hubRollbackKey, &epochID); err != nil || epochID != 1 {
		t.Errorf("the unreported epoch is %d, with the error %v, expected 1", epochID, err)
	}
}
