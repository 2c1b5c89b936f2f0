package replicate

import (
	"cmp"
	"errors"
	"fmt"
	"net"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/version"
)

// explainIncompatibility turns protocol.ErrIncompatible into a refusal that reads the same in the
// logs of both nodes. It returns any other err unchanged.
func (s *session) explainIncompatibility(conn net.Conn, err error) error {
	if !errors.Is(err, protocol.ErrIncompatible) {
		return err
	}
	return &RefusalError{Code: protocol.CloseIncompatible, Reason: fmt.Sprintf("%v; %q runs coppice %s and its peer %s, so upgrade the older one",
		err, s.local.Name, version.Get(), cmp.Or(transport.GetPeerVersion(conn), "an unknown version"))}
}

// IsIncompatible tells whether either side ended a session because of the other's version.
func IsIncompatible(err error) bool {
	var local *RefusalError
	var peer *peerCloseError
	return errors.As(err, &local) && local.Code == protocol.CloseIncompatible || errors.As(err, &peer) && peer.Code == protocol.CloseIncompatible
}
