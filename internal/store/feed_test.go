package store

import (
	"testing"
	"testing/synctest"

	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestScanWaitsOnlyForTheFsyncOfItsChannels(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f, blockFsyncs := openBlockableFixture(t)
		f.put("unchanged", "1", "unrelated")
		f.put("moved", "1", "former")
		unblock := blockFsyncs()
		go f.put("moved", "2", "current")
		synctest.Wait()

		pages := make(map[string]chan Page)
		for _, channel := range []string{"unrelated", "former", "current", ""} {
			result := make(chan Page, 1)
			pages[channel] = result
			go func() {
				page, err := f.Scan(ScanOptions{Cursors: []Cursor{{Channel: channel}}})
				require.NoError(t, err)
				result <- page
			}()
		}
		synctest.Wait()
		for channel, result := range pages {
			if isFinished := len(result) > 0; isFinished != (channel == "unrelated") {
				t.Errorf("scan of channel %q: finished before the fsync = %t", channel, isFinished)
			}
		}
		unblock()

		for channel, expectedSequence := range map[string]uint64{"unrelated": 2, "former": 3, "current": 3, "": 3} {
			page := <-pages[channel]
			requireEqual(t, "Through and Horizon of channel "+channel, []uint64{page.Through, page.HighWatermark}, []uint64{expectedSequence, expectedSequence})
			requireEqual(t, "channel "+channel+" has entries", len(page.Entries) > 0, true)
		}
		synctest.Wait()
	})
}
