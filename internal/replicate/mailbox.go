package replicate

import (
	"sync"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
)

// mailboxCapacity exceeds what a peer that respects the windows can have in flight.
const mailboxCapacity = 384

// A mailbox queues messages for the sender. Unlike a buffered channel, it holds no memory while it is empty.
type mailbox struct {
	waker    *notify.Waker
	mutex    sync.Mutex
	messages []protocol.Message
}

// tryEnqueue never blocks: a full mailbox means that the peer ignores the windows.
func tryEnqueue(m *mailbox, message protocol.Message) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.messages) == mailboxCapacity {
		return errWindow
	}
	m.messages = append(m.messages, message)
	m.waker.Wake()
	return nil
}

// takeMessage returns the oldest message, or nil.
func (m *mailbox) takeMessage() (message protocol.Message) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.messages) > 0 {
		message, m.messages[0], m.messages = m.messages[0], nil, m.messages[1:]
	}
	if len(m.messages) == 0 {
		m.messages = nil
	}
	return message
}

func (m *mailbox) isEmpty() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.messages) == 0
}
