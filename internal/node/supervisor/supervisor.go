// Package supervisor owns the background work of a node, and the switch between online and offline.
package supervisor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

// ErrOffline ends the work of RunOnline.
var ErrOffline = errors.New("node is offline")

// A Supervisor is safe for concurrent use.
type Supervisor struct {
	// lifetime ends at Stop, which then waits for tasks.
	lifetime context.Context
	shutDown context.CancelCauseFunc
	tasks    sync.WaitGroup

	mutex sync.Mutex
	// online ends when the node goes offline; onlineAgain is closed when it comes back.
	online      context.Context
	goOffline   context.CancelCauseFunc
	onlineAgain chan struct{}
	// running holds a channel for each call of runOnline, which closes it on return.
	running map[chan struct{}]struct{}
}

// New returns a supervisor that is online.
func New() *Supervisor {
	s := &Supervisor{running: make(map[chan struct{}]struct{})}
	s.lifetime, s.shutDown = context.WithCancelCause(context.Background())
	s.online, s.goOffline = context.WithCancelCause(s.lifetime)
	return s
}

// Lifetime ends at Stop, with the cause store.ErrClosed.
func (s *Supervisor) Lifetime() context.Context { return s.lifetime }

// Stop ends Lifetime and waits for all tasks.
func (s *Supervisor) Stop() {
	s.mutex.Lock()
	s.shutDown(store.ErrClosed)
	s.mutex.Unlock()
	s.tasks.Wait()
}

// Go runs work as a task. The caller either holds a task or excludes Stop.
func (s *Supervisor) Go(work func()) { s.tasks.Go(work) }

// EndTask follows a successful BeginTask.
func (s *Supervisor) EndTask() { s.tasks.Done() }

// SetOnline(false) prevents new outgoing sessions, and returns once the running ones have ended.
// The work of RunOnline must therefore not call it. SetOnline(true) allows them again.
func (s *Supervisor) SetOnline(online bool) {
	s.mutex.Lock()
	switch isOnline := s.onlineAgain == nil; {
	case online && !isOnline:
		s.online, s.goOffline = context.WithCancelCause(s.lifetime)
		close(s.onlineAgain)
		s.onlineAgain = nil
	case !online && isOnline:
		s.goOffline(ErrOffline)
		s.onlineAgain = make(chan struct{})
	}
	running := slices.Collect(maps.Keys(s.running))
	s.mutex.Unlock()
	if !online {
		for _, done := range running {
			<-done
		}
	}
}

// IsOnline tells whether outgoing sessions are allowed.
func (s *Supervisor) IsOnline() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.onlineAgain == nil
}

// BeginTask registers work that Stop must wait for, until EndTask.
func (s *Supervisor) BeginTask() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil {
		return store.ErrClosed
	}
	s.tasks.Add(1)
	return nil
}

// RunOnline runs work until it returns, the node goes offline, or the node closes.
func (s *Supervisor) RunOnline(ctx context.Context, work func(context.Context) error) error {
	return s.runOnline(ctx, work, func() {})
}

// runOnline calls onOffline before it returns ErrOffline, and before SetOnline(false) returns.
func (s *Supervisor) runOnline(ctx context.Context, work func(context.Context) error, onOffline func()) error {
	if err := s.BeginTask(); err != nil {
		return err
	}
	defer s.EndTask()
	done := make(chan struct{})
	s.mutex.Lock()
	online := s.online
	s.running[done] = struct{}{}
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.running, done)
		close(done)
	}()
	ctx, cancel := notify.BindContext(ctx, online)
	defer cancel(nil)
	err := context.Cause(ctx)
	if err == nil {
		err = work(ctx)
	}
	if errors.Is(err, ErrOffline) {
		onOffline()
	}
	return err
}

// RunWheneverOnline restarts work each time that the node comes back online.
func (s *Supervisor) RunWheneverOnline(ctx context.Context, work func(context.Context) error, onOffline func()) error {
	for {
		if err := s.runOnline(ctx, work, onOffline); !errors.Is(err, ErrOffline) {
			return err
		}
		s.mutex.Lock()
		onlineAgain := s.onlineAgain
		s.mutex.Unlock()
		if onlineAgain != nil {
			select {
			case <-onlineAgain:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
}
