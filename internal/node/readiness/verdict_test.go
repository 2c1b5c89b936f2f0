package readiness_test

import (
	"testing"

	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/test/knownbug"
)

func TestEmptyDepotWithAManualLinkIsNotUp(t *testing.T) {
	knownbug.ExpectFailure(t, 888, "is up without credentials")
	machine := readiness.New(readiness.Config{
		Role: readiness.RoleDepot, HoldsCredentials: true, HasDepotToken: true, IsNew: true, IsManual: true, ServerCounts: []int{1},
	})
	machine.Step(readiness.Started{})
	if verdict := machine.Verdict(); verdict.IsUp {
		t.Errorf("the depot is up without credentials: %+v", verdict)
	}
}
