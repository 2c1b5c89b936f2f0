package node

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// peerSession is a session that a peer hub opened. link.mutex guards progress.
type peerSession struct {
	uploadRecorder
	progress replicate.Progress
	device   *devices.Session
}

// oneShotVerdict lets a one-shot sync that has caught up stand for the continuous session beside it, which may still be
// comparing the same changes. It holds until that session ends, is complete up to the sync, or finds a backlog. Later edits count as pending.
type oneShotVerdict struct {
	// caughtUpTime is zero unless the verdict holds.
	caughtUpTime time.Time
	// pulledCount is the latest Pull.Changed of the continuous session.
	pulledCount int64
}

func (v *oneShotVerdict) isCaughtUp() bool { return !v.caughtUpTime.IsZero() }

func (v *oneShotVerdict) clear() { v.caughtUpTime = time.Time{} }

func (v *oneShotVerdict) followProgress(continuous replicate.Progress) {
	// Until a merge changes a document, the rest of the pull may be what the sync has delivered.
	hasBacklog := continuous.Pull.Changed > v.pulledCount && continuous.Pull.Total > continuous.Pull.Done
	if hasBacklog || continuous.Pull.DeferredCount+len(continuous.MissingChannels) > 0 || continuous.CaughtUp && continuous.GetCompleteTime().After(v.caughtUpTime) {
		v.clear()
	}
	if continuous.BytesReceived > 0 { // A new session has no counts until its first report.
		v.pulledCount = continuous.Pull.Changed
	}
}

func (l *link) addPeerSession(s *incomingSession) *peerSession {
	session := &peerSession{device: s.device}
	session.uploadRecorder = uploadRecorder{link: l, tracker: new(replicaTracker), announcesOnDemand: s.announcesOnDemand, interrupt: s.cancel}
	session.recordHello("", s.peer, func() { l.peerSessions[session.epoch] = append(l.peerSessions[session.epoch], session) })
	return session
}

func (l *link) removePeerSession(session *peerSession) {
	l.updateProgress(func() {
		remaining := slices.DeleteFunc(l.peerSessions[session.epoch], func(other *peerSession) bool { return other == session })
		l.peerSessions[session.epoch] = remaining
		if len(remaining) == 0 {
			delete(l.peerSessions, session.epoch)
		}
	})
}

// recordSession sets the callbacks through which a session of group with server updates the status.
func (l *link) recordSession(options *replicate.ClientOptions, group *serverGroup, server string, onProgress func(replicate.Progress)) {
	recorder := &uploadRecorder{link: l, continuous: group.continuous, tracker: &group.tracker}
	recorder.announcesOnDemand = options.OnDemand || l.database.HasOnDemandNodes()
	options.OnSubscribe, options.OnAcknowledgement = recorder.recordSubscribe, recorder.recordAcknowledgement
	options.OnUploaded, options.OnUploadDropped = recorder.recordUploadedSequence, l.recordDrop
	options.IsFromServer = func(entry store.Entry) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.stored.Ledger.IsFromServer(entry)
	}
	options.OnNotice = func(m *protocol.Notice) {
		l.mutex.Lock()
		isDuplicate := recorder.isDuplicateLocked()
		l.mutex.Unlock()
		// No later notice would withdraw one from a peer hub, or one that the continuous session has overtaken.
		if !group.isPeer && !isDuplicate {
			recorder.recordNotice(m)
		}
	}
	hasIntactHistory := false
	options.OnIntactHistory = func() { hasIntactHistory = true }
	options.OnHello = func(peer *protocol.Hello) error {
		recorder.recordHello(server, peer, func() {
			if hasIntactHistory {
				l.stored.Ledger, hasIntactHistory = l.stored.Ledger.ConfirmHistory(recorder.epoch), false
			}
			group.connected, group.server, group.epoch, group.lastError, group.progress = true, server, recorder.epoch, nil, replicate.Progress{}
			group.recorder, recorder.interrupt = recorder, group.interrupt
		})
		l.storeStatusLazily()
		notify.Send(l.connections)
		notify.Send(l.attachments.wake)
		if options.Continuous && !recorder.isRetentionAnnounced() {
			return errReconnect
		}
		if l.node.options.Role == RoleHub {
			defer notify.Send(l.attachments.peerAnswers)
			return followOnDemandNodes(l.database, l, peer)
		}
		return nil
	}
	options.OnProgress = func(progress replicate.Progress) {
		l.recordProgress(group, progress)
		if onProgress != nil {
			onProgress(progress)
		}
	}
}

