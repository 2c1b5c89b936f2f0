package adhoc

import (
	"slices"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

// warningInterval is how often a running replication refreshes its warnings.
const warningInterval = time.Second

// reportWarnings copies the warnings of database to a task, and logs each once, until stop is called.
func (m *Manager) reportWarnings(database *store.Database, update func(func(*tasks.Task))) (stop func()) {
	var reported []string
	refresh := func() {
		warnings := tasks.ListWarnings(database)
		for _, warning := range warnings {
			if !slices.Contains(reported, warning) {
				m.options.Logger.Warn(warning, "database", database.Name())
			}
		}
		if !slices.Equal(warnings, reported) {
			update(func(task *tasks.Task) { task.Warnings = warnings })
			reported = warnings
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
