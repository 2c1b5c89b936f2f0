package replicate

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

// longReportDelay is the age from which a resumed session has room for a long list of exclusions.
const longReportDelay = time.Minute

// An exclusionFilter caches the part of a list of exclusions that the peer may hold, as of the database's sequence.
type exclusionFilter struct {
	sequence         uint64
	ids, selectedIDs []string
}

// limitExclusions shortens a long list, or any for a tablet that evicts nothing, to the documents that the peer may hold.
// If that is still too long, the result covers nothing.
func (a *acknowledger) limitExclusions(replicas protocol.Replicas) protocol.Replicas {
	filter := &a.exclusionFilter
	if len(replicas.Excluded) == 0 || len(replicas.Excluded) < protocol.MaxReportedDeferred && (a.peer.Role != tabletRole || a.peer.HasOnDemandNodes) {
		*filter = exclusionFilter{}
		return replicas
	}
	if sequence := a.database.DurableSequence(); sequence != filter.sequence || !slices.Equal(replicas.Excluded, filter.ids) {
		accessibleIDs, err := a.options.Handle.SelectAccessibleDocuments(replicas.Excluded)
		if err != nil {
			return protocol.Replicas{}
		}
		selectedIDs := slices.DeleteFunc(slices.Clone(replicas.Excluded), func(id string) bool {
			_, isAccessible := slices.BinarySearch(accessibleIDs, id)
			return !isAccessible && !a.options.Handle.HasOwnRecord(id)
		})
		*filter = exclusionFilter{sequence, replicas.Excluded, selectedIDs}
	}
	replicas.Excluded = filter.selectedIDs
	isShortSession := a.isResumed && time.Since(a.startTime) < longReportDelay
	if count := len(replicas.Excluded); count >= protocol.MaxExclusions || isShortSession && count >= protocol.MaxReportedDeferred {
		return protocol.Replicas{}
	}
	return replicas
}
