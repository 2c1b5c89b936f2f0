package feedposition

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/protocol"
)

var (
	ownEpochs  = []protocol.Epoch{{ID: 0xa1, FirstSequence: 1}}
	peerEpochs = []protocol.Epoch{{ID: 0xb1, FirstSequence: 1}}
)

// readOwnFeed returns the token after a scan from since to ownEnd, before which the server had merged the peer's feed to peerEnd.
// The reader has a filter unless acknowledged is nil.
func readOwnFeed(t *testing.T, since string, ownEnd, peerEnd uint64, acknowledged *Acknowledgement) string {
	t.Helper()
	codec := Codec{GrantMask: 7}
	if _, err := codec.Parse(since, ownEpochs, ownEnd); err != nil {
		t.Fatal(err)
	}
	var table Table
	if acknowledged != nil {
		table.RecordAcknowledgement("peer", *acknowledged)
	}
	table.Record(Translation{Position: NewPosition(peerEpochs, peerEnd, peerEnd), PeerName: "peer", PeerEpochs: peerEpochs})
	table.RecordAcknowledgement("third", Acknowledgement{ownEnd, Position{1, 0xc1, 1}})
	codec.Translate(table.List(), ownEnd, acknowledged != nil)
	return strconv.FormatUint(ownEnd, 10) + codec.FormatSuffix(ownEpochs, ownEnd)
}

func newAcknowledgement(through, storedSequence uint64) *Acknowledgement {
	return &Acknowledgement{through, NewPosition(peerEpochs, storedSequence, storedSequence)}
}

func expectPosition(t *testing.T, token string, codec Codec, epochs []protocol.Epoch, expected uint64) {
	t.Helper()
	if position, err := codec.Parse(token, epochs, 1000); position != expected || err != nil {
		t.Errorf("Parse(%q) = %d, %v, expected %d", token, position, err, expected)
	}
}

func TestTranslationHoldsOnlyInThePeersHistoryAndWithTheSameGrants(t *testing.T) {
	token := readOwnFeed(t, readOwnFeed(t, "0", 10, 30, nil), 20, 50, nil)
	if partCount := len(strings.Split(token, ".")); partCount != 2 {
		t.Errorf("token %q has %d parts, expected 2", token, partCount)
	}
	expectPosition(t, token, Codec{GrantMask: 7}, ownEpochs, 20)
	expectPosition(t, token, Codec{GrantMask: 7}, peerEpochs, 50)
	expectPosition(t, token, Codec{GrantMask: 7}, append(peerEpochs, protocol.Epoch{ID: 0xb2, FirstSequence: 51}), 50)
	expectPosition(t, token, Codec{GrantMask: 7}, append(peerEpochs, protocol.Epoch{ID: 0xb2, FirstSequence: 50}), 0)
	expectPosition(t, token, Codec{GrantMask: 8}, peerEpochs, 0)
}

func TestPendingTranslationAdvancesAlthoughReplicationAlwaysLags(t *testing.T) {
	token := "0"
	for step, expected := range []uint64{0, 0, 100, 100, 300} {
		ownEnd := 10 * uint64(step+2)
		token = readOwnFeed(t, token, ownEnd, 100*uint64(step+1), newAcknowledgement(ownEnd-15, 100*uint64(step+1)))
		expectPosition(t, token, Codec{GrantMask: 7}, peerEpochs, expected)
	}
}

// A filter has hidden the peer's entry 50, because of this server's change 20. The peer has stored that as its entry 51, and then lost it.
func TestFilteredTranslationEndsWithThePeersCopyOfTheHidingChange(t *testing.T) {
	token := readOwnFeed(t, "0", 20, 50, newAcknowledgement(20, 51))
	restoredEpochs := append(slices.Clone(peerEpochs), protocol.Epoch{ID: 0xb2, FirstSequence: 51})
	expectPosition(t, token, Codec{GrantMask: 7}, restoredEpochs, 0)
	restartedEpochs := append(slices.Clone(peerEpochs), protocol.Epoch{ID: 0xb2, FirstSequence: 52})
	expectPosition(t, token, Codec{GrantMask: 7}, restartedEpochs, 50)
}

func TestFilteredTranslationRequiresAnAcknowledgementFromThePeersHistory(t *testing.T) {
	for _, acknowledged := range []*Acknowledgement{{}, newAcknowledgement(19, 51), {20, Position{51, 0xb2, 51}}} {
		expectPosition(t, readOwnFeed(t, "0", 20, 50, acknowledged), Codec{GrantMask: 7}, peerEpochs, 0)
	}
}

