package couchclient

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/portmere/coppice/internal/remote"
)

// maxProbeSuffix bounds the search for an id in a shard range. A range of a database with 1,024 shards has about 1,000.
const maxProbeSuffix = 1 << 20

// listQuorumProbes returns the path of one local document on each distinct set of nodes that holds a shard.
// A cluster answers 201 to a replicated write that misses its quorum, but 202 to a local document's.
// The result is empty if all shards have the same nodes, which the checkpoints then probe.
func (r *remoteDatabase) listQuorumProbes(ctx context.Context, checkpointID string) (paths []string, _ error) {
	var layout struct {
		Shards map[string][]string `json:"shards"`
	}
	err := r.exchangeJSON(ctx, request{method: http.MethodGet, path: "/_shards"}, nil, &layout)
	if status := remote.GetStatusCode(err); isDenial(err) || status == http.StatusBadRequest {
		return nil, nil // The server is no cluster.
	} else if err != nil {
		return nil, err
	}
	rangeByNodes := make(map[string]string)
	for shardRange, nodes := range layout.Shards {
		key := fmt.Sprint(slices.Sorted(slices.Values(nodes)))
		rangeByNodes[key] = max(rangeByNodes[key], shardRange)
	}
	if len(rangeByNodes) < 2 {
		return nil, nil
	}
	for _, shardRange := range slices.Sorted(maps.Values(rangeByNodes)) {
		id, err := findIDInRange("_local/"+checkpointID+"-probe-", shardRange)
		if err != nil {
			return nil, fmt.Errorf("_shards of %s: %w", r.url, err)
		}
		paths = append(paths, "/"+id)
	}
	return paths, nil
}

// findIDInRange returns an id with prefix that CouchDB, which hashes ids with CRC-32, stores in shardRange.
func findIDInRange(prefix, shardRange string) (string, error) {
	var first, last uint32
	if _, err := fmt.Sscanf(shardRange, "%x-%x", &first, &last); err != nil {
		return "", fmt.Errorf("range %q: %w", shardRange, err)
	}
	for suffix := range maxProbeSuffix {
		id := prefix + strconv.Itoa(suffix)
		if hash := crc32.ChecksumIEEE([]byte(id)); first <= hash && hash <= last {
			return id, nil
		}
	}
	return "", fmt.Errorf("range %q holds none of %d ids", shardRange, maxProbeSuffix)
}
