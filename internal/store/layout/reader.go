package layout

import (
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
)

// A Reader reads one snapshot of one database. What it returns may not be durable yet. It is not safe for concurrent use.
type Reader interface {
	GetKeyspace() Keyspace
	Scan(bounds kv.Range, visit func(key, value []byte) error) error
	// ReadValue returns the value of key, or nil. It is valid until the next ReadValue, ContainsKey or ReadHeader.
	ReadValue(key []byte) ([]byte, error)
	ContainsKey(key []byte) (bool, error)
	// ReadHeader returns the zero header if id is absent.
	ReadHeader(id string) (Header, error)
	// LoadState returns the verified state that h points to. The caller owns it.
	LoadState(id string, h *Header) (*revtree.State, error)
	// LoadBody returns the body of a leaf of the result of LoadState.
	LoadBody(id string, leaf *revtree.Leaf) ([]byte, error)
}

// ContainsPrefix reports whether any key in r starts with prefix.
func ContainsPrefix(r Reader, prefix []byte) (exists bool, err error) {
	err = r.Scan(kv.NewPrefixRange(prefix), func(_, _ []byte) error {
		exists = true
		return kv.ErrStopIteration
	})
	return exists, err
}
