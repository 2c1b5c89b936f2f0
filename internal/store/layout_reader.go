package store

import (
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A layoutReader is the layout.Reader through which the subpackages use a reader.
type layoutReader struct{ *reader }

func (r layoutReader) GetKeyspace() layout.Keyspace                { return r.database.space }
func (r layoutReader) ReadValue(key []byte) ([]byte, error)        { return r.readValue(key) }
func (r layoutReader) ContainsKey(key []byte) (bool, error)        { return r.containsKey(key) }
func (r layoutReader) ReadHeader(id string) (layout.Header, error) { return r.readHeader(id) }

func (r layoutReader) Scan(bounds kv.Range, visit func(key, value []byte) error) error {
	return r.scan(bounds, visit)
}

func (r layoutReader) LoadState(id string, h *layout.Header) (*revtree.State, error) {
	return r.loadPrivateState(id, h)
}

func (r layoutReader) LoadBody(id string, leaf *revtree.Leaf) ([]byte, error) {
	return r.loadBody(id, leaf)
}
