package fieldmerge

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

const testPolicy = `{"history_days":45,"auto_merge":true,"rules":[{"path":"/max","merge":"max"},{"path":"/union","merge":"union"},` +
	`{"path":"/list","merge":"by_index"},{"path":"/list/*/rank","merge":"precedence","values":[2,1]},{"path":"/atomic","merge":"atomic"},` +
	`{"path":"/a~1b~0","merge":"precedence","values":[{"x":1,"y":2},null]}]}`

func parseTestPolicy(t testing.TB) *Policy {
	t.Helper()
	policy, err := ParsePolicy([]byte(testPolicy))
	if err != nil {
		t.Fatal(err)
	}
	return policy
}

func TestPolicyEncodesItsDefaultsAndRules(t *testing.T) {
	for input, expected := range map[string]string{"{}": `{"history_days":0,"auto_merge":false,"rules":[]}`, testPolicy: testPolicy} {
		policy, err := ParsePolicy([]byte(input))
		if err != nil || string(policy.Encode()) != expected {
			t.Errorf("ParsePolicy(%s) = %+v, %v, expected %s", input, policy, err, expected)
		}
	}
}

func TestInvalidPolicyIsRefusedWithItsReason(t *testing.T) {
	for input, expected := range map[string]string{
		`null`:                                                 "JSON object",
		`{"history":1}`:                                        `"history"`,
		`{"history_days":-1}`:                                  "history_days is -1",
		`{"history_days":3651}`:                                "history_days is 3651",
		`{"history_days":1.5}`:                                 "history_days",
		`{"auto_merge":true}`:                                  "requires history_days",
		`{"rules":[{"path":"/a","merge":"min"}]}`:              `merge is "min"`,
		`{"rules":[{"path":"a","merge":"max"}]}`:               "JSON Pointer",
		`{"rules":[{"merge":"max"}]}`:                          "JSON Pointer",
		`{"rules":[{"path":"/~2","merge":"max"}]}`:             "JSON Pointer",
		`{"rules":[{"path":"/a","merge":"max","values":[1]}]}`: "takes no values",
		`{"rules":[{"path":"/a","merge":"precedence"}]}`:       "requires values",
		`{"rules":[{"path":"/a","merge":"precedence","values":["a","\u0061"]}]}`: "values[1] equals values[0]",
		`{"rules":[{"path":"/a","merge":"max"},{"path":"/a","merge":"union"}]}`:  "rules[1]",
		`{"rules":[{"path":"` + strings.Repeat("/a", 257) + `","merge":"max"}]}`: "257 segments",
		`{}` + strings.Repeat(" ", MaxPolicyBytes):                               "exceed the limit",
	} {
		if _, err := ParsePolicy([]byte(input)); !errors.Is(err, ErrInvalidPolicy) || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParsePolicy(%.80s) = %v, expected an error with %q", input, err, expected)
		}
	}
}

func FuzzParsePolicy(f *testing.F) {
	f.Add([]byte(testPolicy))
	f.Fuzz(func(t *testing.T, data []byte) {
		policy, err := ParsePolicy(data)
		if err != nil {
			return
		}
		if decoded, err := ParsePolicy(policy.Encode()); err != nil || !bytes.Equal(decoded.Encode(), policy.Encode()) {
			t.Fatalf("%s does not survive a round trip: %v", policy.Encode(), err)
		}
	})
}
