//go:build unix

package blackbox

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

const (
	crewCount = 3
	// Each crew has enough documents for a codebook and for a large page of offers.
	documentCount = 1200 * crewCount
)

func formatDocumentID(index int) string { return fmt.Sprintf("order-%04d", index) }

func getHomeCrew(documentIndex int) int { return documentIndex % crewCount }

func isReassignable(documentIndex int) bool { return documentIndex%4 == 1 }

func listChannels(crewIndex int) []string {
	return []string{fmt.Sprint("crew-", crewIndex+1), fmt.Sprint("depot-", crewIndex/2+1)}
}

func (r *replica) receivesCrew(crewIndex int) bool {
	return r.channel == "" || slices.Contains(listChannels(crewIndex), r.channel)
}

// receivesAll tells that r's filter passes a document whose leaves are among edits, whichever of them routes it.
func (r *replica) receivesAll(edits []*edit) bool {
	return !slices.ContainsFunc(edits, func(e *edit) bool { return !r.receivesCrew(e.crewIndex) })
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// generateEdit adds a child of parent, which is nil for a new document, to the graph.
func (m *model) generateEdit(random *rand.Rand, documentIndex int, parent *edit, isDeleted bool) wireDocument {
	e := &edit{documentIndex: documentIndex, generation: 1, parent: parent, crewIndex: getHomeCrew(documentIndex), isDeleted: isDeleted}
	document := wireDocument{ID: formatDocumentID(documentIndex), Deleted: isDeleted, Body: []byte(`{"closed":true}`)}
	if parent != nil {
		e.generation, e.crewIndex = parent.generation+1, parent.crewIndex
	}
	if !isDeleted {
		if parent != nil && isReassignable(documentIndex) && random.IntN(10) == 0 {
			e.crewIndex = random.IntN(crewCount)
		}
		document.Body = generateBody(random, e)
		if parent != nil && parent.attachment != nil && random.IntN(4) > 0 {
			e.attachment, document.Attachments = parent.attachment, map[string]wireAttachment{attachmentName: {Stub: true}}
		} else if random.IntN(200) == 0 {
			for range 1 + random.IntN(1000) {
				e.attachment = fmt.Append(e.attachment, random.Uint64())
			}
			document.Attachments = map[string]wireAttachment{attachmentName: {Data: e.attachment}}
		}
	}
	e.bodyHash = sha256.Sum256(document.Body)
	m.withLock(func() {
		e.index, m.edits = len(m.edits), append(m.edits, e)
		if parent != nil {
			document.Revision = parent.revision
		}
	})
	document.EditIndex = e.index
	return document
}

// generateBody returns a work order of about 2 KB. A few have a member unlike any codebook's samples, or exceed 16 KiB.
func generateBody(random *rand.Rand, e *edit) []byte {
	body := workload.AppendBody(nil, *seed, uint64(e.documentIndex), random.Uint64N(1<<20), listChannels(e.crewIndex))
	if random.IntN(30) > 0 {
		return body
	}
	text := strings.Repeat(pickOne(random, "点検済み🔧", `\u0000\"`, "valve "), 1<<random.IntN(13))
	return fmt.Appendf(body[:len(body)-1], `,"extra":["%s",1.10,12345678901234567890123,1E400]}`, text)
}

func (f *fleet) createDocuments(random *rand.Rand) {
	const batchSize = 200
	for start := 0; start < documentCount; start += batchSize {
		var documents []wireDocument
		for offset := range batchSize {
			documents = append(documents, f.generateEdit(random, start+offset, nil, false))
		}
		if !f.openSession(f.hubs[0]).writeEdits(documents...) {
			f.t.Fatalf("%v did not acknowledge the documents from index %d", f.hubs[0], start)
		}
	}
}

// createWideDocument adds more bodies than one transfer holds, so that an empty disk must stage them.
func (f *fleet) createWideDocument(random *rand.Rand) {
	const documentIndex, branchCount = documentCount - 2*crewCount, 2200
	documents := make([]wireDocument, branchCount)
	for index := range documents {
		documents[index] = f.generateEdit(random, documentIndex, nil, false)
		documents[index].Revision = fmt.Sprintf("1-%032x", index)
	}
	s := f.openSession(f.hubs[0])
	require.NoError(f.t, s.callDatabase(http.MethodPost, "_bulk_docs", map[string]any{"docs": documents, "new_edits": false}, nil))
	s.held[documentIndex] = mergeLeaves(s.held[documentIndex], f.edits[len(f.edits)-branchCount:])
	_, err := s.readLeaves(documentIndex)
	require.NoError(f.t, err)
}

// startLoad returns a function that stops the clients and waits for their last requests.
// The model reports the failures of these requests.
func (f *fleet) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	var clientCount uint64
	for _, r := range f.replicas {
		repeatStep := func(meanInterval time.Duration, step func(*session, *rand.Rand)) {
			clientCount++
			random := rand.New(rand.NewPCG(*seed, clientCount))
			clients.Go(func() {
				for {
					select {
					case <-ctx.Done():
						return
					case <-time.After(time.Duration(random.ExpFloat64() * float64(meanInterval))):
					}
					if s := f.openSession(r); s != nil {
						step(s, random)
					}
				}
			})
		}
		repeatStep(20*time.Millisecond, (*session).editHotDocument)
		repeatStep(20*time.Millisecond, (*session).editHotDocument)
		repeatStep(3*time.Second, (*session).editInBulk)
		repeatStep(3*time.Second, func(s *session, _ *rand.Rand) { _, _ = s.readFeed() })
		repeatStep(8*time.Second, func(s *session, _ *rand.Rand) { _ = s.callDatabase(http.MethodPost, "_compact", struct{}{}, nil) })
		if slices.Contains(f.tablets, r) {
			repeatStep(time.Second, (*session).syncTablet)
		}
	}
	return func() { cancel(); clients.Wait() }
}

