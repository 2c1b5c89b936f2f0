package protocol

import (
	"regexp"
	"slices"
	"strings"
)

// A ReasonCode tells programs why a document is deferred or a fetch has failed. The text beside it is only for people.
type ReasonCode string

// The codes. A receiver treats one that it does not know as ReasonRefused.
const (
	// ReasonRefused is any failure without a code of its own.
	ReasonRefused ReasonCode = "refused"
	// ReasonIncomplete and ReasonStaleHaveSet last only until the transfer ends.
	ReasonIncomplete   ReasonCode = "incomplete"
	ReasonStaleHaveSet ReasonCode = "changed_in_transfer"
	// ReasonDiskFull and ReasonAttachmentSpace tell that the receiver has no space for the document, or for its attachments.
	ReasonDiskFull          ReasonCode = "disk_full"
	ReasonAttachmentSpace   ReasonCode = "attachment_space"
	ReasonAttachmentsPaused ReasonCode = "attachments_paused"
	// ReasonSeekingContent tells that the sender lacks an attachment that another server may have.
	ReasonSeekingContent    ReasonCode = "seeking_content"
	ReasonDiscardedUpstream ReasonCode = "discarded_upstream"
	ReasonPushDiscarded     ReasonCode = "discarded_from_quarantine"

	// The codes that a Notice has in place of the upstream's. ReasonWithheld is for a client that may write the document, but is
	// not known to hold or read it. ReasonChangedSinceRefusal is no refusal of the current state. Nor is ReasonUnverified, which a
	// client gives to a document that a truncated notice may omit.
	ReasonWithheld            ReasonCode = "withheld"
	ReasonChangedSinceRefusal ReasonCode = "changed_since_refusal"
	ReasonUnverified          ReasonCode = "unverified"

	// The codes of a Chunk, besides ReasonRefused and ReasonAttachmentsPaused.
	ReasonHeldByHub           ReasonCode = "held_by_hub"
	ReasonUpstreamUnreachable ReasonCode = "upstream_unreachable"
	ReasonNotDownloaded       ReasonCode = "not_downloaded"
	ReasonContentMissing      ReasonCode = "content_missing"
	ReasonContentCorrupt      ReasonCode = "content_corrupt"
)

// reasonCodes is indexed by the encoding of a code, so it only grows at its end.
var reasonCodes = []ReasonCode{
	ReasonRefused, ReasonIncomplete, ReasonStaleHaveSet, ReasonDiskFull, ReasonAttachmentSpace, ReasonAttachmentsPaused, ReasonSeekingContent,
	ReasonDiscardedUpstream, ReasonPushDiscarded, ReasonWithheld, ReasonChangedSinceRefusal, ReasonUnverified,
	ReasonHeldByHub, ReasonUpstreamUnreachable, ReasonNotDownloaded, ReasonContentMissing, ReasonContentCorrupt,
}

// reasonCodeMarker precedes the code in the text field. No UTF-8 text contains it.
const reasonCodeMarker = 0xff

// transcodeReason encodes text alone if code is empty, which needs no CapabilityVersion6. Every decoded text has a code.
func (c *codec) transcodeReason(code *ReasonCode, text *string) {
	field := *text
	if *code != "" {
		field = string([]byte{reasonCodeMarker, byte(max(0, slices.Index(reasonCodes, *code)))}) + field
	}
	c.transcodeText(&field)
	switch {
	case !c.decoding || field == "":
	case len(field) < 2 || field[0] != reasonCodeMarker:
		*code, *text = ClassifyLegacyReason(field), field
	case int(field[1]) < len(reasonCodes):
		*code, *text = reasonCodes[field[1]], field[2:]
	default:
		*code, *text = ReasonRefused, field[2:]
	}
}

// OmitReasonCodes returns message for a peer without CapabilityVersion6. It does not modify message.
func OmitReasonCodes(message Message) Message {
	omitCodes := func(entries []Deferral) []Deferral {
		entries = slices.Clone(entries)
		for index := range entries {
			entries[index].Code = ""
		}
		return entries
	}
	switch m := message.(type) {
	case *Acknowledgement:
		m = new(*m)
		m.Deferred, m.DeferredRange = omitCodes(m.Deferred), omitCodes(m.DeferredRange)
		return m
	case *Notice:
		m = new(*m)
		m.Refused = omitCodes(m.Refused)
		return m
	case *Chunk:
		m = new(*m)
		m.FailureCode = ""
		return m
	}
	return message
}

// legacyReasons has the fixed texts of release 0.4.0, which its nodes compare.
var legacyReasons = map[string]ReasonCode{
	"its attachments or bodies are being transferred":                                                  ReasonIncomplete,
	"it changed while it was being transferred":                                                        ReasonStaleHaveSet,
	"the upstream has discarded this document, which its own upstream refused":                         ReasonDiscardedUpstream,
	"refused by the server's upstream; the server's status has the reason":                             ReasonWithheld,
	"the server's upstream has refused an earlier state, and has not answered the current one":         ReasonChangedSinceRefusal,
	"the server's upstream has refused more documents than the server can name, perhaps also this one": ReasonUnverified,
	"a hub holds the attachment":                                                                       ReasonHeldByHub,
	"the server holds attachments on demand, and no upstream has supplied this one":                    ReasonUpstreamUnreachable,
	"the attachment is not downloaded":                                                                 ReasonNotDownloaded,
	"the attachment is not downloaded: no connected node has the content":                              ReasonContentMissing,
}

// quotedText matches the output of %q, also if the length limit of a reason has truncated it.
var quotedText = regexp.MustCompile(`"(?:[^"\\]|\\.)*"?`)

// ClassifyLegacyReason returns the code of a text that release 0.4.0 has sent or stored. No other function interprets such a text.
func ClassifyLegacyReason(text string) ReasonCode {
	if code, isFixed := legacyReasons[text]; isFixed {
		return code
	}
	const diskFull = "disk is full"
	// Users choose the quoted ids and names.
	switch text = quotedText.ReplaceAllLiteralString(text, ""); {
	case strings.HasSuffix(text, "attachment transfers are paused"):
		return ReasonAttachmentsPaused
	case strings.Contains(text, "the receiver is still asking other nodes for the content of"):
		return ReasonSeekingContent
	case strings.Contains(text, "the sender cannot read it: "): // The receiver's free space is not the cause.
		return ReasonRefused
	case strings.HasPrefix(text, diskFull):
		return ReasonDiskFull
	case strings.Contains(text, diskFull):
		return ReasonAttachmentSpace
	case strings.Contains(text, "stored data is corrupt"):
		return ReasonContentCorrupt
	}
	return ReasonRefused
}
