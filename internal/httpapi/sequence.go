package httpapi

import (
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/feedposition"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

var errMalformedSequence = newBadRequestError("Malformed sequence supplied in 'since' parameter.")

// sequenceCodec issues and checks the tokens of one database for one reader. Package feedposition has their format.
type sequenceCodec struct {
	feedposition.Codec
	node   *node.Node
	handle *store.Handle
}

func (e *exchange) newSequenceCodec() *sequenceCodec {
	codec := &sequenceCodec{node: e.server.node, handle: e.handle}
	if access := e.handle.Access(); !access.ReadAll {
		codec.GrantMask = xxh3.HashString(strings.Join(slices.Sorted(slices.Values(access.Read)), "\x00"))
	}
	return codec
}

func (c *sequenceCodec) listEpochs() (epochs []protocol.Epoch) {
	for _, epoch := range c.handle.Database().Epochs() {
		epochs = append(epochs, protocol.Epoch{ID: epoch.ID, FirstSequence: epoch.FirstSequence})
	}
	return epochs
}

func (c *sequenceCodec) formatSuffix(highWatermark uint64) string {
	return c.FormatSuffix(c.listEpochs(), highWatermark)
}

// listTranslations returns none while the feed may omit a document that a peer has listed.
func (c *sequenceCodec) listTranslations() []feedposition.Translation {
	database := c.handle.Database()
	translations := c.node.ListFeedTranslations(database)
	if len(translations) == 0 || c.handle.CheckListing() != nil || len(database.ListDamagedDocuments(1)) > 0 {
		return nil
	}
	return translations
}

// skipToEnd returns the end of the feed, for a reader who wants no earlier change.
func (c *sequenceCodec) skipToEnd() uint64 {
	c.Translate(c.listTranslations(), 0, false)
	return c.handle.Database().DurableSequence()
}

func (e *exchange) formatUpdateSequence() string {
	codec := e.newSequenceCodec()
	sequence := codec.skipToEnd()
	return strconv.FormatUint(sequence, 10) + codec.formatSuffix(sequence)
}

// parseToken returns the sequence after which the feed resumes. It also accepts "now".
func (c *sequenceCodec) parseToken(token string) (position uint64, err error) {
	if token == "now" {
		return c.skipToEnd(), nil
	}
	if position, err = c.Parse(strings.Trim(token, `"`), c.listEpochs(), c.handle.Database().DurableSequence()); err != nil {
		return 0, errMalformedSequence
	}
	return position, nil
}
