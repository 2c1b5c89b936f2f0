package httpapi

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store"
)

// quarantineHandler serves the pending records of a database. Its documentID is the id of a record.
type quarantineHandler struct{ handler }

// QuarantineRow describes a pending record.
type QuarantineRow struct {
	ID         string `json:"id"`
	DocumentID string `json:"document"`
	// Senders lists the author and then each forwarder. It is empty for a state that this node or a hub had stored.
	Senders    []string  `json:"senders"`
	ReceivedAt time.Time `json:"received_at"`
	Reason     string    `json:"reason"`
	// IsRefused is false while the record awaits the verdict of a hub.
	IsRefused bool  `json:"refused"`
	ByteCount int64 `json:"bytes"`
}

// QuarantinePage is the response of GET /{db}/_quarantine.
type QuarantinePage struct {
	// TotalRows counts the records that match the filters, on all pages.
	TotalRows int             `json:"total_rows"`
	Rows      []QuarantineRow `json:"rows"`
	// Next is the parameter `after` of the following page, if there is one.
	Next *string `json:"next"`
}

// QuarantineRecord is the response of GET /{db}/_quarantine/{id}.
type QuarantineRecord struct {
	QuarantineRow
	// CurrentChannels is absent if this node does not hold the document.
	CurrentChannels []string         `json:"current_channels,omitzero"`
	ClaimedChannels []string         `json:"claimed_channels"`
	Leaves          []jsontext.Value `json:"leaves"`
}

func newQuarantineRow(record *store.PendingRecord) QuarantineRow {
	row := QuarantineRow{
		ID: record.ID, DocumentID: record.DocumentID, ReceivedAt: record.ReceivedAt, Reason: record.Reason, IsRefused: record.IsRefused, ByteCount: record.ByteCount,
	}
	for _, sender := range record.Senders {
		row.Senders = append(row.Senders, sender.Name)
	}
	return row
}

func (h *quarantineHandler) listRecords() error {
	limit := h.getIntegerParameter("limit", defaultConflictPageLength)
	if limit == 0 || limit > maxConflictPageLength {
		h.rejectParameter("limit", "1 to "+strconv.Itoa(maxConflictPageLength))
	}
	if h.queryError != nil {
		return h.queryError
	}
	var page QuarantinePage
	documentID, sender, after := h.query.Get("document"), h.query.Get("sender"), h.query.Get("after")
	for _, record := range h.handle.Database().ListPendingRecords() {
		row := newQuarantineRow(&record)
		if documentID != "" && row.DocumentID != documentID || sender != "" && !slices.Contains(row.Senders, sender) {
			continue
		}
		page.TotalRows++
		if len(page.Rows) == limit {
			page.Next = &page.Rows[limit-1].ID
		} else if row.ID > after {
			page.Rows = append(page.Rows, row)
		}
	}
	return h.sendJSON(http.StatusOK, page)
}

func (h *quarantineHandler) getRecord() error {
	if record, err := h.handle.Database().FindPendingRecord(h.documentID); err != nil {
		return err
	} else if err := h.reserveMemory(record.PushByteCount); err != nil {
		return err
	}
	content, err := h.handle.Database().ReadPendingContent(h.documentID)
	if err != nil {
		return err
	}
	record := QuarantineRecord{QuarantineRow: newQuarantineRow(&content.PendingRecord), ClaimedChannels: content.ClaimedChannels}
	for _, leaf := range content.Leaves {
		record.Leaves = append(record.Leaves, document.AppendJSON(nil, content.DocumentID, &leaf, document.RenderOptions{IdentifiesStubs: true}))
	}
	if err := h.handle.View(content.DocumentID, func(d *store.Document) error {
		record.CurrentChannels = append([]string{}, d.State.CurrentChannels()...)
		return h.appendJSON(record)
	}); errors.Is(err, store.ErrNotFound) {
		return h.sendJSON(http.StatusOK, record)
	} else if err != nil {
		return err
	}
	return h.finish(http.StatusOK)
}

// getAttachment takes the content_sha256 of a stub. The content is unverified input, so it is never served with its own type.
func (h *quarantineHandler) getAttachment() error {
	sha, err := hex.DecodeString(h.remainder)
	if err != nil || len(sha) != sha256.Size {
		return newBadRequestError("The attachment is %.80q, expected the 64 hexadecimal digits of its content_sha256.", h.remainder)
	}
	content, err := h.handle.Database().OpenPendingAttachment(h.documentID, [sha256.Size]byte(sha))
	if err != nil {
		return err
	}
	defer content.Close()
	h.writer.Header().Set("Content-Type", "application/octet-stream")
	return h.serveContent(content)
}

func (h *quarantineHandler) releaseRecord() error {
	acceptsMove := h.getBooleanParameter("accept_move", false)
	if err := h.handle.Database().ReleasePendingRecord(h.documentID, acceptsMove); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}

func (h *quarantineHandler) discardRecord() error {
	if err := h.handle.Database().DiscardPendingRecord(h.documentID); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}
