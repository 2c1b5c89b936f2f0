package store

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestStrangerLearnsOnlyOfRevisionsFromBeforeAnAdministratorsCopy(t *testing.T) {
	for name, test := range map[string]struct {
		creator        Access
		path           []string
		isAcknowledged bool
	}{
		"before the copy":            {FullAccess, []string{"2-b", "1-a"}, true},
		"after the copy":             {FullAccess, []string{"4-d", "3-c"}, false},
		"creation of a stock device": {buildAccess("office"), []string{"2-b", "1-a"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			hub, office := newHub(t), []string{"office"}
			require.NoError(t, pushStockEdit(hub.db.WithAccess(test.creator), newStockEdit(t, office, "3-c", "2-b", "1-a")))
			hub.apply(newStockEdit(t, office, "4-d", "3-c"))
			err := pushStockEdit(hub.db.WithAccess(buildAccess("crew")), newStockEdit(t, []string{"crew"}, test.path...))
			requireEqual(t, "push is acknowledged", !errors.Is(err, ErrForbidden), test.isAcknowledged)
		})
	}
}
