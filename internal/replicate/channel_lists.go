package replicate

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// Long channel lists could use up a short connection. So the Hello of a resumed session replaces them
// with their SHA-256. The peer fetches the part that it has not staged yet, before any other message.
// The Filter of an ad hoc pull then follows the lists in the same staged item.

const (
	defaultInlineListBytes = 2 << 10
	// maxListBytes bounds what a session loads before its Hello is admitted. Longer lists are sent whole.
	maxListBytes     = 1 << 20
	listPartBytes    = 8 << 10
	channelListGroup = "channels"
)

// abbreviateHello returns hello, or a copy with the digest of its lists, which it keeps in s.channelLists.
// The copy requests one channel that does not exist.
func (s *session) abbreviateHello(hello *protocol.Hello) (*protocol.Hello, error) {
	byteCount := 0
	for _, channel := range slices.Concat(hello.RequestedChannels, hello.SentChannels, hello.HeldChannels) {
		byteCount += len(channel)
	}
	messages := []protocol.Message{&protocol.Hello{RequestedChannels: hello.RequestedChannels, SentChannels: hello.SentChannels, HeldChannels: hello.HeldChannels}}
	if s.pullsWithFilter() {
		filter := &s.documentFilter.message
		messages, byteCount = append(messages, filter), byteCount+8*len(filter.IDHashes)+len(filter.Selector)
	}
	inlineBytes := s.engine.tuning.InlineListBytes
	if byteCount <= inlineBytes {
		return hello, nil
	}
	lists, err := s.encodeStagedTransfer(true, messages...)
	if err != nil || lists.Length <= uint64(inlineBytes) || lists.Length > maxListBytes {
		return hello, err
	}
	abbreviated := *hello
	abbreviated.HasChannelDigest, s.channelLists = true, &lists
	abbreviated.RequestedChannels, abbreviated.SentChannels, abbreviated.HeldChannels = []string{hex.EncodeToString(lists.SHA256[:])}, []string{}, []string{}
	return &abbreviated, nil
}

// readHandshakeMessage answers the peer's fetches of s.channelLists, and returns its next other message.
func (s *session) readHandshakeMessage(ctx context.Context) (next protocol.Message, _ error) {
	for fetchCount := 0; ; fetchCount++ {
		if err := s.connection.readMessage(ctx, func(message protocol.Message, _ bool) error {
			next = message
			return nil
		}); err != nil {
			return nil, err
		}
		fetch, isFetch := next.(*protocol.Fetch)
		_, isHeartbeat := next.(*protocol.Heartbeat)
		lists := s.channelLists
		switch reason, isClose := next.(*protocol.Close); {
		case isClose:
			return nil, (*peerCloseError)(reason)
		case isHeartbeat && s.isClient: // See announceSlowHandshake.
			fetchCount--
			continue
		case !isFetch || lists == nil || fetch.SHA256 != lists.SHA256 || fetch.Offset >= lists.Length:
			return next, nil
		case fetchCount > 0:
			s.hasAdvanced.Store(true)
		}
		if err := s.connection.writeAndFlush(&protocol.Chunk{
			StagedTransfer: &protocol.ContentRange{SHA256: lists.SHA256, Length: lists.Length, Offset: fetch.Offset},
			Data:           lists.content[fetch.Offset:min(fetch.Offset+listPartBytes, lists.Length)],
		}); err != nil {
			return nil, err
		}
	}
}

// serveChannelLists follows a server's abbreviated Hello. The client's empty Fetch tells that it has the lists.
func (s *session) serveChannelLists(ctx context.Context) error {
	if err := s.connection.flush(); err != nil {
		return err
	}
	message, err := s.readHandshakeMessage(ctx)
	if _, isFetch := message.(*protocol.Fetch); err == nil && !isFetch {
		return newUnexpectedError(message)
	}
	return err
}

