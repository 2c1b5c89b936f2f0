package delta

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/require"
	"github.com/portmere/coppice/internal/workload"
)

// splitPieces cuts body after one comma in spacing, selected by the bytes before it.
func splitPieces(body []byte, spacing uint64) (pieces [][]byte) {
	start, end := 0, 0
	for token := range bytes.SplitAfterSeq(body, []byte(",")) {
		if end += len(token); xxh3.Hash(token)%spacing == 0 || end == len(body) {
			pieces, start = append(pieces, body[start:end]), end
		}
	}
	return pieces
}

// exchangeHashes is the alternative without stored stamps: the receiver sends 16 bits for each
// piece of its body, and the sender answers with indexes of those pieces and with text.
func exchangeHashes(block *Block, held, body []byte, spacing uint64) (uploadBytes int, isRebuilt bool) {
	heldPieces := splitPieces(held, spacing)
	hashes := make([]uint16, len(heldPieces))
	for index, piece := range heldPieces {
		hashes[index] = uint16(xxh3.Hash(piece))
	}
	var rebuilt []byte
	next := 0
	for _, piece := range splitPieces(body, spacing) {
		hash := uint16(xxh3.Hash(piece))
		distance := slices.Index(slices.Concat(hashes[next:], hashes[:next]), hash)
		block.Structure = appendCount(block.Structure, distance+1)
		if distance < 0 {
			block.Text = append(append(block.Text, piece...), 0)
		} else {
			piece, next = heldPieces[(next+distance)%len(hashes)], (next+distance+1)%len(hashes)
		}
		rebuilt = append(rebuilt, piece...)
	}
	return 2 * len(hashes), bytes.Equal(rebuilt, body)
}

// BenchmarkAlternatives reports the bytes of the bodies alone, after zstd.
func BenchmarkAlternatives(b *testing.B) {
	histories := map[string][]editHistory{
		"members":    listWorkloadHistories(workload.Fleet{}),
		"one-member": listWorkloadHistories(workload.Fleet{Edits: workload.SingleMemberEdits}),
		"rewrite":    listWorkloadHistories(workload.Fleet{Edits: workload.Rewrites}),
	}
	if *corpusPath != "" {
		histories = map[string][]editHistory{"corpus": readCorpus(b)}
	}
	compressor, err := zstd.NewWriter(nil)
	require.NoError(b, err)
	for name := range histories {
		c := replayHistories(b, histories[name], 1)
		measure := func(design string, encode func(block *Block, sender *replica, held, body []byte) (uploadBytes int, isRebuilt bool)) {
			b.Run(name+"/"+design, func(b *testing.B) {
				var block Block
				var totalBytes, failureCount int
				for b.Loop() {
					block, totalBytes, failureCount = Block{}, 0, 0
					for index, sender := range c.senders {
						uploadBytes, isRebuilt := encode(&block, sender, c.receivers[index].state.Winner().Body, sender.state.Winner().Body)
						totalBytes, failureCount = totalBytes+uploadBytes, failureCount+selectFlag(1, !isRebuilt)
					}
				}
				totalBytes += len(compressor.EncodeAll(block.Structure, nil)) + len(compressor.EncodeAll(block.Text, nil)) + len(block.Verbatim)
				b.ReportMetric(float64(totalBytes), "B")
				b.ReportMetric(float64(failureCount), "failures")
			})
		}
		var state stampedState
		var p patch
		var d differ
		measure("whole", func(block *Block, _ *replica, _, body []byte) (int, bool) {
			return 0, (&patch{lastText: body}).appendTo(block)
		})
		measure("stamps", func(block *Block, sender *replica, _, body []byte) (int, bool) {
			require.NoError(b, state.load(&sender.document))
			p.build(body, state.leafStamps[0].runs, catchUpBase)
			return 0, p.appendTo(block)
		})
		measure("true-base", func(block *Block, _ *replica, held, body []byte) (int, bool) {
			p.build(body, spliceRuns(nil, []run{{len(held), 1, 0}}, d.findMatches(held, body), 2), 1)
			return 0, p.appendTo(block)
		})
		for _, spacing := range []uint64{1, 2, 4} {
			measure(fmt.Sprint("hashes-", spacing), func(block *Block, _ *replica, held, body []byte) (int, bool) {
				return exchangeHashes(block, held, body, spacing)
			})
		}
	}
}
