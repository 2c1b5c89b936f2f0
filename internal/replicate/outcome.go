package replicate

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// ErrIncomplete tells that a sync moved all that it could, but has not caught up.
var ErrIncomplete = errors.New("sync is incomplete")

// ErrSubscriptionChanged, as the result of Options.OnHello, makes a Client repeat the session with the same server.
var ErrSubscriptionChanged = errors.New("the subscription has changed with the grants")

// IsRefusal tells whether a server rejected the request itself, so that repeating it is futile.
func IsRefusal(err error) bool {
	status := remote.GetStatusCode(err)
	return IsIncompatible(err) ||
		status != 0 && status < http.StatusInternalServerError && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout
}

// IsNotReady tells whether a server answered that it is catching up itself.
func IsNotReady(err error) bool {
	var reason *peerCloseError
	return remote.GetStatusCode(err) == http.StatusServiceUnavailable ||
		errors.As(err, &reason) && reason.Code == protocol.CloseNotReady
}

// hasProgressed tells whether a session was cut off after it had done work that the next one need not repeat.
func hasProgressed(result Result, err error) bool {
	var reason *peerCloseError
	if errors.As(err, &reason) || errors.Is(err, store.ErrDiskFull) {
		return false
	}
	return result.hasAdvanced
}

// extendDuration makes the times of the latest session count from startTime.
func extendDuration(latest Result, startTime time.Time) Result {
	elapsed := time.Since(startTime).Seconds()
	latest.Seconds, latest.FeedSeconds = elapsed, elapsed-latest.Seconds+latest.FeedSeconds
	return latest
}

func checkComplete(result Result) error {
	if len(result.MissingChannels) > 0 {
		return fmt.Errorf("%w: no server holds and grants channels %q", ErrIncomplete, result.MissingChannels)
	}
	pushed, pushCount := result.Push.ListFailures()
	pulled, pullCount := result.Pull.ListFailures()
	if pushCount+pullCount == 0 {
		return nil
	}
	example := ""
	if listed := slices.Concat(pushed, pulled); len(listed) > 0 {
		example = fmt.Sprintf(", such as %q: %s", listed[0].ID, listed[0].Reason)
	}
	return fmt.Errorf("%w: %d documents are deferred%s", ErrIncomplete, pushCount+pullCount, example)
}
