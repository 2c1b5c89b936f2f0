package security_test

import (
	"crypto/md5" //nolint:gosec // CouchDB's digest
	"crypto/sha256"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func buildPushingHello() *protocol.Hello {
	hello := buildHello()
	hello.Capabilities, hello.DocumentCount = protocol.AllCapabilities, 1
	return hello
}

// buildChanges returns a whole page with the entry of state, for a receiver that holds nothing or, with isHeld, state itself.
func buildChanges(t *testing.T, id string, state *revtree.State, isHeld bool) *protocol.Changes {
	t.Helper()
	var encoder delta.Encoder
	var options delta.Options
	if isHeld {
		options.Base = 1
	}
	if !encoder.AppendEntry(&delta.Document{ID: id, Sequence: 1, State: revtree.AppendState(nil, state)}, &options) {
		t.Fatal("AppendEntry = false, expected an entry")
	}
	return &protocol.Changes{Block: encoder.Finish(), EndsPage: true, Complete: true}
}

// pushChanges answers each request with the transfer of state, and returns why the only document was deferred, or "".
func (s *rawSession) pushChanges(changes *protocol.Changes, state *revtree.State) (reason string) {
	s.t.Helper()
	for s.send(changes); ; {
		switch m := receiveMessage[protocol.Message](s).(type) {
		case *protocol.Close:
			s.t.Fatal(m)
		case *protocol.Request:
			s.answerRequest(m, func(haveSet []byte) protocol.Document { return encodeTransfer(s.t, state, haveSet) })
		case *protocol.Acknowledgement:
			for _, entry := range m.Deferred {
				reason = entry.Reason
			}
			if m.Settled {
				return reason
			}
		}
	}
}

func TestPushedPagesSendNothingOutsideTheGrants(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	for _, credential := range []string{"tablet", "depot"} {
		var skippedSums []uint64
		for _, position := range []protocol.ProposedPosition{{}, {Source: protocol.Source{Base: 1}}, {Source: protocol.Source{Hint: math.MaxUint64}}, {Source: protocol.Source{Hint: math.MaxUint64}}} {
			position.Cursors = []protocol.Cursor{{}, {Channel: "depot-1"}}
			s, hello := dialRawSession(t, f.server.Client(), f.server.URL, databaseName, f.tokens[credential]), buildPushingHello()
			hello.DocumentCount = 0
			s.send(&protocol.Proposal{Positions: []protocol.ProposedPosition{position}})
			s.send(hello)
			changes := receiveMessage[*protocol.Changes](s)
			entries, err := new(delta.Decoder).Decode(changes.Block)
			require.NoError(t, err)
			if position.Hint > 0 {
				skippedSums = append(skippedSums, changes.SkippedSum)
				f.requireStatus(201, f.admin, "POST", "/orders", `{"channels":["depot-1"]}`)
			} else if len(entries) != 1 || entries[0].ID != "own" || len(changes.Offers) > 0 {
				t.Errorf("%s: entries %v and offers %v, expected only the document own", credential, entries, changes.Offers)
			}
			s.requireNoMarker()
		}
		if skippedSums[0] == 0 || skippedSums[0] != skippedSums[1] {
			t.Errorf("%s: the sums before and after a foreign write are %x, expected them to be equal and not 0", credential, skippedSums)
		}
	}
}

// The success of an entry that refers to a state would confirm a guess of that state.
func TestDeltaOfAForeignDocumentAlwaysFails(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	s := f.openSession("tablet", databaseName, buildPushingHello())
	s.send(buildChanges(t, "foreign", f.loadState("foreign"), true))
	if items := receiveMessage[*protocol.Request](s).Items; len(items) != 1 || len(items[0].HaveSet) > 0 {
		t.Errorf("request = %+v, expected the document with an empty have set", items)
	}
}

func TestMalformedPushedPagesEndTheSession(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	const changedCount = 40
	f.requireStatus(201, f.admin, "POST", "/orders/_bulk_docs", `{"docs":[`+strings.Repeat(`{"channels":["crew-1"]},`, changedCount)+`{}]}`)
	own, longID := f.loadState("own"), strings.Repeat("x", document.MaxIDBytes+1)
	subscribe := &protocol.Subscribe{Cursors: []protocol.Cursor{{After: 1}}, Push: &protocol.PushRequest{Base: 1, AcceptsReferences: true}}
	var encoder delta.Encoder
	empty := new(delta.Encoder).Finish()
	encoder.AppendEntry(&delta.Document{ID: "own", Sequence: 1, State: revtree.AppendState(nil, own)}, &delta.Options{Base: 1, PeerDocumentCount: 1})
	for name, test := range map[string]struct {
		messages       []protocol.Message
		expectedReason string
	}{
		"truncated block":     {[]protocol.Message{&protocol.Changes{Block: delta.Block{Structure: []byte{0, 9}}}}, "malformed delta block"},
		"long id of an entry": {[]protocol.Message{buildChanges(t, longID, own, true)}, "2048"},
		"long id of an offer": {[]protocol.Message{&protocol.Changes{Block: empty, Offers: []protocol.Offer{{ID: longID, Digest: 1}}}}, "2048"},
		"reference":           {[]protocol.Message{&protocol.Changes{Block: encoder.Finish()}}, "without a document ID"},
		"unrequested answer":  {[]protocol.Message{&protocol.Changes{Block: empty, IsResent: true}}, "unexpected"},
		"endless page":        {[]protocol.Message{&protocol.Changes{Block: empty, Offers: make([]protocol.Offer, protocol.MaxPageOffers)}, &protocol.Changes{Block: empty}}, "window"},
		"second proposal":     {[]protocol.Message{new(protocol.Proposal)}, "unexpected"},
		"unknown entry":       {[]protocol.Message{subscribe, &protocol.Resend{EntryNumbers: []uint64{1000}}}, "entry 1000"},
		"repeated entry":      {[]protocol.Message{subscribe, &protocol.Resend{EntryNumbers: []uint64{1, 1}}}, "entry 1"},
		"repeated resend":     {[]protocol.Message{subscribe, &protocol.Resend{EntryNumbers: []uint64{1}}, &protocol.Resend{EntryNumbers: []uint64{1}}}, "entry 1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := f.openSession("tablet", databaseName, buildPushingHello())
			s.t = t
			require.NoError(t, s.conn.SetDeadline(time.Now().Add(rawSessionTimeout/4)))
			for _, message := range test.messages {
				s.send(message)
				if message == subscribe {
					receiveMessage[*protocol.Changes](s)
				}
			}
			if reason := receiveMessage[*protocol.Close](s).Reason; !strings.Contains(reason, test.expectedReason) {
				t.Errorf("the session ended with %q, expected %q", reason, test.expectedReason)
			}
		})
	}
}

