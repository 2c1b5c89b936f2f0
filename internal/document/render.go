package document

import (
	"encoding/hex"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/revtree"
)

// RenderOptions selects the optional special members. The zero value renders _id, _rev, _deleted,
// the body and attachment stubs.
type RenderOptions struct {
	Path             []revtree.RevisionID // _revisions, newest first
	Routing          *revtree.Routing     // a member of _revisions, which CouchDB and PouchDB ignore
	RevisionsInfo    []revtree.RevisionID // _revs_info, newest first; only the leaf has a body
	Conflicts        []revtree.RevisionID
	DeletedConflicts []revtree.RevisionID
	LocalSequence    uint64 // _local_seq; 0 = omitted

	// IncludeData reports whether an attachment is sent with its bytes; nil = stubs only.
	IncludeData func(revtree.Attachment) bool
	// AppendData appends the base64 text of an included attachment. It may write dst out and
	// return dst[:0], to stream. If nil, included attachments are marked "follows".
	AppendData func(dst []byte, attachment revtree.Attachment) []byte
	// IdentifiesStubs adds content_sha256 to each stub, by which an import verifies the revision and finds the content.
	IdentifiesStubs bool
}

// AppendJSON appends leaf as a CouchDB document. leaf.Body must be loaded; it is not parsed again.
func AppendJSON(dst []byte, id string, leaf *revtree.Leaf, options RenderOptions) []byte {
	dst = AppendString(append(dst, `{"_id":`...), id)
	dst = AppendRevision(append(dst, `,"_rev":`...), leaf.ID)
	dst = appendBodyMembers(dst, leaf.Body)
	if leaf.Deleted {
		dst = append(dst, `,"_deleted":true`...)
	}
	if len(options.Path) > 0 {
		dst = appendPath(dst, options.Path, options.Routing)
	}
	if len(options.RevisionsInfo) > 0 {
		dst = appendRevisionsInfo(dst, options.RevisionsInfo, leaf.Deleted)
	}
	if len(options.Conflicts) > 0 {
		dst = AppendRevisions(append(dst, `,"_conflicts":`...), options.Conflicts)
	}
	if len(options.DeletedConflicts) > 0 {
		dst = AppendRevisions(append(dst, `,"_deleted_conflicts":`...), options.DeletedConflicts)
	}
	if options.LocalSequence != 0 {
		dst = strconv.AppendUint(append(dst, `,"_local_seq":`...), options.LocalSequence, 10)
	}
	if len(leaf.Attachments) > 0 {
		dst = appendAttachments(dst, leaf.Attachments, &options)
	}
	return append(dst, '}')
}

// AppendLocalJSON appends a local document with the revision "0-<version>".
func AppendLocalJSON(dst []byte, id string, version uint64, body []byte) []byte {
	dst = AppendString(append(dst, `{"_id":`...), id)
	dst = strconv.AppendUint(append(dst, `,"_rev":"0-`...), version, 10)
	return append(appendBodyMembers(append(dst, '"'), body), '}')
}

// AppendString appends text as a JSON string. Invalid UTF-8 becomes U+FFFD.
func AppendString(dst []byte, text string) []byte {
	dst, _ = jsontext.AppendQuote(dst, text)
	return dst
}

// AppendRevision appends revision as a JSON string.
func AppendRevision(dst []byte, revision revtree.RevisionID) []byte {
	if revision.IsOpaque() {
		return AppendString(dst, revision.String())
	}
	return append(revision.AppendString(append(dst, '"')), '"')
}

// AppendRevisions appends revisions as a JSON array.
func AppendRevisions(dst []byte, revisions []revtree.RevisionID) []byte {
	dst = append(dst, '[')
	for index, revision := range revisions {
		dst = AppendRevision(appendSeparator(dst, index), revision)
	}
	return append(dst, ']')
}

func appendSeparator(dst []byte, index int) []byte {
	if index == 0 {
		return dst
	}
	return append(dst, ',')
}

func appendBodyMembers(dst, body []byte) []byte {
	if len(body) <= len("{}") {
		return dst
	}
	return append(append(dst, ','), body[1:len(body)-1]...)
}

func appendPath(dst []byte, path []revtree.RevisionID, routing *revtree.Routing) []byte {
	dst = strconv.AppendUint(append(dst, `,"_revisions":{"start":`...), path[0].Generation(), 10)
	dst = append(dst, `,"ids":[`...)
	for index, revision := range path {
		dst = appendSeparator(dst, index)
		if revision.IsOpaque() {
			dst = AppendString(dst, revision.Hash())
		} else {
			dst = append(revision.AppendHash(append(dst, '"')), '"')
		}
	}
	if routing == nil {
		return append(dst, "]}"...)
	}
	text, _ := json.Marshal(routing, json.Deterministic(true)) // cannot fail for validated channels
	return append(append(append(dst, `],"routing":`...), text...), '}')
}

func appendRevisionsInfo(dst []byte, path []revtree.RevisionID, deleted bool) []byte {
	dst = append(dst, `,"_revs_info":[`...)
	for index, revision := range path {
		dst = AppendRevision(append(appendSeparator(dst, index), `{"rev":`...), revision)
		switch {
		case index > 0:
			dst = append(dst, `,"status":"missing"}`...)
		case deleted:
			dst = append(dst, `,"status":"deleted"}`...)
		default:
			dst = append(dst, `,"status":"available"}`...)
		}
	}
	return append(dst, ']')
}

func appendAttachments(dst []byte, attachments []revtree.Attachment, options *RenderOptions) []byte {
	dst = append(dst, `,"_attachments":{`...)
	for index, attachment := range attachments {
		dst = AppendString(appendSeparator(dst, index), attachment.Name)
		dst = AppendString(append(dst, `:{"content_type":`...), attachment.ContentType)
		dst = strconv.AppendUint(append(dst, `,"revpos":`...), attachment.RevisionPosition, 10)
		dst = append(AppendDigest(append(dst, `,"digest":"`...), attachment.MD5), '"')
		included := options.IncludeData != nil && options.IncludeData(attachment)
		if included && options.AppendData != nil {
			dst = append(options.AppendData(append(dst, `,"data":"`...), attachment), `"}`...)
			continue
		}
		dst = strconv.AppendInt(append(dst, `,"length":`...), attachment.Length, 10)
		if !included && options.IdentifiesStubs {
			dst = append(hex.AppendEncode(append(dst, `,"content_sha256":"`...), attachments[index].SHA256[:]), '"')
		}
		if included {
			dst = append(dst, `,"follows":true}`...)
		} else {
			dst = append(dst, `,"stub":true}`...)
		}
	}
	return append(dst, '}')
}
