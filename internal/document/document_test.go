package document

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/workload"
)

func mustParse(t testing.TB, text string) Parsed {
	t.Helper()
	parsed, err := Parse([]byte(text))
	if err != nil {
		t.Fatalf("Parse(%.80q) = %v, expected nil", text, err)
	}
	return parsed
}

func TestParseSplitsSpecialMembers(t *testing.T) {
	parsed := mustParse(t, ` { "z" : [ 1.50, 1e2, 12345678901234567890123, "a b\\" ], "\u005fid":"a/\u00e9", "_rev":"3-c",
		"_deleted":true, "_conflicts":["1-a"], "channels":[ "b" , "\u0061","b"], "a":{ "_x" : null },
		"_revisions":{"start":3,"ids":["c","b"]},
		"_attachments":{"z":{"data":"aGk="},"a":{"stub":true,"revpos":2},"m":{"follows":true,"length":5,"content_type":"a/b"}} } `)
	expectedBody := `{"z":[1.50,1e2,12345678901234567890123,"a b\\"],"channels":["b","\u0061","b"],"a":{"_x":null}}`
	if string(parsed.Body) != expectedBody {
		t.Errorf("Body = %s, expected %s", parsed.Body, expectedBody)
	}
	actual := fmt.Sprint(parsed.ID, parsed.Revision, parsed.Deleted, parsed.Path, parsed.Channels)
	if expected := "a/é3-c true [3-c 2-b] [a b]"; actual != expected {
		t.Errorf("special members = %s, expected %s", actual, expected)
	}
	actual = fmt.Sprint(parsed.Attachments)
	expected := "[{z application/octet-stream   2 0 0 false false [104 105] <nil> <nil>} {a application/octet-stream   0 0 2 true false [] <nil> <nil>} {m a/b   5 0 0 false true [] <nil> <nil>}]"
	if actual != expected {
		t.Errorf("Attachments = %s, expected %s", actual, expected)
	}
}

func TestParseAcceptsEmptyInlineAttachment(t *testing.T) {
	if parsed := mustParse(t, `{"_attachments":{"a":{"data":""}}}`); len(parsed.Attachments) != 1 {
		t.Errorf("Attachments = %v, expected one", parsed.Attachments)
	}
}

func TestParseLocalDocument(t *testing.T) {
	if parsed := mustParse(t, `{"_rev":"0-7","_id":"_local/a","channels":1}`); parsed.LocalVersion != 7 {
		t.Errorf("LocalVersion = %d, expected 7", parsed.LocalVersion)
	}
	if _, err := ParseLocal([]byte(`{"_rev":"1-a"}`)); err == nil {
		t.Error("ParseLocal accepted _rev 1-a")
	}
}

