package notify

import "sync"

// A Waker signals an event loop that may give up its goroutine while it has nothing to do.
type Waker struct {
	signals chan struct{}
	mutex   sync.Mutex
	// resume is not nil while the loop is parked.
	resume func()
}

// NewWaker returns a Waker whose loop is running.
func NewWaker() *Waker { return &Waker{signals: make(chan struct{}, 1)} }

// Signals receives one value for any number of calls of Wake while the loop is running.
func (w *Waker) Signals() <-chan struct{} { return w.signals }

// Wake resumes the loop if it is parked, and signals it otherwise. It does not block.
func (w *Waker) Wake() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.resume == nil {
		Send(w.signals)
		return
	}
	go w.resume()
	w.resume = nil
}

// Park makes the next Wake call resume in a new goroutine, after which the caller must not touch the
// loop's state. If a signal is pending, it consumes that and returns false.
func (w *Waker) Park(resume func()) (isParked bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-w.signals:
		return false
	default:
		w.resume = resume
		return true
	}
}
