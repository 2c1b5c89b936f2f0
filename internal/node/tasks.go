package node

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// Task describes a running replication or link, without credentials. For a link, the documents read
// and written are those pulled; the pending changes and the failures cover both directions.
type Task struct {
	ReplicationResult `json:",embed"`
	// Type is "replication" for an ad hoc replication and "sync" for a link.
	Type       string `json:"type"`
	Source     string `json:"source"`
	Target     string `json:"target"`
	Continuous bool   `json:"continuous"`
	// ChangesPending is nil while it is unknown, as for a source that is unreachable.
	ChangesPending *int64 `json:"changes_pending"`
	StartedOn      int64  `json:"started_on,omitzero"`
	UpdatedOn      int64  `json:"updated_on,omitzero"`
	Error          string `json:"error,omitempty"`

	// backlogs holds one term of ChangesPending for each transfer of the task.
	backlogs []taskBacklog
}

// taskBacklog is what one transfer has yet to copy. The zero value is an unknown amount.
type taskBacklog struct {
	// remoteCount is set if a remote source has told how many changes remain.
	remoteCount *int64
	// source is set for a local source, whose feed grows whether or not the target is reachable.
	source   *store.Handle
	channels []string
	ledger   uploads.Ledger
}

func countPendingChanges(backlogs []taskBacklog) *int64 {
	var total int64
	for _, b := range backlogs {
		switch {
		case b.remoteCount != nil:
			total += *b.remoteCount
		case b.source == nil:
			return nil
		default:
			backlog, err := b.ledger.MeasureBacklog(b.source, b.channels)
			if err != nil {
				return nil
			}
			total += int64(backlog.Count)
		}
	}
	if len(backlogs) == 0 {
		return nil
	}
	return &total
}

// countUnpulled returns the documents that a pull is known to lack.
func countUnpulled(pull replicate.Direction) *int64 {
	return new(max(pull.Total-pull.Done, int64(pull.SetAsideCount)))
}

func (t *Task) recordDirection(direction replicate.Direction) {
	t.DocumentsRead, t.DocumentsWritten, t.WriteFailures, t.SetAside = direction.Done, direction.Changed, 0, nil
	t.addRefusals(direction)
}

func (t *Task) addRefusals(direction replicate.Direction) {
	listed, count := direction.ListRefusals()
	t.SetAside, t.WriteFailures = append(t.SetAside, listed...), t.WriteFailures+int64(count)
}

// recordFailure forgets the backlog of a remote source, which may grow unseen.
func (t *Task) recordFailure(message string) {
	t.Error = message
	if slices.ContainsFunc(t.backlogs, func(b taskBacklog) bool { return b.source == nil }) {
		t.backlogs = nil
	}
}

// Tasks lists the running replications, and the links that are continuous or syncing now.
func (n *Node) Tasks() []Task {
	n.mutex.Lock()
	replications, links := slices.Collect(maps.Values(n.replications)), slices.Collect(maps.Values(n.links))
	n.mutex.Unlock()
	var tasks []Task
	for _, r := range replications {
		tasks = append(tasks, r.getTask())
	}
	for _, l := range links {
		if l.settings.Database != authDatabase {
			tasks = append(tasks, l.listTasks()...)
		}
	}
	for i := range tasks {
		if !n.IsOnline() {
			tasks[i].recordFailure(ErrOffline.Error())
		}
		tasks[i].ChangesPending = countPendingChanges(tasks[i].backlogs)
	}
	slices.SortFunc(tasks, func(a, b Task) int { return strings.Compare(a.Target+a.Source, b.Target+b.Source) })
	return tasks
}

func (l *link) listTasks() (tasks []Task) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, group := range l.groups {
		if l.isManual() && !group.connected {
			continue
		}
		server, progress := cmp.Or(group.server, remote.RedactURL(group.urls[0])), group.progress
		task := Task{Type: "sync", Source: server, Target: l.settings.Database, Continuous: !l.isManual(), Error: group.lastError}
		task.recordDirection(progress.Pull)
		task.addRefusals(progress.Push)
		ledger := l.stored.Ledger
		if group.isPeer {
			// Each peer needs every change, whereas one upstream suffices.
			ledger = slices.DeleteFunc(slices.Clone(ledger), func(r uploads.Record) bool { return r.URL != server && r.Epoch != group.epoch })
		}
		if task.backlogs = []taskBacklog{{source: l.getUploadHandle(), ledger: ledger}}; group.connected {
			task.backlogs = append(task.backlogs, taskBacklog{remoteCount: countUnpulled(progress.Pull)})
		}
		tasks = append(tasks, task)
	}
	return tasks
}
