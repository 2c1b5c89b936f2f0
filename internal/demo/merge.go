package demo

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/fieldmerge"
)

// setPolicy returns once every server merges automatically.
func (d *demo) setPolicy(ctx context.Context, _ *Result) error {
	path := client.JoinPath(d.topology.Database, "_policy")
	err := cluster.WaitUntil(ctx, func() error {
		return d.fleet.Hubs[0].Client().DoJSON(ctx, http.MethodPut, path, fieldmerge.Policy{HistoryDays: 45, AutoMerge: true}, nil)
	})
	if err != nil {
		return err
	}
	return cluster.ForEach(ctx, slices.Concat(d.fleet.Hubs, d.fleet.Depots), func(ctx context.Context, server *cluster.Node) error {
		return cluster.WaitUntil(ctx, func() error {
			var policy fieldmerge.Policy
			if err := server.Client().DoJSON(ctx, http.MethodGet, path, nil, &policy); err != nil || policy.AutoMerge {
				return err
			}
			return fmt.Errorf("%s lacks the policy", server.Name)
		})
	})
}

// showMerge edits different members of one order on a hub and on an offline tablet, and explains a conflict that stays.
func (d *demo) showMerge(ctx context.Context, result *Result) error {
	hub, tablet, database := d.fleet.Hubs[0].Client(), d.fleet.Tablets[0].Client(), d.topology.Database
	depotChannel, crewChannel := cluster.FormatChannels(0)
	id := crewChannel + "-gauge"
	type gauge struct {
		Channels []string `json:"channels"`
		Due      string   `json:"due"`
		Result   string   `json:"result,omitzero"`
	}
	channels := []string{crewChannel, depotChannel}
	d.printStep("Editing %s on both sides: hub-1 moves \"due\", and an offline tablet sets \"result\".", id)
	fork, err := hub.PutDocument(ctx, database, id, "", gauge{channels, "Monday", ""})
	var merged gauge
	for _, step := range []func() error{
		func() error { return err },
		func() error {
			return cluster.WaitUntil(ctx, func() error { return tablet.DoJSON(ctx, http.MethodGet, client.JoinPath(database, id), nil, &merged) })
		},
		func() error { return tablet.SetOnline(ctx, false) },
		func() error { return putOrder(ctx, hub, database, id, fork, gauge{channels, "Friday", ""}) },
		func() error { return putOrder(ctx, tablet, database, id, fork, gauge{channels, "Monday", "pass"}) },
		func() error { return tablet.SetOnline(ctx, true) },
		func() error { return tablet.Sync(ctx, database) },
		func() error {
			return cluster.WaitUntil(ctx, func() error {
				merged = gauge{}
				if err := tablet.DoJSON(ctx, http.MethodGet, client.JoinPath(database, id), nil, &merged); err != nil || merged.Due == "Friday" && merged.Result == "pass" {
					return err
				}
				return fmt.Errorf("the tablet has %+v of %s, expected both edits", merged, id)
			})
		},
	} {
		if err := step(); err != nil {
			return err
		}
	}
	d.printDetail("It merged itself. The tablet has due %q and result %q.", merged.Due, merged.Result)
	return d.explainConflict(ctx, hub, result.Conflicts[0].ID)
}

func putOrder(ctx context.Context, c *client.Client, database, id, parent string, body any) error {
	_, err := c.PutDocument(ctx, database, id, parent, body)
	return err
}

func (d *demo) explainConflict(ctx context.Context, hub *client.Client, id string) error {
	var diff edit.Diff
	if err := cluster.WaitUntil(ctx, func() error {
		err := hub.DoJSON(ctx, http.MethodGet, client.JoinPath(d.topology.Database, "_diff", id), nil, &diff)
		if err == nil && (len(diff.Rows) != 1 || diff.Rows[0].State != "member_conflict") {
			return fmt.Errorf("the diff of %s has the rows %v, expected one member_conflict", id, diff.Rows)
		}
		return err
	}); err != nil {
		return err
	}
	d.printStep("%s needs a person, because both sides changed the same members since generation %d:", id, forkGeneration)
	for _, change := range diff.Rows[0].Changes {
		if change.Conflict {
			d.printDetail("%s was %.30s; the winner has %.30s, the loser %.30s", change.Path, change.Base, change.Winner.Value, change.Loser.Value)
		}
	}
	return nil
}
