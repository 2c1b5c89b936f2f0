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
	return s.peer.Role != tabletRole && s.hasCapability(protocol.CapabilityVersion6)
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
	return current.needsFingerprints || !hasAttempt && q.checkpoint.deferred[id].code == protocol.ReasonStaleHaveSet && q.local.Role != tabletRole
}

func (s *session) buildFingerprintRequest(id string, haveSet, refusedTransfer []byte) ([]byte, error) {
	if !s.hasCapability(protocol.CapabilityVersion6) {
		return revtree.AppendFingerprintHaveSet(nil, haveSet), nil
	}
	return s.options.Handle.BuildFingerprintRequest(id, haveSet, refusedTransfer)
}

// buildFetchRequest returns the have set with which a state is fetched as a staged transfer. With isCostly, a server asks for the
// fingerprints in advance: a download that may need several connections, or another turn, must not be refused afterwards.
// A staged transfer outlives the session, so the request never refers to a refused transfer.
func (q *retryQueue) buildFetchRequest(id string, haveSet []byte, isCostly bool) []byte {
	if !revtree.RequestsFingerprints(haveSet) && (!isCostly || q.local.Role == tabletRole) {
		return haveSet
	}
	haveSet = revtree.TrimFingerprintRequest(haveSet)
	if request, err := q.buildFingerprintRequest(id, haveSet, nil); err == nil { // The merge reports a failed read.
		return request
	}
	return haveSet
}
