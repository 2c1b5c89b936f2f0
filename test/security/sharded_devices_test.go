package security_test

import (
	"strings"
	"testing"
)

func TestEveryShardedHubListsTheDevices(t *testing.T) {
	f := startShardedFleet(t)
	revisions := f.createDocuments()
	for _, hub := range f.hubs {
		f.waitForLeaves(hub, f.ids[0], revisions[0])
		if output := f.runOn(hub, "", "devices", databaseName); !strings.Contains(output, f.tablet1.Name) {
			t.Errorf("%s lists %q, expected %s among the devices", hub.Name, output, f.tablet1.Name)
		}
	}
}
