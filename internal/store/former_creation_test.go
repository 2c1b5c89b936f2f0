package store

import (
	"errors"
	"testing"

	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func (f *fixture) newReplacedHandle(formerChannel string) *Handle {
	buildAccess := func(channel string) Access {
		return Access{Name: "device", Read: []string{channel}, Write: []string{channel}}
	}
	return f.Database().WithAccess(buildAccess("current")).WithFormerAccess(func() ([]Access, error) { return []Access{buildAccess(formerChannel)}, nil })
}

func TestFormerGrantsAllowABranchWithoutAParent(t *testing.T) {
	f := newFixture(t)
	f.put("order", "open", "former")
	edit := newEdit("order", noParent, "done", "former")
	if _, err := f.newReplacedHandle("foreign").WriteBranch(edit); !errors.Is(err, ErrConflict) {
		t.Errorf("WriteBranch() = %v for a credential that never read the document, expected ErrConflict", err)
	}
	for range 2 {
		_, err := f.newReplacedHandle("former").WriteBranch(edit)
		require.NoError(t, err)
		requireEqual(t, "leaf count", len(f.getLeaves("order")), 2)
	}
	_, _ = f.newReplacedHandle("former").WriteBranch(newEdit("order", noParent, "moved", "current")) // Only the access is checked.
	if err := f.newReplacedHandle("former").View("order", func(*Document) error { return nil }); !errors.Is(err, ErrNotFound) {
		t.Errorf("View() = %v, expected ErrNotFound", err)
	}
}

// RxDB sends a document that it has created offline as an ordinary edit.
func TestFormerGrantsAllowAnOfflineCreationWithoutARevision(t *testing.T) {
	knownbug.ExpectFailure(t, 242, "forbidden")
	_, err := writeEdit(newFixture(t).newReplacedHandle("former"), newEdit("order", noParent, "open", "former"))
	require.NoError(t, err)
}

// A migration has brought only the document's latest channel.
func TestFormerHolderOfAMigratedDocumentCanWriteABranch(t *testing.T) {
	knownbug.ExpectFailure(t, 242, ErrConflict.Error())
	f := newFixture(t)
	f.apply(newPathEdit(t, "order", "migrated", 3, 1, "new"))
	_, err := f.newReplacedHandle("former").WriteBranch(newEdit("order", noParent, "done", "current"))
	require.NoError(t, err)
}
