package replicate

import (
	"context"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// openingWindow is the number of fetches at the head of a stream whose attachments open in advance.
const openingWindow = 2

// An attachmentOpening opens content that comes over the network, while the sender goes on with documents and other streams.
type attachmentOpening struct {
	// cancel ends the opening, and closes content.
	cancel context.CancelFunc
	// done is closed once content or err is set.
	done    chan struct{}
	content *blob.Reader
	err     error
}

func (s *fetchServer) startOpenings(stream uint64) {
	fetches, handle := s.streams[stream], s.options.Handle
	for _, f := range fetches[:min(len(fetches), openingWindow)] {
		if f.leasedBlob == [32]byte{} || f.isCancelled || f.opening != nil || f.attachment != nil || !f.IsOptional && !handle.IsAttachmentRemote(f.SHA256) {
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		opening, peer := &attachmentOpening{cancel: cancel, done: make(chan struct{})}, s.retention.getPeerGroup()
		f.opening = opening
		go func() {
			defer s.senderWake.Wake()
			defer close(opening.done)
			if opening.content, opening.err = s.serveOrRelayAttachment(ctx, peer, f.Fetch); opening.err == nil {
				context.AfterFunc(ctx, func() { _ = opening.content.Close() })
			}
		}()
	}
}

// serveOrRelayAttachment downloads content that is left upstream, unless the peer is an upstream. A depot does so for
// an upstream depot too, which may be unable to read the document on the hubs.
// It runs beside the sender's goroutine.
func (s *fetchServer) serveOrRelayAttachment(ctx context.Context, peer string, m *protocol.Fetch) (*blob.Reader, error) {
	if m.IsOptional && s.options.Handle.WaitForUpload(ctx, m.ID, m.SHA256) {
		return nil, errHeldByHub
	}
	content, err := s.serveAttachment(peer, m)
	if !errors.Is(err, store.ErrNotDownloaded) {
		return content, err
	}
	if s.options.Linked {
		s.options.Handle.SearchClientsForUpstream(m.ID, m.SHA256)
		if s.local.Role != tabletRole && s.peer.Role != "hub" {
			if content, downloadError := s.options.Handle.FetchAttachment(ctx, m.ID, m.SHA256); downloadError == nil {
				return content, nil
			}
		}
		return nil, err
	}
	if content, err = s.options.Handle.FetchAttachment(ctx, m.ID, m.SHA256); errors.Is(err, store.ErrNotDownloaded) && !errors.Is(err, store.ErrContentMissing) {
		return nil, errUpstreamUnreachable
	}
	return content, err
}

func (s *fetchServer) isStreamReady(stream uint64) bool {
	fetches := s.streams[stream]
	return len(fetches) > 0 && (fetches[0].opening == nil || notify.IsClosed(fetches[0].opening.done))
}

func (s *fetchServer) hasFetches() bool {
	return slices.ContainsFunc(s.streams[:], func(fetches []*outgoingFetch) bool { return len(fetches) > 0 })
}

// openAttachment requires that the stream of f is ready.
func (s *fetchServer) openAttachment(f *outgoingFetch) (*blob.Reader, error) {
	if f.opening != nil {
		return f.opening.content, f.opening.err
	}
	return s.serveAttachment(s.retention.getPeerGroup(), f.Fetch)
}

// serveAttachment passes the search of an upstream on to this node's clients, if its own state lacks the reference.
func (s *fetchServer) serveAttachment(peer string, m *protocol.Fetch) (*blob.Reader, error) {
	content, err := s.options.Handle.ServeAttachment(peer, m.ID, m.SHA256)
	if errors.Is(err, store.ErrNotFound) && s.options.Linked && m.SoughtLength > 0 && m.SoughtLength <= blob.MaxLength && s.local.Role != tabletRole {
		return s.database.RelaySearch(store.SoughtAttachment{ID: m.ID, SHA256: m.SHA256, Length: int64(m.SoughtLength)})
	}
	return content, err
}
