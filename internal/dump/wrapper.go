package dump

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// maxWrapperDepth is that of _bulk_get: the response, a result and a revision.
const maxWrapperDepth = 3

// listMembers names the members in which a wrapper lists documents or other wrappers.
var listMembers = []string{"rows", "docs", "results"}

// streamedWrapperMembers names the members with which a wrapper of unlimited size can begin.
var streamedWrapperMembers = slices.Concat(listMembers,
	strings.Fields("total_rows offset update_seq last_seq pending new_edits bookmark warning execution_stats digest"))

// members holds the undecoded members of an object.
type members map[string]jsontext.Value

// decodeMembers returns nil if value is not an object.
func decodeMembers(value jsontext.Value) members { return document.SplitMembers(value) }

func (m members) formatNames() string { return strings.Join(slices.Sorted(maps.Keys(m)), ", ") }

// decodeArray returns nil if value is not an array.
func decodeArray(value jsontext.Value) (decoded []jsontext.Value) {
	_ = json.Unmarshal(value, &decoded)
	return decoded
}

// decodeString returns "" if value is not a string.
func decodeString(value jsontext.Value) (decoded string) {
	_ = json.Unmarshal(value, &decoded)
	return decoded
}

// object is a JSON object that is a document or a wrapper.
type object struct {
	element
	members members
	// lists holds the elements of the list members whose lines are known.
	lists map[string][]element
	// mustBeWrapper is set for an object that is too large for a document, and isRow for one that needs _id to be one.
	mustBeWrapper, isRow bool
}

// wrapperFormat is a kind of object that is not a document. An object has the format if it has
// all the required members, and no other than the optional ones. "*" makes every other one optional.
type wrapperFormat struct {
	required, optional string // names separated by spaces
	// matches, if set, separates the format from ordinary documents with the same member names.
	matches func(*reader, members) bool
	// unwrap is nil if the format holds no documents.
	unwrap func(*reader, *object) error
}

// wrapperFormats is set by init, because its functions refer to it.
var wrapperFormats []wrapperFormat

func init() {
	wrapperFormats = []wrapperFormat{
		// _all_docs or a view, and one of its rows.
		{required: "rows", optional: "total_rows offset update_seq", unwrap: (*reader).unwrapLists},
		{required: "id key value", optional: "doc", unwrap: (*reader).unwrapRow},
		{required: "key error", matches: func(_ *reader, m members) bool { return decodeString(m["error"]) == "not_found" }, unwrap: (*reader).countOmission},
		// _changes or _bulk_get, a row of _changes, and the last line of a continuous feed.
		{required: "results", optional: "last_seq pending", unwrap: (*reader).unwrapLists},
		{required: "id changes", optional: "seq deleted removed doc", unwrap: (*reader).unwrapRow},
		{required: "last_seq", optional: "pending"},
		// _bulk_docs, _find, a line of pouchdb-dump, or the export of a refused document.
		{required: "docs", optional: "new_edits bookmark warning execution_stats digest", unwrap: (*reader).unwrapLists},
		// A result of _bulk_get, and a revision in it or in open_revs.
		{required: "id docs", unwrap: (*reader).unwrapLists, matches: func(r *reader, m members) bool {
			first := decodeMembers(append(decodeArray(m["docs"]), nil)[0])
			return r.depth > 0 && first == nil || len(first) == 1 && r.findFormat(first) != nil
		}},
		{required: "ok", matches: func(_ *reader, m members) bool { return m.holdsDocuments(1) }, unwrap: (*reader).unwrapRow},
		{required: "error", matches: func(_ *reader, m members) bool { return decodeMembers(m["error"])["rev"] != nil }, unwrap: (*reader).countOmission},
		{required: "missing", matches: func(_ *reader, m members) bool { return isRevision(m["missing"]) }, unwrap: (*reader).countOmission},
		// The header and the checkpoints of pouchdb-dump, and the header and a reformatted resumeMarker of couchbackup.
		{required: "db_type db_info", optional: "*"},
		{required: "seq", matches: func(r *reader, _ members) bool { return r.hasReadWrapper }},
		{required: "name", optional: "*", matches: func(_ *reader, m members) bool {
			return decodeString(m["name"]) == "@cloudant/couchbackup"
		}},
		{required: "marker", matches: func(_ *reader, m members) bool { return decodeString(m["marker"]) == "@cloudant/couchbackup:resume" }},
		// Exports and pages of RxDB, OData and CommCare, whose records have no _id.
		{required: "schemaHash docs", optional: "name passwordHash encrypted", unwrap: (*reader).refuseRecordList},
		{required: "@odata.context value", optional: "@odata.count @odata.nextLink @odata.deltaLink", unwrap: (*reader).refuseRecordList},
		{required: "meta objects", matches: func(_ *reader, m members) bool { return decodeMembers(m["meta"])["limit"] != nil }, unwrap: (*reader).refuseRecordList},
		{required: RetentionMember, unwrap: (*reader).unwrapRetention},
		{required: "error reason", optional: "ref", unwrap: func(_ *reader, o *object) error {
			return o.newError("the input is a server's error response: %.100s: %.300s", o.members["error"], o.members["reason"])
		}},
	}
}

func isRevision(value jsontext.Value) bool {
	_, err := revtree.ParseRevisionID(decodeString(value))
	return err == nil
}

func (m members) countPresent(names string) (presentCount, absentCount int) {
	for name := range strings.FieldsSeq(names) {
		if m[name] != nil {
			presentCount++
		} else {
			absentCount++
		}
	}
	return presentCount, absentCount
}

