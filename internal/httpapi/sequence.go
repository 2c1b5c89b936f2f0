package httpapi

import (
	"math"
	"regexp"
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
//
// Behind a load balancer, one reader follows the feeds of several servers. So a token is followed by those
// that the request had from other servers, each after a dot, and every server resumes from its own. It then
// also ends with "-<issuer>", because a server that was seeded from a backup or a copy issues tokens of the original's epochs.

const maxForeignTokens = 63

var tokenPattern = regexp.MustCompile(`^\d{1,20}-[0-9a-z]{1,13}-\d{1,20}(-[0-9a-z]{1,7})?$`)

// sequenceCodec issues and checks the tokens of one database for one reader.
type sequenceCodec struct {
	database  *store.Database
	grantMask uint64
	// foreignTokens is set by parseToken, and ends each token that is issued.
	foreignTokens string
}

func newSequenceCodec(handle *store.Handle) *sequenceCodec {
	codec := &sequenceCodec{database: handle.Database()}
	if access := handle.Access(); !access.ReadAll {
		codec.grantMask = xxh3.HashString(strings.Join(slices.Sorted(slices.Values(access.Read)), "\x00"))
	}
	return codec
}

// formatSuffix returns the part of a token that follows the sequence. It names the epoch that wrote
// high watermark, so a restart without writes leaves update_seq unchanged.
func (c *sequenceCodec) formatSuffix(highWatermark uint64) string {
	epochs := c.database.Epochs()
	owner := epochs[len(epochs)-1]
	for _, epoch := range epochs {
		if epoch.FirstSequence <= highWatermark {
			owner = epoch
		}
	}
	suffix := "-" + strconv.FormatUint(owner.ID^c.grantMask, 36) + "-" + strconv.FormatUint(highWatermark, 10)
	if c.foreignTokens == "" {
		return suffix
	}
	return suffix + "-" + c.formatIssuer() + c.foreignTokens
}

// formatIssuer names the current epoch, the only id that no copy of the directory shares. A collision can repeat changes, but skips none.
func (c *sequenceCodec) formatIssuer() string {
	return strconv.FormatUint(c.database.CurrentEpoch().ID&math.MaxUint32, 36)
}

func (c *sequenceCodec) formatToken(sequence, highWatermark uint64) string {
	return strconv.FormatUint(sequence, 10) + c.formatSuffix(highWatermark)
}

// parseToken returns the sequence after which the feed resumes. It also accepts "now" and a bare integer.
func (c *sequenceCodec) parseToken(token string) (position uint64, err error) {
	durable := c.database.DurableSequence()
	if token == "now" {
		return durable, nil
	}
	foreignCount := 0
	for part := range strings.SplitSeq(strings.Trim(token, `"`), ".") {
		sequenceText, suffix, hasSuffix := strings.Cut(part, "-")
		sequence, err := strconv.ParseUint(sequenceText, 10, 64)
		if err != nil || !hasSuffix && strings.Contains(token, ".") {
			return 0, newBadRequestError("Malformed sequence supplied in 'since' parameter.")
		}
		isForeign, isInHistory := c.classifySuffix(suffix, durable)
		if sequence <= durable && (!hasSuffix || isInHistory) {
			position = max(position, sequence)
		}
		if isForeign && foreignCount < maxForeignTokens && tokenPattern.MatchString(part) {
			c.foreignTokens, foreignCount = c.foreignTokens+"."+part, foreignCount+1
		}
	}
	return position, nil
}

// classifySuffix tells whether another server may need the token, and whether the database has its high watermark.
func (c *sequenceCodec) classifySuffix(suffix string, durable uint64) (isForeign, isInHistory bool) {
	epochText, rest, _ := strings.Cut(suffix, "-")
	highWatermarkText, issuer, hasIssuer := strings.Cut(rest, "-")
	maskedID, epochError := strconv.ParseUint(epochText, 36, 64)
	highWatermark, highWatermarkError := strconv.ParseUint(highWatermarkText, 10, 64)
	epochs := c.database.Epochs()
	index := slices.IndexFunc(epochs, func(epoch store.Epoch) bool { return epoch.ID == maskedID^c.grantMask })
	switch {
	case epochError != nil || highWatermarkError != nil:
		return false, false
	case index == len(epochs)-1 && highWatermark > durable:
		return false, false // Later writes would make a retained copy of this token look valid.
	}
	isInHistory = index >= 0 && highWatermark <= durable && (index == len(epochs)-1 || highWatermark < epochs[index+1].FirstSequence)
	if hasIssuer {
		return issuer != c.formatIssuer(), isInHistory
	}
	return !isInHistory, isInHistory
}
