package security_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/test/require"
)

const rawSessionTimeout = 2 * time.Minute

// rawSession speaks the sync protocol directly, so that it can send what a correct node never does.
type rawSession struct {
	t        *testing.T
	conn     net.Conn
	framer   protocol.Framer
	segments protocol.SegmentDecoder
	// transcript holds every received message, encoded without compression.
	transcript []byte
}

func buildHello() *protocol.Hello {
	return &protocol.Hello{Name: "hub-1", Role: "hub", Capabilities: protocol.AllCapabilities, Epochs: []protocol.Epoch{{ID: 7}}, Sends: true, Receives: true}
}

func dialRawSession(t *testing.T, client *http.Client, serverURL, database, token string) *rawSession {
	t.Helper()
	conn, err := transport.DialWebSocket(t.Context(), client, serverURL, database, buildBearerHeader(token), transport.EarlyData{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(rawSessionTimeout)))
	return &rawSession{t: t, conn: conn}
}

// openSession returns a session whose hello, which claims to be a hub's, has been answered.
func (f *hubFixture) openSession(credential, database string, hello *protocol.Hello) *rawSession {
	f.t.Helper()
	s := dialRawSession(f.t, f.server.Client(), f.server.URL, database, f.tokens[credential])
	s.send(hello)
	receiveMessage[*protocol.Hello](s)
	return s
}

func (s *rawSession) send(message protocol.Message) {
	s.t.Helper()
	frame, err := s.framer.AppendFrame(nil, message, true)
	require.NoError(s.t, err)
	_, err = s.conn.Write(frame)
	require.NoError(s.t, err)
}

// receiveMessage skips messages until one of type M arrives.
func receiveMessage[M protocol.Message](s *rawSession) M {
	s.t.Helper()
	for {
		header, err := protocol.ReadHeader(s.conn)
		require.NoError(s.t, err)
		message, err := s.framer.ReadMessage(s.conn, header)
		require.NoError(s.t, err)
		if segment, isSegment := message.(*protocol.Segment); isSegment {
			require.NoError(s.t, s.segments.AddSegment(segment))
			messages, err := s.segments.DecodePending(&s.framer)
			require.NoError(s.t, err)
			message = messages[0]
		}
		s.transcript, err = s.framer.AppendFrame(s.transcript, message, false)
		require.NoError(s.t, err)
		if expected, ok := message.(M); ok {
			return expected
		} else if closed, ok := message.(*protocol.Close); ok {
			s.t.Fatal(closed)
		}
	}
}

// decodeStagedBodies returns the concatenated bodies of the staged transfer that answers fetch.
func (s *rawSession) decodeStagedBodies(content []byte, fetch *protocol.Fetch) []byte {
	s.t.Helper()
	var messages []protocol.Message
	for frames := bytes.NewReader(content); frames.Len() > 0; {
		header, err := protocol.ReadHeader(frames)
		require.NoError(s.t, err)
		message, err := s.framer.ReadMessage(frames, header)
		require.NoError(s.t, err)
		messages = append(messages, message)
	}
	if len(messages) != 2 || !slices.Equal(messages[0].(*protocol.Fetch).Revisions, fetch.Revisions) {
		s.t.Fatalf("staged transfer = %+v, expected the revisions %v and their bodies", messages, fetch.Revisions)
	}
	return bytes.Join(messages[1].(*protocol.Chunk).Bodies, nil)
}

func (s *rawSession) requireNoMarker() {
	s.t.Helper()
	if bytes.Contains(s.transcript, []byte(marker)) {
		s.t.Errorf("the server sent foreign data: %q", s.transcript)
	}
}

// push offers one document, answers each request with it, and returns why it was deferred, or "".
func (s *rawSession) push(id string, document protocol.Document) (reason string) {
	s.t.Helper()
	return s.pushAnswers(id, func([]byte) protocol.Document { return document })
}

// pushState is push with the transfer of state for each request's have set.
func (s *rawSession) pushState(id string, state *revtree.State) (reason string) {
	s.t.Helper()
	return s.pushAnswers(id, func(haveSet []byte) protocol.Document { return encodeTransfer(s.t, state, haveSet) })
}

