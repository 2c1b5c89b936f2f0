package replicate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// itemHeader precedes the content of every staged item: a staged transfer or a large have set.
type itemHeader struct {
	SHA256 [32]byte
	Length uint64
	// PeerID and Epoch identify the peer from which the content came.
	PeerID, Epoch uint64
	// A received state includes every change up to FeedEnd in the feed of that peer.
	FeedEnd uint64
}

const itemHeaderBytes = 32 + 4*8

func (h *itemHeader) getDigest() uint64 { return binary.LittleEndian.Uint64(h.SHA256[:]) }

func (h *itemHeader) matchesRange(content *protocol.ContentRange) bool {
	return h.SHA256 == content.SHA256 && h.Length == content.Length
}

// stagedItem is content that may take several sessions to transfer, or a prefix of it.
type stagedItem struct {
	itemHeader
	content     []byte
	storedBytes int
}

func newStagedItem(content []byte) stagedItem {
	return stagedItem{itemHeader: itemHeader{SHA256: sha256.Sum256(content), Length: uint64(len(content))}, content: content}
}

func (i *stagedItem) isComplete() bool {
	return uint64(len(i.content)) == i.Length && sha256.Sum256(i.content) == i.SHA256
}

func (s *session) readItem(key store.StagedKey) stagedItem {
	return readStagedItem(s.options.Handle.Staging(), key, store.MaxStagedBytes)
}

// readStagedItem reads at most maxBytes of the content. It returns the zero item if key is absent or unreadable.
func readStagedItem(staging store.Staging, key store.StagedKey, maxBytes int) (item stagedItem) {
	stored, length, _ := staging.ReadItem(key, itemHeaderBytes+maxBytes)
	if _, err := binary.Decode(stored, binary.LittleEndian, &item.itemHeader); err != nil || uint64(length-itemHeaderBytes) > item.Length {
		return stagedItem{}
	}
	item.content, item.storedBytes = stored[itemHeaderBytes:], length-itemHeaderBytes
	return item
}

func (s *session) writeItem(key store.StagedKey, header *itemHeader, offset int, content []byte) error {
	return writeStagedItem(s.options.Handle.Staging(), key, header, offset, content)
}

// writeStagedItem stores content at offset. Offset 0 replaces the item.
func writeStagedItem(staging store.Staging, key store.StagedKey, header *itemHeader, offset int, content []byte) error {
	if offset > 0 {
		return staging.WriteItem(key, itemHeaderBytes+offset, content)
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, header) // The header has a fixed size.
	return staging.WriteItem(key, 0, append(encoded, content...))
}

// lockStagedTransferKeys guards the retained staged transfers of id and their references.
func (e *Engine) lockStagedTransferKeys(id string) (unlock func()) {
	mutex := e.stagedTransferLocks[xxh3.HashString(id)%stagedTransferLockCount]
	mutex <- struct{}{}
	return func() { <-mutex }
}

// computePeerID identifies the peer's feed and subscription across restarts. A link's one-shot and
// continuous sessions may overlap, so they differ. So do the two sessions of servers that are each
// other's upstreams, which take no lease. Sessions with one id would overwrite each other's staged transfers.
func (s *session) computePeerID() uint64 {
	return xxh3.Hash(fmt.Append(nil, s.peer.Name, s.peer.ReplicaID, s.peer.SentChannels, s.local.SentChannels, s.local.Continuous, s.isClient && !s.local.Peer))
}

// encodeStagedTransfer concatenates the frames of messages: Attestations and the Documents with one
// state, or a Fetch that lists revisions and the Chunk with their bodies.
func (s *session) encodeStagedTransfer(compress bool, messages ...protocol.Message) (_ stagedItem, err error) {
	var content []byte
	for _, message := range messages {
		if content, err = s.engine.framer.AppendFrame(content, message, compress); err != nil {
			return stagedItem{}, err
		}
	}
	return newStagedItem(content), nil
}

// readStagedTransferFrame decodes the next frame of a staged transfer. reserve is called first with the memory that this takes.
func readStagedTransferFrame[M protocol.Message](framer *protocol.Framer, content *bytes.Reader, reserve func(byteCount int64) error) (typed M, _ error) {
	header, err := protocol.ReadHeader(content)
	if err != nil {
		return typed, fmt.Errorf("%w: staged transfer: %s", protocol.ErrMalformed, err.Error()) // io.EOF would end the session normally.
	}
	if err := reserve(header.MemoryBytes()); err != nil {
		return typed, err
	}
	message, err := framer.ReadMessage(content, header)
	typed, isExpected := message.(M)
	if err == nil && !isExpected {
		err = newUnexpectedError(message)
	}
	return typed, err
}
