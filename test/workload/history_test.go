package workload

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/go-json-experiment/json"
)

func decodeBody(t *testing.T, body []byte) (members map[string]any) {
	t.Helper()
	if err := json.Unmarshal(body, &members); err != nil {
		t.Fatalf("decode %s: %v", body, err)
	}
	return members
}

func TestEditChangesTheTimestampAndFewOtherMembers(t *testing.T) {
	for _, test := range []struct {
		size                       BodySize
		style                      EditStyle
		minimumCount, maximumCount int
		maximumBytes               int
	}{
		// Two changes of one status can cancel each other.
		{MediumBodies, MemberEdits, 0, 3, 4000},
		{MediumBodies, SingleMemberEdits, 1, 1, 4000},
		{SmallBodies, SingleMemberEdits, 1, 1, 330},
		{LargeBodies, SingleMemberEdits, 1, 1, 60_000},
	} {
		crew := Fleet{Seed: 1, HubCount: 1, CrewCount: 1, MeanDocumentCount: 300, BodySize: test.size, Edits: test.style}.BuildCrew(0)
		document, author := &crew.Documents[9], Author{Kind: AuthorServer}
		history := crew.NewHistory(document, author)
		body, highestCount := history.AppendBody(nil, 1), 0
		previous := decodeBody(t, body)
		for generation := 2; generation <= document.Branches[0].Generation; generation++ {
			body = history.AppendBody(nil, generation)
			current, changedCount := decodeBody(t, body), -1
			for name, value := range current {
				if !reflect.DeepEqual(value, previous[name]) {
					changedCount++
				}
			}
			if current["updated_at"].(string) <= previous["updated_at"].(string) || changedCount < test.minimumCount || len(body) > test.maximumBytes {
				t.Fatalf("%+v: generation %d has %d bytes and changes %d members:\n%v\n%v", test, generation, len(body), changedCount, previous, current)
			}
			previous, highestCount = current, max(highestCount, changedCount)
		}
		if highestCount != test.maximumCount {
			t.Errorf("%+v: an edit changed at most %d members", test, highestCount)
		}
		if direct := crew.NewHistory(document, author).AppendBody(nil, document.Branches[0].Generation); !bytes.Equal(direct, body) {
			t.Errorf("%+v: a new History gave %s, expected %s", test, direct, body)
		}
	}
}

func TestBodySizesMatchTheirNames(t *testing.T) {
	for size, expectedBytes := range map[BodySize]int{SmallBodies: 250, MediumBodies: 2000, LargeBodies: 50_000} {
		totalBytes := 0
		for index := range uint64(100) {
			totalBytes += len(appendOrder(nil, size, 1, index, 0, testChannels))
		}
		if meanBytes := totalBytes / 100; meanBytes < expectedBytes*9/10 || meanBytes > expectedBytes*11/10 {
			t.Errorf("mean size of %s bodies = %d bytes, expected %d within 10%%", size, meanBytes, expectedBytes)
		}
	}
}
