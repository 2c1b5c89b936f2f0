package harness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/workload"
)

// AgeHotDocuments creates the hot documents of d.Crews as Fleet.AgeDays leave them, on an extra node
// of nodes that then syncs with hub. The node restarts for each writer id, under which it receives
// a long path, makes one ordinary edit, and may resolve a conflict.
func (d *Deployment) AgeHotDocuments(ctx context.Context, nodes *cluster.Cluster, hub *Node, secrets Secrets) (err error) {
	process, err := addTablet(nodes, "writer-"+hub.Name, secrets)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, process.Kill()) }()
	if _, err := d.Network.addSiteHosts(nil, map[int]*cluster.Node{0: process}); err != nil {
		return err
	}
	var branches []*openBranch
	var channels []string
	for _, index := range d.Crews {
		crew := d.Fleet.BuildCrew(index)
		channels = append(channels, crew.Channels[0])
		for _, edit := range crew.ListEdits(workload.Author{}) {
			if edit.Document.AgedGeneration > 0 {
				branches = append(branches, &openBranch{Edit: edit, history: crew.NewHistory(edit.Document, edit.Author)})
			}
		}
	}
	writer := &CoppiceTablet{Node: &Node{Name: process.Name}}
	for writerIndex := range d.Fleet.CountWriterIDs() {
		if err := errors.Join(process.Stop(ctx), process.Start(ctx)); err != nil {
			return err
		}
		writer.Client = process.Client()
		if err := writer.ageBranches(ctx, branches, workload.WriterResolvesConflict(writerIndex)); err != nil {
			return err
		}
	}
	tokens, err := IssueTokens(ctx, hub, []Credential{NewCredential(writer.Name, "tablet", channels, []string{"*"})})
	if err != nil {
		return err
	}
	link := map[string]any{"upstreams": []string{hub.URL()}, "channels": channels, "token": tokens[writer.Name], "manual": true}
	if err := writer.Call(ctx, http.MethodPut, "/"+DatabaseName+"/_link", link, nil); err != nil {
		return err
	}
	_, err = writer.CatchUp(ctx)
	return err
}

// ageBranches advances each branch by workload.GenerationsPerWriterID.
func (n *Node) ageBranches(ctx context.Context, branches []*openBranch, resolvesConflict bool) error {
	forks, err := n.writeRandomPaths(ctx, branches, workload.GenerationsPerWriterID-1)
	if err != nil {
		return err
	}
	for index, fork := range forks {
		branches[index].leaf = fork.leaf
	}
	if err := n.advanceBranches(ctx, anyCrew, branches); err != nil || !resolvesConflict {
		return err
	}
	return n.writeResolvedConflicts(ctx, forks)
}

// anyCrew serves where the node has one database for all crews.
const anyCrew = 0

// writeResolvedConflicts adds a branch at the leaf of each fork, which already has a child, and deletes it.
func (n *Node) writeResolvedConflicts(ctx context.Context, forks []*openBranch) error {
	losers, err := n.writeRandomPaths(ctx, forks, workload.ConflictBranchDepth)
	if err != nil {
		return err
	}
	body := []byte(`{"docs":[`)
	for index, loser := range losers {
		body = fmt.Appendf(appendSeparator(body, index), `{"_id":%q,"_rev":%q,"_deleted":true}`, loser.Document.ID, loser.leaf.Revision)
	}
	_, err = n.sendBulkDocuments(ctx, anyCrew, append(body, "]}"...))
	return err
}

// writeRandomPaths writes a replicated descendant of each branch's leaf, depth generations later,
// with the body that the branch last wrote. It returns copies of the branches that end there.
func (n *Node) writeRandomPaths(ctx context.Context, branches []*openBranch, depth int) (descendants []*openBranch, err error) {
	body := []byte(`{"new_edits":false,"docs":[`)
	for index, branch := range branches {
		var hashes []string
		for range depth {
			hashes = append(hashes, fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()))
		}
		if _, hash, ok := strings.Cut(branch.leaf.Revision, "-"); ok {
			hashes = append(hashes, hash)
		}
		generation := branch.leaf.Generation() + depth
		leaf := workload.Leaf{Revision: fmt.Sprintf("%d-%s", generation, hashes[0])}
		body = fmt.Appendf(appendSeparator(body, index), `{"_id":%q,"_rev":%q,"_revisions":{"start":%d,"ids":["%s"]}`,
			branch.Document.ID, leaf.Revision, generation, strings.Join(hashes, `","`))
		body = appendMembers(body, branch.history, branch.leaf.Generation()+1)
		descendants = append(descendants, &openBranch{branch.Edit, branch.history, leaf})
	}
	_, err = n.sendBulkDocuments(ctx, anyCrew, append(body, "]}"...))
	return descendants, err
}
