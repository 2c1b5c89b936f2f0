// Package require has the assertions that the tests of several packages share. Each stops the test if it fails.
package require

import (
	"errors"
	"testing"
	"time"
)

const (
	waitTimeout  = 90 * time.Second
	pollInterval = 2 * time.Millisecond
)

// NoError requires that err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// ErrorIs requires that errors.Is(err, expected).
func ErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

// WaitUntil polls condition, and requires that it holds within waitTimeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", waitTimeout, description)
		}
	}
}
