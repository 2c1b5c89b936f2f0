package dump

import (
	"slices"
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

func TestCouchDBHashProvesOnlyUneditedContent(t *testing.T) {
	export := strings.Replace(stockRevisions["CouchDB"], "done", "open", 1)
	var verdicts []Verdict
	require.NoError(t, Read(strings.NewReader(export), new(Summary), func(record Record) error {
		verdicts = append(verdicts, VerifyContent(record))
		return nil
	}))
	if expected := []Verdict{Unedited, Unverified, Unedited}; !slices.Equal(verdicts, expected) {
		t.Errorf("verdicts = %v, expected %v", verdicts, expected)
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
