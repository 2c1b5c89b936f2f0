package statement

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/portmere/coppice/test/require"
)

var identityKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func buildStatement(t *testing.T, version Version, content map[string]any) Statement {
	t.Helper()
	s, err := New("user:clerk", version, content)
	require.NoError(t, err)
	return s.Sign(identityKey)
}

func TestSignatureCoversRecordVersionAndContent(t *testing.T) {
	encoded := buildStatement(t, Version{"a": 1}, map[string]any{"time": int64(1<<53 + 1)}).Encode()
	for name, test := range map[string]struct {
		recordID, original, replacement string
		isValid                         bool
	}{
		"unchanged":     {"user:clerk", "", "", true},
		"white space":   {"user:clerk", `"time":`, ` "time" : `, true},
		"other record":  {"user:admin", "", "", false},
		"later version": {"user:clerk", `"a":1`, `"a":2`, false},
		"last digit":    {"user:clerk", "9007199254740993", "9007199254740992", false},
		"added member":  {"user:clerk", `"time"`, `"admin":true,"time"`, false},
	} {
		decoded, err := Decode(test.recordID, bytes.Replace(encoded, []byte(test.original), []byte(test.replacement), 1))
		require.NoError(t, err)
		if isValid := decoded.IsSignedBy(identityKey.Public().(ed25519.PublicKey)); isValid != test.isValid {
			t.Errorf("%s: IsSignedBy() = %t, expected %t", name, isValid, test.isValid)
		}
	}
}

func TestCurrentStatementsDoNotDependOnTheirOrder(t *testing.T) {
	first, left := buildStatement(t, Version{"a": 1}, map[string]any{}), buildStatement(t, Version{"a": 2}, map[string]any{})
	right, unversioned := buildStatement(t, Version{"a": 1, "b": 1}, map[string]any{}), buildStatement(t, nil, map[string]any{})
	expected := NewIndex()
	expected.SetRecord(first.RecordID, []Statement{left, right, unversioned})
	for _, statements := range [][]Statement{{first, left, right, unversioned}, {unversioned, right, right, left, first}, {left, first, unversioned, right}} {
		index := NewIndex()
		index.SetRecord(first.RecordID, statements[:1])
		if differences := index.FindDifferences(expected.GetDigest()); len(differences) != 1 {
			t.Errorf("FindDifferences() = %v for one statement, expected its record", differences)
		}
		index.SetRecord(first.RecordID, statements)
		if count := len(SelectCurrent(statements)); count != 3 || index.Contains(first.Hash.Shorten()) || !bytes.Equal(index.GetDigest(), expected.GetDigest()) {
			t.Errorf("%d statements are current, expected the 3 that are concurrent, with equal digests", count)
		}
	}
}
