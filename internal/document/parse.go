package document

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/revtree"
)

// Parsed is a document split into its special members and its body. It does not alias the input.
type Parsed struct {
	ID               string               // "" if _id is absent; otherwise validated, and possibly a local id
	Revision         revtree.RevisionID   // Path[0] if _revisions is present, else _rev
	LocalVersion     uint64               // N of "_rev":"0-N", for a local document only
	Deleted          bool                 // from _deleted
	HasDeletedMember bool                 // _deleted is present, with either value
	Path             []revtree.RevisionID // from _revisions, newest first; nil if absent
	Routing          *revtree.Routing     // from _revisions; nil if absent
	Body             []byte               // compact JSON object without special members
	Channels         []string             // sorted and distinct
	Attachments      []AttachmentInput    // in JSON key order
}

// A documentKind tells whether a document is local.
type documentKind uint8

const (
	kindByID documentKind = iota
	kindLocal
	kindReplicable
)

// Parse validates one JSON document. Every error is an *Error.
func Parse(data []byte) (Parsed, error) { return validateAndParse(data, kindByID) }

// ParseLocal is Parse for a document that is local whatever its _id.
func ParseLocal(data []byte) (Parsed, error) { return validateAndParse(data, kindLocal) }

// ParseReplicable is Parse for a document that is not local whatever its _id.
func ParseReplicable(data []byte) (Parsed, error) { return validateAndParse(data, kindReplicable) }

// ParseValue is Parse for a value that a jsontext.Decoder with default options has returned, and so validated.
func ParseValue(value jsontext.Value) (Parsed, error) { return parseDocument(value, kindByID) }

// ValidateBody checks that body is in stored form and returns its channels.
func ValidateBody(body []byte) (channels []string, err error) {
	parsed, err := Parse(body)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(parsed.Body, body) {
		return nil, newError(KindValidation, "Body must be compact JSON without special members")
	}
	return parsed.Channels, nil
}

// ParseRevision is revtree.ParseRevisionID with CouchDB's error.
func ParseRevision(text string) (revtree.RevisionID, error) {
	revision, err := revtree.ParseRevisionID(text)
	if err != nil {
		return revtree.RevisionID{}, newRuleError(KindBadRequest, "Invalid rev format")
	}
	return revision, nil
}

// ParseLocalVersion returns N of the local revision "0-N".
func ParseLocalVersion(text string) (uint64, error) {
	digits, found := strings.CutPrefix(text, "0-")
	version, err := strconv.ParseUint(digits, 10, 63)
	if !found || err != nil {
		return 0, newError(KindBadRequest, "Invalid rev format")
	}
	return version, nil
}

// rawMembers holds the undecoded values of the members that have a meaning; nil = absent.
type rawMembers struct {
	id, revision, deleted, revisions, attachments, channels []byte
}

type pooledDecoder struct {
	input   bytes.Buffer // jsontext reads a *bytes.Buffer in place, so values alias the input
	decoder jsontext.Decoder
}

var decoderPool = sync.Pool{New: func() any { return new(pooledDecoder) }}

func validateAndParse(data []byte, kind documentKind) (Parsed, error) {
	p := decoderPool.Get().(*pooledDecoder)
	defer func() {
		p.input = bytes.Buffer{}
		p.decoder.Reset(&p.input)
		decoderPool.Put(p)
	}()
	p.input = *bytes.NewBuffer(data)
	p.decoder.Reset(&p.input)
	value, err := p.decoder.ReadValue()
	if err != nil {
		return Parsed{}, NewSyntaxError(err)
	}
	if skipWhitespace(data, int(p.decoder.InputOffset())) < len(data) {
		return Parsed{}, newError(KindBadRequest, "invalid UTF-8 JSON: unexpected data after the closing brace")
	}
	return parseDocument(value, kind)
}

// NewSyntaxError describes an error of a jsontext.Decoder without quoting the input.
func NewSyntaxError(err error) error {
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if strings.Count(string(syntaxError.JSONPointer), "/") > MaxDepth {
			return newDepthError()
		}
		return newError(KindBadRequest, "invalid UTF-8 JSON: %v at byte offset %d", syntaxError.Err, syntaxError.ByteOffset)
	}
	return newError(KindBadRequest, "invalid UTF-8 JSON: %v", err)
}

func newDepthError() error {
	return newRuleError(KindBadRequest, "Document nesting exceeds the limit of %d levels", MaxDepth)
}

func parseDocument(data []byte, kind documentKind) (Parsed, error) {
	var members rawMembers
	body := append(make([]byte, 0, min(len(data), 16<<10)), '{')
	err := visitMembers(data, "Document", func(quotedName, value []byte, isCompact bool) error {
		inBody, err := members.capture(unquoteString(quotedName), value)
		if err != nil || !inBody {
			return err
		}
		if len(body) > 1 {
			body = append(body, ',')
		}
		body = append(append(body, quotedName...), ':')
		if isCompact && len(body)+len(value) < MaxBodyBytes {
			body = append(body, value...)
			return nil
		}
		body, err = appendCompact(body, value)
		return err
	})
	if err != nil {
		return Parsed{}, err
	}
	parsed := Parsed{Body: append(body, '}')}
	if err := members.decode(&parsed, kind); err != nil {
		return Parsed{}, err
	}
	return parsed, nil
}

