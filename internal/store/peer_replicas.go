package store

import "slices"

// maxPeerReplicaIDs exceeds the number of replicas that sync with one replica during the moves of a shard.
const maxPeerReplicaIDs = 8

// RecordPeerReplica durably records that another hub's replica of this shard has replicaID.
func (st *settingsStore) RecordPeerReplica(replicaID uint64) error {
	return st.updateSettings(func(s *settings) error {
		if ids := s.PeerReplicaIDs; !slices.Contains(ids, replicaID) {
			s.PeerReplicaIDs = append(slices.Clone(ids[max(0, len(ids)+1-maxPeerReplicaIDs):]), replicaID)
		}
		return nil
	})
}

// GetPeerReplacementID changes whenever RecordPeerReplica gets a new id after its first. It is 0 until then.
func (st *settingsStore) GetPeerReplacementID() uint64 {
	if ids := st.settings.Load().PeerReplicaIDs; len(ids) > 1 {
		return ids[len(ids)-1]
	}
	return 0
}
