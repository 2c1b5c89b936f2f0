package harness

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/workload"
)

const (
	writeBatchSize = 500
	photoName      = "photo.jpg"
)

type writeResult struct {
	ID       string `json:"id"`
	Revision string `json:"rev"`
	Error    string `json:"error"`
	Reason   string `json:"reason"`
}

// postWhenReady repeats a request while the status is 503, which a new hub returns from its first
// contact with a peer until it has caught up.
func (n *Node) postWhenReady(ctx context.Context, path string, input, output any) error {
	for {
		err := n.Call(ctx, http.MethodPost, path, input, output)
		if remote.GetStatusCode(err) != http.StatusServiceUnavailable || Sleep(ctx, 200*time.Millisecond) != nil {
			return err
		}
	}
}

// sendBulkDocuments posts a _bulk_docs body and fails if any document was refused.
func (n *Node) sendBulkDocuments(ctx context.Context, crew int, body []byte) ([]writeResult, error) {
	var results []writeResult
	if err := n.postWhenReady(ctx, n.GetDatabasePath(crew)+"/_bulk_docs", body, &results); err != nil {
		return nil, err
	}
	for _, result := range results {
		if result.Error != "" {
			return nil, fmt.Errorf("write %s on %s: %s: %s", result.ID, n.Name, result.Error, result.Reason)
		}
	}
	return results, nil
}

// WriteReplicated writes the last revision of each edit with its path (new_edits=false). One write
// thus stands for the hundreds that a hot document takes, and revision ids are known in advance.
func (n *Node) WriteReplicated(ctx context.Context, crew *workload.Crew, edits []workload.Edit) error {
	for batch := range slices.Chunk(edits, writeBatchSize) {
		if _, err := n.sendBulkDocuments(ctx, crew.Index, encodeReplicated(crew, batch)); err != nil {
			return err
		}
	}
	return nil
}

func encodeReplicated(crew *workload.Crew, edits []workload.Edit) []byte {
	body := append(make([]byte, 0, 2500*len(edits)), `{"new_edits":false,"docs":[`...)
	for index, edit := range edits {
		body = appendSeparator(body, index)
		body = fmt.Appendf(body, `{"_id":%q,"_rev":%q,"_revisions":{"start":%d,"ids":[`,
			edit.Document.ID, formatRevision(crew, edit), edit.Generation)
		for generation := edit.Generation; generation > 0; generation-- {
			body = append(appendSeparator(body, edit.Generation-generation), '"')
			body = append(crew.AppendRevisionHash(body, edit.Document, edit.Author, generation), '"')
		}
		body = appendMembers(append(body, "]}"...), crew.NewHistory(edit.Document, edit.Author), edit.Generation)
	}
	return append(body, "]}"...)
}

// WriteEdits makes every edit of each branch as an ordinary write on the preceding revision. Each
// request advances every unfinished branch by one generation.
func (n *Node) WriteEdits(ctx context.Context, crew *workload.Crew, edits []workload.Edit) error {
	branches, err := n.openBranches(ctx, crew, edits)
	for err == nil && len(branches) > 0 {
		for batch := range slices.Chunk(branches, writeBatchSize) {
			if err := n.advanceBranches(ctx, crew.Index, batch); err != nil {
				return err
			}
		}
		branches = slices.DeleteFunc(branches, func(branch *openBranch) bool { return branch.leaf.Generation() == branch.Generation })
	}
	return err
}

// openBranch is an edit of which the revisions up to leaf have been written.
type openBranch struct {
	workload.Edit
	history *workload.History
	leaf    workload.Leaf
}

// openBranches reads the revision that each edit starts from, which is the node's winner.
func (n *Node) openBranches(ctx context.Context, crew *workload.Crew, edits []workload.Edit) (branches []*openBranch, err error) {
	for batch := range slices.Chunk(edits, writeBatchSize) {
		var ids []string
		for _, edit := range batch {
			ids = append(ids, edit.Document.ID)
		}
		var listing struct {
			Rows []struct {
				Value revisionReference `json:"value"`
			} `json:"rows"`
		}
		if err := n.postWhenReady(ctx, n.GetDatabasePath(crew.Index)+"/_all_docs", map[string]any{"keys": ids}, &listing); err != nil {
			return nil, err
		}
		for index, edit := range batch {
			leaf := workload.Leaf{Revision: listing.Rows[index].Value.Revision}
			if leaf.Generation() != edit.GetForkGeneration() {
				return nil, fmt.Errorf("%s holds revision %q of %s, expected generation %d", n.Name, leaf.Revision, edit.Document.ID, edit.GetForkGeneration())
			}
			branches = append(branches, &openBranch{edit, crew.NewHistory(edit.Document, edit.Author), leaf})
		}
	}
	return branches, nil
}

// advanceBranches writes the next revision of each branch, and any conflict that it resolves.
func (n *Node) advanceBranches(ctx context.Context, crew int, branches []*openBranch) error {
	body := []byte(`{"docs":[`)
	var forks []*openBranch
	for index, branch := range branches {
		body = appendEdit(appendSeparator(body, index), branch.history, branch.leaf)
		if branch.ResolvesConflict(branch.leaf.Generation() + 1) {
			forks = append(forks, new(*branch))
		}
	}
	results, err := n.sendBulkDocuments(ctx, crew, append(body, "]}"...))
	for index, result := range results {
		branches[index].leaf.Revision = result.Revision
	}
	if err != nil || len(forks) == 0 {
		return err
	}
	return n.writeResolvedConflicts(ctx, forks)
}

// appendEdit appends the JSON document that writes the history's next revision as a child of parent.
func appendEdit(dst []byte, history *workload.History, parent workload.Leaf) []byte {
	dst = fmt.Appendf(dst, `{"_id":%q`, history.Document.ID)
	if parent.Revision != "" {
		dst = fmt.Appendf(dst, `,"_rev":%q`, parent.Revision)
	}
	return appendMembers(dst, history, parent.Generation()+1)
}

// appendMembers completes an open JSON object with the revision's photo, if any, and the members of its body.
func appendMembers(dst []byte, history *workload.History, generation int) []byte {
	if photo := history.GeneratePhoto(); photo != nil {
		dst = append(dst, `,"_attachments":{"`+photoName+`":{"content_type":"image/jpeg","data":"`...)
		dst = append(base64.StdEncoding.AppendEncode(dst, photo), `"}}`...)
	}
	braceOffset := len(dst)
	dst = history.AppendBody(dst, generation)
	dst[braceOffset] = ','
	return dst
}

func appendSeparator(dst []byte, elementIndex int) []byte {
	if elementIndex > 0 {
		return append(dst, ',')
	}
	return dst
}

func getBaseEdit(document *workload.Document) workload.Edit {
	return workload.Edit{Document: document, Branch: workload.Branch{Generation: document.BaseGeneration}}
}

// formatRevision returns the id that WriteReplicated gives to the edit's last revision.
func formatRevision(crew *workload.Crew, edit workload.Edit) string {
	text := append(strconv.AppendInt(nil, int64(edit.Generation), 10), '-')
	return string(crew.AppendRevisionHash(text, edit.Document, edit.Author, edit.Generation))
}
