package rawconn

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

func TestRedialUsesTheFirstConnectionAndClosesTheOther(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	for name, test := range map[string]struct {
		firstDuration, expectedDuration time.Duration
		expectedAttemptCount            int32
	}{
		"no loss":   {roundTrip, roundTrip, 1},
		"lost SYN":  {time.Second + roundTrip, redialDelay + roundTrip, 2},
		"slow link": {2 * roundTrip, 2 * roundTrip, 2},
	} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				var attemptCount, closedCount atomic.Int32
				startTime := time.Now()
				conn, err := dialWithRedial(t.Context(), func(context.Context) (net.Conn, error) {
					time.Sleep([]time.Duration{test.firstDuration, roundTrip}[attemptCount.Add(1)-1])
					local, peer := net.Pipe()
					go func() {
						_, _ = io.Copy(io.Discard, peer)
						closedCount.Add(1)
					}()
					return local, nil
				})
				if duration := time.Since(startTime); err != nil || duration != test.expectedDuration {
					t.Fatalf("dial took %v with error %v, expected %v", duration, err, test.expectedDuration)
				}
				defer conn.Close()
				time.Sleep(time.Minute)
				if attemptCount.Load() != test.expectedAttemptCount || closedCount.Load() != test.expectedAttemptCount-1 {
					t.Errorf("%d attempts and %d closed, expected %d and one fewer", attemptCount.Load(), closedCount.Load(), test.expectedAttemptCount)
				}
			})
		})
	}
}

func TestRedialReturnsARefusalAtOnce(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		refusal, startTime := errors.New("refused"), time.Now()
		_, err := dialWithRedial(t.Context(), func(context.Context) (net.Conn, error) { return nil, refusal })
		if !errors.Is(err, refusal) || time.Since(startTime) != 0 {
			t.Errorf("error = %v after %v, expected %v at once", err, time.Since(startTime), refusal)
		}
	})
}
