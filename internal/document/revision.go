package document

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/portmere/coppice/internal/revtree"
)

const maxPooledBufferBytes = 1 << 20

var canonicalizerPool = sync.Pool{New: func() any { return new(canonicalizer) }}

// ComputeRevisionID returns the id of the edit that extends parent (zero for a new document).
// body must be a Parsed.Body or have passed ValidateBody; attachments must be sorted by name.
//
// The hash is the first 128 bits of SHA-256 over the parent, the deleted flag, each attachment's
// name, content type and SHA-256, and the canonical body. The canonical form is RFC 8785 except
// that numbers keep their text, so member order and escapes do not matter and 1.0 differs from 1.
func ComputeRevisionID(parent revtree.RevisionID, deleted bool, body []byte, attachments []revtree.Attachment) revtree.RevisionID {
	c := canonicalizerPool.Get().(*canonicalizer)
	input := c.output[:0]
	parentText := ""
	if !parent.IsZero() {
		parentText = parent.String()
	}
	input = appendLengthPrefixed(input, parentText)
	if deleted {
		input = append(input, 1)
	} else {
		input = append(input, 0)
	}
	input = binary.AppendUvarint(input, uint64(len(attachments)))
	for _, attachment := range attachments {
		input = appendLengthPrefixed(input, attachment.Name)
		input = appendLengthPrefixed(input, attachment.ContentType)
		input = append(input, attachment.SHA256[:]...)
	}
	c.output = input
	c.appendCanonical(body)
	sum := sha256.Sum256(c.output)
	if cap(c.output) <= maxPooledBufferBytes {
		canonicalizerPool.Put(c)
	}
	return revtree.NewHashedRevisionID(parent.Generation()+1, [16]byte(sum[:16]))
}

func appendLengthPrefixed(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}
