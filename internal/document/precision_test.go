package document

import "testing"

func TestExceedsFloat64(t *testing.T) {
	for numbers, expected := range map[string]bool{
		`0,-0.0,1.50,1E3,0.1,1e21,9007199254740992,1767945600123456800,"9007199254740993"`: false,
		`9007199254740993`: true, `-0.12345678901234567891`: true, `1e400`: true, `1e-400`: true,
	} {
		if actual := ExceedsFloat64([]byte(`{"a":[` + numbers + `]}`)); actual != expected {
			t.Errorf("ExceedsFloat64(%s) = %t, expected %t", numbers, actual, expected)
		}
	}
}
