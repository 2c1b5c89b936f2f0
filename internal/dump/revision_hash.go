package dump

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"unicode/utf16"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A revisionVerifier holds the inputs of a revision's hash other than its body and its deleted flag.
type revisionVerifier struct {
	documentID       string
	revision, parent revtree.RevisionID
	// attachments is in input order, and sortedAttachments by name.
	attachments, sortedAttachments []revtree.Attachment
}

func newRevisionVerifier(parsed *document.Parsed) *revisionVerifier {
	v := &revisionVerifier{documentID: parsed.ID, revision: parsed.Revision}
	if len(parsed.Path) > 1 {
		v.parent = parsed.Path[1]
	}
	for _, input := range parsed.Attachments {
		v.attachments = append(v.attachments, revtree.Attachment{Name: input.Name, ContentType: input.ContentType, MD5: md5.Sum(input.Data)})
	}
	v.sortedAttachments = hashAttachments(parsed.Attachments)
	return v
}

// hashAttachments returns the argument of document.ComputeRevisionID for inputs.
func hashAttachments(inputs []document.AttachmentInput) []revtree.Attachment {
	attachments := make([]revtree.Attachment, len(inputs))
	for index, input := range inputs {
		attachments[index] = revtree.Attachment{Name: input.Name, ContentType: input.ContentType, SHA256: sha256.Sum256(input.Data)}
		if sha, ok := input.DecodeStubSHA256(); ok {
			attachments[index].SHA256 = sha
		}
	}
	slices.SortFunc(attachments, func(a, b revtree.Attachment) int { return strings.Compare(a.Name, b.Name) })
	return attachments
}

// matchesContent reports whether Coppice, CouchDB or PouchDB computes the revision for this content. A mismatch proves
// nothing: an id may be random, or cover a gzip encoding, a number format or a member order that the export has lost.
func (v *revisionVerifier) matchesContent(body []byte, isDeleted bool) bool {
	return v.provesContent(body, isDeleted) || len(v.attachments) == 0 && slices.ContainsFunc(v.listPouchDBInputs(body, isDeleted), func(input []byte) bool {
		return v.isHashInput(input) || v.isHashInput(truncateCodeUnits(input))
	})
}

// provesContent is matchesContent without PouchDB, whose hash is the same for characters with the same low byte.
func (v *revisionVerifier) provesContent(body []byte, isDeleted bool) bool {
	return document.ComputeRevisionID(v.parent, isDeleted, body, v.sortedAttachments) == v.revision || v.isHashInput(v.encodeCouchDBInput(body, isDeleted))
}

func (v *revisionVerifier) isHashInput(input []byte) bool {
	return revtree.NewHashedRevisionID(v.parent.Generation()+1, md5.Sum(input)) == v.revision
}

// encodeCouchDBInput returns the term [Deleted, OldStart, OldRev, Body, Atts] of couch_db:new_revid.
func (v *revisionVerifier) encodeCouchDBInput(body []byte, isDeleted bool) []byte {
	parentHash := encodeErlangInteger(0)
	if v.parent.IsOpaque() {
		parentHash = encodeErlangBinary(v.parent.Hash())
	} else if !v.parent.IsZero() {
		decoded, _ := hex.DecodeString(v.parent.Hash()) // an id that is not opaque is hexadecimal
		parentHash = encodeErlangBinary(decoded)
	}
	var attachments [][]byte
	for _, a := range slices.Backward(v.attachments) {
		attachments = append(attachments, encodeErlangTuple(encodeErlangBinary(a.Name), encodeErlangBinary(a.ContentType), encodeErlangBinary(a.MD5[:])))
	}
	return append([]byte{erlangVersion}, encodeErlangList(encodeErlangBoolean(isDeleted), encodeErlangInteger(int64(v.parent.Generation())),
		parentHash, encodeErlangJSON(body, 0), encodeErlangList(attachments...))...)
}

// listPouchDBInputs returns the JSON that an application passes to PouchDB, in the usual orders of its members.
func (v *revisionVerifier) listPouchDBInputs(body []byte, isDeleted bool) [][]byte {
	identifiers, content := document.AppendString([]byte(`"_id":`), v.documentID), body[1:len(body)-1]
	if !v.parent.IsZero() {
		identifiers = document.AppendRevision(append(identifiers, `,"_rev":`...), v.parent)
	}
	if isDeleted {
		identifiers = append(identifiers, `,"_deleted":true`...)
	}
	return [][]byte{joinMembers(identifiers, content), joinMembers(content, identifiers)}
}

// joinMembers returns the JSON object that has the non-empty lists of encoded members.
func joinMembers(lists ...[]byte) []byte {
	text := []byte{'{'}
	for _, list := range lists {
		if len(list) > 0 && len(text) > 1 {
			text = append(text, ',')
		}
		text = append(text, list...)
	}
	return append(text, '}')
}

// truncateCodeUnits returns the low byte of each UTF-16 code unit of text, which PouchDB hashes on Node.js.
func truncateCodeUnits(text []byte) []byte {
	truncated := make([]byte, 0, len(text))
	for _, unit := range utf16.Encode([]rune(string(text))) {
		truncated = append(truncated, byte(unit))
	}
	return truncated
}
