package routing

import "strconv"

// Reason tells why a server cannot merge a push. Its values are stored and sent, so they never change.
type Reason uint8

// The reasons of Admit. String describes each.
const (
	ReasonNone Reason = iota
	ReasonNotServed
	ReasonOtherCreation
	ReasonCreationForbidden
	ReasonEditForbidden
	ReasonChannelForbidden
	ReasonMoveForbidden
	ReasonUnverifiedAssignment
	ReasonLimitExceeded
	ReasonUnknownDocument
)

var reasonTexts = [...]struct{ code, description string }{
	ReasonNone:                 {"none", "the change is admitted"},
	ReasonNotServed:            {"not_served", "only a hub can judge the change"},
	ReasonOtherCreation:        {"other_creation", "another document was created with the same id"},
	ReasonCreationForbidden:    {"creation_forbidden", "the credential may not create a document with these channels"},
	ReasonEditForbidden:        {"edit_forbidden", "the credential needs read and write grants on channels that the document has had"},
	ReasonChannelForbidden:     {"channel_forbidden", "the credential may not write a new channel of the document"},
	ReasonMoveForbidden:        {"move_forbidden", "a change of channels needs read and write grants on the document's current channels"},
	ReasonUnverifiedAssignment: {"unverified_assignment", "the change follows a creation or a move that has not reached this server"},
	ReasonLimitExceeded:        {"limit_exceeded", "the document has too many channels or moves"},
	ReasonUnknownDocument:      {"unknown_document", "the change deletes a document that has not reached this server"},
}

// Code returns the stable name of r in JSON and in metrics.
func (r Reason) Code() string {
	if int(r) >= len(reasonTexts) {
		return "unknown"
	}
	return reasonTexts[r].code
}

// String describes r to a user. It names no channel, because the sender may not know the current ones.
func (r Reason) String() string {
	if int(r) >= len(reasonTexts) {
		return "unknown reason " + strconv.Itoa(int(r))
	}
	return reasonTexts[r].description
}
