package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A replication between two other servers passes through a temporary database.
const relayPrefix = "_relay_"

// runRelay copies from source into a temporary database, and from that to target.
func (n *Node) runRelay(ctx context.Context, source, target resolvedEndpoint, r *replication) (err error) {
	relay := resolvedEndpoint{name: relayPrefix + strings.ToLower(rand.Text())}
	if relay.local, err = n.store.CreateDatabase(relay.name); err != nil {
		return err
	}
	var pull, push Task // guarded by r.mutex
	newUpdate := func(half *Task) func(func(*Task)) {
		return func(change func(*Task)) {
			r.update(func(task *Task) {
				change(half)
				task.Warnings = push.Warnings
				task.DocumentsRead, task.DocumentsWritten = pull.DocumentsRead, push.DocumentsWritten
				task.WriteFailures, task.SetAside = pull.WriteFailures+push.WriteFailures, slices.Concat(pull.SetAside, push.SetAside)
				if task.backlogs, task.Error = nil, cmp.Or(pull.Error, push.Error); pull.backlogs != nil && push.backlogs != nil {
					task.backlogs = slices.Concat(pull.backlogs, push.backlogs)
				}
			})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	if !r.request.Continuous {
		group.SetLimit(1)
	}
	group.Go(func() error { return n.transfer(ctx, source, relay, r.request, newUpdate(&pull)) })
	group.Go(func() error {
		return n.transfer(ctx, relay, target, ReplicationRequest{Continuous: r.request.Continuous, CreateTarget: r.request.CreateTarget}, newUpdate(&push))
	})
	return errors.Join(group.Wait(), n.store.DeleteDatabase(relay.name))
}

func (n *Node) deleteRelayDatabases() error {
	for _, name := range n.store.DatabaseNames() {
		if strings.HasPrefix(name, relayPrefix) {
			if err := n.store.DeleteDatabase(name); err != nil {
				return err
			}
		}
	}
	return nil
}
