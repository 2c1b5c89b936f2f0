package packetnet

import (
	"encoding/binary"
	"net/netip"
)

const (
	protocolTCP, protocolUDP = 6, 17

	ipHeaderBytes, tcpHeaderBytes, udpHeaderBytes = 20, 20, 8

	flagSYN, flagRST, flagACK = 0x02, 0x04, 0x10
)

// packet is an IPv4 packet. Every method but isValid requires a valid one.
type packet []byte

// isValid accepts TCP and UDP without IP options, in packets that are not fragments.
func (p packet) isValid() bool {
	const versionAndHeaderLength, fragmentMask = 0x45, 0x3fff
	if len(p) < ipHeaderBytes+udpHeaderBytes || p[0] != versionAndHeaderLength || binary.BigEndian.Uint16(p[6:])&fragmentMask != 0 {
		return false
	}
	return p[9] == protocolUDP || p.isTCP() && len(p) >= ipHeaderBytes+tcpHeaderBytes
}

func (p packet) isTCP() bool { return p[9] == protocolTCP }

func (p packet) getSource() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(p[12:])), binary.BigEndian.Uint16(p[ipHeaderBytes:]))
}

func (p packet) getDestination() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(p[16:])), binary.BigEndian.Uint16(p[ipHeaderBytes+2:]))
}

func (p packet) countPayloadBytes() int {
	if p.isTCP() {
		return len(p) - ipHeaderBytes - 4*int(p[ipHeaderBytes+12]>>4)
	}
	return len(p) - ipHeaderBytes - udpHeaderBytes
}

func (p packet) hasFlag(flag byte) bool { return p.isTCP() && p[ipHeaderBytes+13]&flag != 0 }

// opensConnection reports whether p is a first SYN, or a QUIC version 1 Initial packet (RFC 9000,
// section 17.2.2), whose sender may reuse a UDP port.
func (p packet) opensConnection() bool {
	if p.isTCP() {
		return p.hasFlag(flagSYN) && !p.hasFlag(flagACK)
	}
	const formAndTypeMask, longInitialHeader = 0xb0, 0x80
	return p.countPayloadBytes() > 0 && p[ipHeaderBytes+udpHeaderBytes]&formAndTypeMask == longInitialHeader
}

func (p packet) getSequence() uint32 { return binary.BigEndian.Uint32(p[ipHeaderBytes+4:]) }

func (p packet) getAcknowledgement() uint32 { return binary.BigEndian.Uint32(p[ipHeaderBytes+8:]) }

// buildReset returns a TCP RST. The destination accepts it if sequence is the next that it expects.
func buildReset(source, destination netip.AddrPort, sequence uint32) packet {
	const length, timeToLive = ipHeaderBytes + tcpHeaderBytes, 64
	p := append(packet{0x45, 0, 0, length, 0, 0, 0, 0, timeToLive, protocolTCP, 0, 0}, source.Addr().AsSlice()...)
	p = append(p, destination.Addr().AsSlice()...)
	binary.BigEndian.PutUint16(p[10:], computeChecksum(p, 0))
	p = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(p, source.Port()), destination.Port())
	p = append(binary.BigEndian.AppendUint32(p, sequence), 0, 0, 0, 0, tcpHeaderBytes/4<<4, flagRST, 0, 0, 0, 0, 0, 0)
	// The pseudo-header is the two addresses, the protocol and the segment's length.
	binary.BigEndian.PutUint16(p[ipHeaderBytes+16:], computeChecksum(p[12:], protocolTCP+tcpHeaderBytes))
	return p
}

// computeChecksum is that of RFC 1071 over data of even length, starting from sum.
func computeChecksum(data []byte, sum uint32) uint16 {
	for offset := 0; offset < len(data); offset += 2 {
		sum += uint32(binary.BigEndian.Uint16(data[offset:]))
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}
