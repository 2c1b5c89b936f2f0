package feedposition

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/protocol"
)

// A token is a list of parts, separated by dots and opaque to clients. A part is "<sequence>-<epoch>-<high watermark>".
// The epoch is masked with the reader's grants, so that a change of grants restarts the feed.
//
// The first part is the position in the feed of the server that issued the token. The others are translations, and the parts
// that the request had from other servers. Every server resumes from its own part, or else from 0, which costs time but skips nothing.
// If the token carries such parts of a request, its first ends with "-<issuer>", because a server that was seeded from a backup
// or a copy issues parts of the original's epochs.
//
// A translation that ends with "~<sequence>" is pending, and only the issuer reads it; see Codec.Translate.
// A part that ends with "R<sequence>" has a rewind; see Codec.RequireRewinds.
// A depot's part may further end with "U<sequence>-<epoch>-<high watermark>"; see Codec.Upload.

const maxForeignParts = 63

// ErrMalformed reports text that no server has issued.
var ErrMalformed = errors.New("malformed sequence token")

var suffixPattern = regexp.MustCompile(`^([0-9a-z]{1,13})-(\d{1,20})(?:-([0-9a-z]{1,7})|~(\d{1,20}))?(?:R(\d{1,20}))?(?:U(\d{1,20})-([0-9a-z]{1,13})-(\d{1,20}))?$`)

// A part has an unmasked EpochID.
type part struct {
	Position
	issuer string
	// awaitedSequence is 0 unless the part is pending.
	awaitedSequence uint64
	// isTranslation is set in a part that Translate has added.
	isTranslation bool
	rewind        rewind
	// upload is the Codec.Upload of the issuer. isUploadInHistory tells that this server has stored it.
	upload            *Acknowledgement
	isUploadInHistory bool
}

// A Codec parses the token of one request, and issues those of its response.
type Codec struct {
	// GrantMask identifies the reader's grants.
	GrantMask uint64
	// Upload, if not nil, marks the issued tokens as a depot's, and tells other servers how much of its feed an upstream holds.
	Upload *Acknowledgement

	foreign, pending []part
	// own is the part from which Parse has resumed.
	own part
	// hasRewound tells that TakeRewind has removed the rewind of own.
	hasRewound bool
}

func formatIssuer(epoch protocol.Epoch) string {
	return strconv.FormatUint(epoch.ID&math.MaxUint32, 36)
}

// Parse returns the sequence after which a feed with epochs and durableSequence resumes. It also accepts a bare integer.
func (c *Codec) Parse(token string, epochs []protocol.Epoch, durableSequence uint64) (uint64, error) {
	current, isOwnToken, ownRank := epochs[len(epochs)-1], false, math.MinInt
	history := Translation{Position: Position{Sequence: durableSequence}, PeerEpochs: epochs}
	for index, text := range strings.Split(token, ".") {
		sequenceText, suffix, hasSuffix := strings.Cut(text, "-")
		sequence, err := strconv.ParseUint(sequenceText, 10, 64)
		if err != nil || !hasSuffix && text != token {
			return 0, ErrMalformed
		} else if !hasSuffix && sequence <= durableSequence {
			return sequence, nil
		}
		p, isValid := c.parsePart(sequence, suffix)
		if !isValid || p.EpochID == current.ID && p.HighWatermark > durableSequence {
			continue // Later writes would make a retained copy of this part look valid.
		}
		if p.awaitedSequence > 0 {
			if isOwnToken && len(c.pending) < maxForeignParts {
				c.pending = append(c.pending, p)
			}
			continue
		}
		isInHistory := sequence <= durableSequence && history.hasMerged(p.Position)
		p.isUploadInHistory = p.upload != nil && history.hasMerged(p.upload.Stored)
		if isInHistory {
			isOwnToken = isOwnToken || index == 0
			if rank := p.rankIssuer(epochs); rank > ownRank || rank == ownRank && sequence > c.own.Sequence {
				c.own, ownRank = p, rank
			}
		}
		// A collision of issuers can repeat changes, but skips none.
		if isForeign := p.issuer == "" && !isInHistory || p.issuer != "" && p.issuer != formatIssuer(current); isForeign && len(c.foreign) < maxForeignParts {
			c.foreign = append(c.foreign, p)
		}
	}
	return c.own.Sequence, nil
}

// rankIssuer returns the index in epochs of the issuer of p, or -1. The latest issuer decides, because a rewind lowers the sequence.
func (p part) rankIssuer(epochs []protocol.Epoch) int {
	if p.issuer == "" {
		return len(epochs) - 1
	}
	return slices.IndexFunc(epochs, func(epoch protocol.Epoch) bool { return p.issuer == formatIssuer(epoch) })
}

