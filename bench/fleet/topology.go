package fleet

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/test/workload"
)

const (
	topologyFileName = "topology.json"
	// cohortCount cohorts each hold every fifth tablet. A cohort returns once, in its own storm,
	// so one set-up serves several storms that each involve every crew.
	cohortCount = 5
)

// topology is the whole fleet. Each hub has a machine. Every other machine is a site, which runs
// a contiguous range of depots and their tablets on loopback.
type topology struct {
	Fleet workload.Fleet `json:"fleet"`
	// HubAddresses are host:port pairs that all machines can reach.
	HubAddresses []string `json:"hub_addresses"`
	SiteCount    int      `json:"sites"`
	// DepotCohort is the cohort that reconnects to its depots instead of the hubs.
	DepotCohort int `json:"depot_cohort"`
}

func (t topology) validate() error {
	switch {
	case len(t.HubAddresses) != t.Fleet.HubCount:
		return fmt.Errorf("there are %d hub addresses, expected %d", len(t.HubAddresses), t.Fleet.HubCount)
	case t.SiteCount < 1 || t.SiteCount > t.Fleet.DepotCount:
		return fmt.Errorf("site count is %d, expected 1 to the depot count, %d", t.SiteCount, t.Fleet.DepotCount)
	}
	return t.Fleet.Validate()
}

func (t topology) listCrews(site int) []int {
	return t.Fleet.ListCrews(func(crew int) bool { return t.Fleet.GetDepot(crew)*t.SiteCount/t.Fleet.DepotCount == site })
}

func declarePlan(flags *flag.FlagSet) func(context.Context) error {
	t := topology{Fleet: workload.Fleet{NewFraction: 0.01, RoamingFraction: 0.1, BusyFraction: 0.05}}
	directory := flags.String("plan", "fleet-plan", "output `directory`, to be copied to every machine")
	hubs := flags.String("hubs", "", "comma-separated host:port addresses of the hubs")
	tabletCount := flags.Int("tablets", 40000, "tablets, rounded down to crews of 10")
	flags.IntVar(&t.Fleet.DepotCount, "depots", 300, "depots")
	flags.IntVar(&t.SiteCount, "sites", 100, "machines that run depots and tablets")
	flags.IntVar(&t.Fleet.MeanDocumentCount, "documents", 3000, "mean documents per crew")
	flags.StringVar((*string)(&t.Fleet.Edits), "edits", string(workload.MemberEdits), "what an edit changes: members, one-member or rewrite, whose set-up is fastest")
	flags.Uint64Var(&t.Fleet.Seed, "seed", 1, "seed of the workload")
	flags.IntVar(&t.DepotCohort, "depot-cohort", 1, "the cohort, 0 to 4, that reconnects to its depots, or -1 for none")
	return func(context.Context) error {
		t.HubAddresses = strings.Split(*hubs, ",")
		t.Fleet.HubCount, t.Fleet.CrewCount = len(t.HubAddresses), *tabletCount/workload.TabletsPerCrew
		var hosts []string
		for _, address := range t.HubAddresses {
			host, _, err := net.SplitHostPort(address)
			if err != nil {
				return fmt.Errorf("-hubs: %w", err)
			}
			hosts = append(hosts, host)
		}
		if err := t.validate(); err != nil {
			return err
		}
		if err := os.Mkdir(*directory, 0o700); err != nil {
			return err
		}
		if err := harness.CreateSecrets(*directory, hosts); err != nil {
			return err
		}
		return harness.SaveJSON(filepath.Join(*directory, topologyFileName), t)
	}
}
