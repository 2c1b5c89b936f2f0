package cli

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/auth"
)

// Gateways are assigned through groups, and servers know nothing else of pairs:
//
//	pair-1            has the two gateways as its servers, so that they read every channel of the members below
//	pair-1.REGION     prefers the gateway of that region, and holds depots and the tablets without a depot
//	depot-1.clients   is a member of the depot's group, and has the depot and then its gateways as upstreams
//	pair-1.former-members   has only the servers of pair-1, and holds those who have left it until their new pair has their channels

const (
	clientGroupSuffix  = ".clients"
	formerMemberSuffix = ".former-members"
)

// A pairDirectory edits the groups of a fleet in memory.
type pairDirectory struct {
	groups map[string]auth.Group
	// changedNames lists the changed groups, each after its parents.
	changedNames []string
}

func newPairDirectory(groups []auth.Group) *pairDirectory {
	d := &pairDirectory{groups: map[string]auth.Group{}}
	for _, group := range groups {
		d.groups[group.Name] = group
	}
	return d
}

func (d *pairDirectory) putGroup(group auth.Group) {
	if d.groups[group.Name] = group; !slices.Contains(d.changedNames, group.Name) {
		d.changedNames = append(d.changedNames, group.Name)
	}
}

func (d *pairDirectory) listChangedGroups() (groups []auth.Group) {
	for _, name := range d.changedNames {
		groups = append(groups, d.groups[name])
	}
	return groups
}

// addPair takes one gateway of each region. servers omits a gateway that reads every channel.
func (d *pairDirectory) addPair(pair string, gateways []fleetServer, servers []string) error {
	if len(gateways) != 2 || gateways[0].Region == gateways[1].Region {
		return fmt.Errorf("the gateway pair %q needs one gateway in each of two regions, in the same list", pair)
	}
	urls := []string{gateways[0].getURL().String(), gateways[1].getURL().String()}
	// A repeated command finds its own groups.
	if existing, exists := d.groups[pair]; exists && !slices.Equal(existing.Upstreams, urls) {
		return fmt.Errorf("the gateway pair %q has the name of another pair or group", pair)
	}
	d.putGroup(auth.Group{Name: pair, Upstreams: urls, Servers: servers})
	for index, gateway := range gateways {
		d.putGroup(auth.Group{Name: pair + "." + gateway.Region, Groups: []string{pair}, Upstreams: []string{urls[index], urls[1-index]}})
	}
	return nil
}

// hasGateway tells whether the pair of gateway exists, with its address in its region, and gives it its channels or lists no servers.
func (d *pairDirectory) hasGateway(gateway fleetServer) bool {
	regionGroup, servers := gateway.GatewayPair+"."+gateway.Region, d.groups[gateway.GatewayPair].Servers
	return slices.Contains(d.listRegionGroups(gateway.GatewayPair), regionGroup) && d.groups[regionGroup].Upstreams[0] == gateway.getURL().String() &&
		(len(servers) == 0 || slices.Contains(servers, gateway.Name))
}

// listRegionGroups returns the two groups of a pair, in order. For any other group it returns none.
func (d *pairDirectory) listRegionGroups(pair string) (names []string) {
	urls := d.groups[pair].Upstreams
	for name, group := range d.groups {
		if strings.HasPrefix(name, pair+".") && slices.Equal(group.Groups, []string{pair}) && len(urls) == 2 && len(group.Upstreams) == 2 &&
			slices.Contains(group.Upstreams, urls[0]) && slices.Contains(group.Upstreams, urls[1]) {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) != 2 {
		return nil
	}
	return names
}

// listPairs returns the names of each pair's own groups, by the name of the pair, which is first.
func (d *pairDirectory) listPairs() map[string][]string {
	pairs := map[string][]string{}
	for name, group := range d.groups {
		if len(group.Upstreams) != 2 || len(group.Groups) > 0 {
			continue
		} else if regionGroups := d.listRegionGroups(name); regionGroups != nil {
			pairs[name] = append([]string{name}, regionGroups...)
		}
	}
	return pairs
}

// selectRegionGroup returns the group of pair for the node called name. Without a region, the names spread over both gateways.
func (d *pairDirectory) selectRegionGroup(pair, region, name string) (string, error) {
	names := d.listRegionGroups(pair)
	switch {
	case names == nil:
		return "", fmt.Errorf("%q has the gateway pair %q, expected one of %q", name, pair, slices.Sorted(maps.Keys(d.listPairs())))
	case slices.Contains(names, pair+"."+region):
		return pair + "." + region, nil
	case region != "":
		return "", fmt.Errorf("%q has the region %q, in which the pair %q has no gateway", name, region, pair)
	}
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(name))
	return names[hash.Sum32()>>16%2], nil
}

