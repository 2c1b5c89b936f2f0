package delta

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// A patch builds a body from texts and from copies of ascending ranges of a source body. The sender
// does not know the source, so a copy has an anchor, a hash of its ends, in place of an offset.
// A copy at either end of the body is at that end of the source, since all bodies start and end with a brace.
type patch struct {
	copies   []patchCopy
	lastText []byte
}

type patchCopy struct {
	// text precedes the copy.
	text   []byte
	length int
	anchor uint32
}

const (
	minEdgeCopyBytes = 4
	anchorEndBytes   = 128
	// Applying a patch may hash workPerSourceByte bytes for each byte of the source, up to maxWork.
	// Testing one offset for an anchor counts as anchorWork.
	workPerSourceByte, maxWork, anchorWork = 512, 1 << 28, 64
)

func computeAnchor(copied []byte) uint32 {
	if len(copied) <= anchorEndBytes {
		return uint32(xxh3.Hash(copied))
	}
	return uint32(xxh3.HashSeed(copied[len(copied)-anchorEndBytes:], xxh3.Hash(copied[:anchorEndBytes])))
}

func (p *patch) isAtStart(index int) bool { return index == 0 && len(p.copies[0].text) == 0 }
func (p *patch) isAtEnd(index int) bool   { return index == len(p.copies)-1 && len(p.lastText) == 0 }

func (p *patch) countCopiedBytes() (byteCount int) {
	for index := range p.copies {
		byteCount += p.copies[index].length
	}
	return byteCount
}

// getAnchorBytes is larger where false matches would be frequent or costly.
func (p *patch) getAnchorBytes() int {
	const maxShortCopyCount, maxShortCopiedBytes = 16, 64 << 10
	if len(p.copies) > maxShortCopyCount || p.countCopiedBytes() > maxShortCopiedBytes {
		return 4
	}
	return 2
}

// build sets p to the patch for a receiver that holds the runs stamped up to base. p aliases body.
func (p *patch) build(body []byte, runs []run, base uint64) {
	p.copies = p.copies[:0]
	textStart, end := 0, 0
	for index := 0; index < len(runs); {
		start, isHeld := end, runs[index].stamp <= base
		end += runs[index].length
		for index++; isHeld && index < len(runs) && max(runs[index].stamp, runs[index].cut) <= base; index++ {
			end += runs[index].length
		}
		if isAtEdge := start == 0 || end == len(body); isHeld && (end-start >= minCopyBytes || isAtEdge && end-start >= minEdgeCopyBytes) {
			p.copies, textStart = append(p.copies, patchCopy{body[textStart:start], end - start, computeAnchor(body[start:end])}), end
		}
	}
	p.lastText = body[textStart:]
}

// appendTo returns false if a text contains its terminator, which JSON never does.
func (p *patch) appendTo(block *Block) bool {
	block.Structure = appendCount(block.Structure, len(p.copies))
	anchorBytes, isValid := p.getAnchorBytes(), bytes.IndexByte(p.lastText, 0) < 0
	for index, c := range p.copies {
		isValid = isValid && bytes.IndexByte(c.text, 0) < 0
		block.Structure, block.Text = appendCount(block.Structure, c.length), append(append(block.Text, c.text...), 0)
		if !p.isAtStart(index) && !p.isAtEnd(index) {
			block.Verbatim = appendFixed(block.Verbatim, uint64(c.anchor), anchorBytes)
		}
	}
	block.Text = append(append(block.Text, p.lastText...), 0)
	return isValid
}

func (d *blockDecoder) readPatch() (p patch) {
	p.copies = make([]patchCopy, d.structure.ReadCount(min(d.remainingCopyCount, maxRunCount, len(d.text.Data))))
	d.remainingCopyCount -= len(p.copies)
	remainingBytes := maxCopyBytes
	for index := range p.copies {
		p.copies[index] = patchCopy{text: d.text.ReadTerminated(), length: d.structure.ReadCount(remainingBytes)}
		remainingBytes -= p.copies[index].length
	}
	p.lastText = d.text.ReadTerminated()
	anchorBytes := p.getAnchorBytes()
	for index := range p.copies {
		if !p.isAtStart(index) && !p.isAtEnd(index) {
			p.copies[index].anchor = uint32(d.verbatim.ReadFixed(anchorBytes))
		}
	}
	return p
}

// A bodyVerifier reports whether body has the expected check, and the work of finding out.
type bodyVerifier func(body []byte) (isValid bool, work int)

// A patchSearch finds the copies of a patch in a source, and backtracks until the body has the expected check.
type patchSearch struct {
	*patch
	source        []byte
	verifyBody    bodyVerifier
	anchorMask    uint32
	remainingWork int
	body          []byte
}

// apply returns the body that verifyBody accepts, or false. It reuses the capacity of buffer.
// A failure is charged to budget, which may be nil.
func (p *patch) apply(buffer, source []byte, verifyBody bodyVerifier, budget *Budget) (body []byte, isFound bool) {
	s := patchSearch{
		patch: p, source: source, verifyBody: verifyBody, body: buffer[:0],
		anchorMask: uint32(uint64(1)<<(8*p.getAnchorBytes()) - 1), remainingWork: min(len(source), maxWork/workPerSourceByte) * workPerSourceByte,
	}
	if budget != nil {
		s.remainingWork = min(s.remainingWork, budget.getRemainingWork())
	}
	allowedWork := s.remainingWork
	isFound = s.appendCopies(0, 0, len(source)-p.countCopiedBytes())
	if budget != nil && !isFound {
		budget.chargeWork(allowedWork - s.remainingWork)
	}
	return s.body, isFound
}

// appendCopies completes the body with the copies from index on. They start at offset, or up to slack bytes later.
func (s *patchSearch) appendCopies(index, offset, slack int) bool {
	if index == len(s.copies) {
		s.body = append(s.body, s.lastText...)
		isValid, work := s.verifyBody(s.body)
		s.remainingWork -= work
		return isValid
	}
	c, minSkip, maxSkip, isPinned := &s.copies[index], 0, slack, true
	switch {
	case s.isAtStart(index):
		maxSkip = min(0, slack)
	case s.isAtEnd(index):
		minSkip = max(0, slack)
	default:
		isPinned = false
	}
	bodyLength := len(s.body)
	for skip := minSkip; skip <= maxSkip && s.remainingWork >= 0; skip++ {
		s.remainingWork -= anchorWork
		if copied := s.source[offset+skip:][:c.length]; isPinned || computeAnchor(copied)&s.anchorMask == c.anchor {
			s.body = append(append(s.body[:bodyLength], c.text...), copied...)
			s.remainingWork -= len(c.text) + c.length
			if s.appendCopies(index+1, offset+skip+c.length, slack-skip) {
				return true
			}
		}
	}
	return false
}
