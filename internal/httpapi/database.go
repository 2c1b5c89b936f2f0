package httpapi

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// formatIncarnationID supplies instance_start_time. CouchDB's replicator compares it before each
// checkpoint to detect lost writes, and fails if it has changed, so a restart must not change it.
func (e *exchange) formatIncarnationID() string {
	return strconv.FormatUint(e.handle.Database().IncarnationID(), 10)
}

func (e *exchange) formatUpdateSequence() string {
	sequence := e.handle.Database().DurableSequence()
	return newSequenceCodec(e.handle).formatToken(sequence, sequence)
}

func (e *exchange) getDatabase() error {
	info := e.handle.Database().Info()
	return e.sendJSON(http.StatusOK, map[string]any{
		"db_name":             e.databaseName,
		"doc_count":           info.DocumentCount,
		"doc_del_count":       info.DeletedCount,
		"conflict_count":      info.ConflictCount,
		"update_seq":          e.formatUpdateSequence(),
		"purge_seq":           "0",
		"compact_running":     e.server.isCompacting(e.handle.Database()),
		"instance_start_time": e.formatIncarnationID(),
		"sizes":               map[string]uint64{"file": e.handle.EstimateDiskBytes()},
		"warnings":            e.listWarnings(),
		"props":               struct{}{},
	})
}

// listWarnings is empty for a caller with channel grants, because a warning names documents outside them.
func (e *exchange) listWarnings() []string {
	if !e.access.ReadAll {
		return nil
	}
	return e.server.node.ListWarnings(e.databaseName)
}

func (e *exchange) createDatabase() error {
	if err := store.ValidateUserDatabaseName(e.databaseName); err != nil {
		return err
	}
	if e.getBooleanParameter("partitioned", false) {
		return newUnimplementedError("Partitioned databases")
	}
	if _, err := e.server.store.CreateDatabase(e.databaseName); err != nil {
		return err
	}
	return e.sendOK(http.StatusCreated)
}

func (e *exchange) deleteDatabase() error {
	if e.query.Has("rev") {
		return newBadRequestError("You tried to DELETE a database with a ?rev= parameter. Did you mean to DELETE a document instead?")
	}
	if err := e.server.node.RemoveLink(e.databaseName); err != nil && !errors.Is(err, node.ErrNoLink) {
		return err
	}
	if err := e.server.store.DeleteDatabase(e.databaseName); err != nil {
		return err
	}
	return e.sendOK(http.StatusOK)
}

func (e *exchange) getRevsLimit() error {
	return e.sendJSON(http.StatusOK, e.handle.Database().RevsLimit())
}

func (e *exchange) putRevsLimit() error {
	var limit int
	if err := e.decodeJSON(&limit); err != nil {
		return err
	}
	if limit < 1 {
		return newBadRequestError("`revs_limit` must be positive integer")
	}
	if err := e.handle.Database().SetRevsLimit(limit); err != nil {
		return err
	}
	return e.sendOK(http.StatusOK)
}

func (e *exchange) getSecurity() error { return e.sendText(http.StatusOK, "{}\n") }

type securityGroup struct {
	Names []string `json:"names"`
	Roles []string `json:"roles"`
}

// putSecurity accepts only an object that names nobody, which is equivalent to what getSecurity returns.
func (e *exchange) putSecurity() error {
	var security struct {
		Admins  securityGroup `json:"admins"`
		Members securityGroup `json:"members"`
		// CouchDB stores and returns any other member.
		Others map[string]any `json:",embed"`
	}
	if err := e.decodeJSON(&security); err != nil {
		return err
	}
	if len(security.Admins.Names)+len(security.Admins.Roles)+len(security.Members.Names)+len(security.Members.Roles)+len(security.Others) > 0 {
		return newUnimplementedError("Security objects (use credentials with channel grants)")
	}
	return e.sendOK(http.StatusOK)
}

// isCompacting is true from the moment that _compact is accepted, so that a client can poll for its end.
func (s *server) isCompacting(database *store.Database) bool {
	_, isAccepted := s.compactions.Load(database)
	return isAccepted || database.Info().CompactRunning
}

// startCompaction returns at once. Closing or deleting the database ends the compaction.
func (e *exchange) startCompaction() error {
	if err := e.requireJSON(); err != nil {
		return err
	}
	s, database := e.server, e.handle.Database()
	if _, isRunning := s.compactions.LoadOrStore(database, true); !isRunning {
		ctx := context.WithoutCancel(e.request.Context())
		go func() {
			defer s.compactions.Delete(database)
			if err := database.Compact(ctx); err != nil && !errors.Is(err, store.ErrClosed) && !errors.Is(err, store.ErrDatabaseNotFound) {
				s.options.Logger.Error("compaction failed", "database", database.Name(), "error", err)
			}
		}()
	}
	return e.sendOK(http.StatusAccepted)
}

// cleanUpViews has nothing to remove, because no view is ever built.
func (e *exchange) cleanUpViews() error { return e.sendOK(http.StatusAccepted) }

func (e *exchange) ensureFullCommit() error {
	if err := e.requireJSON(); err != nil {
		return err
	}
	if err := e.handle.Database().WaitUntilDurable(); err != nil {
		return err
	}
	return e.sendText(http.StatusCreated, `{"ok":true,"instance_start_time":"`+e.formatIncarnationID()+"\"}\n")
}