func (s *rawSession) pushAnswers(id string, answer func(haveSet []byte) protocol.Document) (reason string) {
	s.t.Helper()
	s.send(&protocol.Offers{Offers: []protocol.Offer{{ID: id, Digest: 1}}, Through: math.MaxUint64, HighWatermark: math.MaxUint64, Complete: true})
	for {
		switch m := receiveMessage[protocol.Message](s).(type) {
		case *protocol.Close:
			s.t.Fatal(m)
		case *protocol.Request:
			s.answerRequest(m, answer)
		case *protocol.Acknowledgement:
			for _, entry := range m.Deferred {
				if entry.ID == id {
					reason = entry.Reason
				}
			}
			// The server requests a forbidden document once more before it refuses it.
			if m.Settled || reason != "it changed while it was being transferred" {
				return reason
			}
			reason = ""
		}
	}
}

// buildState returns a state whose only leaf is new and whose version vector covers the first edits of writer.
func buildState(t *testing.T, writer revtree.WriterID, body string, channels ...string) *revtree.State {
	t.Helper()
	var state revtree.State
	var parent revtree.RevisionID
	for generation := range uint64(20) {
		leaf := revtree.Leaf{ID: revtree.NewHashedRevisionID(generation+1, [16]byte{1}), Body: []byte(body), Channels: channels}
		require.NoError(t, state.Edit(parent, leaf, revtree.Options{Writer: writer}))
		parent = leaf.ID
	}
	return &state
}

func encodeTransfer(t *testing.T, state *revtree.State, haveSet []byte) protocol.Document {
	t.Helper()
	data, err := revtree.AppendTransfer(nil, state, haveSet, revtree.TransferOptions{})
	require.NoError(t, err)
	if revtree.RequestsFingerprints(haveSet) {
		data, err = revtree.AppendFingerprintTransfer(nil, data, haveSet, nil, revtree.StoredFingerprints{}, nil)
		require.NoError(t, err)
	}
	return protocol.Document{Kind: protocol.KindTransfer, Data: data}
}

func (s *rawSession) answerRequest(request *protocol.Request, answer func(haveSet []byte) protocol.Document) {
	s.t.Helper()
	var reply protocol.Documents
	for _, item := range request.Items {
		reply.Documents = append(reply.Documents, answer(item.HaveSet))
	}
	s.send(&reply)
}

// listForgedRoutings returns the ways in which a push can claim channels for a document whose routing is stored.
func listForgedRoutings(stored routing.State, author string, channels []string) map[string]routing.State {
	creation := routing.Assignment{Channels: channels, Author: author, IsReadByAuthor: true, IsFinal: true}
	forged := map[string]routing.State{
		"release 0.4.0":    {},
		"request":          {Requests: []routing.Assignment{{Channels: channels}}},
		"earlier creation": {History: channels, Assignments: []routing.Assignment{creation}},
	}
	for name, isFinal := range map[string]bool{"provisional move": false, "final move": true} {
		if current := stored.Current(); stored.IsAssigned() {
			move := routing.Assignment{Number: current.Number + 1, Source: current.Channels, Channels: channels, Author: author, IsFinal: isFinal}
			forged[name] = routing.Join(stored, routing.State{History: channels, Assignments: []routing.Assignment{stored.Assignments[0], move}})
		}
	}
	return forged
}

