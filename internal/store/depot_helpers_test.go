package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

var depotAccess = Access{Name: "depot", Read: []string{"crew", "other"}, WriteAll: true, Tier: TierDepot}

// newDepot returns an empty depot of the channels "crew" and "other", which has an upstream.
func newDepot(t *testing.T) *fixture {
	depot := newServerFixture(t, ProfileDepot)
	require.NoError(t, depot.db.SetSubscription([]string{"crew", "other"}))
	depot.db.SetUploadedSequence(0)
	return depot
}

// pushWholeState transfers id as a session does after ErrWholeStateRequired, if the first transfer ends so.
func pushWholeState(t *testing.T, source, target *Handle, id string) MergeResult {
	t.Helper()
	if result := copyDocument(t, source, target, id, false); !errors.Is(result.Err, ErrWholeStateRequired) {
		return result
	}
	transfer := readTransfer(t, source, TransferRequest{ID: id, HaveSet: revtree.AppendFingerprintHaveSet(nil, nil)}, nil)
	return mergeIncoming(t, target, Incoming{ID: id, Transfer: transfer.Data}, false)
}

// listRecordIDs returns the storage ids of the pending records of f.
func (f *fixture) listRecordIDs() []string {
	entries := slices.DeleteFunc(scanAll(f.t, f.WithHidden(), ""), func(entry Entry) bool { return !IsPendingRecordID(entry.ID) || entry.Dropped })
	return getIDs(entries)
}

// forwardRecords uploads the pending records of depot, whose authors are clients, and returns the hub's answers.
func forwardRecords(t *testing.T, depot, hub *fixture, clients ...Access) (answers error) {
	t.Helper()
	hub.store.SetPendingAuthority(append(fixedAuthority{depotAccess}, clients...))
	uploader := depotAccess
	uploader.ReadAll = true // It need not prove that it has the attachments.
	for _, id := range depot.listRecordIDs() {
		require.NoError(t, depot.WithHidden().View(id, func(d *Document) error {
			for _, attachment := range d.State.Winner().Attachments {
				content, err := depot.WithHidden().OpenAttachment(id, attachment.SHA256)
				require.NoError(t, err)
				_, release, err := hub.db.Blobs().Put(content)
				require.NoError(t, errors.Join(err, content.Close()))
				release()
			}
			return nil
		}))
		server := hub.db.WithAccess(uploader)
		answers = errors.Join(answers, pushWholeState(t, depot.WithHidden(), server, id).Err)
	}
	return answers
}

// A fixedAuthority has the grants of each sender of a pending record.
type fixedAuthority []Access

func (fixedAuthority) GetEnrollment(string) (int64, int64, error) { return 0, 0, nil }

func (a fixedAuthority) FindRights(_ *Database, sender PendingSender, _ time.Time) (SenderRights, error) {
	if index := slices.IndexFunc(a, func(access Access) bool { return access.Name == sender.Name }); index >= 0 {
		return SenderRights{Access: a[index], Forwarders: []string{depotAccess.Name}}, nil
	}
	return SenderRights{}, ErrForbidden
}
