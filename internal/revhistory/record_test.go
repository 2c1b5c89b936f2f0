package revhistory

import (
	"errors"
	"reflect"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/revtree"
)

// buildMergedReplica returns a replica whose records include a root, edits, a merge and its tombstone.
func buildMergedReplica(t testing.TB) *replica {
	hub, tablet := forkReplicas(t, `{"a":0}`)
	hub.editWinner(`{"a":1}`, revtree.Attachment{Name: "photo", RevisionPosition: 2})
	tablet.editWinner(`{"a":0,"b":1}`)
	hub.pullState(tablet)
	hub.writeRevisions(hub.planMerge())
	tablet.editWinner(`{"a":0,"b":2}`)
	hub.pullState(tablet)
	return hub
}

func TestRecordSurvivesItsEncodingAndTruncationIsDetected(t *testing.T) {
	for _, record := range buildMergedReplica(t).records {
		record.TombstoneHash, record.Provenance = 7, Provenance{"crew", "depot", -1, 1 << 41}
		encoded := AppendRecord(nil, &record)
		if decoded, err := DecodeRecord(encoded); err != nil || !reflect.DeepEqual(decoded, record) {
			t.Errorf("DecodeRecord = %+v, %v, expected %+v", decoded, err, record)
		}
		for length := range encoded {
			if _, err := DecodeRecord(encoded[:length]); !errors.Is(err, ErrInvalidRecord) {
				t.Errorf("DecodeRecord of %d of %d bytes = %v, expected ErrInvalidRecord", length, len(encoded), err)
			}
		}
	}
}

func TestReverseDeltaAppliesToABodyThatAPeerReordered(t *testing.T) {
	var record Record
	record.setReplaced(&revtree.Leaf{Body: []byte(`{"b":1,"a":"x"}`)}, buildSnapshot(&revtree.Leaf{Body: []byte(`{"b":2,"a":"x"}`)}))
	content, _, ok := decodeSnapshot(record.rebuildReplaced(buildSnapshot(&revtree.Leaf{Body: []byte(`{"a":"\u0078","b":2}`)})))
	if !ok || string(content.Body) != `{"a":"x","b":1}` {
		t.Errorf("rebuilt %s, %t", content.Body, ok)
	}
	if snapshot := record.rebuildReplaced(buildSnapshot(&revtree.Leaf{Body: []byte(`{"a":"y","b":2}`)})); snapshot != nil {
		t.Errorf("rebuilt %q from another content, expected nil", snapshot)
	}
}

// FuzzDecodeRecord also checks that a graph with any record plans only valid merges.
func FuzzDecodeRecord(f *testing.F) {
	hub := buildMergedReplica(f)
	for _, record := range hub.records {
		f.Add(AppendRecord(nil, &record))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := DecodeRecord(data)
		if err != nil {
			return
		}
		if decoded, err := DecodeRecord(AppendRecord(nil, &record)); err != nil || !reflect.DeepEqual(decoded, record) {
			t.Fatalf("round trip of %+v = %+v, %v", record, decoded, err)
		}
		graph := NewGraph(hub.state, append([]Record{record}, hub.records...), hub.policy)
		rows, merge := graph.ListDiffRows(Conditions{}), graph.PlanMerge(Conditions{}, acceptLoser)
		if (merge != nil) != (rows[0].State == StateMergeable) {
			t.Fatalf("merge = %+v, but the state is %s", merge, rows[0].State)
		}
	})
}

func FuzzRebuildSnapshot(f *testing.F) {
	snapshot := buildSnapshot(buildMergedReplica(f).state.Winner())
	f.Add(append(appendField(nil, snapshot), 0, 0), snapshot)
	f.Fuzz(func(t *testing.T, reverseDelta, snapshot []byte) {
		record := Record{ReverseDelta: reverseDelta, Checksum: xxh3.Hash(snapshot)}
		if rebuilt := record.rebuildReplaced(snapshot); rebuilt != nil && string(rebuilt) != string(snapshot) {
			t.Fatalf("rebuilt %q, expected %q", rebuilt, snapshot)
		}
		if content, _, ok := decodeSnapshot(snapshot); ok && !parsePolicy(t, "").NewMerger(content).MergeLoser(content, content) {
			t.Fatalf("%q conflicts with itself", snapshot)
		}
	})
}
