package replicate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// A server fetches the content of store.Handle.WatchSoughtAttachments from its clients, without any state. A failure defers nothing.

// searchRepeatInterval separates two requests to a client that has answered that it lacks the content.
const searchRepeatInterval = time.Minute

// requestLostAttachments lists the content that the client may have. The refetches request lost attachments from an upstream.
func (q *retryQueue) requestLostAttachments() {
	sought, changed := q.options.Handle.WatchSoughtAttachments()
	if q.stopLostAttachmentWake != nil {
		q.stopLostAttachmentWake()
	}
	q.lostAttachments, q.stopLostAttachmentWake = changed.Done(), changed.AfterSet(q.receiverWake.Wake)
	failureTimes, repeatsSearches := map[store.SoughtAttachment]time.Time{}, false
	q.searches = slices.DeleteFunc(sought, func(attachment store.SoughtAttachment) bool {
		failureTime, hasFailed := q.searchFailureTimes[attachment]
		if hasFailed {
			failureTimes[attachment], repeatsSearches = failureTime, repeatsSearches || q.isSearchRepeated(attachment)
		}
		return hasFailed && time.Since(failureTime) < searchRepeatInterval
	})
	q.searchFailureTimes, q.repeatsSearches = failureTimes, repeatsSearches
}

// isSearchRepeated reports whether a client that lacked sought is asked again in this session. A client may bring the content
// to a depot. A tablet rarely gains it, so it is asked again only for a stored document.
func (q *retryQueue) isSearchRepeated(sought store.SoughtAttachment) bool {
	return q.peer.Role != tabletRole || q.database.MayLackContent(sought.ID)
}

// getSearchKey returns a key of downloadManager.byID that is no valid document id.
func getSearchKey(sought store.SoughtAttachment) string {
	return fmt.Sprintf("_search %x %d %s", sought.SHA256, sought.Length, sought.ID)
}

func (m *downloadManager) startSearches() {
	for _, sought := range m.retries.searches {
		if key := getSearchKey(sought); m.byID[key] == nil {
			d := m.addDownload(key)
			d.id, d.sought = sought.ID, &sought
			m.fetches.queueFetch(&fetch{download: d, attachment: revtree.Attachment{SHA256: sought.SHA256, Length: sought.Length}}, sought.Length)
		}
	}
	m.retries.searches = nil
}

func (m *downloadManager) finishSearch(d *download) {
	m.removeDownload(getSearchKey(*d.sought))
	err := errors.Join(d.failure, m.options.Handle.FinishSearchDownload(*d.sought))
	_, isAnswer := errors.AsType[*senderError](err)
	switch {
	case err == nil:
	case isAnswer, errors.Is(err, store.ErrNotDownloaded) && m.peer.Role == tabletRole:
		m.retries.searchFailureTimes[*d.sought] = time.Now()
		m.retries.repeatsSearches = m.retries.repeatsSearches || m.retries.isSearchRepeated(*d.sought)
	default:
		m.retries.repeatsSearches = true // A depot asks its own clients meanwhile.
	}
}
