package shard

import (
	"errors"
	"fmt"
	"slices"
)

// A move has three steps, and each is one change of a Slot:
//
//  1. Move sets Next. That hub recovers the shard from the replica of the other region.
//  2. Next calls MarkReady.
//  3. Hub stops serving, pushes what Next lacks, and calls CompleteMove. Its replica is then leaving.
//
// Every method that changes a map returns a new one.

// ErrInvalidChange reports a change that the map does not allow.
var ErrInvalidChange = errors.New("invalid change of the shard map")

// ReplicaState is what a map asks of a hub's replica.
type ReplicaState string

// The states of a replica. ReplicaLeaving also describes every shard that a hub does not hold.
const (
	ReplicaJoining ReplicaState = "joining"
	ReplicaActive  ReplicaState = "active"
	ReplicaLeaving ReplicaState = "leaving"
)

// GetSlot returns the slot of s in the region of the hub called hubName.
func (m *Map) GetSlot(s Shard, hubName string) Slot {
	hub, _ := m.FindHub(hubName)
	return m.Slots[s.Index][hub.Region]
}

// GetReplicaState returns what the hub called hubName does with s.
func (m *Map) GetReplicaState(s Shard, hubName string) ReplicaState {
	switch slot := m.GetSlot(s, hubName); {
	case m.IsRemoved(hubName):
	case slot.Hub == hubName:
		return ReplicaActive
	case slot.Next == hubName:
		return ReplicaJoining
	}
	return ReplicaLeaving
}

// HasMoved reports whether a move of s has ever started. Until then only its two active hubs have held it.
func (m *Map) HasMoved(s Shard) bool {
	return slices.ContainsFunc(m.ListRegions(), func(region string) bool { return m.Slots[s.Index][region].Version > 0 })
}

// IsRemoved reports whether the hub called hubName has the state HubRemoved.
func (m *Map) IsRemoved(hubName string) bool {
	hub, _ := m.FindHub(hubName)
	return hub.State == HubRemoved
}

// A handover raises the version of its slot to the next multiple of handoverVersionStep, so it outranks every concurrent change
// that is no handover. Otherwise the former hub could serve again, without the writes that its successor has acknowledged.
const handoverVersionStep = 1 << 16

// setSlot changes m in place.
func (m *Map) setSlot(s Shard, region string, slot Slot) {
	previous := m.Slots[s.Index][region]
	if slot.Version = previous.Version; slot != previous {
		if slot.Version++; slot.Hub != previous.Hub {
			slot.Version = (previous.Version/handoverVersionStep + 1) * handoverVersionStep
		}
		m.Slots[s.Index][region] = slot
	}
}

// setTarget changes m in place. The serving hub as the target cancels a move.
func (m *Map) setTarget(s Shard, target Hub) {
	switch slot := m.Slots[s.Index][target.Region]; target.Name {
	case slot.Hub:
		m.setSlot(s, target.Region, Slot{Hub: slot.Hub})
	case slot.Next:
	default:
		m.setSlot(s, target.Region, Slot{Hub: slot.Hub, Next: target.Name})
	}
}

func (m *Map) findMember(name string) (Hub, error) {
	hub, isFound := m.FindHub(name)
	if !isFound || hub.State == HubRemoved {
		return hub, fmt.Errorf("%w: it has no hub %q", ErrInvalidChange, name)
	}
	return hub, nil
}

// Move starts to move shard index from the hub sourceName to targetName, in the same region. A move back cancels a running one.
func (m *Map) Move(index int, sourceName, targetName string) (*Map, error) {
	if index < 0 || index >= m.Count {
		return nil, fmt.Errorf("%w: the shard index is %d, expected 0 to %d", ErrInvalidChange, index, m.Count-1)
	}
	s := Shard{index, m.Count}
	target, err := m.findMember(targetName)
	source, _ := m.FindHub(sourceName)
	switch slot := m.Slots[index][target.Region]; {
	case err != nil:
		return nil, err
	case source.Region != target.Region:
		return nil, fmt.Errorf("%w: %q is not a hub of region %q, which %q belongs to", ErrInvalidChange, sourceName, target.Region, targetName)
	case slot.GetTarget() == targetName:
		return m, nil
	case sourceName != slot.Hub && sourceName != slot.Next:
		return nil, fmt.Errorf("%w: region %q has shard %d on hub %q, not on %q", ErrInvalidChange, target.Region, index, slot.Hub, sourceName)
	case target.State == HubDraining:
		return nil, fmt.Errorf("%w: hub %q is draining", ErrInvalidChange, targetName)
	}
	changed := m.clone()
	changed.setTarget(s, target)
	return changed, nil
}

// MarkReady records that the joining replica of s on hubName has caught up. If the serving hub was removed, it completes the move.
func (m *Map) MarkReady(s Shard, hubName string) *Map {
	if m.GetReplicaState(s, hubName) != ReplicaJoining {
		return m
	}
	hub, _ := m.FindHub(hubName)
	changed, slot := m.clone(), m.GetSlot(s, hubName)
	if slot.IsNextReady = true; m.IsRemoved(slot.Hub) {
		slot = Slot{Hub: hubName}
	}
	changed.setSlot(s, hub.Region, slot)
	return changed
}

