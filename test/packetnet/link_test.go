package packetnet

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

func buildDatagram() packet {
	p := buildReset(netip.AddrPortFrom(ComputeAddress(0, 0), 1), netip.AddrPortFrom(ComputeAddress(0, 1), 2), 0)
	p[9] = protocolUDP
	return append(p, make([]byte, mtu-len(p))...)
}

// sendDatagrams sends count full packets at the given interval, and returns the time of each delivery.
func sendDatagrams(profile Profile, count int, interval time.Duration) (arrivals []time.Duration) {
	start, delivered := time.Now(), make(chan time.Duration, count)
	l := newLink(rand.New(rand.NewPCG(1, 1)), func(packet) { delivered <- time.Since(start) }, nil)
	defer l.close()
	l.setProfile(profile)
	for range count {
		l.sendPacket(upstream, buildDatagram())
		time.Sleep(interval)
	}
	time.Sleep(time.Minute)
	for len(delivered) > 0 {
		arrivals = append(arrivals, <-delivered)
	}
	return arrivals
}

func TestBurstIsPacedDelayedAndTruncatedByTheQueue(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		arrivals := sendDatagrams(Profile{RoundTrip: 300 * time.Millisecond, MegabitsPerSecond: 1}, 100, 0)
		if len(arrivals) != 83 {
			t.Fatalf("%d packets arrived, expected the 83 of one second", len(arrivals))
		}
		for index, arrival := range arrivals {
			if expected := time.Duration(150+12*(index+1)) * time.Millisecond; arrival != expected {
				t.Errorf("packet %d arrived after %v, expected %v", index, arrival, expected)
			}
		}
	})
}

func TestLinkLosesTheConfiguredFraction(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		profile := Profile{RoundTrip: 300 * time.Millisecond, MegabitsPerSecond: 1, LossFraction: 0.02}
		if lostCount := 20_000 - len(sendDatagrams(profile, 20_000, 12*time.Millisecond)); lostCount < 340 || lostCount > 460 {
			t.Errorf("%d of 20,000 packets were lost, expected 340 to 460", lostCount)
		}
	})
}

func TestBrokenUDPFlowResumesWithAQUICInitialPacket(t *testing.T) {
	deliveredCount := 0
	l := newLink(rand.New(rand.NewPCG(1, 1)), func(packet) { deliveredCount++ }, nil)
	defer l.close()
	shortHeader, initial := buildDatagram(), buildDatagram()
	shortHeader[ipHeaderBytes+udpHeaderBytes], initial[ipHeaderBytes+udpHeaderBytes] = 0x40, 0xc0
	l.sendPacket(upstream, initial)
	l.breakFlows()
	for index, p := range []packet{shortHeader, initial, shortHeader} {
		l.sendPacket(upstream, p)
		if deliveredCount != index+1 {
			t.Errorf("%d packets were delivered after packet %d of the broken flow, expected %d", deliveredCount, index, index+1)
		}
	}
}
