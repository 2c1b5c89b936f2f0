package replicate

import "github.com/portmere/coppice/internal/protocol"

// getExclusionLimit returns the length at which the peer takes the list of a report for truncated.
func (s *session) getExclusionLimit() int {
	if s.hasCapability(protocol.CapabilityLongExclusions) {
		return protocol.MaxExclusions
	}
	return protocol.MaxReportedDeferred
}

// limitExclusions shortens a long list to the documents that the peer may hold. If that is still too long, the result covers nothing.
func (s *session) limitExclusions(replicas protocol.Replicas) protocol.Replicas {
	if len(replicas.Excluded) < protocol.MaxReportedDeferred {
		return replicas
	} else if len(replicas.Excluded) >= protocol.MaxExclusions {
		return protocol.Replicas{}
	}
	ids, err := s.options.Handle.SelectAccessibleDocuments(replicas.Excluded)
	// A resumed session has no room for a long list.
	if err != nil || len(ids) >= s.getExclusionLimit() || s.isResumed && len(ids) >= protocol.MaxReportedDeferred {
		return protocol.Replicas{}
	}
	replicas.Excluded = ids
	return replicas
}
