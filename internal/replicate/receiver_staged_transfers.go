package replicate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"strings"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

const (
	incomingGroup                 = "incoming"
	stateItemName, bodiesItemName = "state", "bodies"

	haveSetPartBytes = 8 << 10
	// maxUnstoredBytes bounds the memory of a staged transfer while it arrives.
	maxUnstoredBytes = 512 << 10
	// The number of bodies that one fetch asks for.
	fetchRevisionCount, resumedFetchRevisionCount = 2048, 64
)

var errStagedTransferDamaged = &senderError{reason: "the content does not match its SHA-256"}

// stagingArea stores the staged transfers that arrive from the peer.
type stagingArea struct {
	*session
	checkpoint *checkpointer
	peerID     uint64
}

// incomingStagedTransfer is a staged transfer of which the first storedBytes are staged under key.
type incomingStagedTransfer struct {
	name        string
	key         store.StagedKey
	header      itemHeader
	storedBytes int
	unstored    []byte

	haveSet []byte
	// haveSetOffset is how much of a large have set the sender holds. It is -1 until the sender has told.
	haveSetOffset int
}

func (a *stagingArea) getPeerID() uint64 {
	if a.peerID == 0 {
		a.peerID = a.computePeerID()
	}
	return a.peerID
}

func (a *stagingArea) buildPeerKey(id, name string) store.StagedKey {
	return store.StagedKey{Group: incomingGroup, ID: id, Name: formatKey(name+"/", a.getPeerID())}
}

// findStagedTransfer describes the staged transfer that is staged for the peer. Only that peer's sessions write or
// delete its key, so concurrent downloads of one document are independent.
func (a *stagingArea) findStagedTransfer(id, name string) (store.StagedKey, stagedItem) {
	key := a.buildPeerKey(id, name)
	return key, readStagedItem(a.options.Handle.Staging(), key, 0)
}

func (a *stagingArea) openStagedTransfer(id, name string) *incomingStagedTransfer {
	key, item := a.findStagedTransfer(id, name)
	return &incomingStagedTransfer{name: name, key: key, header: item.itemHeader, storedBytes: item.storedBytes, haveSetOffset: -1}
}

// adoptStagedTransfer copies what another peer has sent of the state of id, if that is more of the same
// bytes or isFirstAttempt. A later attempt could bring back a state that was merged already.
// Hubs with equal states produce equal staged transfers, so a download continues after a failover. If they
// differ, the first chunk restarts it.
func (a *stagingArea) adoptStagedTransfer(id string, isFirstAttempt bool) {
	ownKey, own := a.findStagedTransfer(id, stateItemName)
	keys, _ := a.options.Handle.Staging().ListDocument(id) // The download starts at 0 if this fails.
	for _, key := range keys {
		if key == ownKey || key.Group != incomingGroup || !strings.HasPrefix(key.Name, stateItemName) {
			continue
		}
		other := a.readItem(key)
		isLonger := other.storedBytes > own.storedBytes && (isFirstAttempt || other.SHA256 == own.SHA256)
		if isLonger && a.writeItem(ownKey, &other.itemHeader, 0, other.content) == nil {
			own = other
		}
	}
}

// restartStagedTransfer makes staged transfer receive other content from its start.
func (a *stagingArea) restartStagedTransfer(stagedTransfer *incomingStagedTransfer, sha [32]byte, length uint64) {
	stagedTransfer.header = itemHeader{SHA256: sha, Length: length, PeerID: a.getPeerID(), Epoch: a.peer.GetCurrentEpochID(), FeedEnd: a.checkpoint.delivery.feedEnd}
	stagedTransfer.storedBytes, stagedTransfer.unstored = 0, nil
}

func (a *stagingArea) flushStagedTransfer(stagedTransfer *incomingStagedTransfer) error {
	if len(stagedTransfer.unstored) == 0 {
		return nil
	}
	if length := int64(stagedTransfer.header.Length); stagedTransfer.storedBytes == 0 && length > firstSegmentBytes {
		// The staged copy and the merged one exist together.
		if err := a.database.CheckDocumentSpace(2 * length); err != nil {
			return err
		}
	}
	err := a.writeItem(stagedTransfer.key, &stagedTransfer.header, stagedTransfer.storedBytes, stagedTransfer.unstored)
	stagedTransfer.storedBytes, stagedTransfer.unstored = stagedTransfer.storedBytes+len(stagedTransfer.unstored), stagedTransfer.unstored[:0]
	return err
}

// stageTransfer stores a reply as if it had arrived in a staged transfer.
func (a *stagingArea) stageTransfer(incoming *store.Incoming) error {
	document := protocol.Document{Kind: protocol.KindTransfer, Data: incoming.Transfer, UnuploadedBlobs: incoming.UnuploadedBlobs}
	item, err := a.encodeStagedTransfer(false, new(protocol.Attestations), &protocol.Documents{Documents: []protocol.Document{document}})
	if err != nil {
		return err
	}
	stagedTransfer := a.openStagedTransfer(incoming.ID, stateItemName)
	a.restartStagedTransfer(stagedTransfer, item.SHA256, item.Length)
	a.checkpoint.setStagedState(incoming.ID, item.getDigest())
	stagedTransfer.unstored = item.content
	return a.flushStagedTransfer(stagedTransfer)
}

func (s *incomingStagedTransfer) describeFetch(message *protocol.Fetch, splitsHaveSet bool) {
	message.SHA256, message.Offset = s.header.SHA256, uint64(s.storedBytes)
	message.IsState, message.HaveSet = s.name == stateItemName, s.haveSet
	if !splitsHaveSet || len(s.haveSet) <= maxInlineHaveSetBytes {
		return
	}
	message.HaveSet, message.HaveSetRange = nil, &protocol.ContentRange{SHA256: sha256.Sum256(s.haveSet), Length: uint64(len(s.haveSet))}
	if s.haveSetOffset >= 0 {
		message.HaveSet, message.HaveSetRange.Offset = s.haveSet[s.haveSetOffset:min(s.haveSetOffset+haveSetPartBytes, len(s.haveSet))], uint64(s.haveSetOffset)
	}
}

// useStagedTransfer passes the two messages of a staged transfer to use. A large one takes one of
// Engine.largeStagedTransfers meanwhile. One that is damaged or malformed is deleted, and is errStagedTransferDamaged.
func useStagedTransfer[A, B protocol.Message](ctx context.Context, a *stagingArea, id, name string, use func(*itemHeader, A, B) error) error {
	key, item := a.findStagedTransfer(id, name)
	isReserved := false
	defer func() {
		if isReserved {
			a.engine.largeStagedTransfers.Release(1)
		}
	}()
	reserve := func(byteCount int64) (err error) {
		if byteCount > largeFrameBytes && !isReserved {
			err = a.engine.largeStagedTransfers.Acquire(ctx, 1)
			isReserved = err == nil
		}
		return err
	}
	if reserve(int64(item.storedBytes)) == nil {
		item = a.readItem(key)
	}
	if item.isComplete() {
		content := bytes.NewReader(item.content)
		first, firstErr := readStagedTransferFrame[A](&a.engine.framer, content, reserve)
		second, secondErr := readStagedTransferFrame[B](&a.engine.framer, content, reserve)
		if firstErr == nil && secondErr == nil {
			return use(&item.itemHeader, first, second)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	_ = a.options.Handle.Staging().DeleteItems(key)
	return errStagedTransferDamaged
}
