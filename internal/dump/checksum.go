package dump

import (
	"bytes"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A revision id must never name two bodies: a replica that knows the id would discard the second. The id
// cannot prove its content, since it also covers the parent and stock peers hash differently. So an
// exported document carries a checksum, in _revs_info, which CouchDB, PouchDB and Coppice ignore in a write.
const checksumPrefix = "checksum-"

// A Verdict tells whether the content of a record is that of its revision.
type Verdict int

// The verdicts. A record is unverified if it has no checksum, and either lacks its parent or has an id that
// is no known hash of its content. An edit then looks like a revision with a random id.
const (
	Unedited Verdict = iota
	Edited
	Unverified
)

// computeChild returns the id that the content of parsed has as a new edit of parent.
func computeChild(parent revtree.RevisionID, parsed *document.Parsed) revtree.RevisionID {
	return document.ComputeRevisionID(parent, parsed.Deleted, parsed.Body, hashAttachments(parsed.Attachments))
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
	return append(append(computeChild(parsed.Revision, &parsed).AppendHash(dst), '"'), tail...)
}

// VerifyContent compares record, which has a revision, with its checksum or else with its id.
func VerifyContent(record Record) Verdict {
	checksum, hasChecksum := "", false
	if bytes.Contains(record.Text, []byte(`"_revs_info"`)) {
		checksum, hasChecksum = strings.CutPrefix(decodeString(decodeMembers(record.Text)["_revs_info"]), checksumPrefix)
	}
	if !hasChecksum && !record.HasHistory && record.Revision.Generation() > 1 {
		return Unverified
	}
	parsed, _ := document.ParseValue(record.Text) // Read has validated it
	switch {
	case hasChecksum && checksum != computeChild(parsed.Revision, &parsed).Hash():
		return Edited
	case hasChecksum || newRevisionVerifier(&parsed).provesContent(parsed.Body, parsed.Deleted):
		return Unedited
	}
	return Unverified
}

// ConvertToChild returns the content of record as a child of its revision, with _revisions.
func ConvertToChild(record Record) Record {
	parsed, _ := document.ParseValue(record.Text) // Read has validated it
	child := computeChild(parsed.Revision, &parsed)
	path := []revtree.RevisionID{child, parsed.Revision}
	if parsed.Path != nil {
		path = append(path[:1], parsed.Path...)
	}
	text := document.AppendJSON(nil, parsed.ID, &revtree.Leaf{ID: child, Deleted: parsed.Deleted, Body: parsed.Body}, document.RenderOptions{Path: path, Routing: parsed.Routing})
	record.Revision, record.Text = child, append(appendAttachments(text[:len(text)-1], parsed.Attachments), '}')
	return record
}

// appendAttachments omits revpos and digest, which describe the content before the edit.
func appendAttachments(dst []byte, inputs []document.AttachmentInput) []byte {
	attachments := map[string]map[string]any{}
	for _, input := range inputs {
		attachments[input.Name] = map[string]any{"content_type": input.ContentType, "data": []byte(input.Data), "stub": input.Stub || input.Follows}
		if _, ok := input.DecodeStubSHA256(); ok {
			attachments[input.Name]["content_sha256"] = input.ContentSHA256
		}
	}
	text, _ := json.Marshal(attachments) // cannot fail for validated strings
	return append(append(dst, `,"_attachments":`...), text...)
}
