package harness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/portmere/coppice/test/workload"
)

// maximumInteractiveCrewCount bounds the edit graphs that an InteractiveWriter keeps in memory.
const maximumInteractiveCrewCount = 200

// InteractiveWriter edits existing documents at one hub with single PUT requests.
type InteractiveWriter struct {
	hub       *Node
	hubIndex  int
	documents []*interactiveDocument

	mutex  sync.Mutex
	result InteractiveResult
}

// InteractiveResult is the record of one or more InteractiveWriters.
type InteractiveResult struct {
	// LatencySeconds has an element for each acknowledged write, measured from its scheduled time.
	LatencySeconds []float64 `json:"latency_s"`
	// ScheduledSeconds has the scheduled time of each of those writes, from the start of Run.
	ScheduledSeconds []float64 `json:"scheduled_s"`
	FailureCount     int       `json:"failures"`
	FirstFailure     string    `json:"first_failure,omitempty"`
}

// Add merges other into r.
func (r *InteractiveResult) Add(other InteractiveResult) {
	r.LatencySeconds = append(r.LatencySeconds, other.LatencySeconds...)
	r.ScheduledSeconds = append(r.ScheduledSeconds, other.ScheduledSeconds...)
	r.FailureCount += other.FailureCount
	if r.FirstFailure == "" {
		r.FirstFailure = other.FirstFailure
	}
}

type interactiveDocument struct {
	crew     *workload.Crew
	document *workload.Document

	mutex sync.Mutex
	// acknowledged is the newest revision that the hub has acknowledged or returned.
	acknowledged workload.Leaf
	// isUnknown is set while a failed write may or may not have been applied.
	isUnknown bool
}

// NewInteractiveWriter reads the current revisions of the documents reserved for the hub.
// It omits the crews for which isHeld is false.
func NewInteractiveWriter(ctx context.Context, fleet workload.Fleet, hub *Node, hubIndex int, isHeld func(crew int) bool) (*InteractiveWriter, error) {
	writer := &InteractiveWriter{hub: hub, hubIndex: hubIndex}
	for index := 0; index < fleet.CrewCount; index += 1 + (fleet.CrewCount-1)/maximumInteractiveCrewCount {
		if !isHeld(index) {
			continue
		}
		crew := fleet.BuildCrew(index)
		for slot := range workload.InteractiveDocumentCount {
			writer.documents = append(writer.documents, &interactiveDocument{crew: crew, document: crew.GetInteractiveDocument(hubIndex, slot)})
		}
	}
	random := rand.New(rand.NewPCG(fleet.Seed, uint64(hubIndex)))
	random.Shuffle(len(writer.documents), func(i, j int) {
		writer.documents[i], writer.documents[j] = writer.documents[j], writer.documents[i]
	})
	return writer, RunParallel(ctx, writer.documents, func(ctx context.Context, target *interactiveDocument) (err error) {
		target.acknowledged, err = writer.readCurrent(ctx, target)
		return err
	})
}

func (w *InteractiveWriter) readCurrent(ctx context.Context, target *interactiveDocument) (workload.Leaf, error) {
	var header documentHeader
	err := w.hub.Call(ctx, http.MethodGet, w.getPath(target), nil, &header)
	return workload.Leaf{Revision: header.Revision}, err
}

func (w *InteractiveWriter) getPath(target *interactiveDocument) string {
	return w.hub.GetDatabasePath(target.crew.Index) + "/" + target.document.ID
}

// Run schedules writesPerSecond writes, open loop, until stop is closed, and waits for their responses.
func (w *InteractiveWriter) Run(ctx context.Context, writesPerSecond float64, stop <-chan struct{}) InteractiveResult {
	var writes sync.WaitGroup
	start := time.Now()
	for index := 0; ; index++ {
		scheduled := start.Add(time.Duration(float64(index) / writesPerSecond * float64(time.Second)))
		select {
		case <-stop:
			writes.Wait()
			return w.result
		case <-time.After(time.Until(scheduled)):
		}
		writes.Go(func() {
			outcome := InteractiveResult{}
			if err := w.write(ctx, w.documents[index%len(w.documents)]); err != nil {
				outcome.FailureCount, outcome.FirstFailure = 1, err.Error()
			} else {
				outcome.LatencySeconds = []float64{time.Since(scheduled).Seconds()}
				outcome.ScheduledSeconds = []float64{scheduled.Sub(start).Seconds()}
			}
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.result.Add(outcome)
		})
	}
}

func (w *InteractiveWriter) write(ctx context.Context, target *interactiveDocument) (err error) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	parent := target.acknowledged
	if target.isUnknown {
		if parent, err = w.readCurrent(ctx, target); err != nil {
			return err
		}
		if parent.Generation() < target.acknowledged.Generation() {
			return fmt.Errorf("%s holds %s of %s, older than the acknowledged %s", w.hub.Name, parent.Revision, target.document.ID, target.acknowledged.Revision)
		}
	}
	author := workload.Author{Kind: workload.AuthorInteractive, Index: w.hubIndex}
	target.isUnknown = true
	var result writeResult
	if err := w.hub.Call(ctx, http.MethodPut, w.getPath(target), appendEdit(nil, target.crew.NewHistory(target.document, author), parent), &result); err != nil {
		return err
	}
	target.acknowledged, target.isUnknown = workload.Leaf{Revision: result.Revision}, false
	return nil
}

// Verify checks, after Run, that the hub holds every acknowledged write.
func (w *InteractiveWriter) Verify(ctx context.Context) (findings workload.Findings, err error) {
	err = RunParallel(ctx, w.documents, func(ctx context.Context, target *interactiveDocument) error {
		current, err := w.readCurrent(ctx, target)
		isAhead := target.isUnknown && current.Generation() > target.acknowledged.Generation()
		if err == nil && current != target.acknowledged && !isAhead {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			findings.Record(workload.LostEdit, fmt.Sprintf("%s holds %s of %s, expected the acknowledged %s",
				w.hub.Name, current.Revision, target.document.ID, target.acknowledged.Revision))
		}
		return err
	})
	return findings, err
}
