package wide

import (
	"context"
	"crypto/md5"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/workload"
)

const wideID = "wide"

// A shape says where the index-th branch leaves the trunk, and how many edits it has.
type shape struct {
	name      string
	editCount int
	// getFork returns a generation, which never decreases with index.
	getFork func(index int) int
}

var shapes = []shape{
	{name: "siblings", editCount: 1, getFork: func(int) int { return 900 }},
	// 2,000 forks spread over the history that a document of generation 900 retains.
	{name: "recent", editCount: 5, getFork: func(index int) int { return min(801+index*94/2000, 894) }},
	{name: "trunk", editCount: 5, getFork: func(index int) int { return 100 + 17*index }},
	{name: "disjoint", editCount: workload.RevsLimit, getFork: func(int) int { return 800 }},
}

// generateBody returns a work order that no earlier call on r returned.
func (r *run) generateBody() []byte {
	return workload.AppendBody(nil, 1, r.bodyCount.Add(1), 0, []string{"crew-1", "depot-1"})
}

// prependMembers returns the JSON object body with members, a comma-terminated list, at its start.
func prependMembers(body []byte, members string) []byte {
	return append([]byte("{"+members), body[1:]...)
}

// buildInjection returns the _bulk_docs request that adds the index-th branch to document id.
func (s shape) buildInjection(id string, index int, body []byte) (request []byte, revision string) {
	fork := s.getFork(index)
	tip := fork + s.editCount
	var hashes []byte
	for generation := tip; generation > tip-workload.RevsLimit; generation-- {
		branch := -1
		if generation > fork {
			branch = index
		}
		hashes = fmt.Appendf(hashes, `"%x",`, md5.Sum(fmt.Append(nil, generation, branch)))
	}
	revision = fmt.Sprintf("%d-%s", tip, hashes[1:33])
	members := fmt.Sprintf(`"_id":%q,"_rev":%q,"_revisions":{"start":%d,"ids":[%s]},`, id, revision, tip, hashes[:len(hashes)-1])
	return fmt.Appendf(nil, `{"new_edits":false,"docs":[%s]}`, prependMembers(body, members)), revision
}

// postBulk fails if any row failed.
func (s server) postBulk(ctx context.Context, database string, request any) ([]client.WriteResult, error) {
	var results []client.WriteResult
	if err := s.DoJSON(ctx, http.MethodPost, client.JoinPath(database, "_bulk_docs"), request, &results); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(results, func(result client.WriteResult) bool { return result.Error != "" }); index >= 0 {
		return nil, fmt.Errorf("_bulk_docs row %d: %+v", index, results[index])
	}
	return results, nil
}

// extendDocument makes editCount ordinary edits in one request. The last one has finalBody.
func (s server) extendDocument(ctx context.Context, database string, parent revtree.RevisionID, editCount int, finalBody []byte) (revtree.RevisionID, error) {
	var documents []jsontext.Value
	for index := range editCount {
		body, members := finalBody, fmt.Sprintf(`"_id":%q,`, wideID)
		if index < editCount-1 {
			body = fmt.Appendf(nil, `{"draft":%q}`, database)
		}
		if !parent.IsZero() {
			members += fmt.Sprintf(`"_rev":%q,`, parent)
		}
		parsed, err := document.Parse(body)
		if err != nil {
			return parent, err
		}
		documents, parent = append(documents, prependMembers(body, members)), document.ComputeRevisionID(parent, false, parsed.Body, nil)
	}
	if editCount == 0 {
		return parent, nil
	}
	_, err := s.postBulk(ctx, database, map[string]any{"docs": documents})
	return parent, err
}

func (s server) createDatabase(ctx context.Context, name string) error {
	if err := s.DoJSON(ctx, http.MethodPut, client.JoinPath(name)+"?q=1", nil, nil); err != nil {
		return err
	}
	return s.DoJSON(ctx, http.MethodPut, client.JoinPath(name, "_revs_limit"), workload.RevsLimit, nil)
}

func (s server) deleteDatabase(ctx context.Context, name string) error {
	return s.DoJSON(ctx, http.MethodDelete, client.JoinPath(name), nil, nil)
}

func (s server) replicateDatabase(ctx context.Context, source, target string) error {
	return s.DoJSON(ctx, http.MethodPost, "/_replicate", map[string]string{"source": source, "target": target}, nil)
}

// editBranches makes each branch on a replica of its own, which is a database with its own writer
// id: it pulls the trunk, edits, and pushes to the source. The replicas live on the target server.
func (r *run) editBranches(ctx context.Context) error {
	trunkDatabase := r.database + "-trunk"
	if err := r.target.createDatabase(ctx, trunkDatabase); err != nil {
		return err
	}
	var trunk revtree.RevisionID
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for index := range r.branchCount {
		replica := fmt.Sprint(r.database, "-replica-", index)
		var err error
		if trunk, err = r.target.extendDocument(ctx, trunkDatabase, trunk, r.shape.getFork(index)-int(trunk.Generation()), r.generateBody()); err == nil {
			err = r.target.createDatabase(ctx, replica)
		}
		if err == nil {
			err = r.target.replicateDatabase(ctx, trunkDatabase, replica)
		}
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		fork, body := trunk, r.generateBody()
		group.Go(func() error {
			tip, err := r.target.extendDocument(ctx, replica, fork, r.shape.editCount, body)
			if err != nil {
				return err
			}
			mutex.Lock()
			r.liveBodies[tip.String()] = body
			mutex.Unlock()
			if err := r.target.replicateDatabase(ctx, replica, r.source.adminURL+"/"+r.database); err != nil {
				return err
			}
			return r.target.deleteDatabase(ctx, replica)
		})
	}
	return group.Wait()
}

// verifyLeaves compares the leaves of the wide document in database with the expected ones.
func (r *run) verifyLeaves(ctx context.Context, s server, database string) error {
	leaves, err := s.GetLeaves(ctx, database, wideID)
	if err != nil {
		return err
	}
	leafCount := len(leaves)
	leaves = slices.CompactFunc(leaves, func(a, b client.Leaf) bool { return a.Revision == b.Revision })
	leaves = slices.DeleteFunc(leaves, func(leaf client.Leaf) bool { return leaf.Deleted })
	if len(leaves) != len(r.liveBodies) || leafCount != len(leaves)+r.tombstoneCount {
		return fmt.Errorf("%s has %d leaves, %d live; expected %d live and %d deleted", database, leafCount, len(leaves), len(r.liveBodies), r.tombstoneCount)
	}
	for _, leaf := range leaves {
		// CouchDB rewrites numbers, so compare canonical forms.
		expected := jsontext.Value(slices.Clone(r.liveBodies[leaf.Revision]))
		if expected.Canonicalize() != nil || leaf.Body.Canonicalize() != nil || !slices.Equal(expected, leaf.Body) {
			return fmt.Errorf("%s: leaf %s is unexpected or has another body", database, leaf.Revision)
		}
	}
	return nil
}