// expandHello puts the lists in place of the digest in the peer's Hello, if that has one.
func (s *session) expandHello(ctx context.Context, peer *protocol.Hello) error {
	if !peer.HasChannelDigest {
		return nil
	}
	var sha []byte
	if len(peer.RequestedChannels) == 1 {
		sha, _ = hex.DecodeString(peer.RequestedChannels[0])
	}
	if len(sha) != len(itemHeader{}.SHA256) {
		return fmt.Errorf("%w: the digest of the channel lists is not a SHA-256", protocol.ErrMalformed)
	}
	content, err := s.fetchChannelLists(ctx, [32]byte(sha))
	if err != nil {
		return err
	}
	frames := bytes.NewReader(content)
	lists, err := readListFrame[*protocol.Hello](ctx, s.engine, frames)
	if err != nil {
		return err
	}
	if frames.Len() > 0 {
		filter, err := readListFrame[*protocol.Filter](ctx, s.engine, frames)
		if err != nil {
			return err
		}
		if err := s.acceptFilter(peer, filter); err != nil {
			return err
		}
	}
	peer.RequestedChannels, peer.SentChannels, peer.HeldChannels = lists.RequestedChannels, lists.SentChannels, lists.HeldChannels
	s.countEvent(EventChannelDigest)
	if !s.isClient {
		return nil
	}
	return s.connection.writeAndFlush(new(protocol.Fetch))
}

// readListFrame decodes the next frame of the staged lists.
func readListFrame[M protocol.Message](ctx context.Context, engine *Engine, frames *bytes.Reader) (M, error) {
	reservedBytes := int64(0)
	defer func() { engine.largeFrames.Release(reservedBytes) }()
	return readStagedTransferFrame[M](&engine.framer, frames, func(byteCount int64) error {
		err := engine.largeFrames.Acquire(ctx, byteCount)
		if err == nil {
			reservedBytes = byteCount
		}
		return err
	})
}

// fetchChannelLists completes the staged item with the digest sha, which later sessions find too.
func (s *session) fetchChannelLists(ctx context.Context, sha [32]byte) ([]byte, error) {
	key := store.StagedKey{Group: channelListGroup, Name: string(sha[:])}
	item := s.readItem(key)
	for item.Length == 0 || uint64(len(item.content)) < item.Length {
		offset := len(item.content)
		if err := s.connection.writeAndFlush(&protocol.Fetch{SHA256: sha, Offset: uint64(offset)}); err != nil {
			return nil, err
		}
		message, err := s.readHandshakeMessage(ctx)
		if err != nil {
			return nil, err
		}
		chunk, isChunk := message.(*protocol.Chunk)
		if !isChunk || chunk.StagedTransfer == nil || chunk.StagedTransfer.Length > maxListBytes || len(chunk.Data) == 0 || len(chunk.Data) > listPartBytes {
			return nil, newUnexpectedError(message)
		}
		item.SHA256, item.Length, item.content = sha, chunk.StagedTransfer.Length, append(item.content, chunk.Data...)
		if s.writeItem(key, &item.itemHeader, offset, chunk.Data) == nil { // On a full disk, each session fetches the lists.
			s.hasAdvanced.Store(true)
		}
	}
	if !item.isComplete() {
		_ = s.options.Handle.Staging().DeleteItems(key)
		return nil, fmt.Errorf("%w: the channel lists do not match their SHA-256", protocol.ErrMalformed)
	}
	return item.content, nil
}

// encodeSubscribeCursors leaves out the names of the channels if many have a position of their own.
func (c *checkpointer) encodeSubscribeCursors() []protocol.Cursor {
	encoded := encodeCursors(c.cursors)
	if len(encoded) <= maxListedCursors {
		return encoded
	}
	encoded = make([]protocol.Cursor, len(c.cursors))
	for index, cursor := range c.cursors {
		encoded[index].After = cursor.After
	}
	return encoded
}

// decodeSubscribeCursors returns the position of each channel that cursors names.
func (s *session) decodeSubscribeCursors(cursors []protocol.Cursor) map[string]uint64 {
	channels := s.local.SentChannels
	isUnnamed := len(cursors) > 1 && len(cursors) == len(channels) && !slices.ContainsFunc(cursors, func(c protocol.Cursor) bool { return c.Channel != "" })
	positions := make(map[string]uint64, len(cursors))
	for index, cursor := range cursors {
		if isUnnamed {
			cursor.Channel = channels[index]
		}
		positions[cursor.Channel] = cursor.After
	}
	return positions
}
