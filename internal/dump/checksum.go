package dump

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A revision id must never name two bodies: a replica that knows the id would discard the second. The id
// cannot prove its content, since it also covers the parent and stock peers hash differently. So an
// exported document carries a checksum, in _revs_info, which CouchDB, PouchDB and Coppice ignore in a write.
const checksumPrefix = "checksum-"

// computeChild returns the id that the content of parsed has as a new edit of its revision.
func computeChild(parsed *document.Parsed) revtree.RevisionID {
	attachments := make([]revtree.Attachment, len(parsed.Attachments))
	for index, input := range parsed.Attachments {
		attachments[index] = revtree.Attachment{Name: input.Name, ContentType: input.ContentType, SHA256: sha256.Sum256(input.Data)}
	}
	slices.SortFunc(attachments, func(a, b revtree.Attachment) int { return strings.Compare(a.Name, b.Name) })
	return document.ComputeRevisionID(parsed.Revision, parsed.Deleted, parsed.Body, attachments)
}

// AppendWithChecksum appends text, a document as a node renders it, with its checksum after _rev.
// A document that Read would refuse gets none.
func AppendWithChecksum(dst, text []byte) []byte {
	parsed, err := document.ParseValue(text)
	revisionMember := document.AppendRevision([]byte(`"_rev":`), parsed.Revision)
	head, tail, found := bytes.Cut(text, revisionMember)
	if err != nil || !found {
		return append(dst, text...)
	}
	dst = append(append(append(dst, head...), revisionMember...), `,"_revs_info":"`+checksumPrefix...)
	return append(append(computeChild(&parsed).AppendHash(dst), '"'), tail...)
}

// ConvertEdit returns record unchanged, unless it has a checksum and was edited since. It then
// returns the same content as a child of the exported revision, with _revisions.
func ConvertEdit(record Record) (converted Record, isEdited bool) {
	if !bytes.Contains(record.Text, []byte(`"_revs_info"`)) {
		return record, false
	}
	checksum, hasChecksum := strings.CutPrefix(decodeString(decodeMembers(record.Text)["_revs_info"]), checksumPrefix)
	parsed, _ := document.ParseValue(record.Text) // Read has validated it
	child := computeChild(&parsed)
	if !hasChecksum || checksum == child.Hash() {
		return record, false
	}
	path := []revtree.RevisionID{child, parsed.Revision}
	if parsed.Path != nil {
		path = append(path[:1], parsed.Path...)
	}
	text := document.AppendJSON(nil, parsed.ID, &revtree.Leaf{ID: child, Deleted: parsed.Deleted, Body: parsed.Body}, document.RenderOptions{Path: path})
	record.Revision, record.Text = child, append(appendAttachments(text[:len(text)-1], parsed.Attachments), '}')
	return record, true
}

// appendAttachments omits revpos and digest, which describe the content before the edit.
func appendAttachments(dst []byte, inputs []document.AttachmentInput) []byte {
	attachments := map[string]map[string]any{}
	for _, input := range inputs {
		attachments[input.Name] = map[string]any{"content_type": input.ContentType, "data": []byte(input.Data), "stub": input.Stub || input.Follows}
	}
	text, _ := json.Marshal(attachments) // cannot fail for validated strings
	return append(append(dst, `,"_attachments":`...), text...)
}
