package fleet

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
)

const (
	shareFileName = "share.json"
	notSelected   = -1
)

// share is what start records for the later phases on the same machine.
type share struct {
	Topology topology         `json:"topology"`
	Secrets  harness.Secrets  `json:"secrets"`
	Manifest harness.Manifest `json:"manifest"`
	// Hub is the index of this machine's hub, or notSelected on a site.
	Hub int `json:"hub"`

	deployment *harness.Deployment
}

func loadShare(directory string) (*share, error) {
	var s share
	err := harness.LoadJSON(filepath.Join(directory, shareFileName), &s)
	if err != nil {
		return nil, fmt.Errorf("the start command is not running in %s, or is not ready: %w", directory, err)
	}
	s.deployment, err = s.Manifest.Connect(s.Topology.Fleet, s.Secrets)
	return &s, err
}

func declareStart(flags *flag.FlagSet) func(context.Context) error {
	var s share
	planDirectory := flags.String("plan", "fleet-plan", "the `directory` that plan wrote")
	directory := flags.String("directory", "fleet-data", "data `directory`; nodes reopen the data that it holds")
	binary := flags.String("binary", "./coppice", "coppice executable")
	flags.IntVar(&s.Hub, "hub", notSelected, "run the hub with this `index`")
	site := flags.Int("site", notSelected, "run the depots and tablets of the site with this `index`")
	return func(ctx context.Context) (err error) {
		if err := harness.LoadJSON(filepath.Join(*planDirectory, topologyFileName), &s.Topology); err != nil {
			return err
		}
		if err := s.Topology.validate(); err != nil {
			return err
		}
		isHub := s.Hub >= 0 && s.Hub < s.Topology.Fleet.HubCount && *site == notSelected
		if isSite := *site >= 0 && *site < s.Topology.SiteCount && s.Hub == notSelected; !isHub && !isSite {
			return fmt.Errorf("expected either -hub below %d or -site below %d", s.Topology.Fleet.HubCount, s.Topology.SiteCount)
		}
		if s.Secrets, err = harness.LoadSecrets(*planDirectory); err != nil {
			return err
		}
		for _, address := range s.Topology.HubAddresses {
			s.Manifest.Hubs = append(s.Manifest.Hubs, harness.Process{URL: "https://" + address})
		}
		nodes, err := cluster.New(cluster.Options{Binary: *binary, Directory: *directory, AdminPassword: s.Secrets.Password})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, nodes.Close()) }()
		sharePath := filepath.Join(*directory, shareFileName)
		_ = os.Remove(sharePath) // left by a machine that lost power
		start := time.Now()
		if isHub {
			err = s.startHub(ctx, nodes)
		} else {
			s.Manifest.Crews = s.Topology.listCrews(*site)
			err = s.Manifest.StartSites(ctx, nodes, s.Topology.Fleet, s.Secrets)
		}
		if err != nil {
			return err
		}
		if err := harness.SaveJSON(sharePath, s); err != nil {
			return err
		}
		fmt.Printf("%d nodes ready after %.2f s\n", len(nodes.Nodes()), time.Since(start).Seconds())
		<-ctx.Done()
		return os.Remove(sharePath)
	}
}

// startHub returns when the hub serves clients, which an empty hub does only after it has caught up.
func (s *share) startHub(ctx context.Context, nodes *cluster.Cluster) error {
	hub, err := nodes.AddNode(harness.FormatHubName(s.Hub), "hub")
	if err != nil {
		return err
	}
	host, port, err := net.SplitHostPort(s.Topology.HubAddresses[s.Hub])
	if err != nil {
		return err
	}
	if !net.ParseIP(host).IsLoopback() {
		host = "0.0.0.0"
	}
	hub.Config.Listen = net.JoinHostPort(host, port)
	if err := harness.ConfigureHub(hub, s.Hub, s.Manifest.Hubs, s.Secrets); err != nil {
		return err
	}
	if err := hub.Start(ctx); err != nil {
		return err
	}
	s.Manifest.Hubs[s.Hub].ProcessID = hub.PID()
	return nil
}
