package selector

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"
)

// Each of these selectors takes hours without cancellation.
func TestMatchesContextEndsWithinOneDocument(t *testing.T) {
	document := []byte(`{"text":"` + strings.Repeat("word ", 400_000) + `","list":[` + strings.Repeat("1,", 1_000_000) + `1]}`)
	for _, text := range []string{
		`{"text":{"$regex":"` + strings.Repeat(".{1000}", 100) + `x"}}`,
		`{"list":{"$elemMatch":{"$or":[` + strings.Repeat("2,", 100_000) + `2]}}}`,
	} {
		compiled, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		if isMatch, err := compiled.MatchesContext(ctx, document); isMatch || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%.40s: MatchesContext() = %t, %v, expected context.DeadlineExceeded", text, isMatch, err)
		}
		cancel()
	}
}

func TestPatternsMatchLongText(t *testing.T) {
	document := []byte(`{"text":"ä` + strings.Repeat("x", maxUninterruptedBytes) + ` end"}`)
	for pattern, expected := range map[string]bool{`^äx+ end$`: true, `(?i)X E`: true, `end`: true, `^x+`: false, `x$`: false} {
		compiled, err := Parse([]byte(`{"text":{"$regex":"` + pattern + `"}}`))
		if err != nil || compiled.Matches(document) != expected {
			t.Errorf("%s: error %v, or Matches() is not %t", pattern, err, expected)
		}
	}
}