// A server omits the states that came from a peer's epoch, which every client of that peer knows.
func TestClaimedEpochHidesNothingFromItsOwner(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	var state revtree.State
	leaf := revtree.Leaf{Body: []byte(`{"channels":["crew-1"]}`), Channels: []string{"crew-1"}}
	leaf.ID = document.ComputeRevisionID(revtree.RevisionID{}, false, leaf.Body, nil)
	require.NoError(t, state.Edit(revtree.RevisionID{}, leaf, revtree.Options{DocumentID: "new", Writer: 5}))
	if reason := f.openSession("tablet", databaseName, buildPushingHello()).pushChanges(buildChanges(t, "new", &state, false), &state); reason != "" {
		t.Fatalf("the tablet's own document was deferred: %s", reason)
	}
	s := f.openSession("hub", databaseName, buildHello())
	s.send(&protocol.Subscribe{Cursors: []protocol.Cursor{{}}})
	if offers := receiveMessage[*protocol.Offers](s).Offers; !slices.ContainsFunc(offers, func(offer protocol.Offer) bool { return offer.ID == "new" }) {
		t.Errorf("offers = %v, expected them to include the document new", offers)
	}
}

// An unanswered retry stands for a later offer only while the session lasts.
func TestOfferOutlastsTheDownloadOfAnEarlierState(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	content := []byte("an attachment")
	var state revtree.State
	leaf := revtree.Leaf{ID: revtree.NewHashedRevisionID(1, [16]byte{1}), Body: []byte(`{"channels":["crew-1"]}`), Channels: []string{"crew-1"}}
	leaf.Attachments = []revtree.Attachment{{Name: "photo", ContentType: "text/plain", Length: int64(len(content)), SHA256: sha256.Sum256(content), MD5: md5.Sum(content), RevisionPosition: 1}} //nolint:gosec // CouchDB's digest
	require.NoError(t, state.Edit(revtree.RevisionID{}, leaf, revtree.Options{DocumentID: "new", Writer: 5}))
	transfer, err := revtree.AppendTransfer(nil, &state, nil, revtree.TransferOptions{})
	require.NoError(t, err)

	s, failing := f.openSession("tablet", databaseName, buildPushingHello()), buildChanges(t, "new", &state, true)
	for range 2 {
		s.send(failing)
		receiveMessage[*protocol.Request](s)
	}
	s.send(&protocol.Documents{Documents: []protocol.Document{{Kind: protocol.KindTransfer, Data: transfer}}})
	fetch := receiveMessage[*protocol.Fetch](s)
	s.send(&protocol.Changes{Block: new(delta.Encoder).Finish(), Offers: []protocol.Offer{{ID: "new", Digest: 2}}, Through: 9, HighWatermark: 9, EndsPage: true, Complete: true})
	s.send(&protocol.Chunk{Stream: fetch.Stream, Data: content, Last: true})
	s.send(&protocol.Close{Code: protocol.CloseNormal})
	_, _ = io.Copy(io.Discard, s.conn)
	f.requireStatus(200, f.admin, "GET", "/orders/new", "")

	s = f.openSession("tablet", databaseName, buildPushingHello())
	if position := receiveMessage[*protocol.Subscribe](s).Cursors[0].After; position != 9 {
		t.Fatalf("the checkpoint is at %d, expected 9", position)
	}
	s.send(&protocol.Changes{Block: new(delta.Encoder).Finish(), Through: 9, HighWatermark: 9, EndsPage: true, Complete: true})
	for isRequested := false; !isRequested; {
		switch m := receiveMessage[protocol.Message](s).(type) {
		case *protocol.Request:
			isRequested = true
		case *protocol.Acknowledgement:
			t.Fatalf("the hub sent %+v, expected it to request the offered state first", m)
		}
	}
}
