package store

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// The first line is the winner, which the former crew has written after the move.
func TestEachPartOfAnOldExportHasTheChannelsOfTheWhole(t *testing.T) {
	var revisions []revtree.RevisionID
	for _, text := range []string{"2-b", "2-a", "1-a"} {
		revision, err := revtree.ParseRevisionID(text)
		require.NoError(t, err)
		revisions = append(revisions, revision)
	}
	noDots := revtree.AppendVersionVector(nil, nil)
	ancestry := &revtree.Ancestry{DocumentID: "a", Leaves: revisions[:2], LeafDots: [][]byte{noDots, noDots}, WriterEntries: noDots}
	hub := newFixture(t)
	for index, channel := range []string{"former", "current"} {
		results, err := hub.Write([]Edit{{
			ID: "a", Path: []revtree.RevisionID{revisions[index], revisions[2]}, Body: []byte(`{"channels":["` + channel + `"]}`), Channels: []string{channel},
			Routing: &revtree.Routing{ChannelNumbers: map[string]uint64{"former": 0, "current": 256}, LeafChannels: []string{channel}, Ancestry: ancestry},
		}})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		require.NoError(t, hub.View("a", func(d *Document) error {
			requireEqual(t, "channels after the line of "+channel, d.State.Routing().Channels(), []string{"current"})
			return nil
		}))
	}
}

func TestExportedLeavesOfADocumentShareOneCommit(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	var edits []Edit
	for index := range maxBatchDocuments + 1 {
		revision, err := revtree.ParseRevisionID(fmt.Sprintf("1-%d", index))
		require.NoError(t, err)
		edits = append(edits, Edit{ID: "a", Path: []revtree.RevisionID{revision}, Body: []byte("{}")})
	}
	_, err := source.Write(edits)
	require.NoError(t, err)
	_, err = target.Write(source.exportEdits("a"))
	require.NoError(t, err)
	requireEqual(t, "leaves", len(target.getLeaves("a")), len(edits))
	requireEqual(t, "sequence", target.db.DurableSequence(), uint64(1))
}
