package faults

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/proxy"
)

func TestRelayedReplicationContinuesAfterResetsAndACrash(t *testing.T) {
	t.Parallel()
	ctx, fleet := t.Context(), clustertest.New(t)
	var source, target, relay *cluster.Node
	for name, added := range map[string]**cluster.Node{"source": &source, "target": &target, "relay": &relay} {
		n, err := fleet.AddNode(name, "hub")
		requireNoError(t, err)
		*added = n
	}
	requireNoError(t, errors.Join(fleet.Start(ctx), source.Client().CreateDatabase(ctx, database)))
	const contentBytes = 1_000_000
	content := make([]byte, contentBytes)
	_, _ = rand.Read(content)
	_, err := source.Client().PutDocument(ctx, database, "large", "", map[string]any{"_attachments": map[string]any{"scan": map[string]any{"data": content}}})
	requireNoError(t, err)
	link, err := proxy.StartWithProfile(ctx, source.Config.Listen, proxy.Profile{MegabitsPerSecond: 2, MinimumLifetime: time.Second, MaximumLifetime: 2 * time.Second})
	requireNoError(t, err)
	request := map[string]any{
		"source": strings.Replace(source.AdminURL(), source.Config.Listen, link.Address, 1) + "/" + database,
		"target": target.AdminURL() + "/" + database, "create_target": true, "continuous": true,
	}
	clustertest.WaitUntil(t, func() error { return relay.Client().DoJSON(ctx, http.MethodPost, "/_replicate", request, nil) })
	clustertest.WaitUntil(t, func() error {
		if byteCount := link.ByteCount.Load(); byteCount < contentBytes*3/4 {
			return fmt.Errorf("the link has carried %d bytes", byteCount)
		}
		return nil
	})
	requireNoError(t, relay.Kill())
	earlierBytes := link.ByteCount.Load()
	requireNoError(t, relay.Start(ctx))
	clustertest.WaitUntil(t, func() error {
		_, err := target.Client().GetWinner(ctx, database, "large")
		return err
	})
	if byteCount := link.ByteCount.Load() - earlierBytes; byteCount >= contentBytes {
		t.Errorf("the link carried %d bytes after the crash, expected less than the whole %d", byteCount, contentBytes)
	}
}
