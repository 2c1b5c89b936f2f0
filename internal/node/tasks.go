package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// Tasks lists the running replications, and the links that are continuous or syncing now.
func (n *Node) Tasks() []tasks.Task {
	list := n.replications.ListTasks()
	for _, l := range n.listLinks() {
		if l.settings.Database != authDatabase {
			list = append(list, l.listTasks()...)
		}
	}
	for i := range list {
		if !n.IsOnline() {
			list[i].RecordFailure(ErrOffline.Error())
		}
		list[i].CountPendingChanges()
	}
	slices.SortFunc(list, func(a, b tasks.Task) int { return strings.Compare(a.Target+a.Source, b.Target+b.Source) })
	return list
}

func (l *link) listTasks() (list []tasks.Task) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, group := range l.groups {
		if l.isManual() && !group.connected {
			continue
		}
		server, progress := cmp.Or(group.server, remote.RedactURL(group.urls[0])), group.progress
		task := tasks.Task{Type: "sync", Source: server, Target: l.settings.Database, Continuous: !l.isManual()}
		if group.lastError != nil {
			task.Error = group.lastError.Error()
		}
		task.RecordDirection(progress.Pull)
		task.AddRefusals(progress.Push)
		ledger := l.stored.Ledger
		if group.isPeer {
			// Each peer needs every change, whereas one upstream suffices.
			ledger = slices.DeleteFunc(slices.Clone(ledger), func(r uploads.Record) bool { return r.URL != server && r.Epoch != group.epoch })
		}
		task.Backlogs = []tasks.Backlog{{Source: l.getUploadHandle(), Ledger: ledger}}
		if group.connected {
			task.Backlogs = append(task.Backlogs, tasks.Backlog{RemoteCount: tasks.CountUnpulled(progress.Pull)})
		}
		list = append(list, task)
	}
	return list
}

// ListWarnings names the stored content that has no effect in the given databases. It skips absent ones.
func (n *Node) ListWarnings(databaseNames ...string) (warnings []string) {
	for _, name := range databaseNames {
		if database, err := n.store.Database(name); err == nil && !store.IsSystemDatabase(name) {
			for _, warning := range tasks.ListWarnings(database) {
				warnings = append(warnings, fmt.Sprintf("database %s: %s", name, warning))
			}
		}
	}
	return warnings
}
