package selector

import (
	"errors"
	"strings"
	"testing"
)

func TestParseLimitsExpansion(t *testing.T) {
	buildDisjunction := func(condition string, count int) string {
		return `{"$or":[` + strings.Repeat(condition+",", count-1) + condition + `]}`
	}
	for text, isAccepted := range map[string]bool{
		`{"a":{"$regex":"` + strings.Repeat("x{1000}", 1000) + `"}}`:                        false,
		`{"a":{"$regex":"` + strings.Repeat("x", maxPatternBytes+1) + `"}}`:                 false,
		buildDisjunction(`{"a":{"$elemMatch":{"$regex":"x{1000}"}}}`, 200):                  false,
		buildDisjunction(`{"a":{"$regex":"\\pL{900}"}}`, 10):                                false,
		`{"` + strings.Repeat("a.", 250) + `a":` + buildDisjunction(`{"b":1}`, 10000) + `}`: false,
		`{"a":{"$regex":"(?i)^\\pL{1,255} [0-9]{5}$"}}`:                                     true,
		buildDisjunction(`{"site.city":{"$regex":"^Portmere"}}`, 1000):                      true,
	} {
		if _, err := Parse([]byte(text)); isAccepted && err != nil || !isAccepted && !errors.Is(err, ErrInvalid) {
			t.Errorf("Parse(%.60s) = %v, expected acceptance: %t", text, err, isAccepted)
		}
	}
}
