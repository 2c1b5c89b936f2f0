package config

import (
	"slices"

	"github.com/portmere/coppice/internal/shard"
)

// RoleGateway is a depot that has a link to each shard.
const RoleGateway = "gateway"

// Shards describes a sharded fleet to its hubs and gateways. The zero value is an unsharded fleet.
type Shards struct {
	Database string     `toml:"database,omitempty"`
	Count    int        `toml:"count,omitempty"`
	Hubs     []ShardHub `toml:"hub,omitempty"`
	// FormerHubs seeds shard.Map.FormerHubs.
	FormerHubs []string `toml:"former_hubs,omitempty"`
}

// ShardHub is a seed: a hub from which the node gets the shard map.
type ShardHub struct {
	Name   string `toml:"name"`
	URL    string `toml:"url"`
	Region string `toml:"region"`
}

// GetLayout returns the permanent part of the topology.
func (s *Shards) GetLayout() shard.Layout { return shard.Layout{Database: s.Database, Count: s.Count} }

// ListSeeds returns Hubs.
func (s *Shards) ListSeeds() (seeds []shard.Hub) {
	for _, hub := range s.Hubs {
		seeds = append(seeds, shard.Hub{Name: hub.Name, URL: hub.URL, Region: hub.Region})
	}
	return seeds
}

// BuildMap returns the map that a new fleet starts with, or nil for the zero value.
func (s *Shards) BuildMap() (*shard.Map, error) {
	if s.Database == "" && s.Count == 0 && len(s.Hubs) == 0 {
		return nil, nil
	}
	return shard.NewMap(s.GetLayout(), s.ListSeeds())
}

// GetNodeRole returns the role in which the node stores and syncs, which for a gateway is depot.
func (c *Config) GetNodeRole() string {
	if c.Role == RoleGateway {
		return "depot"
	}
	return c.Role
}

// ExpandLinks returns Links with the seeds as the servers of the sharded database. The node replaces them with those of the map.
func (c *Config) ExpandLinks() []Link {
	links := slices.Clone(c.Links)
	for index, link := range links {
		if !c.Shards.GetLayout().IsSharded(link.Database) {
			continue
		} else if urls := shard.ListURLs(c.Shards.ListSeeds(), c.Name); c.Role == RoleGateway {
			links[index].Upstreams = urls
		} else {
			links[index].Peers = slices.Concat(urls, link.Peers)
		}
	}
	return links
}

func (c *Config) validateShards() error {
	shardMap, err := c.Shards.BuildMap()
	switch {
	case err != nil:
		return newError("shards", "%v", err)
	case shardMap == nil && (c.Role == RoleGateway || c.Region != ""):
		return newError("shards", "required with region or the role gateway")
	case shardMap == nil:
		return nil
	case c.Role != "hub" && c.Role != RoleGateway:
		return newError("shards", "allowed only with the role hub or gateway, but the role is %q", c.Role)
	case !shardMap.HasRegion(c.Region):
		return newError("region", "%q is not the region of a hub in shards.hub", c.Region)
	}
	if hub, _ := shardMap.FindHub(c.Name); c.Role == "hub" && hub.Region != c.Region {
		return newError("name", "shards.hub has no hub %q in region %q", c.Name, c.Region)
	}
	if !slices.ContainsFunc(c.Links, func(link Link) bool {
		return shardMap.IsSharded(link.Database) && len(link.Upstreams) == 0 && (len(link.Peers) == 0 || c.Role == "hub") && !link.Manual && !link.OnDemand
	}) {
		return newError("shards.database", "%q needs a link without upstreams, manual or on_demand, and on a gateway without peers", c.Shards.Database)
	}
	return validateURLs("shards.hub", shard.ListURLs(shardMap.ListHubs(c.Region), ""))
}
