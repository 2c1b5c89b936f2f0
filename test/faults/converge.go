package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/faults/history"
)

// refusalTimeout is how long an upstream must refuse a document before the refusal counts as permanent.
const refusalTimeout = 10 * time.Second

type refusal struct {
	ID     string `json:"id"`
	Reason string `json:"reason"`
}

type syncStatus struct {
	CaughtUp     bool      `json:"caught_up"`
	PendingEdits int       `json:"pending_edits"`
	Refused      []refusal `json:"refused"`
}

func (c *caller) getSyncStatus(ctx context.Context) (status syncStatus, err error) {
	return status, c.client.DoJSON(ctx, http.MethodGet, client.JoinPath(database, "_sync_status"), nil, &status)
}

// checkHoldsNoShard requires the only reason for which a hub of a sharded fleet may have no sync status.
func (c *caller) checkHoldsNoShard(ctx context.Context) error {
	var replicas []node.ReplicaStatus
	err := c.client.DoJSON(ctx, http.MethodGet, node.ReplicasPath, nil, &replicas)
	if err == nil && len(replicas) > 0 {
		err = fmt.Errorf("%s answers 404 for its sync status, but holds the replicas %+v", c.node.ProcessName, replicas)
	}
	return err
}

// SyncFleet runs a successful sync on every node, from the tablets to the hubs. Afterwards the fleet
// tolerates another disk loss. An error lists each node's duration, and the last failure that ctx did not cause.
func (l *Load) SyncFleet(ctx context.Context) error {
	var summaries []string
	for _, admin := range slices.Backward(l.admins) {
		var refusedSince map[string]history.Time
		var lastFailure error
		startTime, attemptCount := time.Now(), 0
		err := cluster.WaitUntil(ctx, func() error {
			attemptCount++
			err := admin.runSync(ctx)
			if err != nil {
				if ctx.Err() == nil {
					lastFailure = err
				}
				l.releaseLostMoves(ctx)
				refusedSince = admin.recordRefusals(ctx, refusedSince)
			}
			return err
		})
		fmt.Printf("%s=%.0f/%d ", admin.node.Name[:1]+admin.node.Name[len(admin.node.Name)-1:], time.Since(startTime).Seconds(), attemptCount)
		summaries = append(summaries, fmt.Sprintf("%s: %v, %d attempts, last failure: %v",
			admin.node.Name, time.Since(startTime).Round(time.Millisecond), attemptCount, lastFailure))
		if err != nil {
			return fmt.Errorf("%w\n%s", err, strings.Join(summaries, "\n"))
		}
	}
	return nil
}

// recordRefusals records each document that has been refused for lack of a grant for refusalTimeout, since a
// later move may hide that stall. It takes and returns the time since which each document has been refused.
func (c *caller) recordRefusals(ctx context.Context, previous map[string]history.Time) map[string]history.Time {
	status, err := c.getSyncStatus(ctx)
	if err != nil {
		return previous
	}
	now, current := c.recorder.getTime(), map[string]history.Time{}
	for _, refused := range status.Refused {
		// The list also has documents whose attachments are in transit.
		if !strings.HasPrefix(refused.Reason, "forbidden") {
			continue
		}
		if start := cmp.Or(previous[refused.ID], now); time.Duration(now-start) < refusalTimeout {
			current[refused.ID] = start
		} else {
			c.recorder.addOperation(history.Operation{Kind: history.KindRefusal, Node: c.node.Name, Document: refused.ID, Start: start, End: now, Error: refused.Reason})
		}
	}
	return current
}

// WaitForConvergence reads every document on every node until they agree or ctx ends. It starts no
// sync: the continuous links must converge by themselves.
func (l *Load) WaitForConvergence(ctx context.Context) error {
	// A pass outlives ctx, so that the record ends with complete final reads.
	passContext := context.WithoutCancel(ctx)
	for {
		err := l.compareNodes(passContext, false)
		if err == nil || ctx.Err() != nil {
			if err = l.compareNodes(passContext, true); err == nil || ctx.Err() != nil {
				return err
			}
		}
		l.releaseLostMoves(ctx)
		sleep(ctx, time.Second)
	}
}

// compareNodes makes one pass. A final pass also reads attachments, winners and the rest of each feed.
func (l *Load) compareNodes(ctx context.Context, isFinal bool) error {
	l.recorder.update(func(record *history.Record) { record.FinalReadsStart = l.recorder.getTime() })
	leaves, failures := make([][totalDocumentCount][]history.Leaf, len(l.admins)), make([]error, len(l.admins))
	var readers sync.WaitGroup
	for nodeIndex, admin := range l.admins {
		readers.Go(func() {
			failures[nodeIndex] = l.readNode(ctx, admin, &leaves[nodeIndex], &l.feedSequences[nodeIndex], isFinal)
		})
	}
	var currentChannels [totalDocumentCount][]string
	for index := range currentChannels {
		currentChannels[index] = l.admins[0].readCurrentChannels(ctx, formatDocumentID(index))
	}
	readers.Wait()
	for nodeIndex, admin := range l.admins {
		for index := range totalDocumentCount {
			hub := history.HubState{Leaves: leaves[0][index], Channels: currentChannels[index]}
			if err := l.GetRecord().DescribeDivergence(hub, leaves[nodeIndex][index], admin.node.Channels); err != nil {
				failures[nodeIndex] = errors.Join(failures[nodeIndex], fmt.Errorf("%s on %s: %w", formatDocumentID(index), admin.node.Name, err))
				break
			}
		}
	}
	return errors.Join(failures...)
}

func (l *Load) readNode(ctx context.Context, admin *caller, leaves *[totalDocumentCount][]history.Leaf, feedSequence *string, isFinal bool) error {
	status, statusError := admin.getSyncStatus(ctx)
	if admin.regionHubs != nil && remote.GetStatusCode(statusError) == http.StatusNotFound {
		statusError = admin.checkHoldsNoShard(ctx)
	} else if statusError == nil && !status.CaughtUp {
		statusError = fmt.Errorf("%s is not caught up: %+v", admin.node.Name, status)
	}
	for index := range totalDocumentCount {
		var err error
		if leaves[index], err = admin.readLeaves(ctx, formatDocumentID(index), isFinal); err != nil {
			return fmt.Errorf("read %s on %s: %w", formatDocumentID(index), admin.node.Name, err)
		}
		if isFinal {
			admin.readWinner(ctx, formatDocumentID(index))
		}
	}
	if !isFinal {
		return statusError
	}
	admin.recordAlarms(ctx)
	return errors.Join(statusError, admin.readFeed(ctx, feedSequence))
}