// capture records a meaningful member and reports whether the member belongs in the body.
func (m *rawMembers) capture(name, value []byte) (inBody bool, err error) {
	switch string(name) {
	case "channels":
		m.channels = value
		return true, nil
	case "_id":
		m.id = value
	case "_rev":
		m.revision = value
	case "_deleted":
		m.deleted = value
	case "_revisions":
		m.revisions = value
	case "_attachments":
		m.attachments = value
	case "_conflicts", "_deleted_conflicts", "_revs_info", "_local_seq":
	case "_access", "_replication_id", "_replication_state", "_replication_state_time", "_replication_state_reason", "_replication_stats":
		return true, nil // CouchDB stores these as ordinary members.
	default:
		if len(name) > 0 && name[0] == '_' {
			return false, newError(KindValidation, "Bad special document member: %.200s", name)
		}
		return true, nil
	}
	return false, nil
}

func (m *rawMembers) decode(parsed *Parsed, kind documentKind) (err error) {
	if m.id != nil {
		if parsed.ID, err = decodeID(m.id); err != nil {
			return err
		}
	}
	local := kind == kindLocal || kind == kindByID && IsLocalID(parsed.ID)
	if m.deleted != nil {
		parsed.Deleted, parsed.HasDeletedMember = m.deleted[0] == 't', true
		if !parsed.Deleted && m.deleted[0] != 'f' {
			return newError(KindValidation, "Bad special document member: _deleted")
		}
	}
	if m.revision != nil {
		if m.revision[0] != '"' {
			return newError(KindBadRequest, "Invalid rev format")
		}
		if text := string(unquoteString(m.revision)); local {
			parsed.LocalVersion, err = ParseLocalVersion(text)
		} else {
			parsed.Revision, err = ParseRevision(text)
		}
		if err != nil {
			return err
		}
	}
	if m.attachments != nil {
		if err = decodeAttachments(m.attachments, parsed); err != nil {
			return err
		}
	}
	if local {
		return nil
	}
	if m.revisions != nil {
		if parsed.Path, parsed.Routing, err = decodeRevisions(m.revisions); err != nil {
			return err
		}
		parsed.Revision = parsed.Path[0]
	}
	if m.channels != nil {
		parsed.Channels, err = decodeChannels(m.channels)
	}
	return err
}

func decodeID(value []byte) (string, error) {
	if value[0] != '"' {
		return "", newError(KindIllegalID, "Document id must be a string")
	}
	id := string(unquoteString(value))
	if IsLocalID(id) {
		return id, ValidateLocalID(id)
	}
	return id, ValidateID(id)
}

func decodeRevisions(value []byte) ([]revtree.RevisionID, *revtree.Routing, error) {
	var revisions struct {
		Start   uint64           `json:"start"`
		IDs     []string         `json:"ids"`
		Routing *revtree.Routing `json:"routing"`
	}
	if len(value) > MaxBodyBytes {
		return nil, nil, newRuleError(KindTooLarge, "_revisions is %d bytes, the limit is %d", len(value), MaxBodyBytes)
	}
	if err := json.Unmarshal(value, &revisions); err != nil {
		return nil, nil, newError(KindValidation, "_revisions must be an object with an integer `start` and an array of strings `ids`, and any `routing` as it was exported")
	}
	if len(revisions.IDs) == 0 || uint64(len(revisions.IDs)) > revisions.Start {
		return nil, nil, newError(KindValidation, "_revisions has %d ids, expected 1 to start=%d", len(revisions.IDs), revisions.Start)
	}
	path := make([]revtree.RevisionID, len(revisions.IDs))
	for index, hash := range revisions.IDs {
		revision, err := revtree.NewRevisionID(revisions.Start-uint64(index), hash)
		if err != nil {
			return nil, nil, newRuleError(KindBadRequest, "Invalid rev format in _revisions.ids[%d]", index)
		}
		path[index] = revision
	}
	return path, revisions.Routing, nil
}

// decodeChannels decodes a validated JSON value. null means no channels.
func decodeChannels(value []byte) ([]string, error) {
	if value[0] == 'n' {
		return nil, nil
	}
	if value[0] != '[' {
		return nil, newRuleError(KindValidation, "channels must be an array of strings")
	}
	var channels []string
	for offset := 1; offset < len(value)-1; {
		switch value[offset] {
		case ',', ' ', '\t', '\r', '\n':
			offset++
		case '"':
			end := findStringEnd(value, offset)
			name := string(unquoteString(value[offset:end]))
			if err := ValidateChannel(name); err != nil {
				return nil, err
			}
			if len(channels) == MaxChannelCount {
				return nil, newRuleError(KindValidation, "channels has more than %d elements", MaxChannelCount)
			}
			channels, offset = append(channels, name), end
		default:
			return nil, newRuleError(KindValidation, "channels must be an array of strings")
		}
	}
	slices.Sort(channels)
	return slices.Compact(channels), nil
}