func (c *Codec) parsePart(sequence uint64, suffix string) (p part, isValid bool) {
	match := suffixPattern.FindStringSubmatch(suffix)
	if match == nil {
		return p, false
	}
	maskedID, epochError := strconv.ParseUint(match[1], 36, 64)
	highWatermark, highWatermarkError := strconv.ParseUint(match[2], 10, 64)
	awaitedSequence, awaitedError := strconv.ParseUint("0"+match[4], 10, 64)
	rewindSequence, rewindError := strconv.ParseUint("0"+match[5], 10, 64)
	p = part{Position: Position{sequence, maskedID ^ c.GrantMask, highWatermark}, issuer: match[3], awaitedSequence: awaitedSequence}
	p.rewind = rewind{rewindSequence, match[5] != ""}
	if match[6] != "" {
		through, throughError := strconv.ParseUint(match[6], 10, 64)
		epochID, storedEpochError := strconv.ParseUint(match[7], 36, 64)
		stored, storedError := strconv.ParseUint(match[8], 10, 64)
		if errors.Join(throughError, storedEpochError, storedError) != nil {
			return p, false
		}
		p.upload = &Acknowledgement{through, Position{stored, epochID, stored}}
	}
	return p, errors.Join(epochError, highWatermarkError, awaitedError, rewindError) == nil
}

// Translate adds translations, which were listed before a scan that has reached the end of the feed at highWatermark.
//
// A filter or a winning revision may have hidden a peer's state because of a change that only this server holds, and may yet lose. So if isFiltered is set,
// a translation stays pending until that peer has acknowledged the scan, and then holds only while the peer has what it acknowledged.
// The oldest pending one is kept, because on a busy server the newest is never acknowledged.
func (c *Codec) Translate(translations []Translation, highWatermark uint64, isFiltered bool) {
	previous := c.pending
	c.pending = nil
	if c.own.rewind.isRequired {
		return // The reader may have older states than the scan has passed.
	}
	for _, translation := range translations {
		if translation.IsPartial {
			continue
		}
		candidates := []part{{Position: translation.Position, awaitedSequence: highWatermark}}
		if index := slices.IndexFunc(previous, translation.isOfPeer); index >= 0 {
			candidates = slices.Insert(candidates, 0, previous[index])
		}
		for _, candidate := range candidates {
			if !isFiltered {
				c.advancePeer(&translation, candidate.Position)
			} else if candidate.awaitedSequence > translation.Acknowledged.Through {
				c.pending = append(c.pending, candidate)
				break
			} else if position, isValid := translation.bindToAcknowledgement(candidate.Position); isValid {
				c.advancePeer(&translation, position)
			}
		}
	}
}

func (t Translation) isOfPeer(p part) bool {
	return slices.ContainsFunc(t.PeerEpochs, func(epoch protocol.Epoch) bool {
		return p.issuer == "" && p.EpochID == epoch.ID || p.issuer == formatIssuer(epoch)
	})
}

// advancePeer replaces the parts of the peer by position, unless the reader has read further on the peer itself.
func (c *Codec) advancePeer(peer *Translation, position Position) {
	c.foreign = slices.DeleteFunc(c.foreign, func(p part) bool {
		return peer.isOfPeer(p) && (p.Sequence <= position.Sequence || !protocol.ContainsSequence(peer.PeerEpochs, p.EpochID, p.HighWatermark) && p.issuer == "")
	})
	if !slices.ContainsFunc(c.foreign, peer.isOfPeer) {
		c.foreign = slices.Insert(c.foreign, 0, part{Position: position, isTranslation: true})
	}
}

// FormatSuffix returns what follows the sequence in the tokens of a feed with epochs and highWatermark.
func (c *Codec) FormatSuffix(epochs []protocol.Epoch, highWatermark uint64) string {
	own := part{Position: NewPosition(epochs, 0, highWatermark), rewind: c.own.rewind, upload: c.Upload}
	if slices.ContainsFunc(c.foreign, func(p part) bool { return !p.isTranslation }) {
		own.issuer = formatIssuer(epochs[len(epochs)-1])
	}
	text := c.appendSuffix(nil, own)
	for _, p := range slices.Concat(c.foreign, c.pending) {
		text = c.appendSuffix(fmt.Appendf(text, ".%d", p.Sequence), p)
	}
	return string(text)
}

func (c *Codec) appendSuffix(text []byte, p part) []byte {
	text = strconv.AppendUint(append(text, '-'), p.EpochID^c.GrantMask, 36)
	text = strconv.AppendUint(append(text, '-'), p.HighWatermark, 10)
	if p.issuer != "" {
		text = append(append(text, '-'), p.issuer...)
	} else if p.awaitedSequence > 0 {
		text = strconv.AppendUint(append(text, '~'), p.awaitedSequence, 10)
	}
	if p.rewind.isRequired {
		text = strconv.AppendUint(append(text, 'R'), p.rewind.sequence, 10)
	}
	if p.upload != nil {
		text = fmt.Appendf(text, "U%d-%s-%d", p.upload.Through, strconv.FormatUint(p.upload.Stored.EpochID, 36), p.upload.Stored.HighWatermark)
	}
	return text
}
