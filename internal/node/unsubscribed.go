package node

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// listUnsubscribedChannels returns the first of the count channels that access names for reading
// and that are not in subscription, which is sorted.
func listUnsubscribedChannels(access store.Access, subscription []string) (listed []string, count uint64) {
	if access.ReadAll || subscription == nil {
		return nil, 0
	}
	byteCount := 0
	for _, channel := range slices.Compact(slices.Sorted(slices.Values(access.Read))) {
		if _, found := slices.BinarySearch(subscription, channel); !found {
			if count, byteCount = count+1, byteCount+len(channel); byteCount <= maxNoticeListBytes {
				listed = append(listed, channel)
			}
		}
	}
	return listed, count
}

// unsubscribedChannels holds the granted channels that a link does not subscribe to. Those that
// were granted when the subscription was first used are taken as left out on purpose.
type unsubscribedChannels struct {
	SubscriptionHash uint64      `json:"subscription_hash"`
	Initial          channelList `json:"initial,omitzero"`
	Current          channelList `json:"current,omitzero"`
}

// channelList holds the first of Count sorted channels.
type channelList struct {
	Listed []string `json:"listed"`
	Count  uint64   `json:"count"`
}

func hashSubscription(subscription []string) uint64 {
	return xxh3.HashString(fmt.Sprintf("%q", subscription))
}

func (u *unsubscribedChannels) recordNotice(subscription []string, notice *protocol.Notice) {
	u.Current = channelList{notice.UnsubscribedChannels, notice.UnsubscribedCount}
	if hash := hashSubscription(subscription); hash != u.SubscriptionHash {
		u.SubscriptionHash, u.Initial = hash, u.Current
	}
}

// list returns the channels, and whether any was granted after subscription was first used.
func (u *unsubscribedChannels) list(subscription []string) (channels []string, hasNewGrant bool) {
	if u.Current.Count == 0 || hashSubscription(subscription) != u.SubscriptionHash {
		return nil, false
	}
	isNew := func(channel string) bool {
		index, found := slices.BinarySearch(u.Initial.Listed, channel)
		return !found && (index < len(u.Initial.Listed) || u.Initial.Count == uint64(len(u.Initial.Listed)))
	}
	return u.Current.Listed, u.Current.Count > u.Initial.Count || slices.ContainsFunc(u.Current.Listed, isNew)
}
