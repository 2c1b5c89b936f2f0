package packetnet

import (
	"net/netip"
	"sync/atomic"
	"time"
)

// flowKey identifies a flow by its two ends, indexed by the direction in which each sends.
type flowKey struct {
	senders [2]netip.AddrPort
	isTCP   bool
}

// flow is what a stateful middlebox knows of a TCP connection or a pair of UDP ports. The link's
// mutex guards every field but isBroken.
type flow struct {
	isBroken    atomic.Bool
	sendsResets bool
	// For the TCP sender in each direction: the end of the payload that it has sent, and the next
	// sequence number that it expects.
	sentSequence, expectedSequence [2]uint32
}

// recordPacket counts a packet that enters the link, and returns its flow. l.mutex must be held.
func (l *link) recordPacket(d direction, p packet, now time.Time) *flow {
	key := flowKey{isTCP: p.isTCP()}
	key.senders[d], key.senders[1-d] = p.getSource(), p.getDestination()
	f := l.flows[key]
	if f == nil || f.isBroken.Load() && p.opensConnection() {
		f = &flow{}
		l.flows[key] = f
		l.counters.FlowCount++
	}
	volume := &l.counters.Down
	if d == upstream {
		volume = &l.counters.Up
		if l.counters.FirstPacketTime.IsZero() && (!p.isTCP() || p.hasFlag(flagSYN)) {
			l.counters.FirstPacketTime = now
		}
	}
	volume.PacketCount++
	volume.IPBytes += int64(len(p))
	payloadBytes := p.countPayloadBytes()
	switch {
	case !p.isTCP():
		volume.UDPBytes += int64(payloadBytes)
	case p.hasFlag(flagSYN):
		f.sentSequence[d] = p.getSequence() + 1
	case payloadBytes > 0:
		if newBytes := int32(p.getSequence() + uint32(payloadBytes) - f.sentSequence[d]); newBytes > 0 {
			volume.TCPBytes += int64(newBytes)
			f.sentSequence[d] += uint32(newBytes)
		}
	}
	if p.hasFlag(flagACK) {
		f.expectedSequence[d] = p.getAcknowledgement()
	}
	return f
}

// scheduleBreak replaces the pending break with one that follows the profile. l.mutex must be held.
func (l *link) scheduleBreak() {
	if l.breakTimer != nil {
		l.breakTimer.Stop()
	}
	if low, high := l.profile.MinimumBreakInterval, l.profile.MaximumBreakInterval; high > 0 {
		l.breakTimer = time.AfterFunc(low+time.Duration(l.random.Int64N(int64(high-low)+1)), l.breakFlows)
	}
}

// breakFlows drops the packets of every current flow from now on, including those in flight. An end
// that ignores the first RST has received more than it acknowledged, and its next ACK draws another.
func (l *link) breakFlows() {
	var resets [2][]packet
	l.mutex.Lock()
	for key, f := range l.flows {
		if wasBroken := f.isBroken.Swap(true); wasBroken || !key.isTCP || l.profile.HasSilentBreaks {
			continue
		}
		f.sendsResets = true
		for d := range resets {
			resets[d] = append(resets[d], buildReset(key.senders[d], key.senders[1-d], f.expectedSequence[1-d]))
		}
	}
	l.counters.BreakCount++
	l.scheduleBreak()
	l.mutex.Unlock()
	for d, packets := range resets {
		for _, p := range packets {
			l.deliver[d](p)
		}
	}
}
