package store

import (
	"bytes"
	"slices"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// attestationPrefix is the metadata namespace of the signed attestations that this node keeps.
const attestationPrefix = "attestation/"

// MaxDocumentAttestations bounds the attestations that are kept or considered for one document.
const MaxDocumentAttestations = 32

// An Attestation is a verified statement that a document has had the channels in History. It lets a
// client push a document whose reassignment this node has not seen. Only the channels that Signer
// could have added itself count.
type Attestation struct {
	Signer  Access
	History []string
	// AssignmentNumber is that of the signer's state.
	AssignmentNumber uint64
	// Writers is empty if the attestation holds for any creation of the id.
	Writers revtree.WriterTags
	// IsUnverified marks a placeholder for attestations that are verified only after a refusal.
	IsUnverified bool
}

// WithAttestations returns a Handle whose write rules also consider the attestations that find returns.
// find runs under the document's lock, and must not block.
func (h *Handle) WithAttestations(find func(id string) []Attestation) *Handle {
	extended := *h
	extended.findAttestations = find
	return &extended
}

// limitAttestations returns h, or on a hub a Handle without the attestations of another creation of the id than the stored one.
// A sender can learn writer ids from other documents, so a shared writer counts only if the signer has seen one too.
func (h *Handle) limitAttestations(c *change, transfer *revtree.Transfer) (*Handle, error) {
	if h.findAttestations == nil || len(h.findAttestations(c.id)) == 0 || h.database.isDownstream() || c.state.LeafCount() == 0 || c.state.SharesRevision(transfer) {
		return h, nil
	}
	isRelated := c.state.IsRelated(transfer)
	applicable := slices.DeleteFunc(slices.Clone(h.findAttestations(c.id)), func(a Attestation) bool {
		return !isRelated || len(a.Writers) > 0 && !c.state.VersionVector().HasTaggedWriter(a.Writers)
	})
	limited := h.WithAttestations(func(string) []Attestation { return applicable })
	return limited, limited.checkWrite(c)
}

// findAttestedHistory returns the stored history of c, extended by its attestations.
func (h *Handle) findAttestedHistory(c *change) channelHistory {
	if h.findAttestations == nil {
		return c.getStoredHistory()
	}
	return h.extendHistory(c.getStoredHistory(), h.findAttestations(c.id))
}

// extendHistory applies attestations until none adds a channel, because one may authorize another.
// To an existing history, it applies each without the channels that its signer may not write, such as a mistyped one.
func (h *Handle) extendHistory(history channelHistory, attestations []Attestation) channelHistory {
	for isExtended := true; isExtended; {
		isExtended = false
		for _, attestation := range attestations {
			signer, attested := h.database.WithAccess(attestation.Signer), attestation.History
			if history.exists {
				attested = slices.DeleteFunc(slices.Clone(attested), func(channel string) bool { return !signer.write.Contains([]byte(channel)) })
			}
			if signer.checkWriteRules(history, attested) != nil {
				continue
			}
			channels := layout.EncodeChannelList(revtree.UnionChannels(history.channels.GetHistory(), sortChannels(attested)), nil)
			isExtended = isExtended || len(channels) > len(history.channels)
			history.exists, history.channels = true, channels
		}
	}
	return history
}

// describeHistory sets the History of transfer if a node with an older state of the document, or
// with none, might refuse it from h.
func (h *Handle) describeHistory(transfer *Transfer, flags uint64, channels layout.ChannelList) {
	transfer.IsReassigned = flags&layout.FlagReassigned != 0
	if !h.access.WriteAll && len(h.write) == 0 {
		return
	}
	for channel := range channels.All() {
		if transfer.IsReassigned || !h.write.Contains(channel) {
			transfer.History = channels.GetHistory()
			return
		}
	}
}

// describeAssignment follows describeHistory for a narrow record. A later read could see another state.
func (t *Transfer) describeAssignment(stored *layout.Record) {
	if t.History != nil {
		t.VersionVector, _, _ = revtree.DecodeVersionVector(getEncodedState(stored.Payload)) // The encoding of the transfer reports damage.
		t.AssignmentNumber = t.VersionVector.ReadAssignment(t.History).Number
	}
}

// computeReassignedFlag returns layout.FlagReassigned if the channels have ever changed on this node. It requires c.next.
func (c *change) computeReassignedFlag() uint64 {
	if c.previous.Exists() && !bytes.Equal(c.next.Channels, c.previous.Channels) {
		return layout.FlagReassigned
	}
	return c.previous.Flags & layout.FlagReassigned
}

func (d *Database) buildAttestationKey(id string) []byte {
	return d.space.AppendKey(nil, layout.KindMetadata, attestationPrefix+id)
}

func (r *reader) readAttestations(id string) (signed [][]byte, err error) {
	value, err := r.readValue(r.database.buildAttestationKey(id))
	for d := (binread.Decoder{Data: bytes.Clone(value)}); len(d.Data) > 0; {
		signed = append(signed, d.ReadField())
	}
	return signed, err
}

// ReadAttestations returns the signed attestations of the documents. They are opaque to the store.
func (d *Database) ReadAttestations(ids []string) (signed [][]byte, err error) {
	err = d.read(func(r *reader) error {
		for _, id := range slices.Sorted(slices.Values(ids)) {
			stored, err := r.readAttestations(id)
			if err != nil {
				return err
			}
			signed = append(signed, stored...)
		}
		return nil
	})
	return signed, err
}

// UpdateAttestations replaces the signed attestations of each of the distinct ids with the result
// of update. They are durable no later than any Merge that follows. Only with fromUpstream may they use the
// disk reserve: a full node needs that session in order to drop documents, and keeps the reserve from its clients.
func (d *Database) UpdateAttestations(ids []string, fromUpstream bool, update func(id string, stored [][]byte) [][]byte) error {
	return d.updateInBatches(len(ids), new(durabilityPoint),
		func(index int) (string, int) { return ids[index], 0 },
		func(t *transaction, index int) error {
			t.mayUseReserve = fromUpstream
			stored, err := t.reader.readAttestations(ids[index])
			if err != nil {
				return err
			}
			var value []byte
			for _, signed := range update(ids[index], stored) {
				value = layout.AppendField(value, signed)
			}
			t.batch.Set(d.buildAttestationKey(ids[index]), value)
			return nil
		})
}
