package store

import (
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

// An interruptedAuthority calls interrupt between its first lookup and the use of the result.
type interruptedAuthority struct {
	fixedAuthority
	interrupt func()
}

func (a *interruptedAuthority) FindRights(d *Database, sender PendingSender, receivedAt time.Time) (SenderRights, error) {
	rights, err := a.fixedAuthority.FindRights(d, sender, receivedAt)
	if interrupt := a.interrupt; interrupt != nil {
		a.interrupt = nil
		interrupt()
	}
	return rights, err
}

func TestReviewDoesNotApplyRightsThatWereRevokedMeanwhile(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		hub := newHub(t)
		require.NoError(t, pushStockEdit(hub.db.WithAccess(crewAccess), newStockEdit(t, nil, "2-b", "1-a")))
		authority := &interruptedAuthority{fixedAuthority: fixedAuthority{crewAccess}}
		authority.interrupt = func() {
			if isRevoked {
				authority.fixedAuthority = nil
			}
			hub.store.RequestPendingReview()
			hub.apply(newStockEdit(t, []string{"crew"}, "1-a"))
		}
		hub.store.SetPendingAuthority(authority)
		_, err := hub.db.ReviewPendingRecords(t.Context(), func(string, uint64) (bool, bool) { return true, false })
		require.NoError(t, err)
		requireEqual(t, "the document is deleted", hub.readWinner("a").Deleted, !isRevoked)
	}
}
