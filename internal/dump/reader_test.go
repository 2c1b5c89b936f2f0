package dump

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// expandDocuments replaces A and B with documents. B has its _id last, and members that wrappers also have.
var expandDocuments = strings.NewReplacer("A", `{"_id":"a","_rev":"1-x"}`, "B", `{"rows":[{"doc":{"_id":"inner"}}],"_rev":"2-y","_id":"b"}`).Replace

// describeRecords returns "id@revision" for each document of input.
func describeRecords(input io.Reader) (description string, summary Summary, err error) {
	var records []string
	err = Read(input, &summary, func(record Record) error {
		if parsed, err := document.Parse(record.Text); err != nil || parsed.ID != record.ID {
			return fmt.Errorf("record %q has the text %s", record.ID, record.Text)
		}
		records = append(records, record.ID+"@"+record.Revision.String())
		return nil
	})
	return strings.Join(records, " "), summary, err
}

func indentValues(t *testing.T, input string) string {
	var output strings.Builder
	for decoder := jsontext.NewDecoder(strings.NewReader(input)); decoder.PeekKind() != 0; {
		value, err := decoder.ReadValue()
		require.NoError(t, err)
		value = value.Clone()
		require.NoError(t, value.Indent())
		output.WriteString(strings.ReplaceAll(string(value), "\n", "\r\n"))
	}
	return output.String()
}

func TestFormats(t *testing.T) {
	const both = "a@1-x b@2-y"
	for name, test := range map[string]struct {
		input, expected string
		summary         Summary
	}{
		"JSON Lines": {"A\n\nB", both, Summary{}},
		"array":      {"[A,B]", both, Summary{}},
		"_all_docs":  {`{"total_rows":2,"offset":0,"rows":[{"id":"a","key":"a","value":{"rev":"1-x"},"doc":A},{"id":"b","key":"b","value":{},"doc":B}]}`, both, Summary{}},
		"_all_docs with keys": {`{"rows":[{"id":"c","key":"c","value":{"rev":"3-z","deleted":true},"doc":null},{"key":"d","error":"not_found"}]}`,
			"c@3-z", Summary{OmittedCount: 1}},
		"rows alone": {`{"id":"a","key":"a","value":null,"doc":A}`, "a@1-x", Summary{}},
		"_bulk_docs": {`{"docs":[A,B,{"n":1}],"new_edits":false}`, both + " @", Summary{IsReplicated: true}},
		"_find":      {`{"docs":[A],"bookmark":"g1","warning":"no index"}{"docs":[B]}{"docs":[],"bookmark":"nil"}`, both, Summary{}},
		"_changes": {`{"results":[{"seq":"1-g","id":"a","changes":[{"rev":"1-x"},{"rev":"1-w"}],"doc":{"_id":"a","_rev":"1-x","_conflicts":["1-w"]}},
			{"seq":2,"id":"c","changes":[{"rev":"3-z"}],"deleted":true}],"last_seq":2,"pending":0}`, "a@1-x c@3-z", Summary{OmittedCount: 1}},
		"continuous _changes": {`{"seq":1,"id":"b","changes":[{"rev":"2-y"}],"doc":B}` + "\n\n" + `{"last_seq":1,"pending":0}`, "b@2-y", Summary{}},
		"_bulk_get": {`{"results":[{"id":"a","docs":[{"ok":A},{"ok":B}]},{"id":"c","docs":[{"error":{"id":"c","rev":"undefined"}}]},{"id":"d","docs":[]}]}`,
			both, Summary{OmittedCount: 1}},
		"open_revs":                       {`[{"ok":A},{"missing":"1-w"}]`, "a@1-x", Summary{OmittedCount: 1}},
		"couchbackup":                     {`{"name":"@cloudant/couchbackup","version":"2.11.12","mode":"full","attachments":true}` + "\n[A]\n[]\n[B]\n", both, Summary{}},
		"couchbackup in an array":         {`[{"name":"@cloudant/couchbackup","added":1},[A],[B]]`, both, Summary{}},
		"pouchdb-dump":                    {`{"version":"1.2.9","db_type":"http","start_time":"","db_info":{}}{"docs":[A]}{"seq":1}{"docs":[B]}{"seq":"2-g"}`, both, Summary{}},
		"documents that resemble headers": {`{"db_type":"sql","db_info":{},"_id":"a"}{"name":"@cloudant/couchbackup","_id":"b"}`, "a@ b@", Summary{}},
		"documents that resemble wrappers": {`{"seq":1}{"id":"wo-1","docs":[{"name":"plan.pdf"}]}{"rows":[1],"title":"t"}{"ok":{}}{"key":"k","error":"e"}
			{"name":"n","version":1,"mode":"m"}{"missing":"valve"}{}`, "@ @ @ @ @ @ @ @", Summary{}},
	} {
		input := expandDocuments(test.input)
		for _, reader := range []io.Reader{strings.NewReader(input), iotest.OneByteReader(strings.NewReader(input)), strings.NewReader(indentValues(t, input))} {
			if actual, summary, err := describeRecords(reader); actual != test.expected || summary != test.summary || err != nil {
				t.Errorf("%s: read %q with %+v and error %v, expected %q with %+v", name, actual, summary, err, test.expected, test.summary)
			}
		}
		if _, _, err := describeRecords(strings.NewReader(strings.TrimSpace(input)[:len(strings.TrimSpace(input))-1])); !errors.As(err, new(*Error)) {
			t.Errorf("%s without its last byte: error = %v, expected an *Error", name, err)
		}
	}
}