func buildNestedDocument(depth int) string {
	return `{"a":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "}"
}

func buildSizedDocument(size int) string {
	return `{"a":"` + strings.Repeat("x", size-len(`{"a":""}`)) + `"}`
}

func TestParseAcceptsInputAtLimits(t *testing.T) {
	for _, text := range []string{buildNestedDocument(MaxDepth), buildSizedDocument(MaxBodyBytes)} {
		if parsed := mustParse(t, text); string(parsed.Body) != text {
			t.Errorf("Body of %.20s differs from the input", text)
		}
	}
}

func TestDepthErrorNamesTheLimit(t *testing.T) {
	for _, depth := range []int{MaxDepth + 1, 20_000} {
		if _, err := Parse([]byte(buildNestedDocument(depth))); fmt.Sprint(err) != "bad_request: Document nesting exceeds the limit of 256 levels" {
			t.Errorf("Parse at depth %d = %v, expected the limit", depth, err)
		}
	}
}

func TestParseRejectsInvalidInput(t *testing.T) {
	inputsByKind := map[string][]string{
		KindBadRequest: {
			``, `[]`, `1`, `{`, `{"a"}`, `{"a":1,}`, `{} {}`, `{}x`, `{"a":01}`, "{\"a\":\"\xff\"}", `{"a":"\ud800"}`,
			`{"a":1,"\u0061":2}`, `{"a":{"b":1,"b":2}}`, `{"_rev":1}`, `{"_rev":"x"}`,
			`{"_attachments":[]}`, `{"_attachments":{"a":{}}}`, `{"_attachments":{"a":null}}`,
			`{"_attachments":{"a":{"data":"!"}}}`, `{"_attachments":{"_a":{"data":""}}}`,
			`{"_attachments":{"a":{"data":"","content_type":"a\r\nb"}}}`,
		},
		KindIllegalID: {
			`{"_id":""}`, `{"_id":1}`, `{"_id":"_a"}`, `{"_id":"_design/"}`, `{"_id":"_local/"}`,
			`{"_id":"` + strings.Repeat("a", MaxIDBytes+1) + `"}`,
		},
		KindValidation: {
			`{"_foo":1}`, `{"_deleted":1}`, `{"channels":"a"}`, `{"channels":[1]}`, `{"channels":[["a"]]}`, `{"channels":[""]}`,
			`{"channels":["a\u0000"]}`, `{"channels":[` + strings.Repeat(`"a",`, MaxChannelCount) + `"a"]}`,
			`{"_revisions":{"start":1,"ids":["b","a"]}}`, `{"_revisions":{"start":1,"ids":[]}}`, `{"_revisions":{"start":"1","ids":["a"]}}`,
		},
		KindTooLarge:           {buildSizedDocument(MaxBodyBytes + 1)},
		KindAttachmentTooLarge: {`{"_attachments":{"a":{"follows":true,"length":2000000000}}}`},
	}
	for expectedKind, inputs := range inputsByKind {
		for _, input := range inputs {
			_, err := Parse([]byte(input))
			if documentError, ok := errors.AsType[*Error](err); !ok || documentError.Kind != expectedKind {
				t.Errorf("Parse(%.60q) = %v, expected %s", input, err, expectedKind)
			}
		}
	}
}

func TestValidateBodyRequiresStoredForm(t *testing.T) {
	if channels, err := ValidateBody([]byte(`{"channels":["b","a"]}`)); err != nil || !slices.Equal(channels, []string{"a", "b"}) {
		t.Errorf("ValidateBody = %v, %v, expected [a b]", channels, err)
	}
	for _, body := range []string{`{"_id":"a"}`, `{"_conflicts":[]}`, `{ }`, `{"a":1} `, `null`} {
		if _, err := ValidateBody([]byte(body)); err == nil {
			t.Errorf("ValidateBody(%s) = nil, expected an error", body)
		}
	}
}

func TestComputeRevisionID(t *testing.T) {
	var root revtree.RevisionID
	body := []byte(`{"b":[{"y":1,"x":"é/"}],"a":1}`)
	base := ComputeRevisionID(root, false, body, nil)
	// printf '\0\0\0{"a":1,"b":[{"x":"é/","y":1}]}' | sha256sum
	if expected := "1-cd31e01a3be03f5dbcdc33fa2fdd020d"; base.String() != expected {
		t.Errorf("revision = %s, expected %s", base, expected)
	}
	if reordered := ComputeRevisionID(root, false, []byte(`{"\u0061":1,"b":[{"x":"\u00e9\/","y":1}]}`), nil); reordered != base {
		t.Errorf("revision with other member order and escapes = %s, expected %s", reordered, base)
	}
	seen := map[string]bool{base.Hash(): true}
	for index, revision := range []revtree.RevisionID{
		ComputeRevisionID(base, false, body, nil),
		ComputeRevisionID(root, true, body, nil),
		ComputeRevisionID(root, false, body, []revtree.Attachment{{Name: "a"}}),
		ComputeRevisionID(root, false, body, []revtree.Attachment{{ContentType: "a"}}),
		ComputeRevisionID(root, false, body, []revtree.Attachment{{Name: "a", SHA256: [32]byte{1}}}),
		ComputeRevisionID(root, false, []byte(`{"a":1}`), nil),
		ComputeRevisionID(root, false, []byte(`{"a":1.0}`), nil),
		ComputeRevisionID(root, false, []byte(`{"a":9007199254740992}`), nil),
		ComputeRevisionID(root, false, []byte(`{"a":9007199254740993}`), nil),
	} {
		if seen[revision.Hash()] {
			t.Errorf("edit %d has the hash of a different edit", index)
		}
		seen[revision.Hash()] = true
	}
}

// Nodes of different versions must give one edit the same id, whatever a later jsontext does.
func TestRevisionIDsEqualThoseOfTheFirstRelease(t *testing.T) {
	for expected, body := range map[string]string{
		"1-2069d39bdf6c2a23b1a4a6798625361d": `{"b":[{"y":"\\\"","x":{}},[]],"\u0061\n":-1.0e+2,"\ud83d\ude00":1,"\uffff":"\u007f\u2028\/<"}`,
		"1-5f3ae3ec681b1cc1839f070780e7c771": `{"b":[[],[[{}]],{"b":{"b":[],"a":{}},"a":[{"d":1,"c":"{\"\u0041"}]},"]"],"a":[],"":{},"\ue000":1,"\ud800\udc00":2}`,
		"1-2a158d3fdb96934096aedd6d0d6a9a7e": `{"abcde":-0,"abcd":[1E400,{"a":null}],"ab":true,"é":"\u0000\b\u001F&"}`,
		"1-77e7fd886e76853250c6235882ec93cf": `{}`,
	} {
		if actual := ComputeRevisionID(revtree.RevisionID{}, false, []byte(body), nil); actual.String() != expected {
			t.Errorf("revision of %s = %s, expected %s", body, actual, expected)
		}
	}
}

func TestAppendJSON(t *testing.T) {
	parsed := mustParse(t, `{"_revisions":{"start":2,"ids":["b\"","a"]},"n":1e2}`)
	leaf := &revtree.Leaf{ID: parsed.Revision, Body: parsed.Body, Deleted: true, Attachments: []revtree.Attachment{
		{Name: "a", ContentType: "x/y", Length: 2, RevisionPosition: 1}, {Name: "b", ContentType: "x/y", Length: 3, RevisionPosition: 2},
	}}
	actual := AppendJSON(nil, `i"d`, leaf, RenderOptions{
		Path: parsed.Path, Conflicts: parsed.Path[1:],
		IncludeData: func(attachment revtree.Attachment) bool { return attachment.RevisionPosition > 1 },
	})
	expected := `{"_id":"i\"d","_rev":"2-b\"","n":1e2,"_deleted":true,"_revisions":{"start":2,"ids":["b\"","a"]},"_conflicts":["1-a"],"_attachments":{` +
		`"a":{"content_type":"x/y","revpos":1,"digest":"md5-AAAAAAAAAAAAAAAAAAAAAA==","length":2,"stub":true},` +
		`"b":{"content_type":"x/y","revpos":2,"digest":"md5-AAAAAAAAAAAAAAAAAAAAAA==","length":3,"follows":true}}}`
	if string(actual) != expected {
		t.Errorf("AppendJSON = %s, expected %s", actual, expected)
	}
}

