package httpapi

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// databaseHandler serves a database and its settings.
type databaseHandler struct{ handler }

// formatIncarnationID supplies instance_start_time. CouchDB's replicator compares it before each
// checkpoint to detect lost writes, and fails if it has changed, so a restart must not change it.
func (e *exchange) formatIncarnationID() string {
	if e.scope != nil && e.scope.IncarnationID != "" {
		return e.scope.IncarnationID
	}
	return strconv.FormatUint(e.handle.Database().IncarnationID(), 10)
}

// databaseInfo is the body of GET /{db}.
type databaseInfo struct {
	// Cluster is set in a sharded database.
	Cluster struct {
		ShardCount int `json:"q"`
	} `json:"cluster,omitzero"`
	CompactError  string   `json:"compact_error,omitempty"`
	IsCompacting  bool     `json:"compact_running"`
	ConflictCount uint64   `json:"conflict_count"`
	Name          string   `json:"db_name"`
	DocumentCount uint64   `json:"doc_count"`
	DeletedCount  uint64   `json:"doc_del_count"`
	IncarnationID string   `json:"instance_start_time"`
	Properties    struct{} `json:"props"`
	PurgeSequence string   `json:"purge_seq"`
	Sizes         struct {
		File uint64 `json:"file"`
	} `json:"sizes"`
	UpdateSequence string   `json:"update_seq"`
	Warnings       []string `json:"warnings"`
}

func (h *databaseHandler) getDatabase() error {
	info := h.handle.Database().Info()
	response := databaseInfo{
		Name: h.databaseName, DocumentCount: info.DocumentCount, DeletedCount: info.DeletedCount, ConflictCount: info.ConflictCount,
		UpdateSequence: h.formatUpdateSequence(), PurgeSequence: "0", IsCompacting: h.server.isCompacting(h.handle.Database()),
		IncarnationID: h.formatIncarnationID(), Warnings: h.listWarnings(),
	}
	response.Sizes.File = h.handle.EstimateDiskBytes()
	// The error is stored before the compaction ends, and so is read after compact_running.
	if message, hasFailed := h.server.compactionErrors.Load(h.handle.Database().Name()); hasFailed && h.access.IsFull() {
		response.CompactError, _ = message.(string)
	}
	return h.sendJSON(http.StatusOK, response)
}

// listWarnings is empty for a caller with channel grants, because a warning names documents outside them.
func (h *databaseHandler) listWarnings() []string {
	if !h.access.ReadAll {
		return nil
	}
	return h.server.node.ListWarnings(h.handle.Database().Name())
}

func (h *databaseHandler) createDatabase() error {
	if err := store.ValidateUserDatabaseName(h.databaseName); err != nil {
		return err
	}
	if h.getBooleanParameter("partitioned", false) {
		return newUnimplementedError("Partitioned databases")
	}
	if _, err := h.server.store.CreateDatabase(h.databaseName); err != nil {
		return err
	}
	return h.sendOK(http.StatusCreated)
}

func (h *databaseHandler) deleteDatabase() error {
	if h.query.Has("rev") {
		return newBadRequestError("You tried to DELETE a database with a ?rev= parameter. Did you mean to DELETE a document instead?")
	}
	if err := h.server.node.RemoveLink(h.databaseName); err != nil && !errors.Is(err, node.ErrNoLink) {
		return err
	}
	if err := h.server.store.DeleteDatabase(h.databaseName); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}

func (h *databaseHandler) getRevsLimit() error {
	return h.sendJSON(http.StatusOK, h.handle.Database().RevsLimit())
}

func (h *databaseHandler) putRevsLimit() error {
	var limit int
	if err := h.decodeJSON(&limit); err != nil {
		return err
	}
	if limit < 1 {
		return newBadRequestError("`revs_limit` must be positive integer")
	}
	if err := h.handle.Database().SetRevsLimit(limit); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}

func (h *databaseHandler) getSecurity() error { return h.sendText(http.StatusOK, "{}\n") }

type securityGroup struct {
	Names []string `json:"names"`
	Roles []string `json:"roles"`
}

// putSecurity accepts only an object that names nobody, which is equivalent to what getSecurity returns.
func (h *databaseHandler) putSecurity() error {
	var security struct {
		Admins  securityGroup `json:"admins"`
		Members securityGroup `json:"members"`
		// CouchDB stores and returns any other member.
		Others map[string]any `json:",embed"`
	}
	if err := h.decodeJSON(&security); err != nil {
		return err
	}
	if len(security.Admins.Names)+len(security.Admins.Roles)+len(security.Members.Names)+len(security.Members.Roles)+len(security.Others) > 0 {
		return newUnimplementedError("Security objects (use credentials with channel grants)")
	}
	return h.sendOK(http.StatusOK)
}

// isCompacting is true from the moment that _compact is accepted, so that a client can poll for its end.
func (s *server) isCompacting(database *store.Database) bool {
	_, isAccepted := s.compactions.Load(database.Name())
	return isAccepted || database.Info().CompactRunning
}

// startCompaction returns at once. Closing or deleting the database ends the compaction.
func (h *databaseHandler) startCompaction() error {
	if err := h.requireJSON(); err != nil {
		return err
	}
	s, database := h.server, h.handle.Database()
	if _, isRunning := s.compactions.LoadOrStore(database.Name(), true); !isRunning {
		s.compactionErrors.Delete(database.Name())
		ctx := context.WithoutCancel(h.request.Context())
		go func() {
			defer s.compactions.Delete(database.Name())
			if err := database.Compact(ctx); err != nil && !errors.Is(err, store.ErrClosed) && !errors.Is(err, store.ErrDatabaseNotFound) {
				s.options.Logger.Error("compaction failed", "database", database.Name(), "error", err)
				s.compactionErrors.Store(database.Name(), err.Error())
			}
		}()
	}
	return h.sendOK(http.StatusAccepted)
}

// cleanUpViews has nothing to remove, because no view is ever built.
func (h *databaseHandler) cleanUpViews() error { return h.sendOK(http.StatusAccepted) }

func (h *databaseHandler) ensureFullCommit() error {
	if err := h.requireJSON(); err != nil {
		return err
	}
	if err := h.handle.Database().WaitUntilDurable(); err != nil {
		return err
	}
	return h.sendJSON(http.StatusCreated, commitResult{true, h.formatIncarnationID(), h.handle.Database().GetPeerIncarnationCount()})
}

// commitResult is the body of POST /{db}/_ensure_full_commit.
type commitResult struct {
	IsOK          bool   `json:"ok"`
	IncarnationID string `json:"instance_start_time"`
	// PeerIncarnationCount is set only by the replica of a shard.
	PeerIncarnationCount uint64 `json:"peer_incarnation_count,omitzero"`
}
