package simulation

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// No gateway holds the channel of the document, so after the restore only the leaving replica on hub0 has it.
func TestRestoredFleetAwaitsTheReplicaThatAShardHasLeft(t *testing.T) {
	runShardScenario(t, func(t *testing.T, f *shardFleet) {
		const path = "/" + databaseName + "/archived"
		if status, reply := f.hubs[0].sendRequest("", http.MethodPut, path, `{"channels":["archive"]}`); status != http.StatusCreated {
			t.Fatalf("the write returned %d %s", status, reply)
		}
		f.hubs[0].takeBackup()
		if status, reply := f.hubs[0].sendRequest("", http.MethodPost, "/_shards/move", `{"database":"orders","shard":0,"from":"hub0","to":"hub2"}`); status != http.StatusOK {
			t.Fatalf("the move returned %d %s", status, reply)
		}
		f.waitUntilSettled()
		time.Sleep(time.Minute)
		for index, hub := range f.hubs {
			hub.replaceDisk([][]byte{hub.backup, nil}[index%2])
		}
		f.startServers()
		for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
			servingCount := 0
			for _, hub := range f.hubs[1:3] {
				if status, reply := hub.sendRequest("", http.MethodGet, path, ""); status == http.StatusOK {
					servingCount++
				} else if status != http.StatusServiceUnavailable || time.Now().After(deadline) {
					t.Fatalf("%s answers %d %s, expected 503 and then 200", hub.name, status, strings.TrimSpace(reply))
				}
			}
			if servingCount == 2 {
				return
			}
		}
	})
}
