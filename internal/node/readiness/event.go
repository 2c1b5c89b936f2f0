package readiness

// An Event is an input of Machine.Step. A Source field is an index into Config.ServerCounts.
type Event interface{ apply(*Machine) }

// Started is the first event of every machine.
type Started struct{}

// Answered reports a server's Hello, before anything from it is merged.
type Answered struct {
	Source int
	Evidence
}

// Evidence is what another node's Hello tells about this database. As an event by itself, it comes
// from a session whose failure the machine does not hear of: an incoming or an additional one.
type Evidence struct {
	// IsRolledBack tells that the other node has seen a later state of this database.
	IsRolledBack bool
	// HasSeenOtherDisk tells that a server knows this tablet with another disk.
	HasSeenOtherDisk bool
	// LacksLinkKey tells that the credentials lack the key that has signed the token of their own link.
	LacksLinkKey                      bool
	DocumentCount, LocalDocumentCount uint64
}

// Delivered reports that a session has pulled everything that a server held at its Hello.
type Delivered struct {
	Source int
	Server string
	IsHub  bool
	// Coverage is nil if the server is complete.
	Coverage *Coverage
	// IsContinuous tells that the session stays open and receives later changes.
	IsContinuous bool
	// IsShared tells that the pull may have run in a session that the server opened earlier, when
	// it may have been incomplete.
	IsShared bool
	// Unapplied, if not empty, describes the documents that were deferred, and changes with their number.
	Unapplied string
}

// Cause classifies the failure of a session.
type Cause string

// The causes. Any other failure, such as a refused or a silent connection, has the empty Cause.
const (
	// CauseReset is a connection that broke before the server accepted the session. A proxy does
	// the same when its server is down.
	CauseReset Cause = "reset"
	// CauseInterrupted is a session that the server accepted, but that broke before its Hello.
	CauseInterrupted Cause = "interrupted"
	// CauseUnready is a server that authenticated the session, but whose database is not ready.
	CauseUnready Cause = "unready"
	// CauseUnavailable is a server that cannot authenticate yet.
	CauseUnavailable Cause = "unavailable"
	// CauseDenied is a server that rejects this node's credential.
	CauseDenied Cause = "denied"
	// CauseRevoked is CauseDenied by a server that is not known to be revoked, and says that this node's credential is.
	CauseRevoked Cause = "revoked"
	// CauseSelf is a peer that is this node.
	CauseSelf Cause = "self"
	// CauseUnapplied is a failure of this node to store what the server offered.
	CauseUnapplied Cause = "unapplied"
)

// Failed reports the end of one session by an error.
type Failed struct {
	Source int
	Cause  Cause
	Reason string
}

// RoundEnded reports that every server of a source was tried, and that none holds a session open.
type RoundEnded struct {
	Source int
	// IsPartial tells that a server delivered those of the channels that it holds.
	IsPartial bool
	// IsExhausted tells that no server can supply the others: each has answered without them, or they are not granted.
	IsExhausted bool
}

// SourceRevoked reports that the server of a source is revoked, so that its CauseRevoked no longer counts.
type SourceRevoked struct{ Source int }

// Disconnected reports that the node has stopped trying a source.
type Disconnected struct{ Source int }

// PullEnded follows each Pull, whatever its outcome.
type PullEnded struct {
	Source int
	// IsInterrupted tells that a server has accepted its session, which has failed before the delivery.
	IsInterrupted bool
}

// DiskRolledBack reports that another database on the same disk is old.
type DiskRolledBack struct{}

// TimerExpired follows each StartTimer.
type TimerExpired struct{ Timer Timer }

// DepotReported reports that a depot has returned the revocations that it holds, and that another has not.
type DepotReported struct{}

// DepotsReported reports that every depot has returned the revocations that it holds.
type DepotsReported struct{}

// Overridden is the operator's order to serve.
type Overridden struct{}
