package adhoc

import (
	"bytes"
	"net"
)

// A pipe holds as much in each direction as the socket buffers of a fast TCP connection.
const pipeChunkBytes, pipeChunkCount = 160 << 10, 32

// newBufferedPipe is net.Pipe, except that a writer may run ahead of the reader. Otherwise the two
// sides of a replication would work in turn. Its goroutines end when both ends are closed.
func newBufferedPipe() (client, server net.Conn) {
	client, clientRelay := net.Pipe()
	server, serverRelay := net.Pipe()
	go relayChunks(serverRelay, clientRelay)
	go relayChunks(clientRelay, serverRelay)
	return client, server
}

// relayChunks closes destination after the last byte of source. What destination no longer takes is discarded.
func relayChunks(destination, source net.Conn) {
	chunks := make(chan []byte, pipeChunkCount)
	go func() {
		defer close(chunks)
		buffer := make([]byte, pipeChunkBytes)
		for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
			chunks <- bytes.Clone(buffer[:count])
		}
	}()
	for chunk := range chunks {
		_, _ = destination.Write(chunk) // The other direction closes source once it has seen the end of destination.
	}
	_ = destination.Close()
}
