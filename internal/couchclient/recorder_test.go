package couchclient

import (
	"log/slog"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

// Bug 1631.
func TestRetryIsDueBeforeTheEndOfTheFeedOnlyIfTheNextSessionResumes(t *testing.T) {
	start, next := newCursor("0"), newCursor("500")
	for name, test := range map[string]struct {
		end                    cursor
		failureCount           int
		isDisabled, isExpected bool
	}{
		"after a page":          {end: next, failureCount: 1, isExpected: true},
		"during the first page": {end: start, failureCount: 1},
		"without checkpoints":   {end: next, failureCount: 1, isDisabled: true},
		"too many failures":     {end: next, failureCount: maxFailureCount + 1},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				options := Options{Continuous: true, Logger: slog.New(slog.DiscardHandler)}
				checkpoints := &checkpointer{replication: &replication{Options: options}, disabled: test.isDisabled}
				r := &recorder{checkpointer: checkpoints, through: start, startTime: time.Now()}
				requireDue := func(stage string, isExpected bool) {
					t.Helper()
					if isDue := r.isRetryDue(); isDue != isExpected {
						t.Fatalf("%s: isRetryDue() = %v, expected %v", stage, isDue, isExpected)
					}
				}
				r.addResult(&pageResult{end: test.end, failures: make([]Failure, test.failureCount)})
				requireDue("at the failure", false)
				time.Sleep(idleVerifyInterval)
				requireDue("before the end of the feed", test.isExpected)
				r.addResult(&pageResult{end: next, last: true})
				requireDue("at the end of the feed", false)
				time.Sleep(retryDelayFactor * idleVerifyInterval)
				requireDue("after the end of the feed", true)
			})
		})
	}
}
