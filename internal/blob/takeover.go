package blob

// A BusyError reports that another Upload has the partial file. It matches ErrBusy.
type BusyError struct{ Holder *Upload }

func (*BusyError) Error() string { return ErrBusy.Error() }
func (*BusyError) Unwrap() error { return ErrBusy }

// Released is closed once u has ended, and ResumePartial can open its file again.
func (u *Upload) Released() <-chan struct{} { return u.released.Done() }

// AfterRelease is context.AfterFunc for Released.
func (u *Upload) AfterRelease(callback func()) (stop func() bool) {
	return u.released.AfterSet(callback)
}

// AllowInterrupt enables Interrupt, which calls onInterrupt. onInterrupt must not block.
func (u *Upload) AllowInterrupt(onInterrupt func()) { u.onInterrupt.Store(&onInterrupt) }

// Interrupt closes u for a caller that continues its file. Every later Write, Sync and Commit of u fails with
// ErrInterrupted. It does nothing without AllowInterrupt, or once Commit or Close has been called.
func (u *Upload) Interrupt() {
	onInterrupt := u.onInterrupt.Load()
	if onInterrupt == nil {
		return
	}
	defer u.lock()()
	if !u.isClosed {
		_ = u.syncAndClose() // After a failure the next Upload starts with an empty file.
		u.err = ErrInterrupted
		u.isInterrupted.Store(true)
		(*onInterrupt)()
	}
}

// IsInterrupted reports whether Interrupt has closed u.
func (u *Upload) IsInterrupted() bool { return u.isInterrupted.Load() }