// getProgressLocked includes the session that a peer hub opened.
func (l *link) getProgressLocked(group *serverGroup) replicate.Progress {
	if reverse := l.findReverseSessionLocked(group); reverse != nil {
		return group.progress.CombineWithReverse(reverse.progress)
	}
	return group.progress
}

func (l *link) findReverseSessionLocked(group *serverGroup) *peerSession {
	sessions := l.peerSessions[group.epoch]
	if !group.isPeer || !group.connected || group.continuous != nil || l.isManual() || len(sessions) == 0 {
		return nil
	}
	return sessions[len(sessions)-1]
}

// updateProgress applies change between two updates of the complete times, because heartbeats
// advance those of an idle session without a report.
func (l *link) updateProgress(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceCompletionLocked()
	change()
	l.advanceCompletionLocked()
	l.followReplicasLocked()
	l.storeCaughtUpLocked()
	l.markDirtyLocked()
	for _, sessions := range l.peerSessions {
		reverse := sessions[len(sessions)-1]
		progress := reverse.progress
		for _, group := range l.groups {
			if l.findReverseSessionLocked(group) == reverse {
				progress = l.getProgressLocked(group)
			}
		}
		reverse.device.RecordProgress(progress)
	}
}

func (l *link) advanceCompletionLocked() {
	for _, group := range l.groups {
		if group.connected {
			progress := l.getProgressLocked(group)
			l.recordCompletionLocked(group, progress)
			group.oneShot.followProgress(progress)
		}
	}
}

func (l *link) recordCompletionLocked(group *serverGroup, progress replicate.Progress) {
	if progress.Pull.Settled {
		l.stored.Deferred, l.stored.DeferredCount = progress.Pull.Deferred, progress.Pull.DeferredCount
	}
	completeTime := progress.GetCompleteTime()
	for _, recorded := range []*time.Time{&group.completeTime, &l.stored.LastComplete} {
		// A clock that was set back must not freeze the times.
		if completeTime.After(*recorded) || !completeTime.IsZero() && recorded.After(time.Now()) {
			*recorded = completeTime
		}
	}
}

func (l *link) recordProgress(group *serverGroup, progress replicate.Progress) {
	l.updateProgress(func() {
		group.progress = progress
		if continuous := group.continuous; continuous != nil {
			l.recordCompletionLocked(continuous, progress)
			if continuous.oneShot.clear(); progress.CaughtUp {
				continuous.oneShot.caughtUpTime = time.Now()
			}
			if progress.CaughtUp && !continuous.connected {
				continuous.server, continuous.progress = group.server, progress
			}
		}
	})
}

func (l *link) recordDisconnection(group *serverGroup) {
	l.updateProgress(func() {
		group.connected = false
		group.oneShot.clear()
	})
	l.observeDisconnection(group)
}

// recordSuccess follows a successful sync of a manual link. In a recovery its last attempt may have been a server that failed.
func (l *link) recordSuccess(group *serverGroup, progress replicate.Progress) {
	l.updateProgress(func() {
		if group.lastError != nil {
			group.lastError, group.progress = nil, progress
		}
	})
}

func (l *link) recordFailure(group *serverGroup, err error) {
	l.node.counters.failedSessions.Add(1)
	l.mutex.Lock()
	wasConnected := group.connected
	l.mutex.Unlock()
	if wasConnected {
		l.updateProgress(func() { group.connected = false })
		notify.Send(l.disconnections)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// An incompatibility needs an operator, so an earlier outage must not hide it.
	isNewIncompatibility := replicate.IsIncompatible(err) && !group.hasLoggedIncompatibility
	if wasConnected || group.lastError == nil || isNewIncompatibility {
		l.node.logger.Warn("sync failed; retrying", "database", l.settings.Database, "error", err)
		group.hasLoggedIncompatibility = replicate.IsIncompatible(err)
	}
	group.lastError, group.progress.CaughtUp = err, false
	group.oneShot.clear()
	l.storeCaughtUpLocked()
}
