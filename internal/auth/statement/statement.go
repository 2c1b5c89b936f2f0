// Package statement defines the signed record in which hubs publish keys, credentials, users and revocations.
// A statement verifies by itself, so any node may carry it. The package performs no I/O and reads no clock.
package statement

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// envelopeMember is the member of an encoded statement that holds its envelope. The others are the content.
const envelopeMember = "statement"

// A Hash identifies a statement by record, version and content. A second signature does not change it.
type Hash [sha256.Size]byte

// A Statement is one version of one record. It is immutable.
type Statement struct {
	// RecordID is a kind, a colon and a name, such as "user:dispatcher".
	RecordID string
	// Content is a JSON object in the canonical form of RFC 8785.
	Content jsontext.Value
	Hash    Hash
	envelope
}

type envelope struct {
	Version Version `json:"version"`
	// SignerID is the ComputeKeyID of a hub's identity key, or "" if the statement is unsigned.
	SignerID  string `json:"signer"`
	Signature []byte `json:"signature"`
}

// ComputeKeyID returns the 16 hexadecimal digits that name an Ed25519 key.
func ComputeKeyID(publicKey []byte) string {
	digest := sha256.Sum256(publicKey)
	return hex.EncodeToString(digest[:8])
}

// New returns an unsigned statement. content must marshal to a JSON object.
func New(recordID string, version Version, content any) (Statement, error) {
	s := Statement{RecordID: recordID, envelope: envelope{Version: version}}
	var err error
	if s.Content, err = json.Marshal(content); err == nil {
		err = s.Content.Canonicalize(jsontext.CanonicalizeRawInts(false))
	}
	if err != nil {
		return Statement{}, fmt.Errorf("encode statement %.200q: %w", recordID, err)
	}
	// A record of release 0.4.0 has no version. It gets a writer of its own, so that only its successors supersede it.
	if len(version) == 0 {
		digest := sha256.Sum256(s.Content)
		s.Version = Version{base64.RawURLEncoding.EncodeToString(digest[:9]): 1}
	}
	hashed, err := json.Marshal([]any{"coppice statement", recordID, s.Version, s.Content}, json.Deterministic(true))
	s.Hash = sha256.Sum256(hashed)
	return s, err
}

// Decode is the inverse of Encode. It verifies no signature, and reads an object without an envelope as unsigned.
func Decode(recordID string, encoded []byte) (Statement, error) {
	var members map[string]jsontext.Value
	var decoded envelope
	err := json.Unmarshal(encoded, &members)
	if member := members[envelopeMember]; err == nil && member != nil {
		err = json.Unmarshal(member, &decoded)
	}
	if err != nil {
		return Statement{}, fmt.Errorf("decode statement %.200q: %w", recordID, err)
	}
	delete(members, envelopeMember)
	s, err := New(recordID, decoded.Version, members)
	s.SignerID, s.Signature = decoded.SignerID, decoded.Signature
	return s, err
}

// Encode returns Content with one more member, which a reader that knows only Content ignores.
func (s Statement) Encode() []byte {
	encoded, _ := json.Marshal(map[string]envelope{envelopeMember: s.envelope}, json.Deterministic(true)) // New has marshaled Version.
	if len(s.Content) == len("{}") {
		return encoded
	}
	return slices.Concat(s.Content[:len(s.Content)-1], []byte(","), encoded[1:])
}

// Sign returns s with the signature of identityKey in place of any other.
func (s Statement) Sign(identityKey ed25519.PrivateKey) Statement {
	s.SignerID, s.Signature = ComputeKeyID(identityKey[ed25519.SeedSize:]), ed25519.Sign(identityKey, s.Hash[:])
	return s
}

// IsSignedBy verifies the signature.
func (s Statement) IsSignedBy(publicKey ed25519.PublicKey) bool {
	return len(publicKey) == ed25519.PublicKeySize && ed25519.Verify(publicKey, s.Hash[:], s.Signature)
}

// Supersedes tells whether the writer of s had seen other, a statement of the same record.
func (s Statement) Supersedes(other Statement) bool {
	return s.Version.Covers(other.Version) && !other.Version.Covers(s.Version)
}

// IsCoveredBy tells whether held, which are statements of the same record, include s or a successor of it.
func (s Statement) IsCoveredBy(held []Statement) bool {
	return slices.ContainsFunc(held, func(other Statement) bool { return other.Hash == s.Hash || other.Supersedes(s) })
}

// SelectCurrent returns the distinct statements of one record that none of the others supersedes, ordered by Hash.
func SelectCurrent(statements []Statement) []Statement {
	var current []Statement
	for _, s := range statements {
		if !s.IsCoveredBy(current) {
			current = append(slices.DeleteFunc(current, s.Supersedes), s)
		}
	}
	slices.SortFunc(current, func(a, b Statement) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	return current
}

type wireStatement struct {
	RecordID string         `json:"record"`
	Body     jsontext.Value `json:"body"`
}

// MarshalJSON implements json.Marshaler.
func (s Statement) MarshalJSON() ([]byte, error) {
	return json.Marshal(wireStatement{s.RecordID, s.Encode()})
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Statement) UnmarshalJSON(data []byte) error {
	var wire wireStatement
	err := json.Unmarshal(data, &wire)
	if err == nil {
		*s, err = Decode(wire.RecordID, wire.Body)
	}
	return err
}