func TestListOfRecordsWithoutIDsIsNotStoredAsOneDocument(t *testing.T) {
	const records = `[{"id":"a"},{"id":"b"}]`
	for _, input := range []string{
		`{"name":"orders","schemaHash":"5d","docs":` + records + `}`,
		`{"name":"app","instanceToken":"t","collections":[{"name":"orders","docs":` + records + `}]}`,
		`{"d":{"results":` + records + `}}` + "\n",
		`{"results":` + records + `,"count":2}`,
		strings.Repeat(`{"@odata.context":"orders","value":`+records+`}`, 2),
		strings.Repeat(`{"meta":{"limit":2},"objects":`+records+`}`, 2),
	} {
		if _, _, err := describeRecords(strings.NewReader(input)); err == nil || !strings.Contains(err.Error(), "import its list of records") {
			t.Errorf("%s: error = %v, expected a refusal", input, err)
		}
	}
	for _, input := range []string{`{"id":"a","items":` + records + `}`, `[{"items":` + records + `}]`, strings.Repeat(`{"items":`+records+`}`, 2)} {
		if actual, _, err := describeRecords(strings.NewReader(input)); err != nil || !strings.HasPrefix(actual, "@") {
			t.Errorf("%s: read %q with error %v, expected documents", input, actual, err)
		}
	}
}

func TestInvalidInputIsRefusedWithItsLine(t *testing.T) {
	for input, expected := range map[string]string{
		"A\n\n{\"a\":\n}": "line 4: bad_request: invalid UTF-8 JSON",
		"A\n7":            "line 2: bad_request: Document must be a JSON object",
		"{\"rows\":[\n" + `{"id":"a","key":"a","value":{"rev":"1-x"}}]}`: `line 2: the row of "a" has no document; export with include_docs=true`,
		"{\"docs\":[A,\n" + `{"_id":"c","channels":"x"}]}`:               `line 2: document "c": doc_validation: channels`,
		`{"database":"orders","docs":[A]}`:                               `line 1: the object with the members "database, docs" is no known`,
		`{"id":"a","doc":A}`:                                             `line 1: the object with the members "doc, id" is no known`,
		`{"rows":[{"key":null,"value":7}]}`:                              `line 1: the object with the members "key, value" is no known`,
		`{"rows":[1,2]}`:                                                 `line 1: "rows" is not an array of objects`,
		`{"docs":[{"docs":[{"docs":[{"docs":[]}]}]}]}`:                   "line 1: wrappers are nested",
		`{"error":"unauthorized","reason":"No."}`:                        "line 1: the input is a server's error response",
		`{"_id":"_local/a"}`:                                             `line 1: _id is "_local/a"`,
		`{"_rev":"1-x"}`:                                                 `line 1: _id is ""`,
	} {
		if _, _, err := describeRecords(strings.NewReader(expandDocuments(input))); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected %q", input, err, expected)
		}
	}
}

// repeatingReader returns text endlessly.
type repeatingReader struct {
	text      string
	byteCount int
}

func (r *repeatingReader) Read(buffer []byte) (int, error) {
	length := copy(buffer, r.text[r.byteCount%len(r.text):])
	r.byteCount += length
	return length, nil
}

