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
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

const (
	// downloadStallTimeout bounds the time in which no byte of an attachment reaches this node or a depot that relays it.
	downloadStallTimeout = 20 * time.Second
	// relayStallTimeout lets a server change its upstream, and report that in the next poll, before its client gives up.
	relayStallTimeout = downloadStallTimeout - 2*relayPollInterval + time.Second
	// relayPollInterval is how long a depot holds a request while it downloads the content itself.
	relayPollInterval = 5 * time.Second
	// downloadSyncInterval bounds what a power loss costs a download.
	downloadSyncInterval = time.Second
	busyRetryDelay       = 200 * time.Millisecond
	// progressHeader comes with 202. It grows while content arrives at the server or further upstream.
	progressHeader = "Coppice-Progress"
	// replicatedHeader and replicatedSequenceHeader come with 200. They are the results of findReplicatedState.
	replicatedHeader         = "Coppice-Replicated-Digest"
	replicatedSequenceHeader = "Coppice-Replicated-Sequence"
	// epochHeader comes with 200. It is the current epoch of the server's database.
	epochHeader = "Coppice-Epoch"
	// absentHeader comes with 404, and holds a key of absenceErrors. A 404 without it may be a proxy's.
	absentHeader = "Coppice-Absent"
	// unreadableHeader comes with an error response, if the server's disk has failed to read the content.
	unreadableHeader = "Coppice-Unreadable"
)

var (
	errDownloadStalled    = errors.New("the server has stopped sending content")
	errUnreadableOnServer = errors.New("the server cannot read the content from its disk")
)

var absenceErrors = map[string]error{"server": store.ErrAbsentOnServer, "fleet": store.ErrAbsentInFleet}

// An absenceError is the answer of one server. Only combineFailures may pass its verdict on.
type absenceError struct{ verdict error }

func (e *absenceError) Error() string { return e.verdict.Error() }

// combineFailures takes one error for each server, and returns that of a store.AttachmentSource.
func combineFailures(failures []error) error {
	verdict := store.ErrAbsentOnServer
	for _, failure := range failures {
		if absence, isAbsence := errors.AsType[*absenceError](failure); !isAbsence {
			verdict = nil
		} else if errors.Is(absence.verdict, store.ErrAbsentInFleet) {
			return errors.Join(errors.Join(failures...), absence.verdict)
		}
	}
	return errors.Join(errors.Join(failures...), verdict)
}

// A download gets one attachment from the upstreams of a link, for all callers that wait for it.
type download struct {
	downloadKey
	link   *link
	handle *store.Handle
	cancel context.CancelCauseFunc
	// done is closed once err is set.
	done chan struct{}
	err  error
	// progress is the value of progressHeader.
	progress atomic.Int64
	// highestOffset is that of the partial file, which a wrong digest resets.
	highestOffset int64
	// hasReportedFailover tells that progress has counted a stall since the last content.
	hasReportedFailover bool
	// waiterCount is guarded by attachmentManager.mutex.
	waiterCount int
}

type downloadKey struct {
	// owner separates credentials, for each of which an upstream must confirm that id has the content.
	owner, id string
	// channel is store.AttachmentRequest.Channel.
	channel string
	sha     [32]byte
	length  int64
	// stopsAtVerdict is store.AttachmentRequest.StopsAtVerdict.
	stopsAtVerdict bool
}

func (d *download) getAttachment() revtree.Attachment {
	return revtree.Attachment{SHA256: d.sha, Length: d.length}
}

// run tries the connected upstream first, and repeats the round while the partial file grows.
func (d *download) run(ctx context.Context) (err error) {
	urls := slices.Concat(d.link.settings.Upstreams, d.link.settings.Peers)
	d.link.mutex.Lock()
	current := d.link.groups[0].server
	d.link.mutex.Unlock()
	if index := slices.IndexFunc(urls, func(serverURL string) bool { return remote.RedactURL(serverURL) == current }); index > 0 {
		urls = slices.Concat(urls[index:], urls[:index])
	}
	defer func() {
		if err != nil && d.highestOffset == 0 {
			d.handle.ReleaseDownload(d.id, d.getAttachment())
		}
	}()
	var failures []error
	for index := 0; len(failures) < len(urls); {
		upload, err := d.handle.ResumeDownload(d.id, d.getAttachment())
		if busy, isBusy := errors.AsType[*blob.BusyError](err); isBusy && ctx.Err() == nil {
			select {
			case <-busy.Holder.Released():
			case <-ctx.Done():
			}
			continue
		} else if upload == nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		d.highestOffset = max(d.highestOffset, upload.Offset())
		startOffset := d.highestOffset
		if err = d.completeUpload(ctx, urls[index], upload); err == nil || ctx.Err() != nil || errors.Is(err, store.ErrDiskFull) {
			return cmp.Or(context.Cause(ctx), err)
		}
		if errors.Is(err, errDownloadStalled) && !d.hasReportedFailover {
			d.hasReportedFailover = true
			d.progress.Add(1) // A client that waits for this node must outlast the next server's turn.
		}
		if d.highestOffset > startOffset && !errors.Is(err, blob.ErrDigestMismatch) {
			failures, d.hasReportedFailover = nil, false
			if errors.Is(err, errDownloadStalled) {
				index = (index + 1) % len(urls)
			}
		} else {
			failures, index = append(failures, fmt.Errorf("%s: %w", remote.RedactURL(urls[index]), err)), (index+1)%len(urls)
		}
		if absence, isAbsence := errors.AsType[*absenceError](err); isAbsence && d.stopsAtVerdict && errors.Is(absence.verdict, store.ErrAbsentInFleet) {
			break
		}
	}
	return combineFailures(failures)
}

