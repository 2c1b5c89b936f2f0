package simulation

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// buildText returns length bytes, most of which other edits have too, so that deltas copy them.
func buildText(length, editNumber int) string {
	text, number := strings.Repeat("x", length), strconv.Itoa(editNumber)
	if length <= len(number) {
		return text
	}
	offset := int(xxh3.HashString(number) % uint64(length-len(number)))
	return text[:offset] + number + text[offset+len(number):]
}

// alterStamps implements store.Options.AlterStamps. Every check applies as before, because a wrong stamp may cost only bytes.
func (f *fleet) alterStamps(stamps []byte) {
	// The byte 0 stamps a part with its record's sequence, and 1 claims that it has never changed.
	var indexes []int
	for index, code := range stamps {
		if code == 0 {
			indexes = append(indexes, index)
		}
	}
	if hash := xxh3.Hash(stamps); f.configuration.HasWrongStamps && hash%2 == 0 && len(indexes) > 0 {
		stamps[indexes[hash/2%uint64(len(indexes))]] = 1
	}
}