func TestEndlessWrapperIsStreamed(t *testing.T) {
	rows := &repeatingReader{text: fmt.Sprintf("\n"+`{"id":"a","key":"a","value":{},"doc":{"_id":"a","text":"%0100000d"}},`, 0)}
	errEnough, visitedCount := errors.New("enough"), 0
	err := Read(io.MultiReader(strings.NewReader(`{"total_rows":1,"rows":[`), rows), new(Summary), func(record Record) error {
		visitedCount++
		if pendingBytes := rows.byteCount - visitedCount*len(rows.text); record.Line != visitedCount+1 || pendingBytes > document.MaxBodyBytes+1<<20 {
			return fmt.Errorf("document %d has line %d, and %d bytes were read beyond it", visitedCount, record.Line, pendingBytes)
		}
		if visitedCount*len(rows.text) > document.MaxBodyBytes*3/2 {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Errorf("Read() = %v after %d documents", err, visitedCount)
	}
}

func TestEndlessDocumentIsRefused(t *testing.T) {
	if bubbletest.IsRaceBuild {
		// The decoder copies its buffer onto itself before each read. That is free, but the race detector checks the whole range.
		t.Skip("takes quadratic time under the race detector; CI runs it without")
	}
	_, _, err := describeRecords(io.MultiReader(strings.NewReader("{}\n"+`{"_id":"`), &repeatingReader{text: strings.Repeat("x", maxReadBytes)}))
	if !errors.Is(err, errTooLarge) || !strings.HasPrefix(err.Error(), "line 2: ") {
		t.Errorf("error = %v, expected errTooLarge for line 2", err)
	}
}

func TestDocumentsAreVisitedInOrderUpToTheFirstInvalidOne(t *testing.T) {
	const validLineCount = 5000
	for _, invalidLine := range []string{`{"_id":}`, `{"_id":"a","channels":7}`} {
		var input strings.Builder
		for number := 1; number <= validLineCount+1000; number++ {
			if number == validLineCount+1 || number == validLineCount+500 {
				input.WriteString(invalidLine)
			}
			fmt.Fprintf(&input, "{\"_id\":\"%d\",\"text\":\"%0200d\"}\n", number, 0)
		}
		visitedCount := 0
		err := Read(strings.NewReader(input.String()), new(Summary), func(record Record) error {
			visitedCount++
			if record.Line != visitedCount || record.ID != fmt.Sprint(visitedCount) {
				return fmt.Errorf("visit %d has line %d with id %q", visitedCount, record.Line, record.ID)
			}
			return nil
		})
		if visitedCount != validLineCount || err == nil || !strings.HasPrefix(err.Error(), "line 5001: ") {
			t.Errorf("Read visited %d documents and returned %v, expected %d and an error for line 5001", visitedCount, err, validLineCount)
		}
	}
}

func TestResumedBackupAtEveryInterruption(t *testing.T) {
	const interrupted = `[{"_id":"b","_rev":"1-x","é":[1.5,{"marker":"@cloudant/couchbackup:resume"},true,"\""]}]` + "\n"
	for _, padding := range []int{0, minReadBytes - 100, maxReadBytes} {
		for length := range len(interrupted) + 1 {
			input := `[{"_id":"a","_rev":"1-x"}]` + strings.Repeat("\n", padding+1) + interrupted[:length] + resumeMarker + "\n" + interrupted + resumeMarker
			actual, _, err := describeRecords(iotest.HalfReader(strings.NewReader(input)))
			if err != nil || actual != "a@1-x b@1-x" && actual != "a@1-x b@1-x b@1-x" {
				t.Fatalf("interruption after %d bytes: records = %q, %v, expected a and b", length, actual, err)
			}
		}
	}
}

func TestHistoryExportWithoutRoutingIsRefused(t *testing.T) {
	const line = `{"_id":"a","_rev":"2-b","_revisions":{"start":2,"ids":["b","a"]%s}}`
	for routing, expected := range map[string]error{"": errHistoryWithoutRouting, `,"routing":{"history":{}}`: nil} {
		text := AppendWithChecksum(nil, fmt.Appendf(nil, line, routing))
		if _, _, err := describeRecords(bytes.NewReader(text)); !errors.Is(err, expected) {
			t.Errorf("reading %s returned %v, expected %v", text, err, expected)
		}
	}
}
