package readiness

import (
	"cmp"
	"time"

	"github.com/portmere/coppice/internal/backoff"
)

const (
	// A server can miss a rollback, for example if the lost writes went to another upstream. So a
	// database that is not known to be old still gets this long to catch up before it serves.
	// Credentials have no such limit, because the missing record may be a revocation.
	deliveryTimeout = 10 * time.Second
	// An empty database, and the credentials, retry for this long a server that answers but does not
	// deliver. The limit ends the wait of empty nodes that are each other's upstreams.
	retryTimeout = time.Minute
	// maxResetRetries keeps the delay of a node behind a proxy whose server is down under 2 s.
	maxResetRetries = 3
	// maxInterruptedPasses ends the wait for an upstream that accepts every session and fails it, after another has delivered.
	maxInterruptedPasses = 8
	// depotTimeout is more than twice the longest delay between a depot's attempts to connect.
	depotTimeout = 10 * time.Second

	// newHubRecordCount counts what the second hub publishes at its first start: two signing keys and two pins.
	newHubRecordCount = 4

	minPullDelay = 20 * time.Millisecond
	maxPullDelay = 2 * time.Second
)

// Role is a node's position in the fleet.
type Role string

// The roles.
const (
	RoleHub    Role = "hub"
	RoleDepot  Role = "depot"
	RoleTablet Role = "tablet"
)

// Config describes a database, its link, and what its disk says when the link starts.
type Config struct {
	// Name is the name that the node gives its peers.
	Name string
	Role Role
	// HoldsCredentials marks the system database of keys, users and revocations.
	HoldsCredentials bool
	// ServerCounts has the number of servers of each source: the list of upstreams, and each peer.
	ServerCounts []int
	// IsShardReplica marks a hub's replica of a shard.
	IsShardReplica bool
	// IsManual tells that the link connects only on request.
	IsManual bool
	// HasDepotToken tells that the node is a depot whose link has the token of one, so that its clients have tokens too.
	HasDepotToken bool

	// IsNew tells that the database has never stored a document.
	IsNew bool
	// IsEmpty tells that it was new when its link first started, and has not caught up since.
	IsEmpty bool
	// HasEmptyDisk tells that IsEmpty also holds for the credentials, on a hub with peers. On a gateway it equals IsEmpty,
	// and so it does if another database shows that the disk was restored.
	HasEmptyDisk bool
	// IsEstablished tells that the node had caught up on the credentials before, so that it is not the first hub of a new fleet.
	IsEstablished bool
	// IsCopy tells that its files were copied, and that it has not caught up since.
	IsCopy       bool
	IsRecovering bool
	HasCaughtUp  bool
	// WasServing tells that the link replaces one that refused nothing, and differs only in its servers.
	WasServing bool
	// BlockReason, if not empty, tells why the revocations of a reachable source were not applied.
	BlockReason string

	// NeedsWitness tells that the database is that of a hub which has had a peer or a depot, and has heard from none since its node started.
	NeedsWitness bool
	// Witnesses names those depots.
	Witnesses []string
	// MayHaveUnlistedDepot tells that Witnesses is empty although the fleet has the credential of a depot.
	MayHaveUnlistedDepot bool
	// SkipsSilentPeers tells that a database of the node awaits a witness, which may be a depot.
	SkipsSilentPeers bool
	// HasLostData is IsRecovering, except in a first catch-up and after a repair that has lost no document.
	HasLostData bool
	// IsDiskOld tells that a restore, a repair or a depot has shown such a database to lack changes.
	IsDiskOld bool
}

type phase int

const (
	phaseServing phase = iota
	phaseChecking
	phaseRecovering
	phaseAwaitingDepots
)

// Machine is the readiness of one database during one run of its link. It is not safe for concurrent use.
type Machine struct {
	config  Config
	sources []*source

	phase                        phase
	isEmpty, isCopy, hasCaughtUp bool
	// hasLostData is false in a recovery that is only a first catch-up.
	hasLostData bool
	// isReplacement tells that an empty tablet is known to have had another disk.
	isReplacement  bool
	hasDepotReport bool
	blockReason    string
	isOverridden   bool
	expiredTimers  map[Timer]bool
	witnesses      witnessWait
	otherReplicas  otherReplicaWait

	// actions collects the result of the running Step.
	actions []Action
}

