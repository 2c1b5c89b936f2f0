package replicate

import (
	"bytes"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
)

// maxRetainedTransferBytes is the largest transfer that waits in memory for its fingerprints. A larger one is sent again with them.
const maxRetainedTransferBytes = 32 << 10

// mayCloseGaps tells that the peer is a server, which keeps every fingerprint that it gets.
func (s *session) mayCloseGaps() bool {
	return s.peer.Role != tabletRole && s.hasCapability(protocol.CapabilityVersion5)
}

// requestFingerprints requests id again with its fingerprints. refusedTransfer may be nil.
func (q *retryQueue) requestFingerprints(id string, refusedTransfer []byte) {
	q.retryNow(id, reasonStaleHaveSet, func(a *attempt) {
		// Only the first is kept: a sender whose state has changed since answers without fingerprints.
		if a.refusedTransfer = nil; !a.needsFingerprints && len(refusedTransfer) <= maxRetainedTransferBytes {
			a.refusedTransfer = bytes.Clone(refusedTransfer)
		}
		a.needsFingerprints = true
	})
}

// needsFingerprints tells that a transfer of id has lacked them, or may have in an earlier session.
func (q *retryQueue) needsFingerprints(id string) bool {
	current, hasAttempt := q.attempts[id]
	return current.needsFingerprints || !hasAttempt && q.checkpoint.deferred[id] == reasonStaleHaveSet && q.local.Role != tabletRole
}

func (s *session) buildFingerprintRequest(id string, haveSet, refusedTransfer []byte) ([]byte, error) {
	if !s.hasCapability(protocol.CapabilityVersion5) {
		return revtree.AppendFingerprintHaveSet(nil, haveSet), nil
	}
	return s.options.Handle.BuildFingerprintRequest(id, haveSet, refusedTransfer)
}

// extendLargeRequest returns the have set with which a server fetches a state of stateBytes. It asks for the
// fingerprints in advance, since such a state may need several connections and must not be refused afterwards.
func (s *session) extendLargeRequest(id string, haveSet []byte, stateBytes uint64) []byte {
	if stateBytes > maxRetainedTransferBytes && s.local.Role != tabletRole && !revtree.RequestsFingerprints(haveSet) {
		if extended, err := s.buildFingerprintRequest(id, haveSet, nil); err == nil { // The merge reports a failed read.
			return extended
		}
	}
	return haveSet
}