// FuzzParse checks Parse against jsontext's own formatter.
func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"b" : [ {"y":"\\\"","x":{}} , [] ], "\u0061\n":-1.0e+2, "\ud83d\ude00":1, "\uffff":"\u007f\u2028\/<"}`))
	f.Add([]byte(`{"_id":"a","_rev":"1-a","channels":["a"],"_attachments":{"a":{"data":"aGk="}}}`))
	f.Add([]byte(`{"b":[[],[[{}]],{"b":{"b":[],"a":{}},"a":[{"d":1,"c":"{\"\u0041"}]},"]"],"a":[],"":{},"\ue000":1,"\ud800\udc00":2}`))
	f.Add([]byte(" {\n\"abcde\" :\t1 , \"abcd\":[ 1,{\"a\": null} ]\r,\"ab\":true,\"é\":\" \" } "))
	f.Add(workload.AppendBody(nil, 1, 1, 1, []string{"a"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(data)
		if err != nil {
			return
		}
		if !jsontext.Value(data).IsValid() {
			t.Fatalf("Parse accepted invalid JSON %q", data)
		}
		compact, err := jsontext.AppendFormat(nil, parsed.Body, jsontext.PreserveRawStrings(true))
		if err != nil || !bytes.Equal(compact, parsed.Body) {
			t.Fatalf("Body = %q, expected %q (error %v)", parsed.Body, compact, err)
		}
		if whole, _ := jsontext.AppendFormat(nil, data, jsontext.PreserveRawStrings(true)); !bytes.ContainsAny(data, `_\`) && !bytes.Equal(whole, parsed.Body) {
			t.Fatalf("Body = %q, expected every member of %q", parsed.Body, whole)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	body := workload.AppendBody(nil, 1, 1, 1, []string{"depot-1", "crew-1"})
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		if _, err := Parse(body); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkComputeRevisionID(b *testing.B) {
	body := workload.AppendBody(nil, 1, 1, 1, []string{"depot-1", "crew-1"})
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		ComputeRevisionID(revtree.RevisionID{}, false, body, nil)
	}
}