// New returns a machine that expects Started.
func New(config Config) *Machine {
	m := &Machine{
		config: config, isEmpty: config.IsEmpty || config.IsNew, isCopy: config.IsCopy, hasCaughtUp: config.HasCaughtUp,
		hasLostData: config.IsRecovering, blockReason: config.BlockReason, expiredTimers: map[Timer]bool{},
		witnesses: witnessWait{isActive: config.NeedsWitness, isDiskOld: config.IsDiskOld},
	}
	for _, serverCount := range config.ServerCounts {
		m.sources = append(m.sources, &source{serverCount: serverCount, coverages: map[string]Coverage{}})
	}
	switch {
	case config.IsRecovering:
		m.phase = phaseRecovering
	case !config.IsManual && !config.WasServing && (m.isEmpty || config.Role != RoleTablet):
		m.phase = phaseChecking
	}
	return m
}

// Step applies event and returns the work that must be done before the next Verdict is published.
func (m *Machine) Step(event Event) []Action {
	m.actions = nil
	admittedClients := m.chooseAdmission().AdmitsClients()
	event.apply(m)
	m.skipSilentPeers()
	m.advancePhase()
	m.advanceWitnessWait()
	m.requestPulls()
	switch admitsClients := m.chooseAdmission().AdmitsClients(); {
	case admittedClients && !admitsClients:
		m.addAction(EndClientSessions{})
	case admitsClients && !admittedClients && m.config.Role == RoleHub:
		m.addAction(EndReaderSessions{})
	}
	return m.actions
}

func (m *Machine) addAction(action Action) { m.actions = append(m.actions, action) }

func (m *Machine) advancePhase() {
	switch {
	case !m.isCaughtUp():
		if m.phase == phaseChecking && !m.continuesCheck() {
			m.phase = phaseServing
		}
	case m.needsOtherReplicas():
		m.awaitOtherReplicas()
	case m.needsDepots() && (m.phase != phaseServing || m.isEmpty):
		if m.phase != phaseAwaitingDepots {
			m.phase, m.hasDepotReport = phaseAwaitingDepots, false
			m.addAction(AwaitDepots{})
		}
	default:
		m.complete()
	}
}

func (m *Machine) continuesCheck() bool {
	awaitsDelivery := m.config.HoldsCredentials || !m.expiredTimers[TimerDelivery]
	// An empty database has no reason to believe that it is complete while its server is not.
	hasIncompleteServer := m.hasSource(func(s *source) bool {
		return s.contact == contactDelivered && s.isReachable() || s.previousRound.sawUnavailable
	})
	return m.hasContact(contactUnknown) || m.hasContact(contactEstablished) && awaitsDelivery || m.isEmpty && hasIncompleteServer
}

// AwaitsCompletion reports whether the next catch-up ends with StoreCompletion.
func (m *Machine) AwaitsCompletion() bool {
	return m.isEmpty || m.isCopy || m.phase == phaseRecovering || m.phase == phaseAwaitingDepots
}

func (m *Machine) complete() {
	if m.AwaitsCompletion() {
		m.addAction(StoreCompletion{})
	}
	m.phase, m.hasCaughtUp = phaseServing, true
	m.isEmpty, m.isCopy, m.hasLostData, m.isReplacement = false, false, false, false
}

// requestPulls polls the sources that have delivered but are not known to be complete, or have an untried server. An open
// session does not tell when its server becomes so.
func (m *Machine) requestPulls() {
	for index, s := range m.sources {
		if (m.phase != phaseServing || m.isEmpty || m.isCopy || !m.hasCaughtUp || m.witnesses.isActive) && s.contact == contactDelivered &&
			(!s.isComplete || m.hasUntriedServer(s)) && !s.isPulling && !m.config.IsManual {
			// The first pull has no delay.
			delays := backoff.Backoff{Min: minPullDelay, Max: minPullDelay + maxPullDelay}
			if m.witnesses.isActive && m.witnesses.isWindowOpen {
				delays.Max = minPullDelay + maxWindowPullDelay
			}
			m.addAction(Pull{index, delays.ComputeDelay(s.pullCount) - minPullDelay})
			s.isPulling = true
			s.pullCount++
		}
	}
}

// beginRecovery forgets earlier deliveries, which did not bring what is missing.
func (m *Machine) beginRecovery(action Action) {
	m.addAction(action)
	if m.phase != phaseRecovering {
		m.phase = phaseRecovering
		for _, s := range m.sources {
			s.isComplete, s.hasTriedEveryServer, s.pullCount, s.passCount = false, false, 0, 0
			clear(s.coverages)
		}
	}
}

// setBlock keeps the first reason on disk, so that repeated failures cause no writes.
func (m *Machine) setBlock(reason string) {
	if !m.config.HoldsCredentials || m.isOverridden {
		return
	}
	if (reason == "") != (m.blockReason == "") {
		m.addAction(StoreBlock{reason})
	}
	m.blockReason = reason
}

