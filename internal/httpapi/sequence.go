package httpapi

import (
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/store"
)

// A sequence token is "<sequence>-<epoch>-<horizon>", opaque to clients.
//
// The high watermark is the end of the feed when the token was issued. A reader at sequence has skipped
// the documents whose earlier entries were replaced by entries up to high watermark, so the token is
// usable only while the database still has its history through high watermark. Otherwise (a restored or
// recreated database, another server) the feed restarts from 0, which costs time but skips nothing.
// The epoch is masked with the reader's grants, so that a change of grants also restarts the feed.

// sequenceCodec issues and checks the tokens of one database for one reader.
type sequenceCodec struct {
	database  *store.Database
	grantMask uint64
}

func newSequenceCodec(handle *store.Handle) sequenceCodec {
	codec := sequenceCodec{database: handle.Database()}
	if access := handle.Access(); !access.ReadAll {
		codec.grantMask = xxh3.HashString(strings.Join(slices.Sorted(slices.Values(access.Read)), "\x00"))
	}
	return codec
}

// formatSuffix returns the part of a token that follows the sequence. It names the epoch that wrote
// high watermark, so a restart without writes leaves update_seq unchanged.
func (c sequenceCodec) formatSuffix(highWatermark uint64) string {
	epochs := c.database.Epochs()
	owner := epochs[len(epochs)-1]
	for _, epoch := range epochs {
		if epoch.FirstSequence <= highWatermark {
			owner = epoch
		}
	}
	return "-" + strconv.FormatUint(owner.ID^c.grantMask, 36) + "-" + strconv.FormatUint(highWatermark, 10)
}

func (c sequenceCodec) formatToken(sequence, highWatermark uint64) string {
	return strconv.FormatUint(sequence, 10) + c.formatSuffix(highWatermark)
}

// parseToken returns the sequence after which the feed resumes. It also accepts "now" and a bare integer.
func (c sequenceCodec) parseToken(token string) (uint64, error) {
	durable := c.database.DurableSequence()
	if token == "now" {
		return durable, nil
	}
	sequenceText, suffix, hasSuffix := strings.Cut(strings.Trim(token, `"`), "-")
	sequence, err := strconv.ParseUint(sequenceText, 10, 64)
	if err != nil {
		return 0, newBadRequestError("Malformed sequence supplied in 'since' parameter.")
	}
	if sequence > durable || hasSuffix && !c.isInHistory(suffix, durable) {
		return 0, nil
	}
	return sequence, nil
}

func (c sequenceCodec) isInHistory(suffix string, durable uint64) bool {
	epochText, highWatermarkText, _ := strings.Cut(suffix, "-")
	maskedID, epochError := strconv.ParseUint(epochText, 36, 64)
	highWatermark, highWatermarkError := strconv.ParseUint(highWatermarkText, 10, 64)
	if epochError != nil || highWatermarkError != nil || highWatermark > durable {
		return false
	}
	epochs := c.database.Epochs()
	index := slices.IndexFunc(epochs, func(epoch store.Epoch) bool { return epoch.ID == maskedID^c.grantMask })
	return index >= 0 && (index == len(epochs)-1 || highWatermark < epochs[index+1].FirstSequence)
}
