package protocol

import "time"

// SendTimeInterval is the longest time between a SendTime and a later frame that it dates.
const SendTimeInterval = time.Second

// SendTime dates the frames that follow it, which may have waited in buffers. A server or a peer hub
// sends it. Frames before the first one have the time 0.
type SendTime struct {
	// Milliseconds counts from the end of the sender's handshake.
	Milliseconds uint64
}

func (*SendTime) messageType() messageType { return typeSendTime }

func (m *SendTime) transcode(c *codec) { c.transcodeVarint(&m.Milliseconds) }
