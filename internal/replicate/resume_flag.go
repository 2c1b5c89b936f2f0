package replicate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

const (
	resumeFlagPrefix = store.SyncMetadataPrefix + "interrupted/"
	// A catch-up that takes longer than markDelay is marked in advance, in case the process is killed.
	// A shorter one would end with the marker's fsync after that of its checkpoint.
	markDelay = time.Second
)

var errOutgrownResumption = errors.New("replacing a resumed session whose link has become steady")

// resumeFlag is a client's durable record that a catch-up has begun and not finished.
// Failing to store it costs one connection, so errors are ignored.
type resumeFlag struct {
	database *store.Database
	key      string
	// flags has a byte for each server and a last one for the latest session with any of them. A
	// server that has little to offer must not clear the flag of one that has much.
	flags []byte
}

func loadResumeFlag(servers []Server, options *ClientOptions) *resumeFlag {
	identity := fmt.Append(nil, options.Push, options.Pull, options.Linked)
	for _, server := range servers {
		identity = append(identity, server.Name...)
	}
	m := &resumeFlag{database: options.Handle.Database(), key: formatKey(resumeFlagPrefix, xxh3.Hash(identity))}
	value, _ := m.database.GetMetadata(m.key)
	m.flags = make([]byte, len(servers)+1)
	copy(m.flags, value)
	return m
}

func (m *resumeFlag) isSet(serverIndex int) bool {
	return m.flags[serverIndex]|m.flags[len(m.flags)-1] != 0
}

// setValue sets or clears the flag of a server, and that of the latest session.
func (m *resumeFlag) setValue(serverIndex int, isSet, isLatestSet bool) {
	flags := slices.Clone(m.flags)
	flags[serverIndex], flags[len(flags)-1] = encodeFlag(isSet), encodeFlag(isLatestSet)
	if slices.Equal(flags, m.flags) {
		return
	}
	m.flags = flags
	entry, put := store.MetadataEntry{Key: m.key}, m.database.PutMetadataLazily
	if slices.Contains(flags, 1) {
		entry.Value = flags
	}
	if isLatestSet {
		put = m.database.PutMetadata
	}
	_ = put(entry)
}

func encodeFlag(isSet bool) byte {
	if isSet {
		return 1
	}
	return 0
}

// watchSession keeps the marker up to date while s runs. finish must be called with its result.
func (m *resumeFlag) watchSession(s *session, serverIndex int) (finish func(err error, isCancelled bool)) {
	ended, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for delay := time.After(markDelay); ; m.setValue(serverIndex, true, true) {
			select {
			case <-delay:
			case <-s.caughtUp:
				m.setValue(serverIndex, false, false)
				return
			case <-s.steady:
				m.setValue(serverIndex, false, false)
				return
			case <-ended:
				return
			}
		}
	}()
	return func(err error, isCancelled bool) {
		close(ended)
		<-done
		switch {
		case s.receivesRefusalRanges() && !errors.Is(err, errOutgrownResumption) && !errors.As(err, new(*peerCloseError)) && !isCancelled:
			m.setValue(serverIndex, true, true) // An ordinary session would spend its connection on a new round of retries.
		// After errPartialServer, a set flag would resume each session with the next server, whose errOutgrownResumption returns to this one.
		case notify.IsClosed(s.caughtUp), errors.Is(err, errOutgrownResumption), errors.Is(err, errPartialServer):
			m.setValue(serverIndex, false, false)
		case errors.Is(err, errWrongHint):
			m.setValue(serverIndex, s.isResumed, s.isResumed) // The connection has carried a whole feed.
		case errors.Is(err, errRedirected), errors.Is(err, errPostponed):
			m.setValue(serverIndex, s.isResumed, s.isResumed) // The connection has not broken.
		case errors.Is(err, errServerSilent):
			m.setValue(serverIndex, true, s.isResumed) // Nothing suggests that the link to another server will break.
		case !errors.As(err, new(*peerCloseError)): // A server that gives a reason was not cut off.
			m.setValue(serverIndex, true, true)
		}
	}
}

// updateSteadiness closes s.steady once a continuous client has exchanged the changes that preceded its session, and
// then a further Tuning.FrameBytes. Under constant load it may never settle, and the small units of a resumed
// session would keep it behind for as long as the connection lasts. It requires s.mutex.
func (s *session) updateSteadiness(p *Progress) {
	if !s.isClient || !s.local.Continuous || notify.IsClosed(s.steady) {
		return
	}
	switch byteCount := p.BytesReceived + p.BytesSent; {
	case s.steadyByteCount == 0:
		if p.Pull.hasDeliveredSince(s.startTime) && (p.Push.hasDeliveredSince(s.startTime) || p.isPeer && !s.subscribed.Load()) {
			s.steadyByteCount = byteCount + int64(s.engine.tuning.FrameBytes)
		}
	case byteCount >= s.steadyByteCount:
		close(s.steady)
		p.hasOutgrownResumption = s.isResumed
	}
}
