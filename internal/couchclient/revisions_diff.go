package couchclient

import (
	"context"
	"maps"
	"net/http"
	"slices"
)

// revisionsDifference is the answer of _revs_diff for one document.
type revisionsDifference struct {
	Missing           []string `json:"missing"`
	PossibleAncestors []string `json:"possible_ancestors"`
	// isRefused tells that the server gave no answer, and Missing lists every offered revision.
	isRefused bool
}

// diffRevisions returns the server's answers for offered. If one document makes the request fail, bisection
// isolates it, and all its leaves count as missing: a write then refuses only the invalid ones.
func (r *remoteDatabase) diffRevisions(ctx context.Context, offered map[string][]string) (map[string]revisionsDifference, error) {
	differences := make(map[string]revisionsDifference)
	return differences, r.addDifferences(ctx, offered, slices.Collect(maps.Keys(offered)), differences)
}

func (r *remoteDatabase) addDifferences(ctx context.Context, offered map[string][]string, ids []string, differences map[string]revisionsDifference) error {
	input := make(map[string][]string, len(ids))
	for _, id := range ids {
		input[id] = offered[id]
	}
	var output map[string]revisionsDifference
	specification := request{method: http.MethodPost, path: "/_revs_diff"}
	// A 500 may be the outage of a shard, during which the checks for a rollback must not pass.
	isItemFailure, err := sendBulkRequest(len(ids), mayBeFiltered, func() error {
		return r.exchangeJSON(ctx, specification, input, &output)
	}, func() error {
		return r.exchangeJSON(ctx, specification, struct{}{}, &struct{}{})
	})
	switch {
	case !isItemFailure && !isContentRefusal(err) || len(ids) == 0:
		maps.Copy(differences, output)
		return err
	case len(ids) == 1:
		differences[ids[0]] = revisionsDifference{Missing: offered[ids[0]], isRefused: true}
		return nil
	}
	if err := r.addDifferences(ctx, offered, ids[:len(ids)/2], differences); err != nil {
		return err
	}
	return r.addDifferences(ctx, offered, ids[len(ids)/2:], differences)
}
