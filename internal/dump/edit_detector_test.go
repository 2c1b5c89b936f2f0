package dump

import (
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// stockRevisions has the same three writes, with the ids that PouchDB 9.0.0 on Node.js and CouchDB 3.3.1 gave them.
var stockRevisions = map[string]string{
	"PouchDB": formatStockRevisions("0cb2c2511312b4d29cf21c6a36224651", "c5e10da3ecff6bcfb27a8a513cbe2e70", "ad74afd2126ff977aeabcf0083702fd9"),
	"CouchDB": formatStockRevisions("8a13c571b8fea6bf0b79facf569d6e12", "9efa28bc7bb149c06424c7dc82f0b2d9", "7dedb52742efde7e90c416e560ca1183"),
}

func formatStockRevisions(first, second, third string) string {
	return `{"_id":"a","status":"open","site":{"city":"Zürich"},"hours":2,"_rev":"1-` + first + `"}
{"_id":"a","status":"done","site":{"city":"Bern"},"hours":2,"_revisions":{"start":2,"ids":["` + second + `","` + first + `"]}}
{"_id":"a","_deleted":true,"_revisions":{"start":3,"ids":["` + third + `","` + second + `"]}}`
}

func detectEdit(t *testing.T, export string) (unverifiedCount, editedLine int) {
	t.Helper()
	var detector EditDetector
	require.NoError(t, Read(strings.NewReader(export), new(Summary), func(record Record) error {
		detector.AddRecord(record, VerifyContent(record))
		return nil
	}))
	_, editedLine, _ = detector.FindEdit()
	return len(detector.samples), editedLine
}

func TestEditDetectorReportsOnlyProvenEdits(t *testing.T) {
	for name, export := range stockRevisions {
		for _, test := range []struct {
			original, replacement       string
			unverifiedCount, editedLine int
		}{
			{"", "", 0, 0},
			{"done", "open", 1, 2},
			{"Zürich", "Bern", 1, 1},
			{`"status"`, `"channels":["x"],"status"`, 2, 1},
			{`"hours":2`, `"hours":2,"a":1,"b":2`, 2, 1},
			{`"Bern"`, `"Bern","zip":3000`, 1, 2},
			{`"done"`, `"done","_deleted":true`, 1, 2},
			{`"_rev":"1-`, `"_rev":"1-random`, 1, 0},
		} {
			// The unedited copy supplies the former values.
			unverifiedCount, editedLine := detectEdit(t, strings.ReplaceAll(export, test.original, test.replacement)+export)
			if unverifiedCount != test.unverifiedCount || editedLine != test.editedLine {
				t.Errorf("%s: %d unverified records and an edit in line %d, expected %+v", name, unverifiedCount, editedLine, test)
			}
		}
	}
}

func TestReformattedNumberIsNoEdit(t *testing.T) {
	const revision = `"_rev":"1-ef376af56a853a78c0dfde2e010df5b6"`
	if unverifiedCount, line := detectEdit(t, `{"_id":"a","hours":2.0,`+revision+`} {"_id":"b","hours":2,`+revision+`}`); unverifiedCount != 1 || line != 0 {
		t.Errorf("%d unverified records and an edit in line %d, expected 1 and none", unverifiedCount, line)
	}
}

// U+01FC and U+00FC have the same low byte, and so the same hash in PouchDB on Node.js.
func TestPouchDBHashProvesNoContent(t *testing.T) {
	export := strings.Replace(stockRevisions["PouchDB"], "ü", "\u01fc", 1)
	require.NoError(t, Read(strings.NewReader(export), new(Summary), func(record Record) error {
		if record.Line == 1 && VerifyContent(record) == Unedited {
			t.Error("the edited line 1 counts as unedited")
		}
		return nil
	}))
}
