package cli

import (
	"errors"
	"testing"
)

func TestErrorHasNoControlCharacters(t *testing.T) {
	const expected = `tombstone 2-\x1b]0;é\a\r\u009b` + "\nsecond line"
	if actual := describeError(errors.New("tombstone 2-\x1b]0;é\a\r\u009b\nsecond line")); actual != expected {
		t.Errorf("describeError = %q, expected %q", actual, expected)
	}
}
