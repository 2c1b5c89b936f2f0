package devices

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func openDatabase(t *testing.T, fs vfs.FS) *store.Database {
	t.Helper()
	opened, err := store.Open(store.Options{Directory: "data", FS: fs})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	database, err := opened.OpenOrCreateDatabase("orders")
	require.NoError(t, err)
	return database
}

func startRegistry(t *testing.T) *Registry {
	requests := make(chan struct{}, 1)
	r := NewRegistry(func() { notify.Send(requests) }, slog.New(slog.DiscardHandler))
	go func() {
		for {
			select {
			case <-requests:
			case <-r.StartHeartbeatTimer():
			case <-t.Context().Done():
				return
			}
			r.Flush()
		}
	}()
	return r
}

// activeDevice sends messages without pause.
type activeDevice struct{ isCaughtUp bool }

func (activeDevice) GetContactTime() time.Time { return time.Now() }

func (d activeDevice) GetCompleteTime() (completeTime time.Time) {
	if d.isCaughtUp {
		completeTime = time.Now()
	}
	return completeTime
}

func (s *Session) recordContinuousContact(isCaughtUp bool) {
	s.RecordProgress(replicate.Progress{CaughtUp: isCaughtUp})
	s.update(func(*Device) { s.times = activeDevice{isCaughtUp} })
}

func TestTimesOfAConnectedDeviceSurviveACrash(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const tolerance = 15 * time.Second
		fs, startTime := vfs.NewCrashableMem(), time.Now()
		database, r := openDatabase(t, fs), startRegistry(t)
		current, behind := r.Connect(database, "current", "tablet", ""), r.Connect(database, "behind", "tablet", "")
		r.Connect(database, "gone", "tablet", "").Disconnect()
		time.Sleep(time.Second)
		current.recordContinuousContact(true)
		behind.recordContinuousContact(true)
		time.Sleep(10 * time.Minute)
		behind.recordContinuousContact(false)
		behindTime := time.Now()
		time.Sleep(40 * time.Minute)
		image, crashTime := fs.CrashClone(vfs.CrashCloneCfg{}), time.Now()
		current.Disconnect()
		behind.Disconnect()

		time.Sleep(time.Hour)
		database, r = openDatabase(t, image), startRegistry(t)
		listed, err := r.List(database)
		require.NoError(t, err)
		expected := map[string][2]time.Time{"current": {crashTime, crashTime}, "behind": {crashTime, behindTime}, "gone": {startTime, {}}}
		for _, device := range listed {
			times := expected[device.Name]
			if device.Connected || device.LastContact.Sub(times[0]).Abs() > tolerance || device.LastCaughtUp.Sub(times[1]).Abs() > tolerance {
				t.Errorf("listed %+v, expected LastContact %v and LastCaughtUp %v", device, times[0], times[1])
			}
		}
		r.Connect(database, "current", "", "").Disconnect()
		if listed, err = r.List(database); err != nil || len(listed) != len(expected) || listed[2].LastCaughtUp.Sub(crashTime).Abs() > tolerance {
			t.Errorf("List() after a reconnection = %+v, %v, expected the last to have caught up at %v", listed, err, crashTime)
		}
	})
}

func TestLastContactOfASilentDeviceDoesNotAdvance(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		database, r, startTime := openDatabase(t, vfs.NewMem()), startRegistry(t), time.Now()
		session := r.Connect(database, "silent", "tablet", "")
		defer session.Disconnect()
		session.RecordProgress(replicate.Progress{CaughtUp: true})
		time.Sleep(40 * time.Second)
		listed, err := r.List(database)
		require.NoError(t, err)
		if offset := listed[0].LastContact.Sub(startTime); offset != 0 || listed[0].LagSeconds != 40 {
			t.Errorf("LastContact is %v after the last message and LagSeconds is %d, expected 0 and 40", offset, listed[0].LagSeconds)
		}
	})
}

func TestDisconnectedDeviceCountsRefusalsButNoPendingUploads(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		database, r := openDatabase(t, vfs.NewMem()), startRegistry(t)
		session := r.Connect(database, "tablet", "tablet", "")
		deferred := []replicate.Deferral{{ID: "photo", Code: protocol.ReasonAttachmentsPaused}, {ID: "foreign", Reason: "forbidden"}}
		session.RecordProgress(replicate.Progress{Pull: replicate.Direction{Settled: true, Deferred: deferred, DeferredCount: 2}})
		session.Disconnect()
		if listed, err := r.List(database); err != nil || listed[0].DeferredCount != 1 {
			t.Errorf("List() = %+v, %v, expected DeferredCount 1", listed, err)
		}
	})
}
