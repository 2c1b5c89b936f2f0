package node

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A witness is a server that has had a continuous session with a hub's database, and so can tell whether the hub's disk is old.
// readiness.Machine decides which witnesses a hub awaits after a start.

const (
	// witnessPrefix is followed by a server's name. The value is its witnessRecord.
	witnessPrefix = "witness/"
	// oldDiskKey is stored while readiness.Config.IsDiskOld.
	oldDiskKey = "link/old-disk"
)

type witnessRecord struct {
	// ReplicaID changes when the server loses its disk.
	ReplicaID uint64 `json:"replica_id"`
	IsHub     bool   `json:"is_hub,omitzero"`
}

// recordWitness must precede the first change that a hub exchanges with the server. It reports whether the record was stored already.
func (n *Node) recordWitness(database *store.Database, name string, hello *protocol.Hello) (isUnchanged bool) {
	if n.options.Role != RoleHub || store.IsSystemDatabase(database.Name()) {
		return false
	}
	entry := store.EncodeMetadata(witnessPrefix+name, witnessRecord{hello.ReplicaID, isFullReplica(Role(hello.Role), hello.HeldChannels)})
	if stored, _ := database.GetMetadata(entry.Key); bytes.Equal(stored, entry.Value) { // An unreadable record is replaced.
		return true
	} else if !hello.Continuous { // Such a server does not reconnect by itself.
		return false
	}
	// A hub on a full disk must sync.
	if err := database.PutMetadata(entry); err != nil {
		n.logger.Warn("cannot record a server, so the next start may not wait for it", "database", database.Name(), "server", name, "error", err)
	}
	notify.Send(n.witnessChanges)
	return false
}

func storeOldDisk(database *store.Database, isOld bool) error {
	if isOld {
		return database.PutMetadata(store.EncodeMetadata(oldDiskKey, true))
	}
	return database.PutMetadata(store.MetadataEntry{Key: oldDiskKey})
}

func scanWitnesses(database *store.Database, visit func(name string, record witnessRecord)) error {
	return database.ScanMetadata(witnessPrefix, func(key string, value []byte) error {
		var record witnessRecord
		_ = json.Unmarshal(value, &record) // An unreadable record is that of a depot with another disk.
		visit(strings.TrimPrefix(key, witnessPrefix), record)
		return nil
	})
}

// forgetWitnesses deletes the records that isGone selects. A server's next session stores its record again.
func forgetWitnesses(database *store.Database, isGone func(name string, record witnessRecord) bool) error {
	var entries []store.MetadataEntry
	err := scanWitnesses(database, func(name string, record witnessRecord) {
		if isGone(name, record) {
			entries = append(entries, store.MetadataEntry{Key: witnessPrefix + name})
		}
	})
	if err != nil || len(entries) == 0 {
		return err
	}
	return database.PutMetadata(entries...)
}

// forgetAbsentWitnesses keeps a server that is gone for good from blocking every later start.
func (n *Node) forgetAbsentWitnesses(database *store.Database) error {
	listed, err := n.devices.List(database)
	if err != nil {
		return err
	}
	defer notify.Send(n.witnessChanges)
	isConnected := make(map[string]bool)
	for _, device := range listed {
		isConnected[device.Name] = device.Connected
	}
	return forgetWitnesses(database, func(name string, _ witnessRecord) bool { return !isConnected[name] })
}

// addWitnesses completes the config of a new gate. Only a start of the node can follow the replacement of its disk, so
// a later gate waits only if its predecessor still does.
func (n *Node) addWitnesses(database *store.Database, config *readiness.Config) {
	if config.HoldsCredentials { // Its gate starts last.
		config.SkipsSilentPeers = n.hasGate(func(g *gate) bool { return g.verdict.Load().AwaitsWitness })
		return
	}
	_, isReplica := n.findOwnShard(database.Name()) // Its first link may follow the start.
	isUnwitnessed := isReplica || !notify.IsClosed(n.linksStarted)
	config.HasLostData = database.HasLostData()
	if previous := n.gates.getGates()[database.Name()]; previous != nil {
		isUnwitnessed = previous.verdict.Load().AwaitsWitness
	}
	if !isUnwitnessed || n.options.Role != RoleHub || n.options.ManualOnly || config.IsManual || n.store.IsDetached() {
		return
	}
	err := scanWitnesses(database, func(name string, record witnessRecord) {
		if config.NeedsWitness = true; !record.IsHub {
			config.Witnesses = append(config.Witnesses, name)
		}
	})
	oldDiskMarker, markerError := database.GetMetadata(oldDiskKey)
	config.NeedsWitness = config.NeedsWitness || err != nil
	config.SkipsSilentPeers = config.NeedsWitness
	if config.NeedsWitness && len(config.Witnesses) == 0 && len(config.ServerCounts) > 0 {
		credentials, err := n.store.Database(authDatabase)
		config.MayHaveUnlistedDepot = err == nil && auth.MayHaveDepot(credentials)
	}
	config.IsDiskOld = config.NeedsWitness && (oldDiskMarker != nil || markerError != nil)
}

func (n *Node) hasGate(matches func(*gate) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(n.gates.getGates())), matches)
}

// selectMaxBackoff returns the limit of the delay that follows failure. It is short where a hub is waiting for that session.
func (l *link) selectMaxBackoff(failure error) time.Duration {
	switch role := l.node.options.Role; {
	case role == RoleTablet:
		return maxTabletBackoff
	case role == RoleHub && l.node.hasGate(func(g *gate) bool { return g.verdict.Load().AdmitsWitnesses }),
		role == RoleDepot && l.settings.Database == authDatabase && remote.GetStatusCode(failure) == http.StatusServiceUnavailable:
		return restartDelay
	}
	return maxServerBackoff
}

