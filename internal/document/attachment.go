package document

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// DefaultContentType is the content type of an attachment that names none.
const DefaultContentType = "application/octet-stream"

// AttachmentInput is one member of _attachments. If neither Stub nor Follows is set, Data holds
// the decoded inline bytes and Length is len(Data).
type AttachmentInput struct {
	Name             string     `json:"-"`
	ContentType      string     `json:"content_type"`
	Digest           string     `json:"digest"`
	Encoding         string     `json:"encoding"`
	Length           int64      `json:"length"`
	EncodedLength    int64      `json:"encoded_length"`
	RevisionPosition uint64     `json:"revpos"`
	Stub             bool       `json:"stub"`
	Follows          bool       `json:"follows"`
	Data             base64Data `json:"data"`
}

// attachmentMembers lists the JSON names of AttachmentInput.
var attachmentMembers = []string{"content_type", "digest", "encoding", "length", "encoded_length", "revpos", "stub", "follows", "data"}

// base64Data decodes base64 with white space in it, as MIME encoders write it.
type base64Data []byte

func (d *base64Data) UnmarshalJSON(value []byte) (err error) {
	if value[0] != '"' {
		return json.Unmarshal(value, (*[]byte)(d))
	}
	text := unquoteString(value)
	// The decoder itself skips only line breaks.
	if bytes.IndexByte(text, ' ') >= 0 || bytes.IndexByte(text, '\t') >= 0 {
		text = slices.DeleteFunc(bytes.Clone(text), func(character byte) bool { return character == ' ' || character == '\t' })
	}
	*d, err = base64.StdEncoding.AppendDecode([]byte{}, text)
	return err
}

// ParseDigest decodes "md5-<base64>". ok is false for any other text.
func ParseDigest(digest string) (md5 [16]byte, ok bool) {
	encoded, found := strings.CutPrefix(digest, "md5-")
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	if !found || err != nil || len(decoded) != len(md5) {
		return md5, false
	}
	return [16]byte(decoded), true
}

// AppendDigest appends "md5-<base64>".
func AppendDigest(dst []byte, md5 [16]byte) []byte {
	return base64.StdEncoding.AppendEncode(append(dst, "md5-"...), md5[:])
}

func decodeAttachments(data []byte, parsed *Parsed) error {
	return visitMembers(data, "_attachments", func(quotedName, value []byte, _ bool) error {
		if len(parsed.Attachments) == MaxAttachmentCount {
			return newRuleError(KindBadRequest, "_attachments has more than %d members", MaxAttachmentCount)
		}
		attachment, unusedMember, err := decodeAttachment(string(unquoteString(quotedName)), value)
		parsed.Attachments = append(parsed.Attachments, attachment)
		if unusedMember != "" {
			parsed.UnusedMemberError = newError(KindBadRequest, "Attachment %.200q has %s", attachment.Name, unusedMember)
		}
		return err
	})
}

// decodeAttachment also describes a member that has no effect, if there is one.
func decodeAttachment(name string, value []byte) (attachment AttachmentInput, unusedMember string, err error) {
	attachment.Name = name
	if value[0] != '{' || json.Unmarshal(value, &attachment) != nil {
		return attachment, "", newError(KindBadRequest, "Invalid attachment data for %.200s: expected an object with base64 `data`, a string `content_type` and an integer `length`", name)
	}
	_ = visitMembers(value, "", func(quotedName, value []byte, _ bool) error { // cannot fail for an object
		switch member := string(unquoteString(quotedName)); {
		case member == "contentType" && value[0] == '"' && attachment.ContentType == "": // as couchbackup writes it
			attachment.ContentType = string(unquoteString(value))
		case !slices.Contains(attachmentMembers, member):
			unusedMember = fmt.Sprintf("the unknown member %.100q", member)
		}
		return nil
	})
	if attachment.ContentType == "" {
		attachment.ContentType = DefaultContentType
	}
	if len(attachment.Data) > 0 && (attachment.Stub || attachment.Follows) {
		unusedMember = "`data` together with `stub` or `follows`"
	}
	switch {
	case attachment.Stub:
		attachment.Follows, attachment.Data = false, nil
	case attachment.Follows:
		attachment.Data = nil
	case attachment.Data == nil:
		return attachment, "", newError(KindBadRequest, "Invalid attachment data for %.200s: expected `data`, `stub` or `follows`", name)
	default:
		attachment.Length = int64(len(attachment.Data))
	}
	return attachment, unusedMember, ValidateAttachment(name, attachment.ContentType, attachment.Length)
}