// completeUpload closes upload.
func (d *download) completeUpload(ctx context.Context, serverURL string, upload *blob.Upload) error {
	defer upload.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimeout := downloadStallTimeout
	if d.link.node.options.Role != RoleTablet {
		stallTimeout = relayStallTimeout
	}
	stallTimer := time.AfterFunc(stallTimeout, func() { cancel(errDownloadStalled) })
	defer stallTimer.Stop()
	// With a sum, the progress of two depots that request from each other would grow without any content.
	recordProgress := func(progress int64) {
		stallTimer.Reset(stallTimeout)
		d.progress.Store(max(d.progress.Load(), progress))
	}
	response, err := d.requestContent(ctx, serverURL, upload.Offset(), recordProgress)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	buffer := make([]byte, 64<<10)
	for syncTime := time.Now(); upload.Offset() < d.length; {
		count, readError := response.Body.Read(buffer)
		if _, err := upload.Write(buffer[:count]); err != nil {
			return err
		}
		recordProgress(d.progress.Load() + int64(count))
		d.highestOffset = max(d.highestOffset, upload.Offset())
		if readError != nil && upload.Offset() < d.length {
			return cmp.Or(context.Cause(ctx), readError)
		}
		if time.Since(syncTime) >= downloadSyncInterval {
			syncTime, _ = time.Now(), upload.Sync() // The next Write or Commit returns its error.
		}
	}
	release, err := upload.Commit()
	if err == nil {
		release() // The lease of the download keeps the file.
		epoch, _ := strconv.ParseUint(response.Header.Get(epochHeader), 10, 64)
		sequence, _ := strconv.ParseUint(response.Header.Get(replicatedSequenceHeader), 10, 64)
		d.link.attachments.recordReplicatedState(d.id, response.Header.Get(replicatedHeader), reportSource{remote.RedactURL(serverURL), epoch, sequence})
	}
	return err
}

// requestContent returns the content from offset on. It repeats the request while the server is downloading it.
func (d *download) requestContent(ctx context.Context, serverURL string, offset int64, recordProgress func(int64)) (*http.Response, error) {
	query := url.Values{"id": {d.id}, "sha256": {hex.EncodeToString(d.sha[:])}, "length": {fmt.Sprint(d.length)}, "offset": {fmt.Sprint(offset)}}
	if d.link.node.options.Role == RoleHub {
		query.Set("forward", "false") // Two hubs would wait for each other.
	}
	if d.channel != "" {
		query.Set("channel", d.channel)
	}
	for reportedProgress := int64(0); ; {
		requestTime := time.Now()
		response, err := d.link.sendAttachmentRequest(ctx, serverURL, query)
		if err != nil {
			return nil, err
		} else if response.StatusCode == http.StatusOK {
			return response, nil
		}
		statusError := remote.ReadStatusError(response)
		_ = response.Body.Close()
		if verdict := absenceErrors[response.Header.Get(absentHeader)]; verdict != nil {
			return nil, &absenceError{verdict}
		} else if response.Header.Get(unreadableHeader) != "" {
			return nil, fmt.Errorf("%w: %w", errUnreadableOnServer, statusError)
		} else if response.StatusCode != http.StatusAccepted {
			return nil, statusError
		}
		if progress, _ := strconv.ParseInt(response.Header.Get(progressHeader), 10, 64); progress > reportedProgress {
			recordProgress(progress)
			reportedProgress = progress
		}
		notify.Sleep(ctx, time.Until(requestTime.Add(busyRetryDelay)))
	}
}

func (l *link) sendAttachmentRequest(ctx context.Context, serverURL string, query url.Values) (*http.Response, error) {
	return l.sendDatabaseRequest(ctx, http.MethodGet, serverURL, "_attachment", query)
}

