package httpapi

import "testing"

func TestListAndResolveConflicts(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for id, channel := range map[string]string{"a": "x", "b": "y", "c": "x"} {
		s.putPath(id, `"n":1,"channels":["`+channel+`"],"_attachments":{"f":{"data":"aGk="}},`, "l", "r")
		s.putPath(id, `"n":2,"channels":["`+channel+`"],`, "w", "r")
	}
	s.putPath("clean", "", "r")
	s.get("/db/_conflicts?limit=2").check("rows.*.id", "a b").check("rows.0", `{"conflicts":["2-l"],"id":"a","rev":"2-w"}`).check("next", "b")
	s.get("/db/_conflicts?limit=2&after=b&include_docs=true").check("rows.*.doc._id", "c").check("next", "null")
	s.get("/db/_conflicts?channel=x").check("rows.*.id", "a c")
	s.get("/db/_conflicts?channel=*").check("rows.*.id", "a b c")
	s.expect(400, "GET", "/db/_conflicts?channel=x,y", "").checkReason("`channel`")
	s.withChannels("crew", "y").get("/db/_conflicts").check("rows.*.id", "b")
	s.get("/db/_tree/a").check("winner", "2-w").check("leaves.*.rev", "2-w 2-l").
		check("revisions.*.rev", "1-r 2-l 2-w").check("revisions.*.parent", "- 1-r 1-r").check("summary.*.counter", "2")

	s.expect(409, "POST", "/db/_resolve/a", `{"leaves":["2-w"]}`)
	s.expect(409, "POST", "/db/_resolve/a", `{"leaves":["2-w","2-l","2-z"]}`)
	s.expect(400, "POST", "/db/_resolve/a", `{"leaves":["2-w","2-l"],"keep":"1-r"}`)
	s.expect(400, "POST", "/db/_resolve/a", `{"leaves":["2-w","2-l"],"document":{}}`)
	s.get("/db").check("conflict_count", "3")

	revision := s.expect(201, "POST", "/db/_resolve/a", `{"leaves":["2-w","2-l"],"keep":"2-l"}`).query("rev")
	s.get("/db/a?conflicts=true").check("_rev", revision).check("n", "1").check("_conflicts", "-")
	expectEqual(t, "attachment of the kept leaf", s.get("/db/a/f").body, "hi")
	s.expect(201, "POST", "/db/_resolve/b", `{"leaves":["2-l","2-w"],"doc":{"n":3,"channels":["y"]}}`)
	s.get("/db/b?revs=true").check("n", "3").check("_revisions.ids.1", "w")
	s.get("/db/_conflicts").check("rows.*.id", "c")
}

func TestResolutionSelectsAttachments(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	// The winner's "f" holds "w". The loser's holds "hi", which has this digest and this rename.
	const loserStub, renamed = `"f":{"stub":true,"digest":"md5-SfaKXIST7CwL9ImCHCH8Ow=="}`, "f-8f434346"
	for id, test := range map[string]struct{ members, expected string }{
		"kept":      {`"keep":"2-w"`, "dw== aGk= Zw=="},
		"listed":    {`"doc":{"_attachments":{"f":{"stub":true}}}`, "dw== aGk= Zw=="},
		"discarded": {`"discard_attachments":true`, "dw== - -"},
		"selected":  {`"discard_attachments":true,"doc":{"_attachments":{` + loserStub + `}}`, "aGk= - -"},
	} {
		s.putPath(id, `"_attachments":{"f":{"data":"aGk="},"g":{"data":"Zw=="}},`, "l", "r")
		s.putPath(id, `"_attachments":{"f":{"data":"dw=="}},`, "w", "r")
		s.expect(412, "POST", "/db/_resolve/"+id, `{"leaves":["2-w","2-l"],"doc":{"_attachments":{"h":{"stub":true}}}}`)
		s.expect(201, "POST", "/db/_resolve/"+id, `{"leaves":["2-w","2-l"],`+test.members+`}`)
		resolved := s.get("/db/" + id + "?attachments=true")
		actual := resolved.query("_attachments.f.data") + " " + resolved.query("_attachments."+renamed+".data") + " " + resolved.query("_attachments.g.data")
		expectEqual(t, "attachments of "+id, actual, test.expected)
	}
}

