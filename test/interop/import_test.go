package interop

import (
	"bytes"
	"net/http"
	"os/exec"
	"slices"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/test/require"
)

// runProgram returns the standard output of a program that must succeed.
func runProgram(t *testing.T, input []byte, name string, arguments ...string) []byte {
	t.Helper()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, &diagnostics)
	}
	return output
}

func importIntoCoppice(t *testing.T, export []byte, flags ...string) database {
	t.Helper()
	target := coppice.createDatabase(t)
	runProgram(t, export, coppiceBinary, append([]string{"import", target.name, "--url", target.url}, flags...)...)
	return target
}

func TestImportOfCouchbackupPreservesLeaves(t *testing.T) {
	forEachServer(t, func(t *testing.T, s *server) {
		source := s.createDatabase(t)
		documentCount := populateDatabase(t, source)
		export := runProgram(t, nil, "node_modules/.bin/couchbackup", "--url", source.url, "--db", source.name, "--attachments", "--log", t.TempDir()+"/log")
		require.NoError(t, compareDatabases(t.Context(), source, importIntoCoppice(t, export, "--unedited"), documentCount))
	})
}

// With --edited, a line whose hash import cannot compute gets a new revision.
func TestImportVerifiesTheRevisionsOfCouchDB(t *testing.T) {
	t.Parallel()
	source := couchDB.createDatabase(t)
	source.writeDocuments(t, true, generateWorkOrders(t, 0, 50)...)
	for range 2 {
		source.putDocument(t, "values", object{
			"text": "line\nbreak \u2028 \x00 é🔧", "bytes": []int{0, 255}, "nested": object{"": []any{nil, true, false, object{}, []any{}}},
			"numbers": []any{0, -1, 256, 0.1, 1e21, 1 << 31, -1 << 31, -1 << 40},
		})
	}
	source.putDocument(t, "deleted", object{"_deleted": true})
	source.putDocument(t, "photos", object{"_attachments": object{"z": newAttachment("image/png", []byte("z")), "a": newAttachment("image/png", []byte("a"))}})
	export := runProgram(t, nil, "node_modules/.bin/couchbackup", "--url", source.url, "--db", source.name, "--attachments", "--log", t.TempDir()+"/log")
	require.NoError(t, compareDatabases(t.Context(), source, importIntoCoppice(t, export, "--edited"), 53))
}

// These exports hold only winners, so a replication must add the rest and nothing else.
func TestImportOfWinnersCausesNoConflict(t *testing.T) {
	t.Parallel()
	source := couchDB.createDatabase(t)
	for _, id := range []string{"a", "a", "b", "deleted"} {
		source.putDocument(t, id, object{"_attachments": object{"notes.txt": newAttachment("text/plain", []byte("notes"))}})
	}
	source.putDocument(t, "deleted", object{"_deleted": true})
	for _, path := range []string{"/_all_docs", "/_changes"} {
		var export jsontext.Value
		source.call(t, http.MethodGet, path+"?include_docs=true&attachments=true", nil, &export)
		target := importIntoCoppice(t, export, "--unedited")
		if ids := target.listDocumentIDs(t); !slices.Contains(ids, "b") {
			t.Fatalf("%s: imported %v, expected document b among them", path, ids)
		}
		source.putDocument(t, "a", object{})
		coppice.replicate(t, source, target, nil)
		snapshot, err := target.readSnapshot(t.Context())
		require.NoError(t, err)
		for _, id := range []string{"a", "b", "deleted"} {
			if leafCount := len(snapshot[id].Leaves); leafCount != 1 {
				t.Errorf("%s: document %q has %d leaves, expected 1", path, id, leafCount)
			}
		}
	}
}
