package httpapi

import (
	"errors"
	"net/http"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// shardMapHandler serves the shard map, and the requests with which hubs move a replica.
type shardMapHandler struct{ handler }

func listShardMapRoutes() (routes []Route) {
	add := func(method, pattern string, permission Permission, serve func(*shardMapHandler) error) {
		routes = append(routes, Route{method, pattern, permission, bind(func(h *shardMapHandler) error {
			if !h.principal.Admin && h.principal.Role != auth.RoleHub || h.principal.IsReadOnly {
				return newError(http.StatusForbidden, "forbidden", "Only a hub or a server admin may move a replica.")
			}
			err := serve(h)
			if errors.Is(err, shard.ErrInvalidChange) || errors.Is(err, node.ErrNotSharded) {
				return newBadRequestError("%v", err)
			}
			return err
		}), requireNothing})
	}
	add(http.MethodGet, "/_shards", PermissionAdmin, (*shardMapHandler).getStatus)
	add(http.MethodPost, "/_shards/move", PermissionAdmin, (*shardMapHandler).moveShard)
	add(http.MethodPost, "/_shards/rebalance", PermissionAdmin, (*shardMapHandler).rebalanceShards)
	add(http.MethodPut, "/_shards/hubs/{id}", PermissionAdmin, (*shardMapHandler).addHub)
	add(http.MethodDelete, "/_shards/hubs/{id}", PermissionAdmin, (*shardMapHandler).removeHub)
	add(http.MethodPost, "/_shards/drain/{id}", PermissionAdmin, (*shardMapHandler).drainHub)
	add(http.MethodGet, node.ReplicasPath, PermissionAuthenticated, (*shardMapHandler).listReplicas)
	add(http.MethodPost, node.ReplicaStatePath, PermissionAuthenticated, (*shardMapHandler).importState)
	add(http.MethodPut, node.ReplicaRetentionPath, PermissionAuthenticated, (*shardMapHandler).importRetention)
	return append(routes, Route{http.MethodPost, node.ConversionPath, PermissionAuthenticated, bind((*shardMapHandler).completeConversion), requireNothing})
}

func (h *shardMapHandler) sendResult(value any, err error) error {
	if err != nil {
		return err
	} else if value == nil {
		return h.sendOK(http.StatusOK)
	}
	return h.sendJSON(http.StatusOK, value)
}

func (h *shardMapHandler) updateMap(change func(*shard.Map) (*shard.Map, error)) error {
	return h.sendResult(nil, h.server.node.UpdateShardMap(change))
}

func (h *shardMapHandler) getStatus() error {
	return h.sendResult(h.server.node.GetShardStatus(h.request.Context()))
}

func (h *shardMapHandler) listReplicas() error { return h.sendResult(h.server.node.ListReplicas()) }

func (h *shardMapHandler) moveShard() error {
	var request struct {
		Database string `json:"database"`
		Shard    *int   `json:"shard"`
		From     string `json:"from"`
		To       string `json:"to"`
	}
	if err := h.decodeJSON(&request); err != nil {
		return err
	} else if request.Shard == nil || !h.server.store.ShardLayout().IsSharded(request.Database) {
		return newBadRequestError("Expected `shard`, and the name of the sharded database in `database`.")
	}
	return h.updateMap(func(m *shard.Map) (*shard.Map, error) { return m.Move(*request.Shard, request.From, request.To) })
}

func (h *shardMapHandler) rebalanceShards() error {
	return h.updateMap(func(m *shard.Map) (*shard.Map, error) { return m.Rebalance(), nil })
}

func (h *shardMapHandler) drainHub() error {
	return h.updateMap(func(m *shard.Map) (*shard.Map, error) { return m.RetireHub(h.documentID, shard.HubDraining) })
}

func (h *shardMapHandler) addHub() error {
	var request struct {
		URL    string `json:"url"`
		Region string `json:"region"`
	}
	if err := h.decodeJSON(&request); err != nil {
		return err
	}
	return h.sendResult(nil, h.server.node.AddHub(shard.Hub{Name: h.documentID, URL: request.URL, Region: request.Region}))
}

func (h *shardMapHandler) removeHub() error {
	return h.sendResult(nil, h.server.node.RemoveHub(h.request.Context(), h.documentID, h.query.Get("force") == "true"))
}

// completeConversion concerns only the caller's own name, whose credential may already be a gateway's.
func (h *shardMapHandler) completeConversion() error {
	if h.server.shards == nil || !h.hasServerCredential() {
		return newError(http.StatusForbidden, "forbidden", "Only a former hub may report its conversion, to a hub of a sharded fleet.")
	}
	return h.updateMap(func(m *shard.Map) (*shard.Map, error) { return m.CompleteConversion(h.principal.Name), nil })
}

func (h *shardMapHandler) importState() error {
	var page node.ReplicaState
	data, err := h.readBody(2 * document.MaxBodyBytes) // A page may end with the largest local document, in base64.
	if err == nil {
		err = h.unmarshalRequest(data, &page)
	}
	if err != nil {
		return err
	}
	database, err := h.server.node.OpenReceivingReplica(h.query.Get("database"))
	if err != nil {
		return err
	}
	return h.sendResult(h.server.node.ImportReplicaState(h.request.Context(), database, page))
}

func (h *shardMapHandler) importRetention() error {
	database, err := h.server.node.OpenReceivingReplica(h.query.Get("database"))
	if err != nil {
		return err
	}
	h.handle = database.WithAccess(store.FullAccess)
	return bind((*syncHandler).putRetention)(h.exchange)
}

func (h *shardMapHandler) overrideRecovery() error {
	if err := h.parseInput(); err != nil {
		return err
	}
	return h.sendResult(nil, h.server.node.OverrideReplicaRecoveries())
}
