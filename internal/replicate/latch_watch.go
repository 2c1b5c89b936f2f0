package replicate

import "github.com/portmere/coppice/internal/notify"

// A latchWatch lets an event loop that may park wait for a latch. Its zero value never fires.
type latchWatch struct {
	done     <-chan struct{}
	stopWake func() bool
}

// follow replaces the latch. wake is called when it is set.
func (w *latchWatch) follow(latch *notify.Latch, wake func()) {
	if w.done != latch.Done() {
		w.stop()
		w.done, w.stopWake = latch.Done(), latch.AfterSet(wake)
	}
}

func (w *latchWatch) isSet() bool { return notify.IsClosed(w.done) }

func (w *latchWatch) stop() {
	if w.stopWake != nil {
		w.stopWake()
	}
}
