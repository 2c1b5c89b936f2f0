package dump

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revhistory"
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

// provesContent reports whether Coppice or CouchDB computes the revision for this content. A mismatch proves nothing:
// an id may be random, or cover a gzip encoding, a number format or a member order that the export has lost.
// PouchDB's hash is no proof, because it is the same for characters with the same low byte.
func (v *revisionVerifier) provesContent(body []byte, isDeleted bool) bool {
	return revhistory.MatchesContentID(v.revision, document.ComputeRevisionID(v.parent, isDeleted, body, v.sortedAttachments)) ||
		v.isHashInput(v.encodeCouchDBInput(body, isDeleted))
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
