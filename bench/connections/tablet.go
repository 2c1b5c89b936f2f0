//go:build linux

package connections

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/workload"
)

const (
	pushedDocumentCount = 20
	// No tablet reads pushChannel, so the size of a pull does not depend on the order of sessions.
	pushChannel = "reports"
)

// tabletPlan is the input of the tablets' process.
type tabletPlan struct {
	HubURL      string                  `json:"hub_url"`
	TLS         config.TLS              `json:"tls"`
	Credentials []auth.IssuedCredential `json:"credentials"`
}

func listChannels(tabletIndex int) []string {
	return []string{workload.FormatCrewChannel(tabletIndex % crewCount)}
}

func (s *settings) runTablets(ctx context.Context) error {
	debug.SetGCPercent(800) // Collections would spread the arrivals.
	var plan tabletPlan
	if err := json.UnmarshalRead(os.Stdin, &plan); err != nil {
		return err
	}
	tlsConfig, err := plan.TLS.LoadClientConfig()
	if err != nil {
		return err
	}
	var tablets errgroup.Group
	startTime := time.Now()
	for index, credential := range plan.Credentials {
		time.Sleep(time.Until(startTime.Add(s.arrivalDuration * time.Duration(index) / time.Duration(len(plan.Credentials)))))
		tablets.Go(func() error {
			client, header := remote.NewSyncClient(tlsConfig).Client, http.Header{"Authorization": {"Bearer " + credential.Token}}
			hello, err := framer.AppendFrame(nil, &protocol.Hello{
				Capabilities: protocol.AllCapabilities,
				ReplicaID:    1, Epochs: []protocol.Epoch{{ID: uint64(index) + 1}},
				Sends: true, Receives: true, RequestedChannels: listChannels(index),
			}, false)
			if err != nil {
				return err
			}
			conn, err := transport.DialWebSocket(ctx, client, plan.HubURL, harness.DatabaseName, header, transport.EarlyData{Hello: hello})
			if err != nil {
				return err
			}
			defer conn.Close()
			return runSession(conn, index)
		})
	}
	return tablets.Wait()
}

var framer protocol.Framer

// runSession pushes new documents, and requests and discards every document of the tablet's crew.
func runSession(conn net.Conn, tabletIndex int) error {
	offers, documents, err := buildPush(tabletIndex)
	if err == nil {
		err = sendMessages(conn, &protocol.Subscribe{Cursors: []protocol.Cursor{{Channel: listChannels(tabletIndex)[0]}}}, offers)
	}
	for isPushed, isOffered, pendingCount := false, false, 0; err == nil && (!isPushed || !isOffered || pendingCount > 0); {
		var message protocol.Message
		message, err = receiveMessage(conn)
		switch m := message.(type) {
		case *protocol.Offers:
			request := &protocol.Request{ForPage: true}
			for index := range m.Offers {
				request.Items = append(request.Items, protocol.RequestItem{Index: uint64(index)})
			}
			isOffered, pendingCount = isOffered || m.Complete, pendingCount+len(m.Offers)
			err = sendMessages(conn, request)
		case *protocol.Documents:
			pendingCount -= len(m.Documents)
		case *protocol.Request:
			err = sendMessages(conn, documents)
		case *protocol.Acknowledgement:
			isPushed = m.Settled
			if m.DeferredCount > 0 {
				err = fmt.Errorf("the hub refused documents: %v", m.Deferred)
			}
		case *protocol.Close:
			err = errors.New(m.Reason)
		}
	}
	return err
}

func buildPush(tabletIndex int) (*protocol.Offers, *protocol.Documents, error) {
	leaf := revtree.Leaf{Body: fmt.Appendf(nil, `{"channels":[%q]}`, pushChannel), Channels: []string{pushChannel}}
	leaf.ID = document.ComputeRevisionID(revtree.RevisionID{}, false, leaf.Body, nil)
	offers, documents := &protocol.Offers{Through: 1, HighWatermark: 1, Complete: true}, new(protocol.Documents)
	for index := range pushedDocumentCount {
		var state revtree.State
		id := fmt.Sprintf("report-%d-%d", tabletIndex, index)
		editErr := state.Edit(revtree.RevisionID{}, leaf, revtree.Options{DocumentID: id, Writer: 1})
		transfer, err := revtree.AppendTransfer(nil, &state, nil, revtree.TransferOptions{})
		if err := errors.Join(editErr, err); err != nil {
			return nil, nil, err
		}
		offers.Offers = append(offers.Offers, protocol.Offer{ID: id, Digest: 1})
		documents.Documents = append(documents.Documents, protocol.Document{Kind: protocol.KindTransfer, Data: transfer})
	}
	return offers, documents, nil
}

func sendMessages(conn io.Writer, messages ...protocol.Message) (err error) {
	var frames []byte
	for _, message := range messages {
		if frames, err = framer.AppendFrame(frames, message, false); err != nil {
			return err
		}
	}
	_, err = conn.Write(frames)
	return err
}

func receiveMessage(conn io.Reader) (protocol.Message, error) {
	header, err := protocol.ReadHeader(conn)
	if err != nil {
		return nil, err
	}
	return framer.ReadMessage(conn, header)
}
