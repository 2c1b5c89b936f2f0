package node

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

// warningInterval is how often a running replication refreshes its warnings.
const warningInterval = time.Second

// ListWarnings names the stored content that has no effect in the given databases. It skips absent ones.
func (n *Node) ListWarnings(databaseNames ...string) (warnings []string) {
	for _, name := range databaseNames {
		if database, err := n.store.Database(name); err == nil && !store.IsSystemDatabase(name) {
			for _, warning := range listDatabaseWarnings(database) {
				warnings = append(warnings, fmt.Sprintf("database %s: %s", name, warning))
			}
		}
	}
	return warnings
}

func listDatabaseWarnings(database *store.Database) []string {
	warnings, err := edit.ListValidationWarnings(database.WithAccess(store.FullAccess))
	if err != nil {
		warnings = append(warnings, fmt.Sprintf("the design documents cannot be read: %v", err))
	}
	return warnings
}

// reportWarnings copies the warnings of database to a task, and logs each once, until stop is called.
func (n *Node) reportWarnings(database *store.Database, update func(func(*Task))) (stop func()) {
	var reported []string
	refresh := func() {
		warnings := listDatabaseWarnings(database)
		for _, warning := range warnings {
			if !slices.Contains(reported, warning) {
				n.logger.Warn(warning, "database", database.Name())
			}
		}
		if !slices.Equal(warnings, reported) {
			reported = warnings
			update(func(task *Task) { task.Warnings = warnings })
		}
	}
	stopped := make(chan struct{})
	var poller sync.WaitGroup
	poller.Go(func() {
		for !notify.IsClosed(stopped) {
			select {
			case <-time.After(warningInterval):
			case <-stopped:
			}
			if !notify.IsClosed(database.Closed()) {
				refresh()
			}
		}
	})
	return func() {
		close(stopped)
		poller.Wait()
	}
}
