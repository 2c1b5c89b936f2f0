package packetnet

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Profile describes a host's link, which is the same in both directions. The zero value adds nothing.
type Profile struct {
	RoundTrip time.Duration
	// MegabitsPerSecond counts IP headers, and is unlimited if zero. The queue before this bottleneck
	// holds one second of traffic, and at least minimumQueueBytes; it drops what does not fit.
	MegabitsPerSecond float64
	// LossFraction is the probability that a packet is lost after the bottleneck.
	LossFraction float64
	// Unless MaximumBreakInterval is zero, every flow of the host breaks at uniformly random
	// intervals within these bounds. New flows work at once.
	MinimumBreakInterval, MaximumBreakInterval time.Duration
	// HasSilentBreaks omits the RST to both ends of a broken TCP flow. UDP flows always break silently.
	HasSilentBreaks bool
}

const (
	// minimumQueueBytes exceeds an initial congestion window, which is 10 segments.
	minimumQueueBytes    = 16 * mtu
	maximumInFlightCount = 2048
)

// direction indexes the two halves of a link.
type direction int

const (
	upstream direction = iota
	downstream
)

// Volume counts what the senders put on one direction of a link, whether or not it was delivered.
type Volume struct {
	PacketCount int64 `json:"packets"`
	IPBytes     int64 `json:"ip_bytes"`
	// TCPBytes is payload without retransmissions. UDPBytes is all payload.
	TCPBytes int64 `json:"tcp_bytes"`
	UDPBytes int64 `json:"udp_bytes,omitzero"`
}

// CountPayloadBytes returns the bytes above the transport layer, which include those of TLS and QUIC.
func (v Volume) CountPayloadBytes() int64 { return v.TCPBytes + v.UDPBytes }

// Counters describe the traffic of one link.
type Counters struct {
	Up   Volume `json:"up"`
	Down Volume `json:"down"`
	// FlowCount counts TCP connection attempts and pairs of UDP ports.
	FlowCount  int `json:"flows"`
	BreakCount int `json:"breaks,omitzero"`
	// FirstPacketTime is when the host first sent a SYN or a UDP packet. The remains of an earlier
	// TCP connection do not count.
	FirstPacketTime time.Time `json:"-"`
}

// link connects one host to the network.
type link struct {
	// deliver receives the packets that leave the link. It is called without the mutex.
	deliver  [2]func(packet)
	inFlight [2]chan delayedPacket
	closed   chan struct{}

	mutex    sync.Mutex
	profile  Profile
	isSilent bool
	random   *rand.Rand
	// idleTime is when the bottleneck will have sent its queue.
	idleTime   [2]time.Time
	flows      map[flowKey]*flow
	breakTimer *time.Timer
	counters   Counters
}

type delayedPacket struct {
	packet  packet
	flow    *flow
	arrival time.Time
}

func newLink(random *rand.Rand, deliverUpstream, deliverDownstream func(packet)) *link {
	l := &link{deliver: [2]func(packet){deliverUpstream, deliverDownstream}, closed: make(chan struct{}), random: random, flows: map[flowKey]*flow{}}
	for d := range l.inFlight {
		l.inFlight[d] = make(chan delayedPacket, maximumInFlightCount)
		go l.deliverDelayedPackets(direction(d))
	}
	return l
}

func (l *link) close() {
	l.setProfile(Profile{})
	close(l.closed)
}

func (l *link) setProfile(profile Profile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.profile = profile
	l.scheduleBreak()
}

// sendPacket puts a packet on the link. It does not retain p.
func (l *link) sendPacket(d direction, p packet) {
	l.mutex.Lock()
	now := time.Now()
	f := l.recordPacket(d, p, now)
	isBroken, sendsReset := f.isBroken.Load(), f.sendsResets && p.hasFlag(flagACK) && !p.hasFlag(flagRST)
	var arrival time.Time
	isLost := isBroken || l.isSilent
	if !isLost {
		arrival, isLost = l.schedulePacket(d, len(p), now)
	}
	l.mutex.Unlock()
	switch {
	case sendsReset:
		l.deliver[1-d](buildReset(p.getDestination(), p.getSource(), p.getAcknowledgement()))
	case isLost:
	case arrival.Equal(now):
		l.deliver[d](p)
	default:
		select {
		case l.inFlight[d] <- delayedPacket{slices.Clone(p), f, arrival}:
		default:
		}
	}
}

// schedulePacket passes a packet through the bottleneck's queue and the loss process.
func (l *link) schedulePacket(d direction, length int, now time.Time) (arrival time.Time, isLost bool) {
	departure := now
	if rate := l.profile.MegabitsPerSecond; rate > 0 {
		computeDuration := func(byteCount int) time.Duration { return time.Duration(float64(byteCount) * 8000 / rate) }
		departure = now.Add(max(0, l.idleTime[d].Sub(now)) + computeDuration(length))
		if departure.Sub(now) > max(time.Second, computeDuration(minimumQueueBytes)) {
			return time.Time{}, true
		}
		l.idleTime[d] = departure
	}
	return departure.Add(l.profile.RoundTrip / 2), l.profile.LossFraction > 0 && l.random.Float64() < l.profile.LossFraction
}

func (l *link) deliverDelayedPackets(d direction) {
	for {
		select {
		case <-l.closed:
			return
		case delayed := <-l.inFlight[d]:
			time.Sleep(time.Until(delayed.arrival))
			if !delayed.flow.isBroken.Load() {
				l.deliver[d](delayed.packet)
			}
		}
	}
}
