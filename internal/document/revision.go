package document

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/revtree"
)

const maxPooledBufferBytes = 1 << 20

// A revisionHasher holds the scratch space of computeRevisionHash.
type revisionHasher struct {
	canonicalizer
	input []byte
}

var revisionHashers = sync.Pool{New: func() any { return new(revisionHasher) }}

// ComputeRevisionID returns the id of the edit that extends parent (zero for a new document).
// body must be a Parsed.Body or have passed ValidateBody; attachments must be sorted by name.
//
// The hash is the first 128 bits of SHA-256 over the parent, the deleted flag, each attachment's
// name, content type and SHA-256, and the canonical body. The canonical form is RFC 8785 except
// that numbers keep their text, so member order and escapes do not matter and 1.0 differs from 1.
func ComputeRevisionID(parent revtree.RevisionID, deleted bool, body []byte, attachments []revtree.Attachment) revtree.RevisionID {
	return revtree.NewHashedRevisionID(parent.Generation()+1, computeRevisionHash(parent, deleted, body, attachments))
}

func computeRevisionHash(parent revtree.RevisionID, deleted bool, body []byte, attachments []revtree.Attachment) [16]byte {
	hasher := revisionHashers.Get().(*revisionHasher)
	input := hasher.input[:0]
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
	hasher.input = hasher.appendCanonical(input, body)
	sum := sha256.Sum256(hasher.input)
	if cap(hasher.input) <= maxPooledBufferBytes {
		revisionHashers.Put(hasher)
	}
	return [16]byte(sum[:16])
}

// ComputeContentHash returns a hash of the id and content of leaf that survives a round trip through a
// stock peer: numbers count by their value as a float64. A body that is not JSON counts as a string.
func ComputeContentHash(leaf *revtree.Leaf) [16]byte {
	body := jsontext.Value(bytes.Clone(leaf.Body))
	if body.Canonicalize() != nil || body.Kind() != '{' {
		body = fmt.Appendf(nil, `"%x"`, leaf.Body)
	}
	return computeRevisionHash(leaf.ID, leaf.Deleted, body, leaf.Attachments)
}

// HasUnroundedNumber reports whether a conversion to float64 and back changes the text of a number in body.
func HasUnroundedNumber(body []byte) bool {
	exact, rounded := jsontext.Value(bytes.Clone(body)), jsontext.Value(bytes.Clone(body))
	return exact.Canonicalize(jsontext.CanonicalizeRawInts(false), jsontext.CanonicalizeRawFloats(false)) == nil &&
		rounded.Canonicalize() == nil && !bytes.Equal(exact, rounded)
}

func appendLengthPrefixed(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}
