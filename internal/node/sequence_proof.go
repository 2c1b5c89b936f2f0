package node

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/url"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A depot's word that a hub has lost changes must not give it the assign grant. So a hub sends a protocol.SequenceProof ahead of
// its changes, and a depot returns the latest one to a hub that lacks that state. The key is not part of the hub's disk.

const (
	// hubProofKey holds the latest encoded epochProof of a hub. getHubKeySuffix follows it.
	hubProofKey = "link/hub-proof"
	// proofParameter of a rollback report is an encoded epochProof in hexadecimal.
	proofParameter = "proof"
)

// An epochProof is a protocol.SequenceProof with the epoch of its session. Its encoding is that of encoding/binary.
type epochProof struct {
	EpochID uint64
	protocol.SequenceProof
}

func (p epochProof) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, p) // The type has a fixed size.
	return encoded
}

func decodeEpochProof(encoded []byte) (proof epochProof, isValid bool) {
	byteCount, err := binary.Decode(encoded, binary.BigEndian, &proof)
	return proof, err == nil && byteCount == len(encoded)
}

func (p epochProof) computeMAC(key []byte, databaseName string) [16]byte {
	p.MAC = [16]byte{}
	mac := hmac.New(sha256.New, key)
	mac.Write(append(p.encode(), databaseName...))
	return [16]byte(mac.Sum(nil))
}

// isLostIn reports whether a database with epochs lacks the state of p. A full list may omit epochs before its third.
func (p epochProof) isLostIn(epochs []protocol.Epoch) bool {
	mayBeOmitted := len(epochs) == protocol.MaxEpochs && p.Sequence < epochs[2].FirstSequence
	return !mayBeOmitted && !protocol.ContainsSequence(epochs, p.EpochID, p.Sequence)
}

// getProofKey returns nil if this node issues no proofs.
func (n *Node) getProofKey() []byte {
	if n.options.Role != RoleHub {
		return nil
	} else if authenticator := n.authenticator.Load(); authenticator != nil {
		return authenticator.DeriveIdentitySecret("sequence proof")
	}
	return n.options.ProofKey
}

// newProofIssuer returns the replicate.Options.IssueSequenceProof for the client with handle, or nil if it needs no proof.
func (n *Node) newProofIssuer(handle *store.Handle) func() *protocol.SequenceProof {
	database, access := handle.Database(), handle.Access()
	if access.Tier != store.TierDepot || access.IsFull() || store.IsSystemDatabase(database.Name()) {
		return nil
	}
	key, latest := n.getProofKey(), epochProof{EpochID: database.CurrentEpoch().ID}
	if key == nil {
		return nil
	}
	hasIssued := false
	return func() *protocol.SequenceProof {
		sequence := database.DurableSequence()
		if hasIssued && sequence == latest.Sequence {
			return nil
		}
		hasIssued, latest.Sequence, latest.Time = true, sequence, uint64(time.Now().UnixMilli())
		latest.MAC = latest.computeMAC(key, database.Name())
		return new(latest.SequenceProof)
	}
}

// storeProof precedes the merges that proof covers, so a crash keeps none of them without it.
func (l *link) storeProof(hello *protocol.Hello, proof *protocol.SequenceProof) {
	entry := store.MetadataEntry{Key: hubProofKey + l.getHubKeySuffix(hello), Value: epochProof{hello.GetCurrentEpochID(), *proof}.encode()}
	_ = l.database.PutMetadataLazily(entry) // A depot on a full disk must sync.
}

// returnLostProof sends the stored proof to the hub at serverURL if that lacks its state. The session must fail if it does,
// because its upload needs the grant, and its first proof replaces the stored one.
func (l *link) returnLostProof(serverURL string, hello *protocol.Hello) error {
	if l.node.options.Role != RoleDepot || hello.Role != string(RoleHub) {
		return nil
	}
	key := hubProofKey + l.getHubKeySuffix(hello)
	encoded, _ := l.database.GetMetadata(key) // An unreadable proof must not stop the sync.
	if proof, isValid := decodeEpochProof(encoded); !isValid || !proof.isLostIn(hello.Epochs) {
		return nil
	}
	return l.node.supervisor.RunOnline(l.lifetime, func(ctx context.Context) error {
		return l.postRollbackReport(ctx, serverURL, url.Values{proofParameter: {hex.EncodeToString(encoded)}}, key)
	})
}

// acceptProof starts the assign grants if text proves a loss that no earlier start covers.
func (n *Node) acceptProof(database *store.Database, text string) error {
	encoded, err := hex.DecodeString(text)
	proof, isValid := decodeEpochProof(encoded)
	if err != nil || !isValid {
		return fmt.Errorf("%w: expected `%s` as %d hexadecimal digits", ErrInvalidRequest, proofParameter, 2*binary.Size(proof))
	}
	key := n.getProofKey()
	if expectedMAC := proof.computeMAC(key, database.Name()); key == nil || !hmac.Equal(proof.MAC[:], expectedMAC[:]) {
		return fmt.Errorf("%w: `%s` was not issued with this hub's identity key", ErrInvalidRequest, proofParameter)
	}
	var epochs []protocol.Epoch
	for _, epoch := range database.Epochs() {
		epochs = append(epochs, protocol.Epoch(epoch))
	}
	if !proof.isLostIn(epochs) {
		return nil
	}
	return n.startAssignGrantsAfter(database, int64(proof.Time))
}