// reportPeer precedes the events of a session with hello. An offline hub could not fetch the revocations.
func (n *Node) reportPeer(hello *protocol.Hello) {
	if hello.Role != string(RoleHub) || !n.IsOnline() || !n.hasGate(func(g *gate) bool { return g.verdict.Load().AwaitsWitness }) {
		return
	}
	select {
	case <-n.linksStarted: // The gate of the credentials starts last.
	case <-n.supervisor.Lifetime().Done():
	}
	if g := n.gates.getGates()[authDatabase]; g != nil {
		g.reportEvent(readiness.PeerSeen{EpochID: hello.GetCurrentEpochID()})
	}
}

// isIntactDepot is false from the start on an empty or old disk until the next catch-up, and after a failed read.
func (l *link) isIntactDepot() bool {
	if l.node.options.Role != RoleDepot || l.database.NeedsRecovery() {
		return false
	}
	emptyMarker, err := l.database.GetMetadata(emptyKey)
	return emptyMarker == nil && err == nil
}

// isFromServerLink tells whether the client of s, with its hello, is a depot or a hub that uploads over its link.
func (s *incomingSession) isFromServerLink(hello *protocol.Hello) bool {
	return hello.ReplicaID != 0 && hello.Sends && hello.Role != string(RoleTablet) && s.handle.Access().Tier != store.TierDevice
}

// A witnessSession reports an incoming session to a gate that awaits a witness. Its methods accept a nil receiver.
type witnessSession struct {
	gate     *gate
	upload   readiness.WitnessUploaded
	isIntact bool

	hasAnswered, hasUploaded, hasEnded atomic.Bool
}

// startWitnessSession follows the admission of s. It returns nil unless the hub awaits such a client.
func (s *incomingSession) startWitnessSession() *witnessSession {
	if !s.isFromServerLink(s.peer) || s.isFromLeavingReplica(s.peerName) { // That one has not seen the latest state.
		return nil
	}
	n, database := s.node, s.handle.Database()
	isIntact, g := n.recordWitness(database, s.peerName, s.peer), n.gates.getGates()[database.Name()]
	if g == nil || !g.verdict.Load().AwaitsWitness {
		return nil
	}
	n.reportPeer(s.peer)
	upload := readiness.WitnessUploaded{Name: s.peerName, HasCaughtUp: s.peer.HasCaughtUp, IsHub: isFullReplica(Role(s.peer.Role), s.peer.HeldChannels)}
	if !upload.IsHub {
		g.reportEvent(readiness.UploadStarted{})
	}
	return &witnessSession{gate: g, upload: upload, isIntact: isIntact}
}

// endUpload reports only its first call.
func (w *witnessSession) endUpload(isInterrupted bool) {
	if w != nil && !w.upload.IsHub && !w.hasEnded.Swap(true) {
		w.gate.reportEvent(readiness.UploadEnded{IsInterrupted: isInterrupted})
	}
}

// recordAcknowledgement takes a message that the client sends only after reportBeforeUpload.
func (w *witnessSession) recordAcknowledgement() {
	if w != nil && w.isIntact && !w.hasAnswered.Swap(true) {
		w.gate.reportEvent(readiness.WitnessAnswered{Name: w.upload.Name})
	}
}

// recordProgress also awaits the documents that lack content or space.
func (w *witnessSession) recordProgress(pull *replicate.Direction) {
	if w == nil || w.hasUploaded.Load() || !pull.HasInitialChanges() {
		return
	}
	w.recordAcknowledgement()
	if failures, _ := pull.ListFailures(); !slices.ContainsFunc(failures, replicate.Deferral.IsPending) {
		w.hasUploaded.Store(true)
		w.gate.reportEvent(w.upload)
	}
	w.endUpload(false)
}

// reportBeforeUpload tells the hub at serverURL what it has lost. A hub that awaits a witness may serve as soon as this
// depot has uploaded, so it gets the reports and the revocations first, and the session fails without them.
func (l *link) reportBeforeUpload(serverURL string, hello *protocol.Hello) error {
	n := l.node
	if sendReport := l.prepareDropReport(serverURL, hello); sendReport != nil {
		l.sendInBackground(sendReport)
	}
	sendReport := l.prepareRollbackReport(serverURL, hello)
	if err := l.returnLostProof(serverURL, hello); err != nil {
		return err
	}
	if n.options.Role == RoleTablet || hello.Role != string(RoleHub) || hello.Coverage == nil {
		if sendReport != nil {
			l.sendInBackground(sendReport)
		}
		return nil
	}
	return n.supervisor.RunOnline(l.lifetime, func(ctx context.Context) (err error) {
		if sendReport != nil {
			err = sendReport(ctx)
		}
		if n.options.Role == RoleDepot {
			err = errors.Join(err, n.returnRevocations(ctx, serverURL, hello.Name))
		}
		return err
	})
}

// returnRevocations ignores a refusal, which no later attempt would change.
func (n *Node) returnRevocations(ctx context.Context, hubURL, hubName string) error {
	l, authenticator := n.getLink(authDatabase), n.authenticator.Load()
	if l == nil || authenticator == nil || !slices.Contains(l.settings.Upstreams, hubURL) || auth.CheckNotRevoked(l.database, hubName) != nil {
		return nil
	}
	if err := l.exchangeStatements(ctx, hubURL, auth.ScopeAll); !replicate.IsRefusal(err) {
		return err
	}
	return nil
}

// sendInBackground leaves a failure to the next session, which repeats the report.
func (l *link) sendInBackground(sendReport func(context.Context) error) {
	l.node.supervisor.Go(func() { _ = l.node.supervisor.RunOnline(l.lifetime, sendReport) })
}
