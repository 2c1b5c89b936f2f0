package harness

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/config"
)

const passwordVariable = "COPPICE_ADMIN_PASSWORD" //nolint:gosec // This is the name of an environment variable.

// ExternalFleet is a sharded fleet whose servers the benchmark neither starts nor stops, so that they may fail independently of it.
type ExternalFleet struct {
	// Manifest has only Hubs and ShardHubs. Both are nil without the flag.
	Manifest Manifest
	Secrets  Secrets
}

// DeclareFlag adds -fleet.
func (f *ExternalFleet) DeclareFlag(flags *flag.FlagSet) {
	flags.Func("fleet", "use the running, empty hubs and gateways of this `directory` of coppice fleet init --shards; they must\n"+
		"alternate between the regions, and have the password in "+passwordVariable+"; all -machines then run tablets", f.loadDirectory)
}

// IsUsed reports whether -fleet was given.
func (f *ExternalFleet) IsUsed() bool { return f.Manifest.Hubs != nil }

func (f *ExternalFleet) loadDirectory(directory string) error {
	var description struct {
		Servers []struct {
			Role        string `json:"role"`
			Address     string `json:"address"`
			Region      string `json:"region"`
			GatewayPair string `json:"gateway_pair"`
			IsGateway   bool   `json:"gateway"`
		} `json:"servers"`
	}
	if err := LoadJSON(filepath.Join(directory, "fleet.json"), &description); err != nil {
		return err
	}
	servers, m := description.Servers, &f.Manifest
	for index, server := range servers {
		if partner := servers[min(index^1, len(servers)-1)]; partner.Region == server.Region || partner.GatewayPair != server.GatewayPair ||
			server.Region != servers[index%2].Region || !server.IsGateway && server.Role != "hub" {
			return fmt.Errorf("server %d is %+v, expected pairs of hubs and of gateways, with the regions in the same order", index, server)
		}
		if process := (Process{URL: "https://" + server.Address}); server.IsGateway {
			process.Groups = []string{server.GatewayPair + "." + server.Region}
			m.Hubs = append(m.Hubs, process)
		} else {
			m.ShardHubs = append(m.ShardHubs, process)
		}
	}
	if m.Hubs == nil {
		return fmt.Errorf("%s has no gateways, expected a sharded fleet", directory)
	}
	caFile, err := filepath.Abs(filepath.Join(directory, "ca.pem"))
	f.Secrets = Secrets{TLS: config.TLS{CAFile: caFile}, Password: os.Getenv(passwordVariable)}
	return err
}

// ReadMetrics maps the names in GET /metrics to their values.
func (n *Node) ReadMetrics(ctx context.Context) (map[string]float64, error) {
	text, err := n.Send(ctx, http.MethodGet, "/metrics", nil)
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, valueText, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(valueText, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, err
}

// MonitorRemoteUsage is MonitorUsage for a node on another machine, which may restart meanwhile.
func (n *Node) MonitorRemoteUsage(ctx context.Context) (total Usage) {
	const interval = time.Second
	previousSeconds := -1.0
	for isLast := false; ; isLast = Sleep(ctx, interval) != nil {
		request, cancel := context.WithTimeout(context.WithoutCancel(ctx), interval)
		metrics, err := n.ReadMetrics(request)
		cancel()
		if err == nil {
			seconds := metrics["process_cpu_seconds_total"]
			if previousSeconds >= 0 {
				total.CPUSeconds += max(0, seconds-previousSeconds)
			}
			previousSeconds, total.ResidentBytes = seconds, max(total.ResidentBytes, int64(metrics["process_resident_memory_bytes"]))
		}
		if isLast {
			return total
		}
	}
}