func (s *session) editHotDocument(random *rand.Rand) {
	// The hot set moves with each round of faults, which bounds the width of a document.
	index := (int(rand.NewZipf(random, 1.1, 2, documentCount-1).Uint64()) + 5*int(s.faultPhase.Load()/2)) % documentCount
	leaves, _ := s.readLeaves(index)
	live := slices.DeleteFunc(leaves, func(e *edit) bool { return e.isDeleted })
	if len(live) == 0 {
		return
	}
	parent := pickOne(random, live...)
	isDeleted := len(live) > 1 && random.IntN(3) == 0 || random.IntN(300) == 0
	// A burst advances one branch past a revs_limit. A document stays deleted, so nothing follows a tombstone.
	tip, editCount := parent, 1
	if !isDeleted && random.IntN(20) == 0 {
		editCount = pickOne(random, 7, 7, 7, 7, 110)
	}
	for range editCount {
		document := s.generateEdit(random, index, tip, isDeleted)
		if !s.writeEdits(document) {
			return
		}
		s.withLock(func() { tip = s.edits[document.EditIndex] })
	}
	if random.IntN(10) == 0 {
		s.writeEdits(s.generateEdit(random, index, parent, false)) // stale
	}
}

func (s *session) editInBulk(random *rand.Rand) {
	held := s.copyHoldings()
	var documents []wireDocument
	for _, index := range random.Perm(documentCount)[:pickOne(random, 100, 100, 400, 1200)] {
		if len(held[index]) > 0 {
			if parent := pickOne(random, held[index]...); !parent.isDeleted {
				documents = append(documents, s.generateEdit(random, index, parent, false))
			}
		}
	}
	s.writeEdits(documents...)
}

// syncTablet pushes to one server and pulls from another. Either endpoint or a third process runs each replication.
func (s *session) syncTablet(random *rand.Rand) {
	servers := slices.Clone(s.hubs)
	if s.replica.channel != "crew-3" {
		servers = append(servers, s.depot)
	}
	for _, r := range []replication{{s.replica, pickOne(random, servers...)}, {pickOne(random, servers...), s.replica}} {
		runner := s.replica.process
		if random.IntN(5) == 0 {
			runner = pickOne(random, s.processes...)
		}
		if target := s.openSession(r.target); target != nil && s.replicateOnce(runner, r) == nil {
			_, _ = target.readFeed()
		}
	}
}