func TestEditAgainstDeleteIsListedUntilResolved(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, id := range []string{"deleted-first", "edited-first", "resolved"} {
		s.putPath(id, `"channels":["x"],`, "r")
	}
	s.expect(200, "DELETE", "/db/deleted-first?rev=1-r", "")
	s.putPath("deleted-first", `"channels":["x"],`, "e", "r")
	s.putPath("edited-first", `"channels":["x"],`, "e", "r")
	s.putPath("edited-first", `"_deleted":true,`, "d", "r")
	s.putPath("resolved", `"channels":["x"],`, "w", "r")
	s.putPath("resolved", `"_deleted":true,`, "d", "l", "r")
	s.get("/db/_conflicts?channel=x").check("rows.*.id", "deleted-first edited-first").
		check("rows.1", `{"conflicts":[],"delete_conflict":true,"id":"edited-first","rev":"2-e"}`)
	s.get("/db/_tree/deleted-first").check("delete_conflict", "true").check("winner", "2-e").check("summary.*.counter", "3")
	s.get("/db/deleted-first?conflicts=true").check("_rev", "2-e").check("_conflicts", "-")

	revision := s.expect(201, "PUT", "/db/edited-first", `{"_rev":"2-e","channels":["x"],"n":1}`).query("rev")
	s.get("/db").check("conflict_count", "2")
	s.expect(201, "POST", "/db/_resolve/edited-first", `{"leaves":["`+revision+`"]}`)
	s.expect(200, "DELETE", "/db/deleted-first?rev=2-e", "")
	s.expect(201, "PUT", "/db/deleted-first", `{"channels":["x"]}`)
	s.get("/db").check("conflict_count", "0").check("doc_count", "3")
}

func TestFormerHolderWritesDoNotReturnADocument(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	former, current := s.withChannels("former", "x"), s.withChannels("current", "y")
	s.putPath("a", `"channels":["x"],`, "r")
	s.putPath("a", `"channels":["y"],`, "m", "r")
	for _, path := range [][]string{{"s3", "s2", "s1", "r"}, {"other-root"}} {
		former.putPath("a", `"channels":["x"],`, path...)
		former.expect(404, "GET", "/db/a", "")
		current.get("/db/_tree/a").check("channels", `["y"]`).check("winner", "4-s3")
	}
	// A child of the move would replace the current holder's leaf.
	former.expect(403, "PUT", "/db/a?new_edits=false", `{"channels":["x"],"_revisions":{"start":3,"ids":["n","m","r"]}}`)
	former.expect(404, "GET", "/db/a", "")
	current.get("/db/_tree/a").check("channels", `["y"]`).check("leaves.*.rev", "4-s3 2-m 1-other-root")
}

func TestLeafOutsideTheCurrentChannelsIsAChannelConflict(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	former, current := s.withChannels("former", "x"), s.withChannels("current", "y")
	s.putPath("a", `"channels":["x"],`, "r")
	s.putPath("a", `"channels":["y"],`, "m", "r")
	former.putPath("a", `"channels":["x","z"],`, "s", "r")
	current.get("/db/_conflicts").check("rows.0.conflicts", `["2-m"]`).check("rows.0.channel_conflict", "-")
	current.expect(200, "DELETE", "/db/a?rev=2-m", "")
	current.get("/db/_conflicts").check("rows.0.conflicts", "[]").check("rows.0.channel_conflict", "true").check("rows.0.delete_conflict", "-")
	s.get("/db/_tree/a").check("channel_conflict", "true").check("channels", `["y"]`).check("channel_history", `["x","y"]`)
	current.expect(201, "POST", "/db/_resolve/a", `{"leaves":["2-s"],"doc":{"channels":["y"]}}`)
	s.get("/db").check("conflict_count", "0")
	former.expect(404, "GET", "/db/a", "")
}
