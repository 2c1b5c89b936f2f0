package node

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

const (
	// retainedAfterParameter selects a page of retentions instead of content. It holds the last key of the previous page, in hexadecimal.
	retainedAfterParameter = "retained_after"
	// retentionCopyInterval finds the content that a document has gained and lost between two of a peer's offers.
	retentionCopyInterval    = time.Hour
	maxRetentionPageBytes    = 16 << 20
	retentionPageTimeout     = time.Minute
	maxRetentionPageFailures = 10
	// parallelRetentionCount overlaps the round trip and the fsyncs that each retained file costs.
	parallelRetentionCount = 16
	// unreadableTimeout is how long a recovery waits for a retained file that its source cannot read.
	unreadableTimeout = 30 * time.Second
)

// errPeerNotReady is a 503 for the list of retentions. That peer is recovering too.
var errPeerNotReady = errors.New("the peer is not ready")

// A recoveryCopy follows the copy of one source's retentions, which must begin after that source has delivered its documents.
type recoveryCopy struct {
	isRequested, isDone atomic.Bool
	// unreadableTime is when the source first reported a read error, or nil after a copy without one.
	unreadableTime atomic.Pointer[time.Time]
}

// recordResult takes the result of copyRetentions, and reports whether a recovery or a sync need not wait for another copy.
func (c *recoveryCopy) recordResult(err error) (isFinal bool) {
	if errors.Is(err, errUnreadableOnServer) {
		c.unreadableTime.CompareAndSwap(nil, new(time.Now()))
		startTime := c.unreadableTime.Load()
		return startTime != nil && time.Since(*startTime) >= unreadableTimeout
	}
	if isFinal = err == nil || isFinalCopyError(err); isFinal {
		c.unreadableTime.Store(nil)
	}
	return isFinal
}

func (m *attachmentManager) copiesRetentions() bool {
	l := m.link
	return isFullReplica(l.node.options.Role, l.settings.Channels) && l.settings.Database != authDatabase
}

// awaitsRetentions follows a delivery of source. It reports whether a recovery still lacks what that source retains, and then requests the copy.
func (m *attachmentManager) awaitsRetentions(source int) bool {
	l, state := m.link, &m.recoveryCopies[source]
	if !m.copiesRetentions() || l.isManual() || !l.database.NeedsRecovery() || !l.database.HasOnDemandNodes() || state.isDone.Load() {
		return false
	}
	state.isRequested.Store(true)
	notify.Send(m.peerAnswers)
	return true
}

// isFinalCopyError reports a retention that a recovery must do without: it does not fit, or its file is gone or stays unreadable.
func isFinalCopyError(err error) bool {
	return errors.Is(err, store.ErrDiskFull) || errors.Is(err, store.ErrAbsentOnServer) || errors.Is(err, store.ErrInvalidArgument) || errors.Is(err, errUnreadableOnServer)
}

// runRetentionCopies copies what the peers or upstreams of a hub retain, whenever one has answered.
func (m *attachmentManager) runRetentionCopies() {
	l := m.link
	for retryDelay := time.Duration(0); ; {
		delay := retentionCopyInterval
		if retryDelay > 0 {
			delay = retryDelay
		}
		select {
		case <-m.peerAnswers:
		case <-time.After(delay):
		case <-l.lifetime.Done():
			return
		}
		var err error
		for source, group := range l.groups {
			l.mutex.Lock()
			index := slices.IndexFunc(group.urls, func(serverURL string) bool { return group.connected && remote.RedactURL(serverURL) == group.server })
			l.mutex.Unlock()
			if index >= 0 && l.database.HasOnDemandNodes() {
				isRequested := m.recoveryCopies[source].isRequested.Load()
				failure := l.node.supervisor.RunOnline(l.lifetime, func(ctx context.Context) error { return m.copyRetentions(ctx, group.urls[index]) })
				if err = errors.Join(err, failure); m.recoveryCopies[source].recordResult(failure) && isRequested {
					m.recoveryCopies[source].isDone.Store(true)
				}
			}
		}
		if err != nil && retryDelay == 0 && l.lifetime.Err() == nil {
			l.node.logger.Warn("cannot copy the removed attachments that a peer retains; retrying", "database", l.settings.Database, "error", err)
		}
		if err == nil {
			retryDelay = 0
		} else {
			retryDelay = retentionRetryBackoff.Double(retryDelay)
		}
		notify.Sleep(l.lifetime, minPassDelay)
	}
}

