package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// ConversionPath is the endpoint at which a former hub reports that the shards hold its documents.
const ConversionPath = "/_shards/conversion"

const conversionPollInterval = 200 * time.Millisecond

// CheckConverted returns ErrNotReady while the shards may lack the documents of a former hub.
func (n *Node) CheckConverted() error {
	if names := n.GetShardMap().FormerHubs; len(names) > 0 {
		return fmt.Errorf("%w: the shards await the documents of the former hubs %q", ErrNotReady, names)
	}
	return nil
}

// runConversion runs on a gateway that has been a hub. It reports once both regions hold every document that it held at the call.
// Pending records do not count, because no client reads them as documents.
func (f *shardFollower) runConversion() {
	n := f.node
	var sequence *uint64
	// excludedIDs has the documents that every report since sequence has excluded. A busy gateway always excludes some.
	var excludedIDs []string
	isCovered := false
	for notify.Sleep(n.supervisor.Lifetime(), conversionPollInterval) && n.GetShardMap().AwaitsFormerHub(n.options.Name) {
		database, err := n.store.Database(f.link.Database)
		if err != nil {
			continue // The store is reopening.
		} else if sequence == nil {
			sequence = new(database.DurableSequence())
		}
		replicas := n.readReplicas(database, func(l *link) protocol.Replicas { return l.combined.Load().Replicas })
		if replicas.Sequence >= *sequence && !replicas.IsSingleCopy {
			if !isCovered {
				isCovered, excludedIDs = true, slices.Clone(replicas.Excluded)
			}
			excludedIDs = slices.DeleteFunc(excludedIDs, func(id string) bool { return store.IsPendingRecordID(id) || replicas.Covers(id, *sequence) })
		}
		if isCovered && len(excludedIDs) == 0 {
			f.reportConversion()
		}
	}
}

// reportConversion tries the hubs until one has published the report. The caller repeats it until the map shows it.
func (f *shardFollower) reportConversion() {
	n := f.node
	for _, hub := range n.GetShardMap().ListHubs(n.options.Region) {
		ctx, cancel := context.WithTimeout(n.supervisor.Lifetime(), hubStatusTimeout)
		err := n.callHub(ctx, hub, http.MethodPost, ConversionPath, nil, nil)
		if cancel(); err == nil {
			return
		}
	}
}
