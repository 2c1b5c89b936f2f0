package simulation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/node"
)

// shardClient is the only client of a shardFleet, and checks each reply.
type shardClient struct {
	fleet *authFleet
	// shown has the revisions that each node has shown since it lost a disk. The hubs of a region count as one node.
	shown map[string]map[documentRevision]bool
	// confirmed has the writes with the status 201 for w=2, and listed the revisions of the feed, which continues from feedPosition on any hub.
	confirmed, listed map[documentRevision]bool
	feedPosition      string
	// parents is the unpruned edit graph. It follows the paths of all replies, since a write may apply without an answer.
	parents    map[documentRevision]string
	writeCount int
}

type documentRevision struct{ id, revision string }

// A clientLeaf has the content of its Write in the attachment "photo", if it has any attachment.
type clientLeaf struct {
	Revision    string                      `json:"_rev,omitempty"`
	IsDeleted   bool                        `json:"_deleted,omitempty"`
	Channels    []string                    `json:"channels"`
	Write       string                      `json:"write"`
	Attachments map[string]clientAttachment `json:"_attachments,omitempty"`
	Path        struct {
		Start int      `json:"start"`
		IDs   []string `json:"ids"`
	} `json:"_revisions,omitzero"`
}

type clientAttachment struct {
	Data []byte `json:"data"`
}

func newShardClient(f *authFleet) *shardClient {
	return &shardClient{
		fleet: f, shown: map[string]map[documentRevision]bool{}, confirmed: map[documentRevision]bool{}, listed: map[documentRevision]bool{},
		parents: map[documentRevision]string{}, feedPosition: "0",
	}
}

func (c *shardClient) listIDs() (ids []string) {
	for index := range max(c.fleet.configuration.DocumentCount, 3) {
		ids = append(ids, fmt.Sprint("order", index))
	}
	return ids
}

func (c *shardClient) getShown(s *authServer) map[documentRevision]bool {
	name := s.name
	if s.role == node.RoleHub {
		name = s.getRegion()
	}
	if c.shown[name] == nil {
		c.shown[name] = map[documentRevision]bool{}
	}
	return c.shown[name]
}

// forgetUnconfirmed follows the loss of the disk of s, which must catch up on the confirmed writes before it answers.
func (c *shardClient) forgetUnconfirmed(s *authServer) {
	clear(c.getShown(s))
	maps.Copy(c.getShown(s), c.confirmed)
}

// sendRequest returns the status 0 if the server has aborted its reply.
func (c *shardClient) sendRequest(s *authServer, method, path, body string) (status int, reply string) {
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			panic(cause)
		}
	}()
	status, reply = s.sendRequest("", method, "/"+databaseName+"/"+path, body)
	if status >= http.StatusBadRequest && !slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusServiceUnavailable}, status) {
		c.fleet.reportFailure(s.name, "unexpected status: %s %s: %d %s", method, path, status, reply)
	}
	return status, reply
}

// readLeaves returns the leaves of id in order, or false if s gives no answer.
func (c *shardClient) readLeaves(s *authServer, id string) (leaves []clientLeaf, isAnswered bool) {
	var rows []struct{ OK clientLeaf }
	status, reply := c.sendRequest(s, http.MethodGet, id+"?open_revs=all&revs=true&attachments=true", "")
	if status == http.StatusOK {
		c.fleet.requireNoError(json.Unmarshal([]byte(reply), &rows))
	} else if status != http.StatusNotFound {
		return nil, false
	}
	covered, ancestors := map[documentRevision]bool{}, map[string]bool{}
	for _, row := range rows {
		leaf := row.OK
		for index, revision := 1, leaf.Revision; revision != ""; index++ {
			current := documentRevision{id, revision}
			if index < len(leaf.Path.IDs) {
				c.parents[current] = fmt.Sprintf("%d-%s", leaf.Path.Start-index, leaf.Path.IDs[index])
			}
			revision = c.parents[current]
			covered[current], ancestors[revision] = true, true
		}
		if photo, hasPhoto := leaf.Attachments["photo"]; hasPhoto != strings.HasSuffix(leaf.Write, "photo") || hasPhoto && string(photo.Data) != leaf.Write {
			c.fleet.reportFailure(s.name, "wrong content: %s is %+v", id, leaf)
		}
		leaves = append(leaves, leaf)
	}
	if slices.ContainsFunc(leaves, func(leaf clientLeaf) bool { return ancestors[leaf.Revision] }) {
		c.fleet.reportFailure(s.name, "false conflict: %s is %s", id, reply)
	}
	shown := c.getShown(s)
	for _, r := range sortRevisions(shown) {
		if r.id == id && !covered[r] {
			c.fleet.reportFailure(s.name, "lost edit: %s has shown %s, and now answers %d %s", id, r.revision, status, reply)
		}
	}
	maps.Copy(shown, covered)
	slices.SortFunc(leaves, func(a, b clientLeaf) int { return cmp.Compare(a.Revision, b.Revision) })
	return leaves, true
}

