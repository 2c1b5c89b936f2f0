// Package notify holds the non-blocking operations on Go channels that carry no value.
package notify

// Send wakes the receiver of channel, which has a buffer of one. It does nothing if a
// notification is already pending.
func Send(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// IsClosed reports whether channel is closed. Nothing may be sent on channel.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
