package dump

import (
	"bytes"
	"errors"
	"maps"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A revision id must never name two bodies: a replica that knows the id would discard the second. The id
// cannot prove its content, since it also covers the parent and stock peers hash differently. So an
// exported document carries a checksum, in _revs_info, which CouchDB, PouchDB and Coppice ignore in a write.
const checksumPrefix = "checksum-"

// errHistoryWithoutRouting refuses a line with a checksum and a path, but no routing. Its import would have to guess the
// current channels of a conflicted document, and whether a device's old revision is superseded.
var errHistoryWithoutRouting = errors.New("this is an export --history of release 0.3.0 or earlier, which lacks _revisions.routing; " +
	"open its data directory or backup with this version and export it again, or remove each _revs_info and pass --unedited")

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

func findChecksum(text []byte) (checksum string, isFound bool) {
	if !bytes.Contains(text, []byte(`"_revs_info"`)) {
		return "", false
	}
	return strings.CutPrefix(decodeString(decodeMembers(text)["_revs_info"]), checksumPrefix)
}

// VerifyContent compares record, which has a revision, with its checksum or else with its id.
func VerifyContent(record Record) Verdict {
	checksum, hasChecksum := findChecksum(record.Text)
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
		if input.ContentLost == true { // Only the stub describes that content.
			maps.Copy(attachments[input.Name], map[string]any{"content_lost": true, "digest": input.Digest, "length": input.Length})
		}
	}
	text, _ := json.Marshal(attachments) // cannot fail for validated strings
	return append(append(dst, `,"_attachments":`...), text...)
}
