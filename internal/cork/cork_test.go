package cork

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
)

type recordingConn struct {
	net.Conn
	writes []string
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.writes = append(c.writes, string(data))
	return len(data), nil
}

func TestCorkedWritesAreJoined(t *testing.T) {
	var recorder recordingConn
	wrapper := &struct{ Conn }{Conn{Conn: &recorder}}
	conn := Find(tls.Client(wrapper, nil))
	_, _ = io.WriteString(wrapper, "a")
	conn.Cork()
	_, _ = io.WriteString(wrapper, "b")
	_, _ = io.WriteString(wrapper, "c")
	if err := conn.Uncork(); err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(wrapper, "d")
	if expected := []string{"a", "bc", "d"}; !slices.Equal(recorder.writes, expected) {
		t.Errorf("writes = %q, expected %q", recorder.writes, expected)
	}
}
