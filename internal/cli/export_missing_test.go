package cli

import (
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestExportNamesOnlyAttachmentsWithoutContent(t *testing.T) {
	var diagnostics strings.Builder
	e := exporter{diagnostics: &diagnostics, lineCount: 3}
	require.NoError(t, e.reportStubs([]byte(`{"_id":"a","form":{"stub":true},"_attachments":{"kept":{"data":""}}}`)))
	require.NoError(t, e.reportStubs([]byte(`{"_id":"b","note":"\ud800","_attachments":{"kept":{"data":""},"photo":{"stub":true}}}`)))
	if expected := "line 3: document \"b\": the content of attachment \"photo\" is missing\n"; diagnostics.String() != expected || e.missingCount != 1 {
		t.Errorf("diagnostics = %q and missingCount = %d, expected %q and 1", diagnostics.String(), e.missingCount, expected)
	}
}
