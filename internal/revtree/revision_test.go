package revtree

import (
	"cmp"
	"errors"
	"strings"
	"testing"
)

func TestParseRevisionIDRejectsMalformedText(t *testing.T) {
	for _, text := range []string{
		"", "1", "-a", "0-a", "+1-a", "-1-a", "a-1", "1.0-a", "1-\xff",
		"9007199254740992-a", "99999999999999999999-a", "1-" + strings.Repeat("a", MaxHashLength+1),
	} {
		if id, err := ParseRevisionID(text); !errors.Is(err, ErrInvalidRevision) {
			t.Errorf("ParseRevisionID(%q) = %v, %v; expected ErrInvalidRevision", text, id, err)
		}
	}
}

func TestRevisionIDsOrderByGenerationThenHashText(t *testing.T) {
	ascending := []string{
		"1-z", "2-", "2-0", "2-ABCDEF0123456789ABCDEF0123456789", "2-abcdef0123456789abcdef0123456789", "2-b", "2-b-c",
		"2-c0000000000000000000000000000000", "10-a", "9007199254740991-a",
	}
	for leftIndex, leftText := range ascending {
		for rightIndex, rightText := range ascending {
			var left, right RevisionID
			if err := errors.Join(left.UnmarshalText([]byte(leftText)), right.UnmarshalText([]byte(rightText))); err != nil {
				t.Fatal(err)
			}
			if order := left.Compare(right); order != cmp.Compare(leftIndex, rightIndex) || left.String() != leftText {
				t.Errorf("%s.Compare(%s) = %d for %q and %q", left, right, order, leftText, rightText)
			}
		}
	}
}
