package connected

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/workload"
)

// depotSlot follows the slots of a crew's tablets.
const depotSlot = workload.TabletsPerCrew

// A crew records every edit of its documents, and when each of its replicas has stored it. Each document
// has one writer, the tablet whose slot is the document's index modulo the crew size, so none has a conflict.
type crew struct {
	*workload.Crew
	documents []trackedDocument
	byID      map[string]*trackedDocument
	// replicas holds the tablets by slot, and then the depot.
	replicas [depotSlot + 1]*replica
	// pendingCount counts, for all crews, the pairs of an edit and a replica that lacks it.
	pendingCount *atomic.Int64
}

type trackedDocument struct {
	*workload.Document
	// writeMutex guards revision, and is held during a write.
	writeMutex sync.Mutex
	revision   revtree.RevisionID
	// mutex guards edits, which has an element for each generation, and the generation that each replica has stored.
	mutex             sync.Mutex
	edits             []trackedEdit
	storedGenerations [depotSlot + 1]uint32
}

type trackedEdit struct {
	dueTime time.Time
	// latencies receives a sample for each tablet that has its bit in audience.
	latencies *samples
	audience  uint16
	// writerHub is the index of the hub that the writer prefers.
	writerHub int
}

// samples collects durations from many goroutines.
type samples struct {
	mutex     sync.Mutex
	durations []time.Duration
	// details has an element for each of durations.
	details []sampleDetail
}

type sampleDetail struct {
	StartUnixSeconds int64
	// Path says, for a delivery, whether both tablets prefer the same server.
	Path string
}

func (s *samples) addSince(startTime time.Time) { s.addDelivery(startTime, "") }

func (s *samples) addDelivery(startTime time.Time, path string) {
	duration := time.Since(startTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durations, s.details = append(s.durations, duration), append(s.details, sampleDetail{startTime.Unix(), path})
}

func newCrew(s *settings, index int, pendingCount *atomic.Int64) *crew {
	c := &crew{Crew: s.fleet.BuildCrew(index), documents: make([]trackedDocument, s.documentCount), byID: map[string]*trackedDocument{}, pendingCount: pendingCount}
	for index := range c.documents {
		c.documents[index].Document = &c.Documents[index]
		c.byID[c.Documents[index].ID] = &c.documents[index]
	}
	return c
}

func (c *crew) buildBody(document *trackedDocument, generation int) []byte {
	return c.NewHistory(document.Document, workload.Author{Kind: workload.AuthorInteractive}).AppendBody(nil, generation)
}

func (c *crew) getWriter(documentIndex int) *replica {
	return c.replicas[documentIndex%workload.TabletsPerCrew]
}

// writeEdit writes the next revision of a document on its tablet. Unless latencies is nil, it times the edit from
// dueTime to each other tablet that has caught up.
func (c *crew) writeEdit(documentIndex int, dueTime time.Time, latencies *samples) error {
	document, writer := &c.documents[documentIndex], c.getWriter(documentIndex)
	edit := trackedEdit{dueTime: dueTime, latencies: latencies, writerHub: writer.firstHub}
	for slot, tablet := range c.replicas[:depotSlot] {
		if latencies != nil && tablet != writer && tablet.hasCaughtUp.Load() {
			edit.audience |= 1 << slot
		}
	}
	document.writeMutex.Lock()
	defer document.writeMutex.Unlock()
	c.pendingCount.Add(int64(len(c.replicas)))
	document.mutex.Lock()
	document.edits = append(document.edits, edit)
	document.mutex.Unlock()
	body := c.buildBody(document, int(document.revision.Generation())+1)
	results, err := writer.handle.Write([]store.Edit{{ID: document.ID, Parent: document.revision, Body: body, Channels: c.Channels}})
	if err != nil {
		return err
	}
	writer.editSequence.Store(writer.handle.Database().DurableSequence())
	notify.Send(writer.edits)
	document.revision = results[0].Revision
	return results[0].Err
}

// recordStored notes that the replica in slot durably holds the edits of document up to generation.
func (c *crew) recordStored(document *trackedDocument, slot int, generation uint32) {
	document.mutex.Lock()
	defer document.mutex.Unlock()
	for stored := &document.storedGenerations[slot]; *stored < min(generation, uint32(len(document.edits))); *stored++ {
		if edit := &document.edits[*stored]; edit.audience&(1<<slot) != 0 {
			path := "within a region"
			if c.replicas[slot].firstHub != edit.writerHub {
				path = "between regions"
			}
			edit.latencies.addDelivery(edit.dueTime, path)
		}
		c.pendingCount.Add(-1)
	}
}

// verifyReplicas compares every leaf and body on hubs, the crew's tablets and its depot with the edits.
func (c *crew) verifyReplicas(ctx context.Context, hubs []*harness.Node) (findings workload.Findings, err error) {
	expected := workload.Replica{}
	for index := range c.documents {
		document := &c.documents[index]
		expected[document.ID] = []workload.Leaf{{Revision: document.revision.String(), ContentHash: workload.HashContent(c.buildBody(document, len(document.edits))[1:], nil)}}
	}
	check := func(name string, actual workload.Replica) {
		findings.ReplicaCount++
		findings.DocumentCount += len(actual)
		for id, leaves := range expected {
			if !slices.Equal(actual[id], leaves) {
				findings.Record(workload.Diverged, fmt.Sprintf("%s holds %v of %s, expected %v", name, actual[id], id, leaves))
			}
		}
		if len(actual) > len(expected) {
			findings.Record(workload.UnexpectedLeaf, fmt.Sprintf("%s holds %d documents of crew %d, expected %d", name, len(actual), c.Index, len(expected)))
		}
	}
	for _, hub := range hubs {
		actual, err := hub.ReadReplica(ctx, c.Index)
		if err != nil {
			return findings, err
		}
		check(hub.Name, actual)
	}
	for _, replica := range c.replicas {
		actual, err := replica.readLeaves(c.Index)
		if err != nil {
			return findings, err
		}
		check(replica.name, actual)
	}
	return findings, nil
}
