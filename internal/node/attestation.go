package node

import (
	"errors"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A server that has not seen a reassignment cannot tell the new holder's edit from an unauthorized edit of a
// foreign document. So a node that passes on a channel history, which the receiver could not have
// written, signs it. The receiver keeps that attestation, and presents it if the signer's disk is lost.

// maxSignerAttestations bounds what is kept for one document and signer. A later history includes
// the earlier ones, unless the signer's disk was replaced in between.
const maxSignerAttestations = 4

// AttestationKeys signs and verifies attestations. auth.Authenticator implements it.
type AttestationKeys interface {
	GetAttestationSigner() *auth.AttestationSigner
	VerifyAttestation(database string, signed []byte) (auth.Attestation, store.Access, error)
}

// clientAttestor is the replicate.Attestor of a session that this node opened.
type clientAttestor struct {
	node     *Node
	database *store.Database
}

// ListAttestations includes this node's own reassignments, which a depot may have to forward.
func (a clientAttestor) ListAttestations(documents []replicate.SentDocument) ([][]byte, error) {
	return a.node.listAttestations(a.database, documents)
}

// AcceptAttestations only stores them: a client trusts its server, and a tablet has no public keys.
func (a clientAttestor) AcceptAttestations(signed [][]byte, _ func(string) bool) (map[string][]store.Attestation, error) {
	return nil, storeAttestations(a.database, signed, true)
}

// serverAttestor is the replicate.Attestor of a session with a device, or with a client that has restricted grants.
type serverAttestor struct {
	node       *Node
	database   *store.Database
	keys       AttestationKeys
	clientName string
}

// newServerAttestor returns nil if the session needs none.
func (n *Node) newServerAttestor(options *replicate.Options) replicate.Attestor {
	keys := n.options.AttestationKeys
	if authenticator := n.authenticator.Load(); keys == nil && authenticator != nil {
		keys = authenticator
	}
	// A device with full access needs no attestation itself, but the depot that forwards its edits does.
	if access := options.Handle.Access(); keys == nil || access.IsFull() && access.Tier != store.TierDevice {
		return nil
	}
	return serverAttestor{n, options.Handle.Database(), keys, options.Handle.Access().Name}
}

// ListAttestations attests the states that the hubs may lack. A new holder always
// gets a signature, in case every hub is restored from a backup.
func (a serverAttestor) ListAttestations(documents []replicate.SentDocument) ([][]byte, error) {
	replicas := a.node.getHighestReplicas(a.database)
	return a.node.listAttestations(a.database, slices.DeleteFunc(documents, func(document replicate.SentDocument) bool {
		return document.HoldsAssignment && replicas.Covers(document.ID, document.Sequence)
	}))
}

// AcceptAttestations ignores invalid ones. A depot stores the rest, because it may accept a document
// as new and must then forward it. A hub skips the verification unless it has refused the document.
func (a serverAttestor) AcceptAttestations(signed [][]byte, isDeferred func(id string) bool) (map[string][]store.Attestation, error) {
	accepted, isHub := make(map[string][]store.Attestation), a.node.options.Role == RoleHub
	var valid [][]byte
	for _, candidate := range signed {
		claimed, err := auth.ParseAttestation(candidate)
		if err != nil || len(accepted[claimed.DocumentID]) >= store.MaxDocumentAttestations {
			continue
		}
		if isHub && !isDeferred(claimed.DocumentID) {
			accepted[claimed.DocumentID] = []store.Attestation{{IsUnverified: true}}
			continue
		}
		attestation, access, err := a.keys.VerifyAttestation(a.database.Name(), candidate)
		if errors.Is(err, auth.ErrUnauthorized) {
			// The client's own key may have yet to reach this depot.
			if claimed.IsSignedBy(a.clientName) {
				valid = append(valid, candidate)
			}
			continue
		} else if err != nil {
			return nil, err
		}
		former, _, err := a.node.listFormerAccess(a.database, access)
		if err != nil {
			return nil, err
		}
		for _, signer := range append(former, access) {
			accepted[attestation.DocumentID] = append(accepted[attestation.DocumentID], store.Attestation{
				Signer: signer, History: attestation.History, AssignmentNumber: attestation.AssignmentNumber, Writers: attestation.Writers,
			})
		}
		valid = append(valid, candidate)
	}
	if isHub {
		return accepted, nil
	}
	return accepted, storeAttestations(a.database, valid, false)
}

// findSigner returns a hub's key, or else that of the link's credential, or nil.
func (n *Node) findSigner(database *store.Database) *auth.AttestationSigner {
	if keys := n.options.AttestationKeys; keys != nil {
		return keys.GetAttestationSigner()
	}
	if authenticator := n.authenticator.Load(); authenticator != nil && n.options.Role == RoleHub {
		return authenticator.GetAttestationSigner()
	}
	if l := n.getLink(database.Name()); l != nil {
		return l.getAttestationSigner()
	}
	return nil
}

// listAttestations returns this node's attestations of documents, and those that it has stored: a depot's own
// does not prove the move of a roaming tablet. It modifies documents.
func (n *Node) listAttestations(database *store.Database, documents []replicate.SentDocument) ([][]byte, error) {
	ids := make([]string, len(documents))
	for index, document := range documents {
		ids[index] = document.ID
	}
	signed, signError := n.signHistories(database, documents)
	stored, readError := database.ReadAttestations(ids)
	return append(signed, stored...), errors.Join(signError, readError)
}

// signHistories signs the documents that have a History. It modifies documents.
func (n *Node) signHistories(database *store.Database, documents []replicate.SentDocument) (signed [][]byte, err error) {
	documents = slices.DeleteFunc(documents, func(document replicate.SentDocument) bool { return document.History == nil })
	if len(documents) == 0 {
		return nil, nil
	}
	signer := n.findSigner(database)
	if signer == nil {
		return nil, nil
	}
	signed = make([][]byte, len(documents))
	for index, document := range documents {
		writers := document.VersionVector.BuildWriterTags(document.History)
		if signed[index], err = signer.SignHistory(database.Name(), document.ID, document.History, document.AssignmentNumber, writers); err != nil {
			return nil, err
		}
	}
	return signed, nil
}

func storeAttestations(database *store.Database, signed [][]byte, fromUpstream bool) error {
	byID := make(map[string][][]byte)
	for _, candidate := range signed {
		if attestation, err := auth.ParseAttestation(candidate); err == nil {
			byID[attestation.DocumentID] = append(byID[attestation.DocumentID], candidate)
		}
	}
	return database.UpdateAttestations(slices.Sorted(maps.Keys(byID)), fromUpstream, func(id string, stored [][]byte) [][]byte {
		return compactAttestations(slices.Concat(byID[id], stored))
	})
}

// compactAttestations takes one document's attestations, newest first. It leaves out those that a
// newer one of the same signer implies, and the oldest beyond the limits.
func compactAttestations(signed [][]byte) (kept [][]byte) {
	histories := make(map[string][][]string) // by signer
	for _, candidate := range signed {
		attestation, err := auth.ParseAttestation(candidate)
		newer := histories[attestation.Signer]
		isImplied := slices.ContainsFunc(newer, func(history []string) bool { return containsAll(history, attestation.History) })
		if err == nil && !isImplied && len(newer) < maxSignerAttestations && len(kept) < store.MaxDocumentAttestations {
			kept, histories[attestation.Signer] = append(kept, candidate), append(newer, attestation.History)
		}
	}
	return kept
}

func containsAll(sorted, elements []string) bool {
	return !slices.ContainsFunc(elements, func(element string) bool {
		_, found := slices.BinarySearch(sorted, element)
		return !found
	})
}
