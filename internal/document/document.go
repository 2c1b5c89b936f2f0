// Package document converts between CouchDB's JSON document format and revision tree leaves.
//
// A stored body is a compact JSON object without the special members (_id, _rev, ...). Its
// member order, string escapes and number text are those that the client sent.
package document

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits on one document. Input past a limit is refused with an *Error.
const (
	MaxBodyBytes           = 8_000_000 // compact body, without attachments
	MaxDepth               = 256       // nested objects and arrays, the document included
	MaxIDBytes             = 2048
	MaxChannelCount        = 256
	MaxChannelBytes        = 250
	MaxAttachmentCount     = 1000
	MaxAttachmentNameBytes = 1024
	MaxContentTypeBytes    = 255
	MaxAttachmentBytes     = 1 << 30
)

// Reserved id prefixes.
const (
	DesignPrefix = "_design/"
	LocalPrefix  = "_local/"
)

// Values of Error.Kind.
const (
	KindBadRequest         = "bad_request"
	KindIllegalID          = "illegal_docid"
	KindValidation         = "doc_validation"
	KindTooLarge           = "document_too_large"
	KindAttachmentTooLarge = "attachment_too_large"
)

// Error reports invalid input. Kind is CouchDB's error name.
type Error struct {
	Kind, Reason string
	// ValidInCouchDB marks a rule that CouchDB and PouchDB lack, so a stock peer may hold such a document.
	ValidInCouchDB bool
}

func (e *Error) Error() string { return e.Kind + ": " + e.Reason }

func newError(kind, format string, arguments ...any) *Error {
	return &Error{Kind: kind, Reason: fmt.Sprintf(format, arguments...)}
}

// newRuleError is newError with ValidInCouchDB set.
func newRuleError(kind, format string, arguments ...any) *Error {
	err := newError(kind, format, arguments...)
	err.ValidInCouchDB = true
	return err
}

// IsLocalID reports whether id names a non-replicated document.
func IsLocalID(id string) bool { return strings.HasPrefix(id, LocalPrefix) }

// ValidateID checks the id of a replicated document. It refuses "_local/" ids.
func ValidateID(id string) error { return validateID(id, DesignPrefix) }

// ValidateLocalID checks an id for which IsLocalID is true.
func ValidateLocalID(id string) error { return validateID(id, LocalPrefix) }

func validateID(id, allowedPrefix string) error {
	switch {
	case id == "":
		return newError(KindIllegalID, "Document id must not be empty")
	case len(id) > MaxIDBytes:
		return newRuleError(KindIllegalID, "Document id is %d bytes, the limit is %d", len(id), MaxIDBytes)
	case !utf8.ValidString(id):
		return newError(KindIllegalID, "Document id must be valid UTF-8")
	case id == allowedPrefix:
		return newError(KindIllegalID, "Illegal document id `%s`", id)
	case id[0] == '_' && !strings.HasPrefix(id, allowedPrefix):
		return newError(KindIllegalID, "Only reserved document ids may start with underscore.")
	}
	return nil
}

// ValidateChannel checks one channel name.
func ValidateChannel(name string) error {
	switch {
	case name == "":
		return newRuleError(KindValidation, "Channel name must not be empty")
	case len(name) > MaxChannelBytes:
		return newRuleError(KindValidation, "Channel name is %d bytes, the limit is %d", len(name), MaxChannelBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return newRuleError(KindValidation, "Channel name %q must be valid UTF-8 without control characters", name)
	}
	return nil
}

// ValidateAttachment checks the name, content type and length of one attachment.
func ValidateAttachment(name, contentType string, length int64) error {
	switch {
	case name == "":
		return newRuleError(KindBadRequest, "Attachment name can't be empty")
	case len(name) > MaxAttachmentNameBytes:
		return newRuleError(KindBadRequest, "Attachment name is %d bytes, the limit is %d", len(name), MaxAttachmentNameBytes)
	case !utf8.ValidString(name):
		return newError(KindBadRequest, "Attachment name is not UTF-8 encoded")
	case name[0] == '_':
		return newError(KindBadRequest, "Attachment name '%s' starts with prohibited character '_'", name)
	case len(contentType) > MaxContentTypeBytes:
		return newRuleError(KindBadRequest, "content_type of attachment %q is %d bytes, the limit is %d", name, len(contentType), MaxContentTypeBytes)
	case !utf8.ValidString(contentType) || strings.ContainsFunc(contentType, unicode.IsControl):
		return newRuleError(KindBadRequest, "content_type of attachment %q must be valid UTF-8 without control characters", name)
	case length < 0:
		return newError(KindBadRequest, "length of attachment %q is negative", name)
	case length > MaxAttachmentBytes:
		return newError(KindAttachmentTooLarge, "Attachment %q exceeds the limit of %d bytes", name, MaxAttachmentBytes)
	}
	return nil
}

// IsDesignID reports whether id belongs to a design document.
func IsDesignID(id string) bool { return strings.HasPrefix(id, DesignPrefix) }
