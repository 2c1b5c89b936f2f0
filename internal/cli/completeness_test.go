package cli

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// independentRoutes say nothing about replicated data: they concern the node itself, or drive and describe its recovery.
// An entry without a method stands for every method. The test also omits the routes of the shard map, and those with PermissionAuthenticated, which reach no database.
var independentRoutes = []string{
	"/", "/_status", "/_active_tasks", "/_online", "/_attachments_paused", "/_acknowledge_damage", "/metrics",
	"/_debug/pprof/{path}", "/_utils/{path}", "/_utils/api/{path}", "/_backup/{id}", "/_objects/migrate", "/_objects/holds", "/_objects/holds/{id}",
	"PUT /{db}", "DELETE /{db}", "/{db}/_revs_limit", "/{db}/_security", "/{db}/_compact", "/{db}/_view_cleanup", "/{db}/_pins", "/{db}/_pins/{id}",
	"/{db}/_sync", "/{db}/_sync_status", "/{db}/_link", "/{db}/_override_recovery", "/{db}/_rollback_report", "/{db}/_devices",
	"/{db}/_upload_status/{id}", "/{db}/_refused/{id}",
	// Only the node's own administrator, whom these tests use, needs no record.
	"/_session", auth.StatementsPath,
}

// routeBodies replaces an empty body where the handler parses it first.
var routeBodies = map[string]string{"POST /_replicate": `{"source":"orders","target":"copy","create_target":true}`}

func TestIncompleteNodeRefusesEveryRoute(t *testing.T) {
	forEachIncompleteHub(t, func(_ *testing.T, hub *testHub) {
		parameters := strings.NewReplacer("{db}", "orders", "{id}", "absent", "{attachment}", "photo", "{path}", "absent")
		for _, route := range httpapi.ListRoutes() {
			key := route.Method + " " + route.Pattern
			if route.Permission != httpapi.PermissionAuthenticated && !strings.HasPrefix(route.Pattern, "/_shards") && !slices.Contains(independentRoutes, route.Pattern) && !slices.Contains(independentRoutes, key) {
				hub.expectResponse(route.Method, parameters.Replace(route.Pattern), routeBodies[key], http.StatusServiceUnavailable, "")
			}
		}
		hub.expectResponse(http.MethodGet, "/metrics", "", http.StatusOK, "\ncoppice_ready 0\n")
		hub.expectResponse(http.MethodGet, "/_status", "", http.StatusOK, `"not_ready"`)
	})
}

// dependentCommands maps each command that reads or changes replicated data to its arguments.
var dependentCommands = map[string]string{
	"backup": "-", "export": "orders", "import": "orders", "conflicts": "orders", "count": "orders {}", "find": "orders {}",
	"get": "orders absent", "put": "orders absent {}", "delete": "orders absent --rev 1-a", "diff": "orders absent", "history": "orders absent",
	"tree": "orders absent", "resolve": "orders absent --keep 1-a --discard-all", "revert": "orders absent --rev 1-a", "policy get": "orders", "policy set": "orders -",
	"index create": "orders by-status status", "index list": "orders", "index delete": "orders absent",
	"quarantine list": "orders", "quarantine show": "orders absent", "quarantine release": "orders absent", "quarantine discard": "orders absent",
	"credential list": "", "credential issue": "tablet-1 --database orders --read crew-1", "credential revoke": "absent",
	"user list": "", "user set": "operator --admin", "user remove": "absent", "key list": "", "key rotate": "", "key revoke": "absent",
	"key identities": "", "group list": "", "group set": "crew-1 --database orders --read crew-1", "group remove": "absent", "group move": "tablet-1 --to crew-1",
	"provider set": "sso --issuer https://127.0.0.1:1 --audience coppice --map Dispatch=crew-1", "provider list": "", "provider remove": "absent",
}

// independentCommands use only files, independentRoutes or a shard map. An entry includes its subcommands.
var independentCommands = []string{
	"cluster", "demo", "serve", "sync", "create", "discard", "acknowledge-damage", "attachments", "check", "compact", "devices", "gateway",
	"objects", "override-recovery", "repair", "restore", "shard", "status", "fleet", "version",
}

func listCommandNames(parent *cobra.Command) (names []string) {
	for _, command := range parent.Commands() {
		if slices.Contains(independentCommands, command.Name()) && !parent.HasParent() {
			continue
		} else if command.HasSubCommands() {
			names = append(names, listCommandNames(command)...)
		} else {
			names = append(names, strings.TrimPrefix(command.CommandPath(), "coppice "))
		}
	}
	return names
}

func TestIncompleteNodeFailsEveryCommand(t *testing.T) {
	forEachIncompleteHub(t, func(t *testing.T, hub *testHub) {
		for _, name := range listCommandNames(newRootCommand(&globalOptions{})) {
			arguments, isListed := dependentCommands[name]
			if exitCode, diagnostics := runCommand(t, hub.handler, name+" "+arguments); !isListed || exitCode != exitUnavailable {
				t.Errorf("%s (listed: %t): exit code %d, expected %d: %s", name, isListed, exitCode, exitUnavailable, diagnostics)
			}
		}
	})
}

func TestExportFailsIfTheDatabaseIsRebuiltMeanwhile(t *testing.T) {
	for arguments, brokenPath := range map[string]string{"export orders": "/orders/_all_docs", "export orders --history": "/orders/_bulk_get"} {
		disk := vfs.NewMem()
		var current atomic.Pointer[testHub]
		damaged := startPopulatedHub(t, disk)
		current.Store(damaged)
		exitCode, diagnostics := runCommand(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path != brokenPath || current.Load() != damaged {
				current.Load().handler.ServeHTTP(w, request)
				return
			}
			damaged.stop()
			damageNewestLog(t, disk)
			current.Store(startTestHub(t, disk))
			_, _ = w.Write([]byte(`{"rows":[`)) // The client reports a truncated response.
		}), arguments)
		if exitCode != exitCorruption || !strings.Contains(diagnostics, "was rebuilt") {
			t.Errorf("%s: exit code %d, expected %d: %s", arguments, exitCode, exitCorruption, diagnostics)
		}
	}
}

func TestCopyOfARepairedNodeTellsOfTheLoss(t *testing.T) {
	disk := vfs.NewMem()
	startPopulatedHub(t, disk).stop()
	damageNewestLog(t, disk)
	hub := startTestHub(t, disk)
	for _, isAcknowledged := range []bool{false, true} {
		for _, arguments := range []string{"export orders", "backup -"} {
			if exitCode, diagnostics := runCommand(t, hub.handler, arguments); exitCode != exitSuccess || strings.Contains(diagnostics, "may be lost") == isAcknowledged {
				t.Errorf("%s with isAcknowledged=%t: exit code %d: %q", arguments, isAcknowledged, exitCode, diagnostics)
			}
		}
		var backup bytes.Buffer
		restoredDisk := vfs.NewMem()
		require.NoError(t, hub.node.Store().Backup(t.Context(), &backup))
		require.NoError(t, store.Restore(&backup, store.Options{Directory: testDirectory, FS: restoredDisk}))
		if damage := startTestHub(t, restoredDisk).node.Store().Damage(); (damage == nil) != isAcknowledged {
			t.Errorf("alarm of the restored hub with isAcknowledged=%t: %v", isAcknowledged, damage)
		}
		require.NoError(t, hub.node.Store().AcknowledgeDamage())
	}
}
