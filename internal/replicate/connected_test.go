package replicate

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// countRunningLoops counts the goroutines of the caller's bubble that run a sender or a receiver.
func countRunningLoops() (count int) {
	buffer := make([]byte, 16<<20)
	stacks := strings.Split(string(buffer[:runtime.Stack(buffer, true)]), "\n\n")
	bubble := regexp.MustCompile(`synctest bubble \d+\b`).FindString(stacks[0])
	for _, stack := range stacks {
		if strings.Contains(stack, bubble+"]") && strings.Contains(stack, ").runStep(") {
			count++
		}
	}
	return count
}

func TestAnEditCostsItsHubLittleForEachConnectedTablet(t *testing.T) {
	const crewSize, editCount = 5, 20
	bubbletest.Run(t, func(t *testing.T) {
		hubStore, hub := openTestStore(t), newTestHub(t)
		var recentPageCount atomic.Int64
		hub.handle, hub.engine = createTestHandle(t, hubStore), NewEngine(Tuning{CountEvent: func(event Event) {
			if event == EventRecentPage {
				recentPageCount.Add(1)
			}
		}})
		var links sync.WaitGroup
		t.Cleanup(links.Wait)
		var tablets []*store.Handle
		for index := range crewSize {
			options := ClientOptions{Options: Options{Handle: openTestHandle(t), Role: tabletRole}, Push: true, Pull: true, Continuous: true, SavesPower: true}
			client := &Client{
				Engine: NewEngine(Tuning{}), Servers: []Server{{Name: "hub", Connect: hub.connect}}, Random: rand.New(rand.NewPCG(1, uint64(index))),
				Prepare: func(Server) (ClientOptions, error) { return options, nil },
			}
			tablets = append(tablets, options.Handle)
			links.Go(func() { _ = client.RunContinuously(t.Context()) })
		}
		time.Sleep(time.Minute)

		initialCommitCount := hubStore.Statistics().CommitCount
		for index := range editCount {
			_, err := tablets[0].Write([]store.Edit{{ID: fmt.Sprint("order-", index), Body: []byte("{}")}})
			require.NoError(t, err)
			time.Sleep(1500 * time.Millisecond)
			for _, tablet := range tablets {
				if count := tablet.Database().Info().DocumentCount; count != uint64(index+1) {
					t.Fatalf("a tablet holds %d documents, expected %d", count, index+1)
				}
			}
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		// An edit takes a merge and a checkpoint. Each other tablet sends an empty page after the first edit, and then every 30 s.
		if count, limit := hubStore.Statistics().CommitCount-initialCommitCount, uint64(2*editCount+3*(crewSize-1)); count > limit {
			t.Errorf("%d edits caused %d commits, expected at most %d", editCount, count, limit)
		}
		if count := recentPageCount.Load(); count != editCount*crewSize {
			t.Errorf("%d pages came from memory, expected %d", count, editCount*crewSize)
		}
		if count := countRunningLoops(); count != 2*crewSize {
			t.Errorf("%d senders and receivers have a goroutine, expected only the %d of the tablets", count, 2*crewSize)
		}
	})
}
