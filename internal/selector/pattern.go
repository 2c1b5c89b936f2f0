package selector

import (
	"bytes"
	"context"
	"regexp"
)

// maxUninterruptedBytes is the longest text that takes regexp's faster path, which cannot be canceled.
const maxUninterruptedBytes = 4096

// matchPattern returns early once ctx has ended.
func matchPattern(ctx context.Context, pattern *regexp.Regexp, text []byte) bool {
	if _, isLiteral := pattern.LiteralPrefix(); isLiteral || len(text) <= maxUninterruptedBytes {
		return pattern.Match(text)
	}
	return pattern.MatchReader(&cancelableReader{ctx, bytes.NewReader(text)})
}

type cancelableReader struct {
	ctx    context.Context
	reader *bytes.Reader
}

func (r *cancelableReader) ReadRune() (rune, int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, 0, err
	}
	return r.reader.ReadRune()
}
