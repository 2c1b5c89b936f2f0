package document

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

// checkCanonicalForm compares appendCanonical with jsontext. Invalid input must only not panic.
func checkCanonicalForm(t *testing.T, c *canonicalizer, body []byte) {
	t.Helper()
	actual := c.appendCanonical([]byte("prefix"), body)
	if !jsontext.Value(body).IsValid() {
		return
	}
	expected, err := jsontext.AppendFormat([]byte("prefix"), body, jsontext.ReorderRawObjects(true))
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("appendCanonical(%s) = %s, expected %s", body, actual, expected)
	}
}

func FuzzCanonicalForm(f *testing.F) {
	for _, body := range []string{
		`{}`, `{"b":[],"a":{}}`, `{"b":1, "a":2}`, `{"b":[1 ],"a":2}`, `{"b":"x" ,"a":2}`, `{"a!":1,"a":2,"a ":3,"":4}`, `{"b":"\u0041\/","a":"\\u"}`,
		`{"abcdefgh!":1,"abcdefgh":2}`, "{\"\uff21\":1,\"\U0001f600\":2}", `{"\n":1,"A":2}`, `{"a":"\"`, `{"a":[1,`, `{"a"`, `"\`, ``,
		strings.Repeat(`{"b":0,"a":`, MaxDepth+2) + "1" + strings.Repeat("}", MaxDepth+2), string(workload.AppendBody(nil, 1, 1, 1, []string{"a"})),
	} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) { checkCanonicalForm(t, new(canonicalizer), body) })
}

func appendRandomString(dst []byte, random *rand.Rand) []byte {
	common := []string{"a", "b", "abcdefg", " ", "!", ",", "}", "]", ":", "é", "\uff21", "\u2028", "<", "\x7f"}
	rare := []string{`\"`, `\\`, `\n`, `\/`, `\u0061`, `\u001f`, "\U0001f600"}
	dst = append(dst, '"')
	for range random.IntN(4) {
		parts := common
		if random.IntN(20) == 0 {
			parts = rare
		}
		dst = append(dst, parts[random.IntN(len(parts))]...)
	}
	return append(dst, '"')
}

func appendRandomValue(dst []byte, random *rand.Rand, remainingDepth int) []byte {
	switch kind := random.IntN(2 + 2*min(remainingDepth, 2)); kind {
	case 0:
		return appendRandomString(dst, random)
	case 1:
		return append(dst, []string{"null", "true", "1.0", "-0", "1E+2"}[random.IntN(5)]...)
	default:
		brackets := []string{"{}", "[]"}[kind/5]
		dst = append(dst, brackets[0])
		for index := range random.IntN(5) {
			dst = append(dst, ","[:min(index, 1)]...)
			if brackets == "{}" {
				dst = append(appendRandomString(dst, random), ':')
			}
			dst = appendRandomValue(dst, random, remainingDepth-1)
		}
		return append(dst, brackets[1])
	}
}

func TestCanonicalFormEqualsThatOfJSONText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var c canonicalizer
	for range 10_000 {
		body := appendRandomValue(nil, random, 3)
		checkCanonicalForm(t, &c, body)
		checkCanonicalForm(t, &c, body[:random.IntN(len(body))])
	}
}