func (Started) apply(m *Machine) {
	if m.config.HasLostData && len(m.sources) > 0 {
		m.markDiskOld()
	}
	// A hub that lost its disk looks like a new one, so only a peer can tell that a document is absent.
	if m.config.HasEmptyDisk && (m.phase == phaseChecking || m.config.IsManual && !m.config.WasServing) {
		m.beginRecovery(StoreRecovery{})
	}
	if m.phase == phaseChecking && len(m.sources) > 0 {
		m.addAction(StartTimer{TimerDelivery, deliveryTimeout})
		m.addAction(StartTimer{TimerRetry, retryTimeout})
		if m.config.SkipsSilentPeers {
			m.addAction(StartTimer{TimerSilence, silenceTimeout})
		}
	}
}

// needsFirstCatchUp tells whether e shows documents that a database which never caught up may lack.
func (m *Machine) needsFirstCatchUp(e Evidence) bool {
	// A hub that ran before it had a link is not empty: it holds credentials of its own.
	if !m.isEmpty && (m.hasCaughtUp || !m.config.HoldsCredentials) {
		return false
	}
	// The first hub of a new fleet keeps serving when the second returns its own documents to it.
	switch isServingHub := m.config.Role == RoleHub && m.phase == phaseServing && !m.config.IsEstablished; {
	// Another hub has issued the token, so this is not the first, however many records it has written since its start.
	case m.isEmpty && e.LacksLinkKey:
	case isServingHub && m.config.HoldsCredentials:
		return e.DocumentCount > e.LocalDocumentCount+newHubRecordCount
	case isServingHub || !m.isEmpty:
		return e.DocumentCount > e.LocalDocumentCount
	}
	return e.DocumentCount > 0
}

func (e Evidence) apply(m *Machine) {
	switch {
	case e.IsRolledBack:
		m.hasLostData = true
		m.beginRecovery(RecordRollback{})
		RollbackReported{}.apply(m)
	case e.HasSeenOtherDisk && m.isEmpty && !m.hasCaughtUp && m.config.Role == RoleTablet:
		m.isReplacement = true
		m.beginRecovery(StoreRecovery{})
	case m.phase != phaseAwaitingDepots && m.needsFirstCatchUp(e):
		if m.config.HasEmptyDisk && m.phase == phaseRecovering {
			m.markDiskOld()
		}
		m.beginRecovery(StoreRecovery{})
	}
}

func (e Answered) apply(m *Machine) {
	e.Evidence.apply(m)
	s := m.sources[e.Source]
	s.contact, s.hasAnswered, s.isFollowing, s.failureReason = contactEstablished, true, false, ""
	s.round.sawSession, s.previousRound, s.revocationReason = true, round{}, ""
	if e.DocumentCount > 0 {
		m.recordWitnessAnswer()
	}
}

func (e Delivered) apply(m *Machine) {
	s := m.sources[e.Source]
	s.hasAnswered = true
	s.contact, s.round, s.isFollowing = contactDelivered, round{sawSession: true, sawInterruption: s.round.sawInterruption}, s.isFollowing || e.IsContinuous
	m.isOverridden = m.isOverridden && cmp.Or(e.Unapplied, m.findRevocation()) != "" && e.Unapplied == s.unapplied
	s.unapplied = e.Unapplied
	switch {
	case e.IsShared && (m.phase == phaseRecovering || m.witnesses.isActive && (s.isIncomplete() || m.witnesses.hasHubUpload)):
	// A new tablet must work although its server lacks a document, which is probably another crew's.
	case e.Coverage == nil || m.config.Role == RoleTablet && m.isEmpty && !m.isCopy:
		s.isComplete, s.isHub = true, e.IsHub
	default:
		s.coverages[e.Server] = *e.Coverage
	}
	m.setBlock(cmp.Or(e.Unapplied, m.findRevocation()))
}

// findRevocation returns why no delivery ends the block: a server that still accepts the credential lacks its revocation, and maybe others.
func (m *Machine) findRevocation() (reason string) {
	for _, s := range m.sources {
		reason = cmp.Or(reason, s.revocationReason)
	}
	return reason
}

func (e SourceRevoked) apply(m *Machine) {
	s := m.sources[e.Source]
	if s.revocationReason == "" {
		return
	}
	s.revocationReason = ""
	if m.findRevocation() == "" && m.isFollowing() && !m.hasSource(func(s *source) bool { return s.isFollowing && s.unapplied != "" }) {
		m.setBlock("")
	}
}

