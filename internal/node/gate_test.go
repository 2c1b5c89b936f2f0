package node

import (
	"testing"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/test/require"
)

func TestUnreadableMarkersCountAsSet(t *testing.T) {
	n, database := openIsolatedNode(t, t.TempDir(), RoleDepot)
	writeEmptyDocument(t, database, "order")
	l := n.getLink(authDatabase)
	require.NoError(t, n.Close()) // Every read now fails.
	if isCopy, err := n.detectCopy(database); !isCopy || err == nil {
		t.Errorf("detectCopy() = %v, %v, expected true and an error", isCopy, err)
	}
	g := n.startGate(t.Context(), l.database, l, readiness.Config{IsManual: true, HasCaughtUp: true, ServerCounts: []int{1}})
	if verdict := g.verdict.Load(); verdict.Credentials != readiness.AdmitNone {
		t.Errorf("the gate admits %q credentials, expected none", verdict.Credentials)
	}
}