func (l *link) sendDatabaseRequest(ctx context.Context, method, serverURL, endpoint string, query url.Values) (*http.Response, error) {
	return l.sendDatabaseContent(ctx, method, serverURL, endpoint, query, nil)
}

func (l *link) sendDatabaseContent(ctx context.Context, method, serverURL, endpoint string, query url.Values, body io.Reader) (*http.Response, error) {
	baseURL, header, err := remote.SplitCredentials(serverURL, buildTokenHeader(l.getToken()))
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(l.bindAuthority(ctx), method, baseURL+"/"+remote.EscapeSegment(l.getRemoteName())+"/"+endpoint+"?"+query.Encode(), body)
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := l.node.httpClient.Do(request)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return nil, urlError.Err
	}
	return response, err
}

func (l *link) hasDisconnectedPeer() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.groups, func(group *serverGroup) bool { return group.isPeer && !group.connected })
}

// ServeAttachment answers the request of a download, unless it returns an error before the response has begun.
func (n *Node) ServeAttachment(ctx context.Context, w http.ResponseWriter, query url.Values, handle *store.Handle) (err error) {
	if query.Has(retainedAfterParameter) {
		return serveRetentions(w, query, handle)
	} else if query.Has(reportParameter) {
		return n.serveReport(ctx, w, query, handle)
	} else if query.Has(replicatedParameter) {
		return n.serveReplicationReport(ctx, w, query.Get(replicatedParameter), handle)
	}
	sha, shaError := hex.DecodeString(query.Get("sha256"))
	length, lengthError := strconv.ParseInt(query.Get("length"), 10, 64)
	offset, offsetError := strconv.ParseInt(cmp.Or(query.Get("offset"), "0"), 10, 64)
	if errors.Join(shaError, lengthError, offsetError) != nil || len(sha) != 32 || offset < 0 || offset > length || length > blob.MaxLength {
		return fmt.Errorf("%w: expected `id`, `sha256` in 64 hexadecimal digits, `length` up to %d and `offset` up to `length`", ErrInvalidRequest, blob.MaxLength)
	}
	if query.Get("forward") == "false" && n.areAttachmentsPaused.Load() { // Only a hub asks so.
		return fmt.Errorf("%w: %w", store.ErrNotDownloaded, ErrAttachmentsPaused)
	}
	id, attachment := query.Get("id"), revtree.Attachment{SHA256: [32]byte(sha), Length: length}
	pollContext, cancel := context.WithTimeout(ctx, relayPollInterval)
	defer cancel()
	defer func() {
		if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno && !errno.Temporary() && !errors.Is(err, blob.ErrUnavailable) && !errors.Is(err, store.ErrNotDownloaded) {
			w.Header().Set(unreadableHeader, "true")
		}
	}()
	l := n.getLink(handle.Database().Name())
	request := store.AttachmentRequest{ID: id, Attachment: attachment, Channel: query.Get("channel"), RechecksMarker: l != nil && l.isManual() && l.attachments.isOnDemand()}
	content, err := handle.ServeOnDemand(pollContext, request, query.Get("forward") != "false")
	if errors.Is(err, store.ErrNotDownloaded) && pollContext.Err() != nil && l != nil {
		w.Header().Set(progressHeader, fmt.Sprint(l.findMember(id).attachments.getProgress(id, attachment.SHA256)))
		w.WriteHeader(http.StatusAccepted)
		_, err = io.WriteString(w, "{\"ok\":true}\n")
		return err
	} else if errors.Is(err, store.ErrAbsentOnServer) && query.Get("forward") == "false" && l != nil && l.hasDisconnectedPeer() {
		return fmt.Errorf("%w: a peer of this hub is unreachable", store.ErrNotDownloaded)
	} else if err != nil {
		for name, verdict := range absenceErrors {
			if errors.Is(err, verdict) && !errors.Is(err, store.ErrNotDownloaded) {
				w.Header().Set(absentHeader, name)
			}
		}
		return err
	}
	defer content.Close()
	if content.Size() != length {
		return fmt.Errorf("%w: `length` is %d, but the attachment has %d bytes", ErrInvalidRequest, length, content.Size())
	}
	sequence, digest := n.findReplicatedState(handle, id)
	w.Header().Set(replicatedHeader, digest)
	w.Header().Set(replicatedSequenceHeader, fmt.Sprint(sequence))
	w.Header().Set(epochHeader, fmt.Sprint(handle.Database().CurrentEpoch().ID))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", fmt.Sprint(length-offset))
	_, err = io.Copy(w, io.NewSectionReader(content, offset, length-offset))
	return err
}
