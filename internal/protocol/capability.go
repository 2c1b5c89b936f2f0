package protocol

// Capabilities is a set of extensions of the protocol. Each Hello announces its sender's set, and a
// session uses the intersection. What a client sends before it has read the server's Hello may use
// only RequiredCapabilities.
type Capabilities uint64

// RequiredCapabilities is the set of release 0.4.0. A peer that lacks one is refused. Every bit must
// stay announced, because 0.4.0 selects the formats and routing rules of older releases by its absence.
const RequiredCapabilities Capabilities = 1<<22 - 1

// The bit of a capability is part of the wire format: append new ones, and never reuse one.
const (
	// Release 0.5.0 announces this bit, and has the wire format and the routing of 0.4.0. Nothing may depend on it.
	_ = (RequiredCapabilities + 1) << iota
	// CapabilityVersion6 announces everything that version 0.6.0 adds.
	CapabilityVersion6
	capabilityLimit
)

// AllCapabilities is the set that this version implements.
const AllCapabilities = capabilityLimit - 1

// capabilityShift is the position of the capabilities in the flags of Hello, whose unknown bits
// every version ignores.
const capabilityShift = 14

// needsWholeIDsBit is Hello.NeedsWholeIDs in the same flags. It follows the last possible capability.
const needsWholeIDsBit = 1 << 39

// sessionNumberShift is the position of Hello.SessionNumber in the same flags.
const sessionNumberShift = 40

// MaxSessionNumber is followed by 0.
const MaxSessionNumber = 1<<(64-sessionNumberShift) - 1

// Has tells whether the set includes all of required.
func (c Capabilities) Has(required Capabilities) bool { return c&required == required }
