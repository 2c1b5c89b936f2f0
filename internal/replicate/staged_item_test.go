package replicate

import (
	"testing"

	"github.com/portmere/coppice/internal/protocol"
)

func TestOnlySessionsThatShareALeaseShareTheirStagedTransfers(t *testing.T) {
	for _, isPeer := range []bool{false, true} {
		local, peer := &protocol.Hello{Continuous: true, Peer: isPeer}, &protocol.Hello{Name: "hub-2", Continuous: true, Peer: isPeer}
		outgoing, incoming := &session{local: local, peer: peer, isClient: true}, &session{local: local, peer: peer}
		if isShared := outgoing.computePeerID() == incoming.computePeerID(); isShared != isPeer {
			t.Errorf("Peer = %t: equal peer ids = %t, expected %t", isPeer, isShared, isPeer)
		}
	}
}
