package store

import (
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/revtree"
)

// maxUnmergedDocuments bounds unmergedChannels. The channels of a further document are unknown.
const maxUnmergedDocuments = 1 << 14

// unmergedChannels has the channel history of each document that another server has sent and this one could not merge, by the hash of its id.
type unmergedChannels struct {
	mutex  sync.Mutex
	byHash map[uint64][]string
}

// recordUnmergedChannels follows the merge of batch.
func (d *Database) recordUnmergedChannels(batch *MergeBatch, results []MergeResult) {
	if d.isTablet() || !batch.FromUpstream && !batch.FromHub {
		return
	}
	u := &d.unmergedChannels
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for index, incoming := range batch.Documents {
		hash := xxh3.HashString(incoming.ID)
		if delete(u.byHash, hash); results[index].Err == nil && !results[index].IsIncomplete || len(u.byHash) >= maxUnmergedDocuments {
			continue
		}
		if transfer, err := revtree.DecodeTransfer(incoming.Transfer); err == nil {
			if u.byHash == nil {
				u.byHash = make(map[uint64][]string)
			}
			for _, channel := range transfer.ChannelHistory() {
				u.byHash[hash] = append(u.byHash[hash], strings.Clone(channel))
			}
		}
	}
}

// getChannels returns nil if the channels are unknown.
func (u *unmergedChannels) getChannels(hash uint64) []string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.byHash[hash]
}

// MayLackDocumentIn reports whether an unrecovered document may be in one of channels. nil stands for every channel.
func (st *settingsStore) MayLackDocumentIn(channels []string) bool {
	set := st.settings.Load().Unrecovered
	return slices.ContainsFunc(set.listAllHashes(), func(hash uint64) bool {
		history := set.Channels[hash]
		return channels == nil || history == nil || slices.ContainsFunc(history, func(channel string) bool { return slices.Contains(channels, channel) })
	})
}

// AreUpstreamListingsIncomplete reports whether the hashes of SetUpstreamUnrecovered include ListingsHash.
func (st *settingsStore) AreUpstreamListingsIncomplete() bool {
	_, isFound := slices.BinarySearch(st.GetUpstreamUnrecovered(), ListingsHash)
	return isFound
}
