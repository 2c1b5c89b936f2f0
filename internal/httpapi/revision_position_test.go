package httpapi

import (
	"fmt"
	"strings"
	"testing"
)

func TestRevisionPositionOfAClientProvesNoContent(t *testing.T) {
	t.Parallel()
	// path has one letter for each hash, newest first.
	type revision struct {
		path, content string
		position      int
	}
	const photoA, photoB, photoD = "QQ==", "Qg==", "RA=="
	for name, test := range map[string]struct {
		revisions        []revision
		expectedPosition string
		isParentReadable bool
	}{
		"parent is a leaf":         {[]revision{{"a1", photoA, 2}, {"b1", photoB, 2}, {"cb1", photoA, 2}}, "3", false},
		"other branch is unknown":  {[]revision{{"b1", photoB, 2}, {"cb1", photoA, 2}}, "3", false},
		"parent is unknown":        {[]revision{{"a1", photoA, 2}, {"cb1", photoA, 2}}, "3", false},
		"parent has another child": {[]revision{{"b1", photoB, 2}, {"db1", photoB, 2}, {"cb1", photoA, 2}}, "3", true},
		"other child replaced it":  {[]revision{{"a1", photoA, 2}, {"b1", photoB, 2}, {"db1", photoD, 3}, {"cb1", photoA, 2}}, "3", false},
		"later edit repeats it":    {[]revision{{"b1", photoB, 2}, {"cb1", photoA, 2}, {"ecb1", photoA, 2}}, "3", false},
		"content is unchanged":     {[]revision{{"b1", photoB, 2}, {"db1", photoB, 2}, {"cb1", photoB, 2}}, "2", true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTestServer(t)
			for _, r := range test.revisions {
				s.putPath("order", fmt.Sprintf(`"_attachments":{"photo":{"revpos":%d,"data":%q}},`, r.position, r.content), strings.Split(r.path, "")...)
			}
			if test.isParentReadable {
				expectEqual(t, "content of the superseded revision", s.get("/db/order/photo?rev=2-b").body, "B")
			} else {
				s.expect(404, "GET", "/db/order/photo?rev=2-b", "")
			}
			last, expectedData := test.revisions[len(test.revisions)-1], photoA
			if test.expectedPosition == "2" {
				expectedData = "-"
			}
			s.get(fmt.Sprintf("/db/order?rev=%d-%s&atts_since=%%5B%%222-b%%22%%5D", len(last.path), last.path[:1])).
				check("_attachments.photo.revpos", test.expectedPosition).check("_attachments.photo.data", expectedData)
		})
	}
}
