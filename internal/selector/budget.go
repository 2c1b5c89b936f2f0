package selector

import (
	"fmt"
	"regexp"
	"regexp/syntax"
)

// Limits on the parts of one selector that can be far larger than their text.
const (
	// maxPatternBytes applies before parsing, which expands a Unicode class to several KiB.
	maxPatternBytes  = 16 << 10
	maxCompiledBytes = 16 << 20
)

// Estimated sizes of those parts.
const (
	pathComponentBytes = 16
	instructionBytes   = 64
	runeBytes          = 8
)

// A compileBudget enforces those limits.
type compileBudget struct{ patternBytes, compiledBytes int }

func (b *compileBudget) addCompiledBytes(byteCount int) error {
	if b.compiledBytes += byteCount; b.compiledBytes > maxCompiledBytes {
		return fmt.Errorf("its field paths and $regex patterns expand beyond the limit of %d bytes", maxCompiledBytes)
	}
	return nil
}

func (b *compileBudget) compilePattern(text string) (*regexp.Regexp, error) {
	if b.patternBytes += len(text); b.patternBytes > maxPatternBytes {
		return nil, fmt.Errorf("its $regex patterns exceed the limit of %d bytes in total", maxPatternBytes)
	}
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf("the argument of $regex must be in RE2 syntax: %w", err)
	}
	if err := b.addCompiledBytes(estimateProgramBytes(parsed)); err != nil {
		return nil, err
	}
	return regexp.Compile(text)
}

// estimateProgramBytes counts each repetition, and saturates just above maxCompiledBytes.
func estimateProgramBytes(pattern *syntax.Regexp) int {
	byteCount := int64(instructionBytes + runeBytes*len(pattern.Rune))
	if pattern.Op == syntax.OpLiteral {
		byteCount = int64(instructionBytes * len(pattern.Rune))
	}
	for _, child := range pattern.Sub {
		byteCount += int64(estimateProgramBytes(child))
	}
	return int(min(byteCount*int64(max(1, pattern.Min, pattern.Max)), maxCompiledBytes+1))
}
