package node

import (
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
)

// observeSessions extends the callbacks of client, so that its sessions decide on readiness.
func (l *link) observeSessions(client *replicate.Client, group *serverGroup) {
	var round roundOutcome
	prepare, onFailure := client.Prepare, client.OnFailure
	client.Prepare = func(server replicate.Server) (replicate.ClientOptions, error) {
		options, err := prepare(server)
		onHello, onProgress := options.OnHello, options.OnProgress
		options.OnHello = func(peer *protocol.Hello) error {
			round.sawHello = true
			if err := l.checkForRollback(l.database, peer); err != nil {
				return err
			}
			l.mutex.Lock()
			group.hasUnreadyServer = false
			l.mutex.Unlock()
			// A server that lacks a channel cannot tell whether this database is old or empty.
			if len(replicate.FindMissingChannels(l.settings.Channels, peer)) == 0 {
				l.recordContact(group, contactEstablished)
			}
			return onHello(peer)
		}
		options.OnProgress = func(progress replicate.Progress) {
			onProgress(progress)
			l.observeProgress(group, progress)
		}
		return options, err
	}
	client.OnFailure = func(err error) {
		round.sawUnreadyServer = round.sawUnreadyServer || replicate.IsNotReady(err)
		onFailure(err)
	}
	client.OnRoundEnd = func(partial bool) {
		round.isPartial = partial
		l.recordRound(group, round)
		round = roundOutcome{}
	}
}

func (l *link) observeProgress(group *serverGroup, progress replicate.Progress) {
	l.mutex.Lock()
	pulled := progress.Pull.Settled && len(progress.MissingChannels) == 0 && group.contact != contactCaughtUp
	if l.settings.Database == authDatabase {
		l.publishReadinessLocked()
	}
	l.mutex.Unlock()
	if pulled {
		if err := l.completeBackfill(); err != nil {
			l.node.logger.Warn("cannot store the end of the backfill", "database", l.settings.Database, "error", err)
		}
		l.recordContact(group, contactCaughtUp)
	}
}

func (l *link) observeDisconnection(group *serverGroup) { l.recordContact(group, contactUnreachable) }
