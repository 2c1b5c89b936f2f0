package node

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// In a fleet with one hub, a backup takes the part of the second hub: until one holds a change, nothing is deleted because of it.

// maxBackupCandidateCount bounds a backupTracker. Its candidates are denser the newer they are.
const maxBackupCandidateCount = 256

// A backupTracker translates the BackupSequence of a server into a sequence of this database. The server may confirm
// a backup hours after the acknowledgements that it covers.
type backupTracker struct{ candidates []replicaCandidate }

func (t *backupTracker) addCandidate(candidate replicaCandidate) {
	if count := len(t.candidates); count > 0 && t.candidates[count-1].storedSequence == candidate.storedSequence {
		t.candidates = t.candidates[:count-1]
	} else if count == maxBackupCandidateCount {
		for index := range count / 2 {
			t.candidates[index] = t.candidates[2*index]
		}
		t.candidates = t.candidates[:count/2]
	}
	t.candidates = append(t.candidates, candidate)
}

// translate returns the highest sequence that a backup holds for every document that current does not exclude.
func (t *backupTracker) translate(serverSequence uint64, current *protocol.Replicas) uint64 {
	isIncluded := func(id string) bool { return !current.Excludes(id) }
	for index, candidate := range slices.Backward(t.candidates) {
		if serverSequence > 0 && candidate.storedSequence <= serverSequence && !slices.ContainsFunc(candidate.replicas.Excluded, isIncluded) {
			t.candidates = t.candidates[index:]
			return candidate.replicas.Sequence
		}
	}
	return 0
}

// getPeerCoverageTime returns the time before which another hub has received every change of a database, or zero.
func (n *Node) getPeerCoverageTime(name string) time.Time {
	l := n.getLink(name)
	if l == nil {
		return time.Time{}
	}
	var times []time.Time
	for _, member := range l.members { // A gateway has one for each shard.
		member.mutex.Lock()
		member.advanceCompletionLocked()
		times = append(times, member.stored.LastComplete)
		member.mutex.Unlock()
	}
	if slices.MaxFunc(times, time.Time.Compare).After(time.Now()) { // The clock was set back.
		return time.Time{}
	}
	return slices.MinFunc(times, time.Time.Compare)
}

// ListDatabasesAwaitingBackup names the databases of the only hub in which drops wait for a backup.
func (n *Node) ListDatabasesAwaitingBackup() []string {
	return slices.DeleteFunc(n.store.DatabaseNames(), func(name string) bool {
		database, err := n.store.Database(name)
		return err != nil || store.IsSystemDatabase(name) || !database.HasUnbackedRemoval() || !n.isSingleHub(database)
	})
}

const (
	// latestDropKey holds a latestDrop.
	latestDropKey = "link/latest-drop"
	// droppedParameter of a rollback report tells that the hub has lost the change of a latestDrop.
	droppedParameter = "dropped"
)

// A latestDrop is the last change of the only hub for whose backup this node has dropped edits that it had uploaded.
type latestDrop struct {
	Hub      string `json:"hub"`
	EpochID  uint64 `json:"epoch"`
	Sequence uint64 `json:"sequence"`
}

func isOnlyHub(hello *protocol.Hello) bool {
	return hello.Role == string(RoleHub) && hello.ReplicaID == 0
}

// recordDrop ignores a failure of the store, which can only prevent an alarm.
func (l *link) recordDrop(hello *protocol.Hello, sequence uint64) {
	if !isOnlyHub(hello) {
		return
	}
	var stored latestDrop
	_, _ = l.database.DecodeMetadata(latestDropKey, &stored)
	if stored.Hub == hello.Name && stored.Sequence >= sequence {
		return
	}
	// The backup has the epoch of the change, but may precede the current one.
	for _, epoch := range slices.Backward(hello.Epochs) {
		if epoch.FirstSequence <= sequence {
			_ = l.database.PutMetadataLazily(store.EncodeMetadata(latestDropKey, latestDrop{hello.Name, epoch.ID, sequence}))
			return
		}
	}
}

// prepareDropReport returns nil unless the hub at serverURL has returned to a state from before the latestDrop.
func (l *link) prepareDropReport(serverURL string, hello *protocol.Hello) (sendReport func(context.Context) error) {
	if !isOnlyHub(hello) {
		return nil
	}
	var drop latestDrop
	if isStored, _ := l.database.DecodeMetadata(latestDropKey, &drop); !isStored || drop.Hub != hello.Name || !replicate.HasLostSequence(hello.Epochs, drop.EpochID, drop.Sequence) {
		return nil
	}
	return func(ctx context.Context) error {
		return l.postRollbackReport(ctx, serverURL, url.Values{droppedParameter: {"true"}}, latestDropKey)
	}
}

// acceptDropReport raises the alarm once in each run of the only hub. Only a credential that may write can have dropped an edit.
func (n *Node) acceptDropReport(handle *store.Handle) error {
	if access := handle.Access(); !access.WriteAll && len(access.Write) == 0 {
		return ErrNotAWitness
	}
	if database := handle.Database(); n.isSingleHub(database) && !n.hasDropReport.Swap(true) {
		n.store.RecordDamage(store.DamageEvent{Problem: fmt.Sprintf(
			"database %q is older than its latest backup: %q has dropped edits that only that backup holds; restore it", database.Name(), handle.Access().Name)})
	}
	return nil
}