// CompleteMove makes the joining replica of s on targetName serve, if that still is the target.
func (m *Map) CompleteMove(s Shard, targetName string) *Map {
	if m.GetReplicaState(s, targetName) != ReplicaJoining {
		return m
	}
	target, _ := m.FindHub(targetName)
	changed := m.clone()
	changed.setSlot(s, target.Region, Slot{Hub: targetName})
	return changed
}

// AddHub adds hub without replicas. For a hub that the map has, it ends the draining.
func (m *Map) AddHub(hub Hub) (*Map, error) {
	if known, _ := m.FindHub(hub.Name); known.URL == hub.URL && known.Region == hub.Region && hub.URL != "" && known.State != HubRemoved {
		return m.setHubState(hub.Name, HubActive), nil
	} else if err := checkNewHub(hub, m.Hubs); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	} else if !m.HasRegion(hub.Region) {
		return nil, fmt.Errorf("%w: hub %q has the region %q, expected one of %q", ErrInvalidChange, hub.Name, hub.Region, m.ListRegions())
	}
	changed := m.clone()
	changed.Hubs = append(changed.Hubs, Hub{Name: hub.Name, URL: hub.URL, Region: hub.Region})
	slices.SortFunc(changed.Hubs, compareNames)
	return changed, nil
}

func (m *Map) setHubState(name string, state HubState) *Map {
	changed := m.clone()
	if hub := &changed.Hubs[m.findHubIndex(name)]; hub.State != state {
		hub.State, hub.Version = state, hub.Version+1
	}
	return changed
}

// RetireHub gives the hub called name a state other than HubActive, and moves its replicas to the hubs that have the fewest.
func (m *Map) RetireHub(name string, state HubState) (*Map, error) {
	hub, err := m.findMember(name)
	if err != nil {
		return nil, err
	}
	changed := m.setHubState(name, state)
	if len(changed.listHubsByLoad(hub.Region)) == 0 {
		return nil, fmt.Errorf("%w: %q is the last active hub of region %q; add another first", ErrInvalidChange, name, hub.Region)
	}
	changed.evacuate(hub.Region)
	return changed, nil
}

// Rebalance starts the fewest moves after which the shard counts of each region's active hubs differ by at most one.
func (m *Map) Rebalance() *Map {
	changed := m.clone()
	for _, region := range m.ListRegions() {
		changed.evacuate(region)
		for hubs := changed.listHubsByLoad(region); len(hubs) > 1; hubs = changed.listHubsByLoad(region) {
			excess := changed.listTargetShards(hubs[len(hubs)-1])
			if len(excess) <= len(changed.listTargetShards(hubs[0]))+1 {
				break
			}
			changed.setTarget(excess[len(excess)-1], hubs[0])
		}
	}
	return changed
}

// ReplaceRemovedTargets evacuates each region in which a slot has a removed hub as its target. Without such a slot it returns m.
// Only a merge leaves one: of a hub's removal with a concurrent move or handover to that hub.
func (m *Map) ReplaceRemovedTargets() *Map {
	changed := m
	for _, region := range m.ListRegions() {
		if slices.ContainsFunc(m.Slots, func(slots map[string]Slot) bool { return m.IsRemoved(slots[region].GetTarget()) }) {
			changed = changed.clone()
			changed.evacuate(region)
		}
	}
	return changed
}

// evacuate changes m in place, so that every slot of region has an active target.
func (m *Map) evacuate(region string) {
	for _, s := range m.ListShards() {
		slot, hubs := m.Slots[s.Index][region], m.listHubsByLoad(region)
		if target, _ := m.FindHub(slot.GetTarget()); target.State == HubActive || len(hubs) == 0 {
			continue
		}
		m.setTarget(s, hubs[max(0, slices.IndexFunc(hubs, func(hub Hub) bool { return hub.Name == slot.Hub }))])
	}
}

func (m *Map) listTargetShards(hub Hub) []Shard {
	return slices.DeleteFunc(m.ListShards(), func(s Shard) bool { return m.Slots[s.Index][hub.Region].GetTarget() != hub.Name })
}

// listHubsByLoad returns the active hubs of region, starting with the target of the fewest shards.
func (m *Map) listHubsByLoad(region string) []Hub {
	shardCounts := map[string]int{}
	for _, slots := range m.Slots {
		shardCounts[slots[region].GetTarget()]++
	}
	hubs := slices.DeleteFunc(slices.Clone(m.Hubs), func(hub Hub) bool { return hub.Region != region || hub.State != HubActive })
	slices.SortStableFunc(hubs, func(a, b Hub) int { return shardCounts[a.Name] - shardCounts[b.Name] })
	return hubs
}
