package document

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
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
	// ContentSHA256 is the member that RenderOptions.IdentifiesStubs adds. It may have any type, like an unknown member.
	ContentSHA256 any `json:"content_sha256"`
	// ContentLost is true in a stub for which an export could not read the content. It may have any type too.
	ContentLost any `json:"content_lost"`
}

// DecodeStubSHA256 returns the SHA-256 of the content that a stub names. ok is false unless the stub has a valid ContentSHA256.
func (a *AttachmentInput) DecodeStubSHA256() (sha [32]byte, ok bool) {
	encoded, _ := a.ContentSHA256.(string)
	decoded, err := hex.DecodeString(encoded)
	if !a.Stub || err != nil || len(decoded) != len(sha) {
		return sha, false
	}
	return [32]byte(decoded), true
}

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
		attachment, err := decodeAttachment(string(unquoteString(quotedName)), value)
		parsed.Attachments = append(parsed.Attachments, attachment)
		return err
	})
}

// decodeAttachment ignores unknown members, as CouchDB does.
func decodeAttachment(name string, value []byte) (AttachmentInput, error) {
	var decoded struct {
		AttachmentInput
		BackupContentType any `json:"contentType"` // as couchbackup writes it
	}
	if value[0] != '{' || json.Unmarshal(value, &decoded) != nil {
		return AttachmentInput{}, newError(KindBadRequest, "Invalid attachment data for %.200s: expected an object with base64 `data`, a string `content_type` and an integer `length`", name)
	}
	attachment := decoded.AttachmentInput
	backupContentType, _ := decoded.BackupContentType.(string)
	attachment.Name, attachment.ContentType = name, cmp.Or(attachment.ContentType, backupContentType, DefaultContentType)
	switch {
	case attachment.Stub:
		attachment.Follows, attachment.Data = false, nil
	case attachment.Follows:
		attachment.Data = nil
	case attachment.Data == nil:
		return attachment, newError(KindBadRequest, "Invalid attachment data for %.200s: expected `data`, `stub` or `follows`", name)
	default:
		attachment.Length = int64(len(attachment.Data))
	}
	return attachment, ValidateAttachment(name, attachment.ContentType, attachment.Length)
}