// copyManualRetentions ends the sync of a hub whose link does not run runRetentionCopies, and that of a stopped server, which no other node can ask.
func (m *attachmentManager) copyManualRetentions(ctx context.Context) (err error) {
	l := m.link
	isStoppedServer := l.node.options.ManualOnly && l.node.options.Role != RoleTablet
	if !m.copiesRetentions() && !isStoppedServer || !l.isManual() || !l.database.HasOnDemandNodes() {
		return nil
	}
	for source, group := range l.groups {
		l.mutex.Lock()
		index := slices.IndexFunc(group.urls, func(serverURL string) bool {
			return group.lastError == nil && remote.RedactURL(serverURL) == group.server
		})
		l.mutex.Unlock()
		if index < 0 {
			continue
		}
		if isStoppedServer {
			if failure := l.uploadRetentions(ctx, group.urls[index]); failure != nil {
				err = errors.Join(err, fmt.Errorf("%w: %w", ErrIncomplete, failure))
			}
		}
		if !m.copiesRetentions() {
			continue
		}
		failure := l.node.supervisor.RunOnline(ctx, func(ctx context.Context) error { return m.copyRetentions(ctx, group.urls[index]) })
		// A peer that is not ready is recovering too, and may be waiting for this sync.
		if !m.recoveryCopies[source].recordResult(failure) && !errors.Is(failure, errPeerNotReady) {
			err = errors.Join(err, fmt.Errorf("%w: copy the removed attachments that a peer retains: %w", ErrIncomplete, failure))
		}
	}
	return err
}

// copyRetentions goes on after a retention that fails, and returns the first such error, preferring one that is not final.
func (m *attachmentManager) copyRetentions(ctx context.Context, serverURL string) (firstError error) {
	failureCount := 0
	for afterKey := []byte(nil); ; {
		page, err := m.requestRetentions(ctx, serverURL, afterKey)
		if code := remote.GetStatusCode(err); code == http.StatusBadRequest || code == http.StatusForbidden {
			return nil // The server's release lists none, or not for this credential.
		} else if code == http.StatusServiceUnavailable {
			return fmt.Errorf("%w: %w", errPeerNotReady, err)
		} else if len(page) == 0 {
			// A new copy would list everything again, which a link that keeps breaking may never finish.
			if failureCount++; err != nil && code == 0 && afterKey != nil && failureCount < maxRetentionPageFailures && notify.Sleep(ctx, time.Second) {
				continue
			}
			return cmp.Or(err, firstError)
		}
		failureCount = 0
		failures := m.copyRetentionPage(ctx, page)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		for _, err := range failures {
			if firstError == nil || err != nil && isFinalCopyError(firstError) && (!isFinalCopyError(err) || errors.Is(err, errUnreadableOnServer)) {
				firstError = err
			}
		}
		afterKey = page[len(page)-1].Key
	}
}

// copyRetentionPage returns the result of each retention of page. It skips those that follow the end of ctx.
func (m *attachmentManager) copyRetentionPage(ctx context.Context, page []store.Retention) []error {
	failures := make([]error, len(page))
	var group errgroup.Group
	group.SetLimit(parallelRetentionCount)
	for index := 0; index < len(page) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			failures[index] = m.link.database.CopyRetention(ctx, page[index])
			return nil
		})
	}
	_ = group.Wait() // The results are in failures.
	return failures
}

// requestRetentions also returns the entries that have preceded an error.
func (m *attachmentManager) requestRetentions(ctx context.Context, serverURL string, afterKey []byte) (page []store.Retention, err error) {
	ctx, cancel := context.WithTimeout(ctx, retentionPageTimeout)
	defer cancel()
	response, err := m.link.sendAttachmentRequest(ctx, serverURL, url.Values{retainedAfterParameter: {hex.EncodeToString(afterKey)}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, remote.ReadStatusError(response)
	}
	decoder := jsontext.NewDecoder(io.LimitReader(response.Body, maxRetentionPageBytes))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return nil, cmp.Or(err, errors.New("the list of retentions is not a JSON array"))
	}
	for decoder.PeekKind() != ']' {
		var retention store.Retention
		if err := json.UnmarshalDecode(decoder, &retention); err != nil {
			return page, err
		}
		page = append(page, retention)
	}
	return page, nil
}

func serveRetentions(w http.ResponseWriter, query url.Values, handle *store.Handle) error {
	afterKey, err := hex.DecodeString(query.Get(retainedAfterParameter))
	if err != nil {
		return fmt.Errorf("%w: `%s` must be hexadecimal", ErrInvalidRequest, retainedAfterParameter)
	}
	page, err := handle.ListRetentions(afterKey)
	if err != nil {
		return err
	}
	return json.MarshalWrite(w, page)
}
