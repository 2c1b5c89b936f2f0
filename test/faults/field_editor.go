package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/test/faults/history"
)

// The documents from documentCount on are work orders of about 2 KB that get small edits, so they travel
// as deltas. Each is reassigned at most once, by a server, so its current channels do not depend on timing.

const maxNoteCount = 6

var orderWords = strings.Fields("pump valve seal gauge bearing filter pressure leak corroded replaced inspect north quay Müller 28°C \"ok\"")

type checklistItem struct {
	Task    string `json:"task"`
	Reading int    `json:"reading"`
	Passed  bool   `json:"passed"`
}

type workOrder struct {
	Channels  []string        `json:"channels"`
	Checklist []checklistItem `json:"checklist"`
	Notes     []string        `json:"notes"`
	// Write makes each body unique.
	Write string `json:"write"`
}

func generateSentence(random *rand.Rand, wordCount int) string {
	words := make([]string, wordCount)
	for index := range words {
		words[index] = orderWords[random.IntN(len(orderWords))]
	}
	return strings.Join(words, " ")
}

func (e *editor) buildOrderEdit(parent string, order workOrder) history.Edit {
	e.writeCount++
	order.Write = fmt.Sprintf("%s/%d", e.name, e.writeCount)
	body, _ := json.Marshal(order) // Its strings are valid UTF-8.
	return history.Edit{Parent: parent, Content: history.Content{Body: string(body)}}
}

func (e *editor) createOrder(ctx context.Context, index int) {
	order := workOrder{Channels: listHomeChannels(index), Checklist: make([]checklistItem, 10+e.random.IntN(25))}
	for itemIndex := range order.Checklist {
		order.Checklist[itemIndex] = checklistItem{Task: generateSentence(e.random, 6), Reading: e.random.IntN(10_000)}
	}
	e.writeEdits(ctx, formatDocumentID(index), []history.Edit{e.buildOrderEdit("", order)}, nil)
}

// changeOrder replaces, inserts, deletes or moves a few bytes. A flag often changes back.
func (e *editor) changeOrder(order *workOrder) {
	item, other := &order.Checklist[e.random.IntN(len(order.Checklist))], &order.Checklist[0]
	switch e.random.IntN(5) {
	case 0:
		other.Passed = !other.Passed
	case 1:
		*item, *other = *other, *item
	case 2:
		order.Notes = append(order.Notes[max(0, len(order.Notes)+1-maxNoteCount):], generateSentence(e.random, 8))
	default:
		item.Reading = e.random.IntN(10_000)
	}
}

// runFieldStep edits one work order. A resolution keeps a reassigned leaf, since any other would return the order.
func (e *editor) runFieldStep(ctx context.Context) {
	index := documentCount + e.random.IntN(totalDocumentCount-documentCount)
	id := formatDocumentID(index)
	leaves, _ := e.readLeaves(ctx, id, e.generatePercent(10)) // The record holds a failure.
	live := slices.DeleteFunc(leaves, func(leaf history.Leaf) bool { return leaf.Deleted })
	if len(live) == 0 {
		return
	}
	parentIndex, isResolution := e.random.IntN(len(live)), len(live) > 1 && e.generatePercent(50)
	isMoved := func(leaf history.Leaf) bool { return !slices.Equal(leaf.ListChannels(), listHomeChannels(index)) }
	if movedIndex := slices.IndexFunc(live, isMoved); isResolution && movedIndex >= 0 {
		parentIndex = movedIndex
	}
	var order workOrder
	if json.Unmarshal([]byte(live[parentIndex].Body), &order) != nil || len(order.Checklist) == 0 {
		return // The checker reports the body.
	}
	e.changeOrder(&order)
	if isReassignable(index) && e.node.Role != "tablet" && e.credential == "" && e.isHome(index) && e.generatePercent(4) {
		if _, wasMoved := e.load.movedOrders.LoadOrStore(index, true); !wasMoved {
			order.Channels = listCrewChannels((index + 1 + e.random.IntN(crewCount-1)) % crewCount)
		}
	}
	edits, uploads := []history.Edit{e.buildOrderEdit(live[parentIndex].Revision, order)}, map[string][]byte{}
	if index%7 == 0 {
		edits[0].Attachments = e.chooseAttachments(live[parentIndex].Attachments, uploads)
	}
	if isResolution {
		edits = append(edits, buildTombstones(slices.Delete(live, parentIndex, parentIndex+1))...)
	}
	e.writeEdits(ctx, id, edits, uploads)
}