func TestSyncSendsNothingOutsideTheGrants(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	photo := f.loadState("foreign").Winner()
	for _, credential := range []string{"tablet", "depot"} {
		for _, channels := range [][]string{nil, {"", "*", "crew-1", "depot-1", "classified-crew"}} {
			hello := buildHello()
			hello.Peer, hello.Subscribed, hello.RequestedChannels = true, channels != nil, channels
			s := f.openSession(credential, databaseName, hello)
			s.send(&protocol.Subscribe{Cursors: []protocol.Cursor{{}, {Channel: "depot-1"}}, Buckets: make([]uint64, 8)})
			if offers := receiveMessage[*protocol.Offers](s).Offers; len(offers) != 1 || offers[0].ID != "own" {
				t.Errorf("%s: offers = %v, expected only the document own", credential, offers)
			}
			s.send(&protocol.Request{Items: []protocol.RequestItem{{ID: "foreign"}, {ID: "foreign-deleted"}, {ID: "foreign-unrouted"}, {ID: "missing"}}})
			for index, document := range receiveMessage[*protocol.Documents](s).Documents {
				if document.Kind != protocol.KindAbsent {
					t.Errorf("%s: reply %d = %+v, expected KindAbsent", credential, index, document)
				}
			}
			for _, fetch := range []*protocol.Fetch{
				{ID: "foreign", Revisions: []revtree.RevisionID{photo.ID}},
				{ID: "foreign", SHA256: photo.Attachments[0].SHA256},
				{ID: "own", SHA256: photo.Attachments[0].SHA256},
			} {
				fetch.Stream = 1
				s.send(fetch)
				transcriptLength := len(s.transcript)
				if chunk := receiveMessage[*protocol.Chunk](s); chunk.StagedTransfer != nil {
					// The first frame of a staged transfer repeats fetch.Revisions, which contain the marker.
					s.transcript = append(s.transcript[:transcriptLength], s.decodeStagedBodies(chunk.Data, fetch)...)
				}
			}
			// The request that answers an offer must not describe what the server holds.
			s.send(&protocol.Offers{Offers: []protocol.Offer{{ID: "foreign", Digest: 1}}, Complete: true})
			if items := receiveMessage[*protocol.Request](s).Items; len(items) != 1 || len(items[0].HaveSet) > 0 {
				t.Errorf("%s: request for a foreign document = %+v, expected an empty have set", credential, items)
			}
			s.requireNoMarker()
		}
	}
}

func TestSyncRefusesForgedDocuments(t *testing.T) {
	t.Parallel()
	const ownBody = `{"channels":["crew-1"]}`
	// The hub's writer id is visible in the version vector of any document that the tablet reads.
	for name, test := range map[string]struct {
		credential, id, body string
		channels             []string
		expectedReason       string
	}{
		"summary covers a foreign leaf":     {"tablet", "foreign", `{"channels":["depot-1"]}`, []string{"depot-1"}, "forbidden"},
		"foreign document into own channel": {"tablet", "foreign", ownBody, []string{"crew-1"}, "forbidden"},
		"the same, forwarded by a depot":    {"depot", "foreign", ownBody, []string{"crew-1"}, "forbidden"},
		"deleted foreign document":          {"tablet", "foreign-deleted", ownBody, []string{"crew-1"}, "forbidden"},
		"document without channels":         {"tablet", "foreign-unrouted", ownBody, []string{"crew-1"}, "forbidden"},
		"channel without a grant":           {"tablet", "new", `{"channels":["crew-2"]}`, []string{"crew-2"}, `no write grant for channel "crew-2"`},
		"channels differ from the body":     {"tablet", "new", `{"channels":["crew-2"]}`, []string{"crew-1"}, "differ"},
		"body is not JSON":                  {"depot", "new", `{"channels":["crew-1"]`, []string{"crew-1"}, "JSON"},
		"body has a special member":         {"tablet", "new", `{"_id":"x","channels":["crew-1"]}`, []string{"crew-1"}, "special members"},
		"reserved id":                       {"tablet", "_local/x", ownBody, []string{"crew-1"}, "illegal_docid"},
		"no write grant":                    {"reader", "own", ownBody, []string{"crew-1"}, "no write grant"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startHub(t)
			verifyUnchanged := f.guardForeignDocuments()
			var stored routing.State
			if test.id == "own" || slices.Contains(foreignIDs, test.id) {
				stored = f.loadState(test.id).Routing()
			}
			for claim, forged := range listForgedRoutings(stored, test.credential, test.channels) {
				state := buildState(t, f.loadState("own").VersionVector()[0].Writer, test.body, test.channels...)
				state.SetRouting(forged)
				s, document := f.openSession(test.credential, databaseName, buildHello()), encodeTransfer(t, state, nil)
				document.ID = test.id
				s.send(&protocol.Documents{Unsolicited: true, Documents: []protocol.Document{document}})
				if reason := s.pushState(test.id, state); !strings.Contains(reason, test.expectedReason) {
					t.Errorf("%s: deferred with reason %q, expected %q", claim, reason, test.expectedReason)
				}
				pushing := f.openSession(test.credential, databaseName, buildPushingHello())
				if reason := pushing.pushChanges(buildChanges(t, test.id, state, false), state); !strings.Contains(reason, test.expectedReason) {
					t.Errorf("%s: the pushed entry was deferred with reason %q, expected %q", claim, reason, test.expectedReason)
				}
				pushing.requireNoMarker()
				s.requireNoMarker()
				verifyUnchanged(claim)
				f.requireStatus(404, f.admin, "GET", "/orders/new", "")
			}
		})
	}
}

