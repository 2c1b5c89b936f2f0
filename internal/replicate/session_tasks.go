package replicate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// errIdle is returned by a step of an eventLoop that may park: only its Waker can bring it more work.
var errIdle = errors.New("event loop is idle")

// An eventLoop is the sender or the receiver. On a server it has no goroutine while it is idle, so that
// a connected client costs only the stack of the reader. See journal/connected-tablets.md.
type eventLoop interface {
	start(ctx context.Context) error
	// runStep waits for work and does some of it.
	runStep(ctx context.Context) error
	// release follows the first error of the others, except errIdle.
	release()
}

// mayPark tells that the session serves a client that stays connected and has caught up.
func (s *session) mayPark() bool {
	return !s.isClient && notify.IsClosed(s.caughtUp) && s.local.Continuous && !s.local.Peer
}

// wakeToPark follows the catch-up, during which the loops have waited in their goroutines.
func (s *session) wakeToPark() {
	if s.mayPark() {
		s.senderWake.Wake()
		s.receiverWake.Wake()
	}
}

// taskGroup runs the tasks of a session. The first error ends ctx.
type taskGroup struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	running sync.WaitGroup
}

func (g *taskGroup) startTask(task func(context.Context) error) {
	g.running.Go(func() { g.reportEnd(task(g.ctx)) })
}

func (g *taskGroup) reportEnd(err error) {
	if errors.Is(err, errWrite) {
		notify.Sleep(g.ctx, closeTimeout) // The receiver ends the session once it has stored what had arrived.
	}
	if err != nil {
		g.cancel(err)
	}
}

// startLoop counts loop as running while it is parked, so waker must be woken when ctx ends.
func (g *taskGroup) startLoop(loop eventLoop, waker *notify.Waker) {
	var resume func()
	runSteps := func(err error) {
		for err == nil {
			if err = loop.runStep(g.ctx); errors.Is(err, errIdle) {
				if waker.Park(resume) {
					return
				}
				err = nil
			}
		}
		loop.release()
		g.reportEnd(err)
		g.running.Done()
	}
	resume = func() { runSteps(nil) }
	g.running.Add(1)
	go func() { runSteps(loop.start(g.ctx)) }()
}

// start runs the session in the background. It calls onEnd when conn is closed and every task has returned.
func (s *session) start(parent context.Context, conn net.Conn, onEnd func(Result, error)) {
	s.connection.conn, s.startTime = conn, time.Now()
	s.contact.start(s.startTime)
	tasks := new(taskGroup)
	tasks.ctx, tasks.cancel = context.WithCancelCause(parent)
	stop := s.database.AfterClose(func() { tasks.cancel(store.ErrClosed) })
	s.registerCatchUp()
	sender, receiver := newSender(s), newReceiver(s)
	tasks.startLoop(sender, s.senderWake)
	tasks.startLoop(receiver, s.receiverWake)
	tasks.startTask(func(ctx context.Context) error {
		if err := s.readHandshake(ctx); err != nil {
			return fmt.Errorf("sync handshake: %w", err)
		}
		s.selectDeliveries()
		s.startFramePrefixes()
		s.registerPeer()
		close(s.established)
		// The reader outlasts the catch-up, so it does not inherit the deep stack of the handshake.
		tasks.startTask(s.readMessages)
		return s.runTailProbes(ctx)
	})
	context.AfterFunc(tasks.ctx, func() {
		stop()
		s.senderWake.Wake()
		s.receiverWake.Wake()
		err := s.explainIncompatibility(conn, context.Cause(tasks.ctx))
		s.connection.close(s.describeEnd(parent, err))
		tasks.running.Wait()
		s.unregisterFromBalancer()
		onEnd(s.buildResult(err))
	})
}

func (s *session) run(ctx context.Context, conn net.Conn) (Result, error) {
	if s.options.OnEnd != nil {
		defer s.options.OnEnd()
	}
	return waitForEnd(func(onEnd func(Result, error)) { s.start(ctx, conn, onEnd) })
}

// waitForEnd returns the arguments with which the session that start begins calls onEnd.
func waitForEnd(start func(onEnd func(Result, error))) (result Result, err error) {
	ended := make(chan struct{})
	start(func(endResult Result, endError error) {
		result, err = endResult, endError
		close(ended)
	})
	<-ended
	return result, err
}

// buildResult returns no error for an err that is a normal end.
func (s *session) buildResult(err error) (Result, error) {
	result := Result{Progress: s.getProgress(), Seconds: time.Since(s.startTime).Seconds(), FeedSeconds: s.feedDuration.Seconds()}
	result.Push.unreportedCount = s.sentDocumentCount.Load() - result.Push.Done
	result.hasAdvanced = s.hasAdvanced.Load()
	if s.peer != nil {
		result.Peer, result.wasStandby = s.peer.Name, s.local.Peer && result.Pull.lacksTotal
	}
	var reason *peerCloseError
	endedByClient := errors.Is(err, io.EOF) || errors.As(err, &reason) && reason.Code == protocol.CloseNormal
	if errors.Is(err, errFinished) || !s.isClient && endedByClient {
		err = nil
	}
	return result, err
}
