package protocol

// StandbyKind tells what a Standby message says.
type StandbyKind = uint64

// The kinds of Standby. The first four are a client's.
const (
	// StandbyOpen is the first message of the stream. StandbyStatus answers it.
	StandbyOpen StandbyKind = iota
	// StandbyPing asks for a StandbyStatus.
	StandbyPing
	// StandbySyncRequest is a StandbyPing whose answer may have AllowsSync.
	StandbySyncRequest
	// StandbyPromote ends the client's standby messages. The start of an ordinary session follows.
	// As the first message of a stream it gets no answer, and marks a sync that AllowsSync has admitted.
	StandbyPromote
	StandbyStatus
	// StandbyAlert tells that the client's channels have changed while IsPeerLate.
	StandbyAlert
	// StandbyPromoted ends the server's standby messages.
	StandbyPromoted
	// StandbyLoad answers a StandbyPing in a session between hubs.
	StandbyLoad
)

// Standby is the only message of a connection that a client keeps to a second hub. Hubs also poll each other's load with it.
type Standby struct {
	Kind StandbyKind
	// IsSlow is that of Heartbeat. IsPeerLate tells that the hub PeerName does not acknowledge this one's changes in time.
	IsSlow, IsPeerLate bool
	// AllowsSync tells that the hub has time for a sync that only renews checkpoints.
	AllowsSync bool
	// PeerName and Channels belong to StandbyOpen. They are the server and the RequestedChannels of the client's session.
	PeerName string
	Channels []string
	// QueueLength belongs to StandbyLoad, and counts the catch-ups that wait for a processor. There, IsSlow also covers a hub that is not ready.
	QueueLength uint64
}

// StartsStandby tells whether firstByte of a stream starts a Standby frame, which is never compressed.
func StartsStandby(firstByte byte) bool { return messageType(firstByte) == typeStandby }

func (*Standby) messageType() messageType { return typeStandby }

func (m *Standby) transcode(c *codec) {
	c.transcodeVarint(&m.Kind)
	c.transcodeFlags(&m.IsSlow, &m.IsPeerLate, &m.AllowsSync)
	if m.Kind == StandbyOpen {
		c.transcodeText(&m.PeerName)
		c.transcodeChannels(&m.Channels)
	}
	if m.Kind == StandbyLoad {
		c.transcodeVarint(&m.QueueLength)
	}
}
