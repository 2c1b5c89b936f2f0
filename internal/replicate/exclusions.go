package replicate

import "github.com/portmere/coppice/internal/protocol"

// limitExclusions shortens a list that exceeds a report to the documents that the peer may hold. If it cannot, the result covers nothing.
func (s *session) limitExclusions(replicas protocol.Replicas) protocol.Replicas {
	const maxFilteredCount = 4096
	if len(replicas.Excluded) < protocol.MaxReportedDeferred {
		return replicas
	} else if len(replicas.Excluded) > maxFilteredCount {
		return protocol.Replicas{}
	}
	ids, err := s.options.Handle.SelectAccessibleDocuments(replicas.Excluded)
	if err != nil {
		return protocol.Replicas{}
	}
	replicas.Excluded = nil
	return replicas.Exclude(ids)
}