func sortRevisions(revisions map[documentRevision]bool) []documentRevision {
	return slices.SortedFunc(maps.Keys(revisions), func(a, b documentRevision) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.revision, b.revision))
	})
}

// editDocument extends or deletes a leaf. If s has no live one, it creates the document, so that ids collide.
func (c *shardClient) editDocument(s *authServer) {
	random := c.fleet.random
	id := pickOne(random, c.listIDs()...)
	leaves, isAnswered := c.readLeaves(s, id)
	if !isAnswered {
		return
	}
	c.writeCount++
	edit := clientLeaf{Channels: []string{formatCrew(0)}, Write: fmt.Sprint("write", c.writeCount)}
	if live := slices.DeleteFunc(leaves, func(leaf clientLeaf) bool { return leaf.IsDeleted }); len(live) > 0 {
		edit.Revision, edit.IsDeleted = pickOne(random, live...).Revision, generatePercent(random, 15)
	}
	if !edit.IsDeleted && generatePercent(random, 20) {
		edit.Write += " with a photo"
		edit.Attachments = map[string]clientAttachment{"photo": {[]byte(edit.Write)}}
	}
	body, err := json.Marshal(edit)
	c.fleet.requireNoError(err)
	query := pickOne(random, "", "", "", "", "?w=2")
	status, reply := c.sendRequest(s, http.MethodPut, id+query, string(body))
	if status != http.StatusCreated && status != http.StatusAccepted {
		return
	}
	var written struct{ Rev string }
	c.fleet.requireNoError(json.Unmarshal([]byte(reply), &written))
	c.fleet.recordStep(s, "edited", fmt.Sprintf("%s%s %s on %q: %d", id, query, written.Rev, edit.Revision, status))
	c.getShown(s)[documentRevision{id, written.Rev}] = true
	if edit.Revision != "" {
		c.parents[documentRevision{id, written.Rev}] = edit.Revision
	} else {
		defer c.readLeaves(s, id) // The path tells which tombstone the creation extends.
	}
	if query != "" && status == http.StatusCreated {
		c.confirmed[documentRevision{id, written.Rev}] = true
		c.fleet.countEvent("confirmed write")
	}
}

// readFeed follows the live feed of s, if that is a hub, until it has been idle for a second.
func (c *shardClient) readFeed(s *authServer) {
	if s.role != node.RoleHub {
		return
	}
	status, reply := c.sendRequest(s, http.MethodGet, "_changes?feed=continuous&timeout=1000&style=all_docs&since="+url.QueryEscape(c.feedPosition), "")
	if status != http.StatusOK {
		return
	}
	for line := range strings.FieldsSeq(reply) { // No row has a space, and a heartbeat is an empty line.
		var row struct {
			ID, Seq      string
			LastSequence string `json:"last_seq"`
			Changes      []struct{ Rev string }
		}
		c.fleet.requireNoError(json.Unmarshal([]byte(line), &row))
		for _, change := range row.Changes {
			c.listed[documentRevision{row.ID, change.Rev}] = true
		}
		c.feedPosition = cmp.Or(row.Seq, row.LastSequence)
	}
	c.fleet.recordStep(s, "read feed", c.feedPosition)
}

// compareLeaves returns nil if servers show the same leaves. Those then cover whatever any of them has shown.
func (c *shardClient) compareLeaves(servers []*authServer) error {
	for _, id := range c.listIDs() {
		var expected string
		for index, s := range servers {
			leaves, isAnswered := c.readLeaves(s, id)
			actual := ""
			for _, leaf := range leaves {
				actual += leaf.Revision + " "
			}
			if index == 0 && isAnswered {
				expected = actual
			} else if !isAnswered || actual != expected {
				return fmt.Errorf("%s has %s as %s (answered: %t), expected %s", s.name, id, actual, isAnswered, expected)
			}
		}
	}
	return nil
}

// checkFinalState requires that a converged fleet has every confirmed write, and that the feed has listed every leaf.
func (c *shardClient) checkFinalState() {
	hub := pickOne(c.fleet.random, c.fleet.hubs...)
	maps.Copy(c.getShown(hub), c.confirmed)
	c.readFeed(hub)
	for _, id := range c.listIDs() {
		leaves, _ := c.readLeaves(hub, id)
		for _, leaf := range leaves {
			if !c.listed[documentRevision{id, leaf.Revision}] {
				c.fleet.reportFailure(hub.name, "feed missed a change: %s %s", id, leaf.Revision)
			}
		}
	}
}
