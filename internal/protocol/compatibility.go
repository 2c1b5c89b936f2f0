package protocol

import (
	"errors"
	"fmt"
)

// ErrIncompatible marks a peer that cannot be served until one of the two nodes is upgraded.
var ErrIncompatible = errors.New("incompatible versions")

// transcodeVersion handles the first field of Hello. That field, the frame header and Close are the
// same in every Version, so that any two nodes can tell each other why they cannot sync.
func (c *codec) transcodeVersion() {
	version := uint64(Version)
	c.transcodeVarint(&version)
	if version != Version {
		c.err = fmt.Errorf("%w: the peer speaks protocol version %d, expected %d", ErrIncompatible, version, Version)
		c.data, c.verbatim = nil, nil
	}
}

// CheckRequired returns ErrIncompatible unless the set, which a peer announced, includes RequiredCapabilities.
func (c Capabilities) CheckRequired() error {
	if c.Has(RequiredCapabilities) {
		return nil
	}
	return fmt.Errorf("%w: a release before 0.4.0 cannot sync until it is upgraded in place; keep its data directory, and it then uploads its unsent edits", ErrIncompatible)
}