// listAncestors returns names and the groups above them.
func (d *pairDirectory) listAncestors(names []string) []string {
	ancestors := slices.Clone(names)
	for index := 0; index < len(ancestors); index++ {
		for _, parent := range d.groups[ancestors[index]].Groups {
			if !slices.Contains(ancestors, parent) {
				ancestors = append(ancestors, parent)
			}
		}
	}
	return ancestors
}

// placeNode gives a new depot or tablet its group and its gateways. The group of its first upstream must exist or follow from its pair.
func (d *pairDirectory) placeNode(node *listedNode, fleet *fleetDirectory) (err error) {
	var group string
	if len(node.upstreams) > 0 {
		group = node.upstreams[0] + clientGroupSuffix
	}
	if _, exists := d.groups[group]; !exists {
		if group, err = d.selectRegionGroup(node.GatewayPair, node.Region, node.Name); err != nil {
			return err
		} else if len(node.upstreams) > 0 { // The depot precedes the conversion of the fleet.
			group = d.addClientGroup(*fleet.findServer(node.upstreams[0]), group)
		}
	} else if node.GatewayPair != "" && !slices.Contains(d.listAncestors([]string{group}), node.GatewayPair) {
		return fmt.Errorf("%q has the gateway pair %q, expected that of its depot %q", node.Name, node.GatewayPair, node.upstreams[0])
	}
	node.Groups, node.assignedURLs = append(node.Groups, group), d.groups[group].Upstreams
	if node.Role == auth.RoleDepot {
		d.addClientGroup(*fleet.findServer(node.Name), group)
	}
	return nil
}

func (d *pairDirectory) addClientGroup(depot fleetServer, parent string) (name string) {
	upstreams := append([]string{depot.getURL().String()}, d.groups[parent].Upstreams...)
	d.putGroup(auth.Group{Name: depot.Name + clientGroupSuffix, Groups: []string{parent}, Upstreams: upstreams})
	return depot.Name + clientGroupSuffix
}

// listFormerMemberGroups returns the groups through which the other pairs than pair keep the channels of a member of groups.
func (d *pairDirectory) listFormerMemberGroups(groups []string, pair string, pairs map[string][]string) (names []string) {
	for _, other := range slices.Sorted(maps.Keys(pairs)) {
		name, servers := other+formerMemberSuffix, d.groups[other].Servers
		if other != pair && len(servers) > 0 && slices.ContainsFunc(groups, func(group string) bool { return group == name || slices.Contains(pairs[other], group) }) {
			d.putGroup(auth.Group{Name: name, Servers: servers})
			names = append(names, name)
		}
	}
	return names
}

// assignMember returns the groups of a credential or group in pair. It moves a depot's clients too, and replaces the
// gateways among the upstreams of every group that moves.
func (d *pairDirectory) assignMember(name string, groups []string, pair string, pairs map[string][]string) ([]string, error) {
	var region string
	var gatewayURLs []string
	formerMemberGroups := d.listFormerMemberGroups(groups, pair, pairs)
	for other, pairGroups := range pairs {
		gatewayURLs = append(gatewayURLs, d.groups[other].Upstreams...)
		groups = slices.DeleteFunc(slices.Clone(groups), func(group string) bool {
			if slices.Contains(pairGroups[1:], group) {
				region = strings.TrimPrefix(group, other+".")
			}
			return slices.Contains(pairGroups, group) || group == other+formerMemberSuffix
		})
	}
	for other := range pairs {
		if slices.Contains(d.listAncestors(groups), other) {
			return nil, fmt.Errorf("%q has the pair %q through one of its groups %q; assign that group or its depot", name, other, groups)
		}
	}
	target, err := d.selectRegionGroup(pair, region, name)
	if err != nil {
		return nil, err
	}
	assignedGroups := append([]string{target}, formerMemberGroups...)
	groups = append(groups, assignedGroups...)
	root, exists := d.groups[name]
	if exists {
		root.Groups = groups
	} else if root, exists = d.groups[name+clientGroupSuffix]; exists {
		root.Groups = assignedGroups
	} else {
		return groups, nil
	}
	d.putGroup(root)
	for _, group := range d.groups {
		others := slices.DeleteFunc(slices.Clone(group.Upstreams), func(url string) bool { return slices.Contains(gatewayURLs, url) })
		if len(others) < len(group.Upstreams) && slices.Contains(d.listAncestors([]string{group.Name}), root.Name) {
			group.Upstreams = slices.Concat(others, d.groups[target].Upstreams)
			d.putGroup(group)
		}
	}
	return groups, nil
}
