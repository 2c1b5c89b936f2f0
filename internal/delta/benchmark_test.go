package delta

import (
	"bytes"
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/zstd"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

var corpusPath = flag.String("corpus", "", "a file with one editHistory per line, in JSON, for BenchmarkCatchUp")

// An editHistory lists the bodies of a document, of which the receiver holds Bodies[Base].
type editHistory struct {
	ID     string
	Base   int
	Bodies []string
}

func listWorkloadHistories(fleet workload.Fleet) (histories []editHistory) {
	fleet.Seed, fleet.HubCount, fleet.CrewCount, fleet.MeanDocumentCount, fleet.HasEqualCrews = 1, 1, 1, 3000, true
	crew := fleet.BuildCrew(0)
	for _, edit := range crew.ListEdits(workload.Author{Kind: workload.AuthorServer}) {
		h, source := editHistory{ID: edit.Document.ID, Base: edit.GetForkGeneration() - 1}, crew.NewHistory(edit.Document, edit.Author)
		for generation := 1; generation <= edit.Generation; generation++ {
			h.Bodies = append(h.Bodies, string(source.AppendBody(nil, generation)))
		}
		histories = append(histories, h)
	}
	return histories
}

// A catchUp holds the changed documents of a sender and of a receiver at catchUpBase.
type catchUp struct{ senders, receivers []*replica }

const catchUpBase = 100_000_000

// replayHistories spreads the edits over realistic sequences, and over writerCount writers.
func replayHistories(t testing.TB, histories []editHistory, writerCount int) (c catchUp) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, h := range histories {
		hub := newReplica(t, 0)
		hub.document.ID = h.ID
		for index, body := range h.Bodies {
			hub.writer = revtree.WriterID(rand.New(rand.NewPCG(random.Uint64N(uint64(writerCount)), 0)).Uint64())
			hub.sequenceStep = 1 + random.Uint64N(catchUpBase/uint64(len(h.Bodies)))
			if index == h.Base+1 {
				c.receivers, hub.sequenceStep = append(c.receivers, hub.clone(1)), catchUpBase
			}
			hub.write(body)
		}
		c.senders = append(c.senders, hub)
	}
	return c
}

// encode returns blocks of about 32 KiB.
func (c catchUp) encode(e *Encoder, options Options, visit func(Block)) {
	e.Reset()
	for index, sender := range c.senders {
		e.AppendEntry(&sender.document, &options)
		if e.Len() >= 32<<10 || e.IsFull() || index == len(c.senders)-1 {
			visit(e.Finish())
		}
	}
}

// measure returns the size of each column after one zstd stream.
func (c catchUp) measure(t testing.TB, options Options) (structureBytes, textBytes, verbatimBytes int) {
	var output bytes.Buffer
	stream, err := zstd.NewWriter(&output, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	require.NoError(t, err)
	compress := func(data []byte) int {
		output.Reset()
		_, err := stream.Write(data)
		require.NoError(t, cmp.Or(err, stream.Flush()))
		return output.Len()
	}
	c.encode(new(Encoder), options, func(block Block) {
		structureBytes, textBytes, verbatimBytes = structureBytes+compress(block.Structure), textBytes+compress(block.Text), verbatimBytes+len(block.Verbatim)
	})
	return structureBytes, textBytes, verbatimBytes
}

func (c catchUp) countFailures(t testing.TB, blocks []Block) (failureCount int) {
	var decoder Decoder
	var expander Expander
	receivers := c.receivers
	for _, block := range blocks {
		entries, err := decoder.Decode(block)
		require.NoError(t, err)
		for index := range entries {
			if r := receivers[index]; expander.Expand(&entries[index], r.document.ID, r.getLocal()) == nil {
				failureCount++
			}
		}
		receivers = receivers[len(entries):]
	}
	return failureCount
}

// BenchmarkCatchUp reports the bytes and times of one tablet's pull.
func BenchmarkCatchUp(b *testing.B) {
	run := func(name string, writerCount int, listHistories func() []editHistory) {
		b.Run(name, func(b *testing.B) { benchmarkCatchUp(b, replayHistories(b, listHistories(), writerCount)) })
	}
	for _, style := range []workload.EditStyle{workload.MemberEdits, workload.SingleMemberEdits, workload.Rewrites} {
		run(string(style), 1, func() []editHistory { return listWorkloadHistories(workload.Fleet{Edits: style}) })
	}
	run("120-writers", 120, func() []editHistory { return listWorkloadHistories(workload.Fleet{}) })
	run("250B", 1, func() []editHistory { return listWorkloadHistories(workload.Fleet{BodySize: workload.SmallBodies}) })
	if *corpusPath != "" {
		run("corpus", 1, func() []editHistory { return readCorpus(b) })
	}
}

func readCorpus(t testing.TB) (histories []editHistory) {
	content, err := os.ReadFile(*corpusPath)
	require.NoError(t, err)
	for line := range bytes.Lines(content) {
		histories = append(histories, editHistory{})
		require.NoError(t, json.Unmarshal(line, &histories[len(histories)-1]))
	}
	return histories
}

func benchmarkCatchUp(b *testing.B, c catchUp) {
	options := Options{Base: catchUpBase, PeerDocumentCount: 3000}
	var e Encoder
	var blocks []Block
	c.encode(&e, options, func(block Block) {
		blocks = append(blocks, Block{slices.Clone(block.Structure), slices.Clone(block.Text), slices.Clone(block.Verbatim)})
	})
	b.Run("stamp", func(b *testing.B) {
		var stamper Stamper
		var buffer []byte
		for b.Loop() {
			for index, receiver := range c.receivers {
				buffer = stamper.AppendStamps(buffer[:0], &receiver.document, c.senders[index].document.State)
			}
		}
		stampBytes := 0
		for _, sender := range c.senders {
			stampBytes += len(sender.document.Stamps)
		}
		b.ReportMetric(float64(stampBytes)/float64(len(c.senders)), "stamp-B/document")
		b.ReportMetric(float64(len(c.senders)), "documents")
	})
	b.Run("send", func(b *testing.B) {
		for b.Loop() {
			c.encode(&e, options, func(Block) {})
		}
		structureBytes, textBytes, verbatimBytes := c.measure(b, options)
		b.ReportMetric(float64(structureBytes), "structure-B")
		b.ReportMetric(float64(textBytes), "text-B")
		b.ReportMetric(float64(verbatimBytes), "verbatim-B")
		for name, variant := range map[string]Options{"total-B": options, "with-ids-B": {Base: catchUpBase}, "whole-B": {}} {
			structureBytes, textBytes, verbatimBytes := c.measure(b, variant)
			b.ReportMetric(float64(structureBytes+textBytes+verbatimBytes), name)
		}
	})
	b.Run("receive", func(b *testing.B) {
		for b.Loop() {
			c.countFailures(b, blocks)
		}
		b.ReportMetric(float64(c.countFailures(b, blocks)), "failures")
	})
}