func (r *reader) findFormat(m members) *wrapperFormat {
	for index := range wrapperFormats {
		format := &wrapperFormats[index]
		requiredCount, absentCount := m.countPresent(format.required)
		optionalCount, _ := m.countPresent(format.optional)
		if absentCount == 0 && (requiredCount+optionalCount == len(m) || format.optional == "*") && (format.matches == nil || format.matches(r, m)) {
			return format
		}
	}
	return nil
}

// holdsDocuments reports whether an object has a document with _id where a wrapper would, within maxDepth levels.
func (m members) holdsDocuments(maxDepth int) bool {
	for _, name := range append([]string{"doc", "ok"}, listMembers...) {
		value := m[name]
		if value.Kind() == '[' {
			value = append(decodeArray(value), nil)[0]
		}
		if value.Kind() != '{' {
			continue
		}
		if inner := decodeMembers(value); inner["_id"] != nil || maxDepth > 1 && inner.holdsDocuments(maxDepth-1) {
			return true
		}
	}
	return false
}

func (o *object) newError(format string, arguments ...any) error {
	return &Error{o.line, fmt.Errorf(format, arguments...)}
}

// unwrapElement visits the documents in an element of the list member listName, which is "" at the top level.
func (r *reader) unwrapElement(e element, listName string) error {
	if e.value.Kind() == '[' && listName == "" { // the lines of couchbackup, collected in one array
		return r.unwrapLists(&object{element: e, members: members{"docs": e.value}})
	}
	isRow := listName == "rows" || listName == "results"
	if isObject := e.value.Kind() == '{'; !isRow || !isObject {
		// Parsing recognizes most documents, at a fraction of the cost of decoding their members.
		if parsed, err := document.ParseValue(e.value); !isObject || err == nil && (parsed.ID != "" || !mayBeWrapper(e.value)) {
			return r.visitParsed(e, &parsed, err)
		}
	}
	return r.unwrapObject(object{element: e, isRow: isRow})
}

// mayBeWrapper is false only for an object that has none of wrapperFormats and holds no document with _id.
func mayBeWrapper(value jsontext.Value) bool {
	firstName := string(peekFirstName(value))
	return bytes.Contains(value, []byte(`"_id"`)) || bytes.Contains(value, []byte("db_info")) || bytes.Contains(value, []byte("couchbackup")) ||
		slices.ContainsFunc(wrapperFormats, func(format wrapperFormat) bool {
			return format.optional != "*" && (strings.Contains(format.required, firstName) || strings.Contains(format.optional, firstName))
		})
}

// unwrapObject visits the documents in o. It refuses an object without _id that is not a known
// wrapper but resembles one, because storing it as a document would hide those that it holds.
func (r *reader) unwrapObject(o object) error {
	o.members = decodeMembers(o.value)
	if format := r.findFormat(o.members); format != nil && o.members["_id"] == nil {
		r.hasReadWrapper = true
		if format.unwrap == nil {
			return nil
		}
		if r.depth == maxWrapperDepth {
			return o.newError("wrappers are nested more than %d deep", maxWrapperDepth)
		}
		r.depth++
		defer func() { r.depth-- }()
		return format.unwrap(r, &o)
	}
	switch {
	case o.mustBeWrapper:
		return o.newError("the object with the members %.300q is no known export format, and exceeds the %d bytes of a document", o.members.formatNames(), document.MaxBodyBytes)
	case o.members["_id"] == nil && (o.isRow || o.members.holdsDocuments(maxWrapperDepth)):
		return o.newError("the object with the members %.300q is no known export format; if it is a document, give it an _id", o.members.formatNames())
	}
	return r.visitDocument(o.element)
}

func (r *reader) unwrapLists(o *object) error {
	r.summary.IsReplicated = r.summary.IsReplicated || o.members["new_edits"].Kind() == 'f'
	name := listMembers[slices.IndexFunc(listMembers, func(name string) bool { return o.members[name] != nil })]
	elements, hasLines := o.lists[name]
	if !hasLines {
		for _, value := range decodeArray(o.members[name]) {
			elements = append(elements, element{o.line, value})
		}
	}
	if o.members[name].Kind() != '[' || len(elements) > 0 && elements[0].value.Kind() != '{' {
		return o.newError("%q is not an array of objects; if this is a document, give it an _id", name)
	}
	for _, e := range elements {
		if err := r.unwrapElement(e, name); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) countOmission(*object) error {
	r.summary.OmittedCount++
	return nil
}

// unwrapRow visits the document of a row. For a deleted one, the row's id and revision suffice.
func (r *reader) unwrapRow(o *object) error {
	m := o.members
	if m["removed"].Kind() == 't' {
		return r.countOmission(o)
	}
	changes, value := decodeArray(m["changes"]), m["doc"]
	if value == nil {
		value = m["ok"]
	}
	if value.Kind() != '{' {
		winner := decodeMembers(append(changes, m["value"])[0])
		if m["deleted"].Kind() != 't' && winner["deleted"].Kind() != 't' || winner["rev"] == nil {
			return o.newError("the row of %.200s has no document; export with include_docs=true or, if it is a document, give it an _id", m["id"])
		}
		value = fmt.Appendf(nil, `{"_id":%s,"_rev":%s,"_deleted":true}`, m["id"], winner["rev"])
	}
	// The document's _conflicts are among the other leaves.
	omittedCount := r.summary.OmittedCount + len(changes) - 1
	r.isInFeedRow = m["changes"] != nil
	err := r.visitDocument(element{o.line, value})
	r.isInFeedRow = false
	r.summary.OmittedCount = max(r.summary.OmittedCount, omittedCount)
	return err
}
