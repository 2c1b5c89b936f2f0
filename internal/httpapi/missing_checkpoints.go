package httpapi

import (
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"
)

// PouchDB reads its target's checkpoint when a push starts, and again before each write of it. If only
// the second read finds it missing, the push began before the database lost it, and would never resend what
// was lost with it. Failing that write restarts the push.

// maxMissingCheckpoints exceeds the number of devices in a fleet of 40,000.
const maxMissingCheckpoints = 1 << 16

// errCheckpointLost ends a push. A pull with an integer as since writes the same body, but continues after a status of 4xx.
var errCheckpointLost = &apiError{
	http.StatusPreconditionFailed, "precondition_failed", "The database has lost the checkpoint of this replication, which must start again.",
}

// missingCheckpoints counts the reads of each absent local document, by a digest of its key.
type missingCheckpoints = lru.Cache[uint64, int]

func newMissingCheckpoints() *missingCheckpoints {
	cache, _ := lru.New[uint64, int](maxMissingCheckpoints) // fails only if the size is not positive
	return cache
}

func (e *exchange) computeCheckpointKey(name string) uint64 {
	return xxh3.HashString(e.formatIncarnationID() + "\x00" + e.access.Name + "\x00" + name)
}

func (e *exchange) countMissingCheckpoint() {
	key := e.computeCheckpointKey(e.documentID)
	readCount, _ := e.server.missingCheckpoints.Get(key)
	e.server.missingCheckpoints.Add(key, readCount+1)
}

// checkPushStart precedes the write of a checkpoint. The sequence of a pull, unlike that of a push, is a string.
func (e *exchange) checkPushStart(name string, body []byte) error {
	var checkpoint struct {
		Replicator string         `json:"replicator"`
		Sequence   jsontext.Value `json:"last_seq"`
	}
	readCount, _ := e.server.missingCheckpoints.Peek(e.computeCheckpointKey(name))
	if readCount == 1 && json.Unmarshal(body, &checkpoint) == nil && checkpoint.Replicator == "pouchdb" && checkpoint.Sequence.Kind() == '0' {
		if string(checkpoint.Sequence) != "0" {
			return errCheckpointLost
		}
		// With the option since: 0, this write is the start of the replication, and claims no revision.
		e.server.missingCheckpoints.Remove(e.computeCheckpointKey(name))
	}
	return nil
}
