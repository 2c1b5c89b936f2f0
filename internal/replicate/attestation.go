package replicate

import (
	"context"
	"maps"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// maxAttestationBytes keeps an Attestations message within the limit of a control frame.
const maxAttestationBytes = 8 << 20

// An Attestor provides and receives the signed channel histories that accompany transfers.
type Attestor interface {
	// ListAttestations returns what to send ahead of documents.
	ListAttestations(documents []SentDocument) (signed [][]byte, err error)
	// AcceptAttestations returns, by document id, those that the write rules may rely on.
	// A refused document is deferred and requested again at once.
	AcceptAttestations(signed [][]byte, isDeferred func(id string) bool) (map[string][]store.Attestation, error)
}

// SentDocument describes a transfer to an Attestor. A server describes only those with a History.
type SentDocument struct {
	ID string
	// Sequence, AssignmentNumber, VersionVector, History and IsReassigned are those of the store.Transfer.
	Sequence, AssignmentNumber uint64
	VersionVector              revtree.VersionVector
	History                    []string
	IsReassigned               bool
	// HoldsAssignment tells that the peer already holds the document with its current assignment.
	HoldsAssignment bool
}

// includesAssignment reports whether haveSet includes the assignment in transfer. It does not if the peer
// has only created the same id, or has kept a state from before the document returned to its channels.
func (s *session) includesAssignment(haveSet []byte, transfer *store.Transfer) bool {
	if len(haveSet) == 0 || !transfer.IsReassigned || s.options.Attestor == nil {
		return len(haveSet) > 0
	}
	state, err := revtree.DecodeTransfer(transfer.Data)
	if err != nil {
		return false
	}
	// A sketch has no version vector, but its reply has only the entries that differ.
	held, _ := revtree.DecodeHaveSetVersionVector(haveSet)
	return held.IncludesAssignment(state.Assignment())
}

func (s *session) appendSentDocument(documents []SentDocument, id string, transfer *store.Transfer, holdsAssignment bool) []SentDocument {
	if s.options.Attestor == nil || !s.isClient && transfer.History == nil {
		return documents
	}
	return append(documents, SentDocument{
		ID: id, Sequence: transfer.Sequence, History: transfer.History, IsReassigned: transfer.IsReassigned,
		AssignmentNumber: transfer.AssignmentNumber, VersionVector: transfer.VersionVector, HoldsAssignment: holdsAssignment,
	})
}

// sendAttestations precedes the frame that holds documents.
func (s *session) sendAttestations(ctx context.Context, documents []SentDocument) error {
	if len(documents) == 0 {
		return nil
	}
	var message *protocol.Attestations
	err := s.schedule(ctx, func() (err error) {
		message, err = s.listAttestations(documents)
		return err
	})
	if err != nil || len(message.Signed) == 0 {
		return err
	}
	return s.connection.writeMessage(message)
}

func (s *session) listAttestations(documents []SentDocument) (*protocol.Attestations, error) {
	message := new(protocol.Attestations)
	if len(documents) == 0 {
		return message, nil
	}
	all, err := s.options.Attestor.ListAttestations(documents)
	totalBytes := 0
	for _, signed := range all[:min(len(all), protocol.MaxAttestations)] {
		if totalBytes+len(signed) <= maxAttestationBytes {
			message.Signed, totalBytes = append(message.Signed, signed), totalBytes+len(signed)
		}
	}
	return message, err
}

// handleAttestations keeps earlier attestations only for documents whose bodies may still be staged.
func (m *downloadManager) handleAttestations(ctx context.Context, message *protocol.Attestations) error {
	if m.options.Attestor == nil {
		return nil
	}
	if err := m.merges.finishMerges(); err != nil {
		return err
	}
	return m.schedule(ctx, func() error {
		accepted, err := m.options.Attestor.AcceptAttestations(message.Signed, func(id string) bool { return m.checkpoint.deferred[id] != "" })
		if m.attestations == nil {
			m.attestations = make(map[string][]store.Attestation)
		}
		maps.DeleteFunc(m.attestations, func(id string, _ []store.Attestation) bool { return m.byID[id] == nil })
		maps.Copy(m.attestations, accepted)
		return err
	})
}

// findAttestations is called by the store, never concurrently with handleAttestations.
func (m *downloadManager) findAttestations(id string) []store.Attestation { return m.attestations[id] }
