package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/shard"
)

const shardPollInterval = 500 * time.Millisecond

// A shardRequest changes the shard map.
type shardRequest struct {
	method, path string
	body         any
}

func newShardCommand(g *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "shard", Short: "List and move the shards of a sharded fleet", GroupID: groupOperate}
	var isWaiting, isForced bool
	add := func(use, short string, arguments cobra.PositionalArgs, buildRequest func(arguments []string) (shardRequest, error)) *cobra.Command {
		child := &cobra.Command{Use: use, Short: short, Args: arguments, RunE: func(command *cobra.Command, arguments []string) error {
			request, err := buildRequest(arguments)
			if err == nil && request.path != "" {
				err = g.callServer(command.Context(), request.method, request.path, request.body, nil)
			}
			if err != nil {
				return err
			}
			return g.printShards(command, isWaiting)
		}}
		child.Flags().BoolVar(&isWaiting, "wait", false, "report progress until every move has ended; the moves continue without it")
		command.AddCommand(child)
		return child
	}
	add("list [DATABASE]", "List the hubs and their replicas", cobra.MaximumNArgs(1), func([]string) (shardRequest, error) { return shardRequest{}, nil })
	add("move DATABASE SHARD FROM TO", "Move a replica to another hub of its region; a move back cancels", cobra.ExactArgs(4), func(arguments []string) (shardRequest, error) {
		index, err := strconv.Atoi(arguments[1])
		if err != nil {
			return shardRequest{}, newExitError(exitUsage, "SHARD is %q, expected a number", arguments[1])
		}
		return shardRequest{http.MethodPost, "/_shards/move", map[string]any{"database": arguments[0], "shard": index, "from": arguments[2], "to": arguments[3]}}, nil
	}).Example = "  coppice shard move orders 7 hub-1 hub-9 --wait"
	add("rebalance [DATABASE]", "Spread the shards evenly over the hubs of each region", cobra.MaximumNArgs(1), func([]string) (shardRequest, error) {
		return shardRequest{http.MethodPost, "/_shards/rebalance", nil}, nil
	})
	add("drain HUB", "Move every replica off a hub", cobra.ExactArgs(1), func(arguments []string) (shardRequest, error) {
		return shardRequest{http.MethodPost, client.JoinPath("_shards", "drain", arguments[0]), nil}, nil
	})
	add("add-hub HUB REGION URL", "Add a hub to the shard map, as fleet add does, or end its draining", cobra.ExactArgs(3), func(arguments []string) (shardRequest, error) {
		return newAddHubRequest(shard.Hub{Name: arguments[0], Region: arguments[1], URL: arguments[2]}), nil
	})
	add("remove-hub HUB", "Remove a drained or lost hub from the shard map", cobra.ExactArgs(1), func(arguments []string) (shardRequest, error) {
		return shardRequest{http.MethodDelete, fmt.Sprintf("%s?force=%t", client.JoinPath("_shards", "hubs", arguments[0]), isForced), nil}, nil
	}).Flags().BoolVar(&isForced, "force", false, "the hub is lost; other hubs recover its shards from the other region")
	return addClientFlags(command)
}

func newAddHubRequest(hub shard.Hub) shardRequest {
	return shardRequest{http.MethodPut, client.JoinPath("_shards", "hubs", hub.Name), map[string]string{"url": hub.URL, "region": hub.Region}}
}

func (g *globalOptions) getShardStatus(ctx context.Context) (status node.ShardStatus, err error) {
	err = g.callServer(ctx, http.MethodGet, "/_shards", nil, &status)
	return status, err
}

func (g *globalOptions) printShards(command *cobra.Command, isWaiting bool) error {
	status, err := g.getShardStatus(command.Context())
	for printed := []string(nil); err == nil && isWaiting && !status.IsSettled; status, err = g.getShardStatus(command.Context()) {
		lines := describeUnsettled(status)
		for _, line := range lines {
			if !slices.Contains(printed, line) {
				command.PrintErrln(line)
			}
		}
		if printed = lines; !notify.Sleep(command.Context(), shardPollInterval) {
			return command.Context().Err()
		}
	}
	if err != nil {
		return err
	}
	return g.printResult(command, status, func(output io.Writer) {
		hubRows, replicaRows := [][]any{{"HUB", "REGION", "URL", "STATE"}}, [][]any{{"SHARD", "HUB", "STATE", "DOCUMENTS", "PROGRESS"}}
		for _, hub := range status.Hubs {
			hubRows = append(hubRows, []any{hub.Name, hub.Region, hub.URL, describeHubState(hub)})
		}
		for _, replica := range status.Replicas {
			replicaRows = append(replicaRows, []any{replica.Shard, replica.Hub, replica.State, replica.DocumentCount, fmt.Sprint(replica.Percent, "%")})
		}
		printTable(output, hubRows)
		fmt.Fprintln(output)
		printTable(output, replicaRows)
		for _, line := range describeUnsettled(status) {
			fmt.Fprintln(output, line)
		}
		for _, name := range status.FormerHubs {
			fmt.Fprintf(output, "the shards await the documents of the former hub %s\n", name)
		}
	})
}

func describeHubState(hub node.HubStatus) string {
	if hub.Problem != "" {
		return "unreachable"
	} else if hub.State == shard.HubActive {
		return "active"
	}
	return string(hub.State)
}

func describeUnsettled(status node.ShardStatus) (lines []string) {
	for _, hub := range status.Hubs {
		if hub.Problem != "" {
			lines = append(lines, hub.Problem)
		}
	}
	for _, replica := range status.Replicas {
		line := fmt.Sprintf("shard %d on %s: %s, %d%%", replica.Shard, replica.Hub, replica.State, replica.Percent)
		if replica.Problem != "" {
			lines = append(lines, line+": "+replica.Problem)
		} else if replica.State != shard.ReplicaActive {
			lines = append(lines, line)
		}
	}
	return lines
}
