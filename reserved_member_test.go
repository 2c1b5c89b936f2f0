package coppice_test

import (
	"errors"
	"testing"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/test/require"
)

func TestPutRefusesEveryMemberThatItWouldDrop(t *testing.T) {
	db, err := coppice.Open(t.TempDir(), "orders", coppice.Options{})
	require.NoError(t, err)
	defer db.Close()
	for _, member := range []string{`"_conflicts":[]`, `"_deleted_conflicts":[]`, `"_revs_info":[]`, `"_local_seq":7`, `"_deleted":false`, `"_attachments":{}`, `"\u005fconflicts":[]`} {
		if _, err := db.Put("order", "", []byte(" {"+member+"}\n")); !errors.Is(err, coppice.ErrInvalid) {
			t.Errorf("Put with %s = %v, expected ErrInvalid", member, err)
		}
	}
}
