package revhistory

import (
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

func parsePolicy(t testing.TB, rules string) *fieldmerge.Policy {
	t.Helper()
	policy, err := fieldmerge.ParsePolicy([]byte(`{"history_days":1,"auto_merge":true,"rules":[` + rules + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	return policy
}

// A replica is a real revision tree that keeps three ids per path, with its records.
type replica struct {
	t       testing.TB
	name    string
	state   *revtree.State
	options revtree.Options
	policy  *fieldmerge.Policy
	records []Record
}

func newReplica(t testing.TB, name string, policy *fieldmerge.Policy) *replica {
	options := revtree.Options{DocumentID: "order", Writer: revtree.WriterID(name[0]) << 40, RevsLimit: 3}
	return &replica{t: t, name: name, state: new(revtree.State), options: options, policy: policy}
}

// commitChange runs mutate, and passes its records through their encoding.
func (r *replica) commitChange(provenance Provenance, mutate func() error) {
	r.t.Helper()
	previous := r.state.Clone().Leaves()
	if err := mutate(); err != nil {
		r.t.Fatal(err)
	}
	for _, record := range BuildRecords(previous, r.state, provenance, HashUnmarkedTombstones(previous)) {
		decoded, err := DecodeRecord(AppendRecord(nil, &record))
		if err != nil {
			r.t.Fatal(err)
		}
		r.records = append(r.records, decoded)
	}
}

func buildLeaf(t testing.TB, parent revtree.RevisionID, isDeleted bool, body string, attachments ...revtree.Attachment) revtree.Leaf {
	t.Helper()
	channels, err := document.ValidateBody([]byte(body))
	if err != nil {
		t.Fatal(err)
	}
	id := document.ComputeRevisionID(parent, isDeleted, []byte(body), attachments)
	return revtree.Leaf{ID: id, Deleted: isDeleted, Body: []byte(body), Channels: channels, Attachments: attachments}
}

func (r *replica) getWinnerID() revtree.RevisionID {
	if winner := r.state.Winner(); winner != nil {
		return winner.ID
	}
	return revtree.RevisionID{}
}

func (r *replica) editWinner(body string, attachments ...revtree.Attachment) revtree.RevisionID {
	r.t.Helper()
	parent := r.getWinnerID()
	leaf := buildLeaf(r.t, parent, false, body, attachments...)
	r.writeRevisions(&Merge{Winner: parent, Leaf: leaf})
	return leaf.ID
}

// writeRevisions also takes an ordinary edit, as a merge without losers.
func (r *replica) writeRevisions(merge *Merge) {
	r.t.Helper()
	r.commitChange(Provenance{Author: r.name, TimeMillis: 1}, func() error { return merge.AddTo(r.state, r.options) })
}

func (r *replica) pullState(source *replica) {
	r.t.Helper()
	r.commitChange(Provenance{UploadedBy: source.name}, func() error {
		_, err := r.state.Merge(source.state.Clone(), r.options)
		return err
	})
}

func (r *replica) buildGraph() *Graph { return NewGraph(r.state, r.records, r.policy) }

func (r *replica) planMerge() *Merge { return r.buildGraph().PlanMerge(Conditions{}, acceptLoser) }

func acceptLoser(*revtree.Leaf) bool { return true }