func TestAcknowledgementDoesNotValidateAPendingTranslationThatARollbackHasUndone(t *testing.T) {
	codec := Codec{GrantMask: 7}
	if _, err := codec.Parse(readOwnFeed(t, "0", 20, 50, &Acknowledgement{}), ownEpochs, 30); err != nil {
		t.Fatal(err)
	}
	epochs := append(slices.Clone(peerEpochs), protocol.Epoch{ID: 0xb2, FirstSequence: 41})
	peerEnd := NewPosition(epochs, 60, 60)
	codec.Translate([]Translation{{Position: peerEnd, PeerName: "peer", PeerEpochs: epochs, Acknowledged: Acknowledgement{20, peerEnd}}}, 30, true)
	expectPosition(t, "30"+codec.FormatSuffix(ownEpochs, 30), Codec{GrantMask: 7}, epochs, 0)
}

func TestTranslationKeepsALaterPositionOnThePeer(t *testing.T) {
	codec := Codec{GrantMask: 7}
	expectPosition(t, readOwnFeed(t, "80"+codec.FormatSuffix(peerEpochs, 80), 20, 50, nil), codec, peerEpochs, 80)
}

func TestTokensOfShardedAndUnshardedDatabasesRestartEachOther(t *testing.T) {
	own := readOwnFeed(t, "0", 10, 30, &Acknowledgement{})
	sum, suffix := JoinShards([]string{own, "0", own})
	joined := strconv.FormatUint(sum, 10) + suffix
	if tokens, err := SplitShards(joined, 3); err != nil || !slices.Equal(tokens, []string{own, "0", own}) || !strings.HasPrefix(joined, "20-") {
		t.Errorf("SplitShards(%q) = %q, %v", joined, tokens, err)
	}
	expectPosition(t, joined, Codec{GrantMask: 7}, ownEpochs, 0)
	for _, token := range []string{joined, own, "5"} {
		if tokens, err := SplitShards(token, 2); err != nil || !slices.Equal(tokens, []string{"0", "0"}) {
			t.Errorf("SplitShards(%q, 2) = %q, %v, expected the start of each shard", token, tokens, err)
		}
	}
	if _, err := SplitShards("text", 2); !errors.Is(err, ErrMalformed) {
		t.Errorf("SplitShards returned %v, expected ErrMalformed", err)
	}
}

func TestDepotRewindsToItsUploadOnlyIfTheServerHasIt(t *testing.T) {
	depotEpochs := []protocol.Epoch{{ID: 0xd1, FirstSequence: 1}}
	restoredEpochs := []protocol.Epoch{peerEpochs[0], {ID: 0xb2, FirstSequence: 50}}
	// The depot's feed ends at 30. Its upstream, with peerEpochs, had stored it through 20 at the sequence 50.
	uploaded, unknown := newAcknowledgement(20, 50), new(Acknowledgement)
	for name, test := range map[string]struct {
		upload                          *Acknowledgement
		epochs                          []protocol.Epoch
		durableSequence, mergedSequence uint64
		scope                           Scope
		expected                        uint64
	}{
		"upstream":                     {uploaded, peerEpochs, 50, 0, OwnDepots, 20},
		"upstream with an older state": {uploaded, peerEpochs, 49, 0, AllDepots, 0},
		"restored upstream":            {uploaded, restoredEpochs, 60, 0, AllDepots, 0},
		"no acknowledgement":           {unknown, peerEpochs, 60, 0, AllDepots, 0},
		"no depot":                     {nil, peerEpochs, 60, 0, AllDepots, 30},
		"current peer":                 {uploaded, ownEpochs, 60, 50, AllServers, 20},
		"lagging peer":                 {uploaded, ownEpochs, 60, 49, AllServers, 0},
		"connected depot":              {uploaded, ownEpochs, 60, 49, OwnDepots, 30},
	} {
		server, depot := Codec{GrantMask: 7}, Codec{GrantMask: 7, Upload: test.upload}
		expectNoError := func(_ uint64, err error) {
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		expectNoError(server.Parse("30"+depot.FormatSuffix(depotEpochs, 30), test.epochs, test.durableSequence))
		var translations []Translation
		if test.mergedSequence > 0 {
			translations = []Translation{{Position: NewPosition(peerEpochs, test.mergedSequence, test.mergedSequence), PeerEpochs: peerEpochs}}
		}
		server.RequireRewinds(translations, test.scope)
		expectNoError(depot.Parse("1"+server.FormatSuffix(test.epochs, 1), depotEpochs, 30))
		if actual := depot.PeekRewind(30); actual != test.expected {
			t.Errorf("%s: the depot resumes at %d, expected %d", name, actual, test.expected)
		}
	}
}
