package edit

import (
	"encoding/json"
	"errors"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// The types of this file are the responses of _diff and _history. They omit an absent value, and have null for unknown metadata.

// A Diff compares each losing live leaf of a document with the winner.
type Diff struct {
	Winner string    `json:"winner"`
	Rows   []DiffRow `json:"rows"`
}

// A DiffRow describes one losing leaf.
type DiffRow struct {
	Revision string `json:"rev"`
	// State is the first that applies of "unknown_base", "delete_conflict", "channels_differ", "member_conflict" and "mergeable".
	State string `json:"state"`
	// Changes is in path order. It is nil for "unknown_base".
	Changes []DiffChange `json:"changes,omitzero"`
}

// A DiffChange is a value that at least one side has changed since the common ancestor.
type DiffChange struct {
	// Path is a JSON Pointer.
	Path string `json:"path"`
	// Base is nil if the ancestor has no such value.
	Base json.RawMessage `json:"base,omitzero"`
	// Winner or Loser is nil if that side has not changed the value.
	Winner *DiffSide `json:"winner,omitzero"`
	Loser  *DiffSide `json:"loser,omitzero"`
	// Conflict tells that both sides have changed it differently, and that no rule decides.
	Conflict bool `json:"conflict"`
	// Merged is set only on request.
	Merged json.RawMessage `json:"merged,omitzero"`
}

// A DiffSide is the latest change of a value on one side. Unknown metadata is zero.
type DiffSide struct {
	// Value is nil if the side has removed it.
	Value    json.RawMessage `json:"value,omitzero"`
	Revision string          `json:"rev"`
	Authorship
}

// A HistoryRow describes the change from Parent to Revision. Unknown metadata is zero.
type HistoryRow struct {
	Revision string `json:"rev"`
	Parent   string `json:"parent"`
	Authorship
	// ReceivedAt is by the clock of the first server.
	ReceivedAt time.Time `json:"received_at"`
	// Automatic marks an automatic merge.
	Automatic bool `json:"automatic"`
	// Changes is nil if the content of either revision is unknown.
	Changes []HistoryChange `json:"changes,omitzero"`
}

// A HistoryChange is one changed value. An absent value is nil.
type HistoryChange struct {
	Path string          `json:"path"`
	From json.RawMessage `json:"from,omitzero"`
	To   json.RawMessage `json:"to,omitzero"`
}

// Authorship tells who wrote a revision and when, by the writer's clock.
type Authorship struct {
	Author     string    `json:"author"`
	UploadedBy string    `json:"uploaded_by"`
	Time       time.Time `json:"time"`
}

// A HistoryPage has rows by descending revision. Next is the following page's after, or empty.
type HistoryPage struct {
	Rows []HistoryRow `json:"rows"`
	Next string       `json:"next"`
}

// MarshalJSONTo writes null for unknown metadata.
func (s DiffSide) MarshalJSONTo(encoder *jsontext.Encoder) error {
	type members DiffSide
	return jsonv2.MarshalEncode(encoder, members(s), zeroAsNull)
}

// MarshalJSONTo writes null for unknown metadata.
func (r HistoryRow) MarshalJSONTo(encoder *jsontext.Encoder) error {
	type members HistoryRow
	return jsonv2.MarshalEncode(encoder, members(r), zeroAsNull)
}

// MarshalJSONTo writes null for the Next of the last page.
func (p HistoryPage) MarshalJSONTo(encoder *jsontext.Encoder) error {
	type members HistoryPage
	return jsonv2.MarshalEncode(encoder, members(p), zeroAsNull)
}

var zeroAsNull = jsonv2.WithMarshalers(jsonv2.JoinMarshalers(jsonv2.MarshalToFunc(encodeZeroAsNull[string]), jsonv2.MarshalToFunc(encodeZeroAsNull[time.Time])))

func encodeZeroAsNull[T comparable](encoder *jsontext.Encoder, value T) error {
	if value != *new(T) {
		return errors.ErrUnsupported // That selects the default encoding.
	}
	return encoder.WriteToken(jsontext.Null)
}

func convertTime(millis int64) time.Time {
	// A writer may claim any time, and RFC 3339 has four digits for the year.
	if converted := time.UnixMilli(millis).UTC(); millis > 0 && converted.Year() <= 9999 {
		return converted
	}
	return time.Time{}
}

func convertAuthorship(p revhistory.Provenance) Authorship {
	return Authorship{p.Author, p.UploadedBy, convertTime(p.TimeMillis)}
}

func convertSide(edit *revhistory.Edit, value jsontext.Value) *DiffSide {
	if edit == nil {
		return nil
	}
	return &DiffSide{json.RawMessage(value), edit.Revision.String(), convertAuthorship(edit.Provenance)}
}

// GetDiff is store.Handle.GetDiff in the form of a response.
func GetDiff(handle *store.Handle, id string, includesMerged bool) (Diff, error) {
	getDiff := handle.GetDiff
	if includesMerged {
		getDiff = handle.GetMergeSteps
	}
	stored, err := getDiff(id)
	diff := Diff{Winner: stored.Winner.String()}
	for _, row := range stored.Rows {
		converted := DiffRow{Revision: row.Revision.String(), State: string(row.State)}
		if row.State != revhistory.StateUnknownBase {
			converted.Changes = make([]DiffChange, 0, len(row.Changes))
		}
		for _, c := range row.Changes {
			if !includesMerged {
				c.Merged = nil
			}
			converted.Changes = append(converted.Changes, DiffChange{
				string(c.Path), json.RawMessage(c.Base), convertSide(c.WinnerEdit, c.Winner), convertSide(c.LoserEdit, c.Loser), c.IsConflict, json.RawMessage(c.Merged),
			})
		}
		diff.Rows = append(diff.Rows, converted)
	}
	return diff, err
}

// ListHistory is store.Handle.ListHistory in the form of a response.
func ListHistory(handle *store.Handle, id string, after revtree.RevisionID, limit int) (page HistoryPage, _ error) {
	rows, hasMore, err := handle.ListHistory(id, after, limit)
	for _, row := range rows {
		converted := HistoryRow{Revision: row.Revision.String(), Authorship: convertAuthorship(row.Provenance), ReceivedAt: convertTime(row.ReceivedAtMillis), Automatic: row.IsAutomatic}
		if !row.Parent.IsZero() {
			converted.Parent = row.Parent.String()
		}
		if row.HasChanges {
			converted.Changes = make([]HistoryChange, 0, len(row.Changes))
		}
		for _, c := range row.Changes {
			converted.Changes = append(converted.Changes, HistoryChange{string(c.Path), json.RawMessage(c.Base), json.RawMessage(c.Winner)})
		}
		page.Rows = append(page.Rows, converted)
	}
	if hasMore {
		page.Next = page.Rows[len(rows)-1].Revision
	}
	return page, err
}

// A RevertResult names the revision that Revert has written, and the paths that it has left.
type RevertResult struct {
	OK       bool               `json:"ok"`
	ID       string             `json:"id"`
	Revision string             `json:"rev"`
	Skipped  []jsontext.Pointer `json:"skipped"`
}

// Revert writes the edit of store.Handle.PlanRevert.
func (e Editor) Revert(id string, revision revtree.RevisionID) (RevertResult, error) {
	edit, skipped, err := e.Handle.PlanRevert(id, revision)
	if err == nil {
		revision, err = e.Put(edit)
	}
	return RevertResult{err == nil, id, revision.String(), skipped}, err
}