func (e Failed) apply(m *Machine) {
	s := m.sources[e.Source]
	s.isFollowing, s.failureReason = false, e.Reason
	s.round.sawInterruption = s.round.sawInterruption || s.contact == contactEstablished || e.Cause == CauseInterrupted
	switch e.Cause {
	case CauseReset:
		s.round.sawReset = true
	case CauseInterrupted:
		s.round.sawSession = true
	case CauseUnready:
		s.round.sawUnready = true
	case CauseUnavailable:
		s.round.sawUnready, s.round.sawUnavailable = true, true
	case CauseDenied:
		s.round.denialReason = e.Reason
		SourceRevoked{e.Source}.apply(m)
	case CauseRevoked:
		s.round.denialReason, s.revocationReason = e.Reason, e.Reason
	case CauseSelf:
		s.isSelf = true
	case CauseUnapplied:
		m.setBlock(e.Reason)
	}
}

func (e RoundEnded) apply(m *Machine) {
	s := m.sources[e.Source]
	ended := s.round
	if ended.sawUnavailable { // A server that cannot authenticate anyone has not withdrawn its denial.
		ended.denialReason = cmp.Or(ended.denialReason, s.previousRound.denialReason)
	}
	s.round, s.previousRound = round{}, ended
	if e.IsPartial {
		s.recordPass(ended.sawInterruption)
	}
	// A denial that was ignored while this source delivered counts now, because its own retry can be minutes away.
	for _, other := range m.sources {
		if m.config.HoldsCredentials && ended.denialReason == "" && m.phase == phaseServing {
			ended.denialReason = other.previousRound.denialReason
		}
	}
	if ended.denialReason != "" && !e.IsPartial && (!m.isFollowing() || s.revocationReason != "") {
		// A node may lack the grant on the credentials. If it never received one, none can be revoked.
		if !m.isEmpty || m.phase == phaseRecovering || m.phase == phaseAwaitingDepots {
			m.setBlock(ended.denialReason)
		} else if !m.config.HoldsCredentials && !m.hasCaughtUp {
			m.beginRecovery(StoreRecovery{})
		}
	}
	// Two empty hubs rarely start at the same instant, so the first has already found nobody.
	if ended.sawUnavailable && m.isEmpty && m.config.HoldsCredentials && m.phase == phaseServing {
		m.phase = phaseChecking
	}
	if ended.sawReset {
		s.resetRoundCount++
	}
	wasInterrupted, timer := ended.sawSession || ended.sawReset && s.resetRoundCount <= maxResetRetries, TimerDelivery
	if m.isEmpty || m.config.HoldsCredentials && wasInterrupted {
		timer = TimerRetry
	}
	switch {
	case (wasInterrupted || ended.sawUnready) && m.phase == phaseChecking && !m.expiredTimers[timer]:
	// No server has offered the other channels. That ends no recovery, but a new database has lost nothing of them.
	case e.IsPartial && !s.hasAnswered && !ended.sawSession && !m.isCopy && (m.phase != phaseRecovering || e.IsExhausted && m.isEmpty):
		s.contact, s.isComplete = contactDelivered, true
	default:
		if e.IsPartial && e.IsExhausted && !s.hasAnswered {
			s.failureReason = "no server holds every channel of the link"
		}
		s.markUnreachable()
	}
}

func (e Disconnected) apply(m *Machine) {
	s := m.sources[e.Source]
	s.round, s.previousRound = round{}, round{}
	s.markUnreachable()
}

func (e PullEnded) apply(m *Machine) {
	m.sources[e.Source].isPulling = false
	m.sources[e.Source].recordPass(e.IsInterrupted)
}

// No server detects the rollback of a depot's credentials, which are never pushed. A link that has
// never caught up may lack the grant to do so; Evidence covers it.
func (DiskRolledBack) apply(m *Machine) {
	if m.hasCaughtUp && len(m.sources) > 0 && !m.hasContact(contactDelivered) {
		m.hasLostData = true
		m.beginRecovery(StoreRecovery{})
	}
}

func (e TimerExpired) apply(m *Machine) {
	m.expiredTimers[e.Timer] = true
	switch e.Timer {
	case TimerDepots:
		DepotsReported{}.apply(m)
	case TimerReconnects:
		m.witnesses.isWindowOpen = false
	}
}

// No timer runs before the first report, because the hub itself may be cut off.
func (DepotReported) apply(m *Machine) {
	if m.phase == phaseAwaitingDepots && !m.hasDepotReport {
		m.hasDepotReport = true
		m.addAction(StartTimer{TimerDepots, depotTimeout})
	}
}

func (DepotsReported) apply(m *Machine) {
	if m.phase == phaseAwaitingDepots {
		m.complete()
	}
}

// The override of a block lasts until a source delivers, with other unapplied records or none, or the link restarts.
func (Overridden) apply(m *Machine) {
	m.complete()
	m.endWitnessWait()
	if m.blockReason != "" {
		m.setBlock("")
		m.isOverridden = true
	}
}