func TestForgedVersionVectorInOwnDocumentLeavesTheHubWorking(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	verifyUnchanged := f.guardForeignDocuments()
	forged := buildState(t, f.loadState("own").VersionVector()[0].Writer, `{"channels":["crew-1"]}`, "crew-1")
	if reason := f.openSession("tablet", databaseName, buildHello()).pushState("own", forged); reason != "" {
		t.Fatalf("the tablet's own document was deferred: %s", reason)
	}
	verifyUnchanged("the forged summary")
	f.requireStatus(201, f.admin, "PUT", "/orders/own?rev="+f.loadState("own").Winner().ID.String(), `{"channels":["crew-1"]}`)
	report, err := f.node.Store().CheckInvariants()
	if err != nil || len(report.Problems) > 0 {
		t.Errorf("CheckInvariants() = %+v, %v", report, err)
	}
}

func TestRemovalFromAClientDropsNothing(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	database, err := f.node.Store().Database(databaseName)
	require.NoError(t, err)
	require.NoError(t, database.SetSubscription([]string{"crew-1"})) // as on a depot
	hello := buildHello()
	hello.Peer, hello.Subscribed = true, true
	for _, id := range []string{"own", "foreign"} {
		before := f.loadState(id)
		f.openSession("tablet", databaseName, hello).push(id, protocol.Document{Kind: protocol.KindRemoval, VersionVector: before.VersionVector(), Channels: []string{"crew-1"}, Confirmed: true})
		if f.loadState(id).Digest() != before.Digest() {
			t.Errorf("a client's removal changed document %q", id)
		}
	}
}

func TestForgedCheckpointAffectsOnlyItsSender(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	hello := buildHello()
	hello.ReplicaID, hello.RolledBack, hello.DocumentCount, hello.Peer = 9, true, math.MaxUint64, true
	getCursor := func(s *rawSession) uint64 { return receiveMessage[*protocol.Subscribe](s).Cursors[0].After }
	f.openSession("tablet", databaseName, hello).push("missing", protocol.Document{Kind: protocol.KindAbsent})
	f.requireStatus(200, nil, "GET", "/_up", "")

	hello = buildHello() // the same epoch
	for credential, expected := range map[string]uint64{"tablet": math.MaxUint64, "colleague": 0, "depot": 0, "hub": 0} {
		if cursor := getCursor(f.openSession(credential, databaseName, hello)); cursor != expected {
			t.Errorf("checkpoint of %s = %d, expected %d", credential, cursor, expected)
		}
	}
}

func TestSystemDatabaseOverSync(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	_, err := transport.DialWebSocket(t.Context(), f.server.Client(), f.server.URL, auth.DatabaseName, f.getHeader("tablet"), transport.EarlyData{})
	if status, ok := errors.AsType[*remote.StatusError](err); !ok || status.StatusCode != http.StatusForbidden {
		t.Errorf("a tablet's session on %s: %v, expected 403", auth.DatabaseName, err)
	}
	for credential, isRefusalExpected := range map[string]bool{"depot": true, "hub": false} {
		s := f.openSession(credential, auth.DatabaseName, buildHello())
		reason := s.pushState(fmt.Sprint("user:by-", credential), buildState(t, 5, `{"admin":true}`))
		if (reason != "") != isRefusalExpected {
			t.Errorf("%s wrote a user: deferred = %q, expected a refusal = %t", credential, reason, isRefusalExpected)
		}
	}
}

func TestRevocationEndsAnOpenSession(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	hello := buildHello()
	hello.Continuous = true
	s := f.openSession("tablet", databaseName, hello)
	f.requireStatus(200, f.admin, "DELETE", "/_credentials/tablet", "")
	if reason := receiveMessage[*protocol.Close](s).Reason; !strings.Contains(reason, "revoked") {
		t.Errorf("the session ended with %q, expected the revocation", reason)
	}
}
