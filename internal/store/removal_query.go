package store

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store/layout"
)

const maxRemovalQueries = 4096

// removalQuerySet holds the ids of QueryRemovals. It is not stored, because each further refusal repeats the query.
type removalQuerySet struct {
	mutex sync.Mutex
	// isDueByID is false for an id that has been requested.
	isDueByID map[string]bool
}

// QueryRemovals requests from an upstream those of ids, which a client holds but may not upload, of which this node has
// no record. It keeps their confirmed removals for that client, which it does not for other documents that it never held.
func (d *Database) QueryRemovals(ids []string) error {
	if len(ids) == 0 || *d.subscription.Load() == nil {
		return nil
	}
	return d.readHeaders(len(ids), func(index int) string { return ids[index] }, func(_ *reader, index int, pointer *layout.Header) error {
		if !pointer.Exists() {
			d.refetches.queries.addQuery(ids[index])
		}
		return nil
	})
}

func (s *removalQuerySet) addQuery(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDueByID == nil {
		s.isDueByID = make(map[string]bool)
	}
	if _, isListed := s.isDueByID[id]; !isListed && len(s.isDueByID) == maxRemovalQueries {
		maps.DeleteFunc(s.isDueByID, func(_ string, isDue bool) bool { return !isDue })
		if len(s.isDueByID) == maxRemovalQueries {
			return
		}
	}
	s.isDueByID[strings.Clone(id)] = true
}

// extendWithDue adds the due ids to a page of ListDueRefetches, as far as it is below limit.
func (s *removalQuerySet) extendWithDue(selected shard.Shard, ids []string, limit int) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.isDueByID)) {
		if s.isDueByID[id] && selected.Contains(id) && (limit == 0 || len(ids) < limit) {
			ids, s.isDueByID[id] = append(ids, id), false
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (s *removalQuerySet) hasQuery(id string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isListed := s.isDueByID[id]
	return isListed
}
