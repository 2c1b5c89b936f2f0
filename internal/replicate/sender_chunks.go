package replicate

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
)

// sendChunk sends the next part of the reply to the oldest fetch.
func (s *sender) sendChunk(ctx context.Context) error {
	var frame *protocol.Buffer
	err := s.schedule(ctx, func() (err error) {
		buffer := s.engine.framer.GetBuffer()
		defer s.engine.framer.PutBuffer(buffer)
		read := s.readAttachmentChunk
		if len(s.fetches[0].Revisions) > 0 {
			read = s.readBodyChunk
		}
		revisionCount := len(s.fetches[0].Revisions)
		chunk, err := read(s.fetches[0], buffer)
		if err != nil {
			chunk = &protocol.Chunk{Last: true, Failure: err.Error()}
		}
		if chunk.Last {
			s.closeAttachment()
			s.fetches[0], s.fetches = nil, s.fetches[1:]
		} else {
			revisionCount = len(chunk.Bodies)
		}
		s.queuedBytes.Add(-int64(revisionCount) * revisionBytes)
		frame, err = s.connection.encodeFrame(chunk)
		return err
	})
	if err != nil {
		return err
	}
	return s.connection.writeFrame(frame)
}

func (s *sender) readBodyChunk(fetch *protocol.Fetch, buffer *protocol.Buffer) (*protocol.Chunk, error) {
	chunk := new(protocol.Chunk)
	err := s.options.Handle.ReadBodies(fetch.ID, fetch.Revisions, func(_ revtree.RevisionID, body []byte) bool {
		buffer.Data = append(buffer.Data, body...)
		chunk.Bodies = append(chunk.Bodies, buffer.Data[len(buffer.Data)-len(body):])
		return len(buffer.Data) < s.engine.tuning.FrameBytes
	})
	fetch.Revisions = fetch.Revisions[len(chunk.Bodies):]
	chunk.Last = len(fetch.Revisions) == 0 || len(chunk.Bodies) == 0
	return chunk, err
}

func (s *sender) readAttachmentChunk(fetch *protocol.Fetch, buffer *protocol.Buffer) (*protocol.Chunk, error) {
	if s.attachment == nil {
		attachment, err := s.options.Handle.OpenAttachment(fetch.ID, fetch.SHA256)
		if err != nil {
			return nil, err
		}
		s.attachment = attachment
		if _, err := attachment.Seek(int64(min(fetch.Offset, math.MaxInt64)), io.SeekStart); err != nil {
			return nil, err
		}
	}
	// Half a frame keeps the wait of a document behind a chunk short on a slow link.
	size := max(1, s.engine.tuning.FrameBytes/2)
	buffer.Data = slices.Grow(buffer.Data, size)[:size]
	count, err := io.ReadFull(s.attachment, buffer.Data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return &protocol.Chunk{Data: buffer.Data[:count], Last: true}, nil
	}
	return &protocol.Chunk{Data: buffer.Data}, err
}

func (s *sender) closeAttachment() {
	if s.attachment != nil {
		_ = s.attachment.Close()
		s.attachment = nil
	}
}
