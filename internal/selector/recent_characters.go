package selector

import (
	"bytes"
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// The collation tables are older than package unicode, and sort each later character among the unassigned code
// points, after U+FFF0, with which CouchDB's users end a prefix range. Such a character is collated as an anchor,
// unicode.MaxRune and itself, which follows every other string that starts with the anchor.

// firstUnassignedRune precedes every character that the tables lack, except for combining marks.
const firstUnassignedRune = 0x378

// A recentRange holds consecutive characters that the tables lack. anchor is the closest earlier one of their class that they have.
type recentRange struct{ first, last, anchor rune }

var listRecentRanges = sync.OnceValue(func() (ranges []recentRange) {
	collator, buffer := collate.New(language.Und), new(collate.Buffer)
	unassignedKey := bytes.Clone(collator.KeyFromString(buffer, string(rune(firstUnassignedRune))))
	// A mark has the class of letters, because the anchor needs a primary weight.
	classes := []*unicode.RangeTable{unicode.L, unicode.N, unicode.P, unicode.Sc, unicode.S, unicode.M}
	anchors := []rune{'z', '9', '~', '$', '~'}
	for r := rune(firstUnassignedRune); r < 0x20000; r++ {
		class := slices.IndexFunc(classes, func(table *unicode.RangeTable) bool { return unicode.Is(table, r) })
		if class < 0 || unicode.Is(unicode.Ideographic, r) || r >= 0xac00 && r <= 0xd7a3 { // Hangul decomposes.
			continue
		}
		buffer.Reset()
		key, anchor := collator.KeyFromString(buffer, string(r)), &anchors[class%len(anchors)]
		switch last := len(ranges) - 1; {
		case r == utf8.RuneError: // CouchDB sorts it between U+FFF0 and U+FFFF.
			ranges = append(ranges, recentRange{r, r, 0xfff8})
		case bytes.Compare(key, unassignedKey) < 0:
			if classes[class] != unicode.M && key[0]|key[1] != 0 {
				*anchor = r
			}
		case last >= 0 && ranges[last].last == r-1 && ranges[last].anchor == *anchor:
			ranges[last].last = r
		default:
			ranges = append(ranges, recentRange{r, r, *anchor})
		}
	}
	return ranges
})

// anchorRecentCharacters returns the text that stands for text in the collation.
func anchorRecentCharacters(text []byte) []byte {
	if !bytes.ContainsFunc(text, func(r rune) bool { return r > firstUnassignedRune }) {
		return text
	}
	ranges, anchored := listRecentRanges(), make([]byte, 0, len(text))
	for _, r := range string(text) {
		index, _ := slices.BinarySearchFunc(ranges, r, func(recent recentRange, r rune) int { return int(recent.last - r) })
		if index < len(ranges) && ranges[index].first <= r {
			anchored = utf8.AppendRune(utf8.AppendRune(anchored, ranges[index].anchor), unicode.MaxRune)
		}
		anchored = utf8.AppendRune(anchored, r)
	}
	return anchored
}
