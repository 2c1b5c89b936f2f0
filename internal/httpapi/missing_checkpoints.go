package httpapi

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/store"
)

// PouchDB reads its target's checkpoint when a push starts, and again before each write of it. So the first write of a
// session follows two reads, and each later one follows one. If a read is lacking, a session began before the database
// lost the checkpoint, and would never resend what was lost with it. Failing a write restarts its session.
//
// The pushes of one device, such as those of two tabs, share the checkpoint, and a read names no session. One may
// use another's read, so a lacking read ends every session that has written, and deletes what they wrote.

const (
	// maxMissingCheckpoints exceeds the number of devices in a fleet of 40,000.
	maxMissingCheckpoints = 1 << 16
	// checkpointAuditDuration is how long the reads of a checkpoint are counted after it was last missing.
	checkpointAuditDuration = 10 * time.Minute
	// maxAuditedSessions bounds the memory of an audit, and the restarts of a client whose requests alternate between servers.
	maxAuditedSessions = 32
	// concurrentPushInterval bounds the time between the requests with which the pushes of one device send the same edit.
	concurrentPushInterval = time.Minute
)

// errCheckpointLost ends a push. A pull with an integer as since writes the same body, but continues after a status of 4xx.
var errCheckpointLost = &apiError{
	http.StatusPreconditionFailed, "precondition_failed", "The database has lost the checkpoint of this replication, which must start again.",
}

type missingCheckpoints struct {
	// audits has each local document that was read while it was absent, by a digest of its key.
	audits *lru.Cache[uint64, *checkpointAudit]
	// offerTimes has the latest _revs_diff of each credential in each database.
	offerTimes *lru.Cache[uint64, time.Time]
}

// A checkpointAudit matches the reads of one checkpoint with its writes.
type checkpointAudit struct {
	// mutex is also held during a write of the checkpoint.
	mutex       sync.Mutex
	missingTime time.Time
	// missingReadCount and foundReadCount are the reads that no write has matched.
	missingReadCount, foundReadCount int
	// isValid has the sessions that have written, by a digest of their id. sessionCount includes the refused ones.
	isValid      map[uint64]bool
	sessionCount int
	// refusedSequence is the digest of the last_seq that was refused last, first at refusalTime. A valid session clears it.
	refusedSequence uint64
	refusalTime     time.Time
}

func newMissingCheckpoints() *missingCheckpoints {
	audits, _ := lru.New[uint64, *checkpointAudit](maxMissingCheckpoints) // fails only if the size is not positive
	offerTimes, _ := lru.New[uint64, time.Time](maxMissingCheckpoints)
	return &missingCheckpoints{audits, offerTimes}
}

func (e *exchange) computeCheckpointKey(name string) uint64 {
	return xxh3.HashString(e.formatIncarnationID() + "\x00" + e.access.Name + "\x00" + name)
}

func (e *exchange) computeOfferKey() uint64 {
	return xxh3.HashString(e.databaseName + "\x00" + e.access.Name)
}

func (e *exchange) recordOfferTime() {
	e.server.missingCheckpoints.offerTimes.Add(e.computeOfferKey(), time.Now())
}

func (e *exchange) countCheckpointRead(isMissing bool) {
	audits, key := e.server.missingCheckpoints.audits, e.computeCheckpointKey(e.documentID)
	if isMissing {
		audits.ContainsOrAdd(key, new(checkpointAudit))
	}
	if audit, found := audits.Get(key); found {
		audit.mutex.Lock()
		defer audit.mutex.Unlock()
		if isMissing {
			audit.missingReadCount++
			audit.missingTime = time.Now()
		} else {
			audit.foundReadCount++
		}
	}
}

// checkPushStart calls write, unless body is that of a push which must start again. The sequence of a pull, unlike that of a push, is a string.
func (e *exchange) checkPushStart(name string, body []byte, hasRevision bool, write func() error) error {
	var checkpoint struct {
		Replicator string         `json:"replicator"`
		SessionID  jsontext.Value `json:"session_id"`
		Sequence   jsontext.Value `json:"last_seq"`
	}
	audits, key := e.server.missingCheckpoints.audits, e.computeCheckpointKey(name)
	// The incarnation of a sharded database changes while it serves, so the read may have preceded that.
	if e.scope != nil && name == e.documentID {
		if _, _, err := e.readLocalDocument(); errors.Is(err, errMissing) || errors.Is(err, store.ErrNotFound) {
			audits.ContainsOrAdd(key, &checkpointAudit{missingTime: time.Now()})
		}
	}
	audit, found := audits.Peek(key)
	if !found || json.Unmarshal(body, &checkpoint) != nil || checkpoint.Replicator != "pouchdb" || checkpoint.Sequence.Kind() != '0' {
		return write()
	}
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	if time.Since(audit.missingTime) > checkpointAuditDuration || audit.sessionCount >= maxAuditedSessions {
		audits.Remove(key)
		return write()
	}
	session, sequence := xxh3.Hash(checkpoint.SessionID), xxh3.Hash(checkpoint.Sequence)
	isValid, isKnown := audit.isValid[session]
	expectedReadCount := 1
	// With the option since, a session starts with a write. At 0 that claims no revision,
	// and on a stored checkpoint it is doubtful only after a refusal.
	mayHaveSince := string(checkpoint.Sequence) == "0" || hasRevision && audit.refusalTime.IsZero() || e.repeatsPushWithSince(audit, sequence)
	if !isKnown && !mayHaveSince {
		expectedReadCount = 2
	}
	// A session that has read the checkpoint writes it with its revision.
	lacksRead := !audit.matchReads(expectedReadCount, isKnown || hasRevision)
	if !isKnown {
		audit.sessionCount++
	}
	if lacksRead {
		return e.invalidateSessions(audit, name, sequence)
	} else if isKnown && !isValid {
		return errCheckpointLost
	}
	if audit.isValid == nil {
		audit.isValid = map[uint64]bool{}
	}
	audit.isValid[session], audit.refusedSequence = true, 0
	return write()
}

// matchReads removes count reads, and reports whether there were that many.
func (a *checkpointAudit) matchReads(count int, includesFound bool) bool {
	if includesFound {
		foundCount := min(count, a.foundReadCount)
		a.foundReadCount, count = a.foundReadCount-foundCount, count-foundCount
	}
	isMatched := count <= a.missingReadCount
	a.missingReadCount = max(0, a.missingReadCount-count)
	return isMatched
}

// repeatsPushWithSince tells the repetition of a refused call with the option since from another push that has lost
// the same checkpoint. That one has just offered revisions.
func (e *exchange) repeatsPushWithSince(audit *checkpointAudit, sequence uint64) bool {
	offerTime, _ := e.server.missingCheckpoints.offerTimes.Peek(e.computeOfferKey())
	return sequence == audit.refusedSequence &&
		(audit.refusalTime.Sub(offerTime) > concurrentPushInterval || time.Since(audit.refusalTime) > concurrentPushInterval)
}

// invalidateSessions returns errCheckpointLost once the checkpoint name is deleted.
func (e *exchange) invalidateSessions(audit *checkpointAudit, name string, sequence uint64) error {
	if audit.refusedSequence != sequence {
		audit.refusedSequence, audit.refusalTime = sequence, time.Now()
	}
	for session := range audit.isValid {
		audit.isValid[session] = false
	}
	if len(audit.isValid) > 0 {
		if err := e.handle.DeleteLocal(name); err != nil && !errors.Is(err, store.ErrNotFound) {
			return err
		}
	}
	return errCheckpointLost
}
