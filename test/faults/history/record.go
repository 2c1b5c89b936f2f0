// Package history defines the record of a fault test, every request and its reply, and checks a record
// against docs/guarantees.md. The checker knows nothing of dots, summaries or pruning: it compares replies
// with the unpruned graph of all attempted writes. Its only product code is the revision hash.
package history

import (
	"compress/gzip"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/revtree"
)

// Time is nanoseconds since Record.StartTime, on the recording process's monotonic clock.
type Time int64

func (t Time) String() string { return fmt.Sprintf("%.3fs", time.Duration(t).Seconds()) }

// Node describes one member of the fleet.
type Node struct {
	Name     string
	Channels []string `json:",omitempty"` // the subscription; empty on a hub
	// Servers are the upstreams and peers that hold all of Channels.
	Servers []string
	// ForwardsForeignDocuments is set if tablets push documents outside Channels through this node.
	ForwardsForeignDocuments bool `json:",omitzero"`
}

// Credential is a device's grant.
type Credential struct {
	Name        string
	Read, Write []string
}

// Attachment identifies an attachment's content. SHA256 is empty if the reply had only a stub.
type Attachment struct {
	Name, Digest string
	SHA256       string `json:",omitempty"`
}

// Content is what a revision stores.
type Content struct {
	Deleted     bool         `json:",omitzero"`
	Body        string       // compact JSON without the special members; empty if the reply had none
	Attachments []Attachment `json:",omitempty"` // sorted by Name
}

// Leaf is a leaf as a node returned it.
type Leaf struct {
	Content
	Revision  string
	Ancestors []string `json:",omitempty"` // the retained path, from the parent on
}

// Edit is one revision that a request asks to write. An empty Parent creates the document.
type Edit struct {
	Content
	Parent string
	// mergedLosers is set by markResolution.
	mergedLosers []revtree.RevisionID
}

// Kind is the type of an Operation.
type Kind string

// The kinds of operation.
const (
	KindRead         Kind = "read"          // every leaf with its body; 404 if the node lacks the document
	KindReadWinner   Kind = "read_winner"   // leaf ids, the winner first; 404 also if the document is deleted
	KindReadChannels Kind = "read_channels" // the current channels
	KindFeedRow      Kind = "feed_row"      // leaf ids from the change feed; 404 for a removal
	KindWrite        Kind = "write"         // one edit
	KindResolve      Kind = "resolve"       // one edit, then the tombstones of the other live leaves
	KindSync         Kind = "sync"          // POST /{db}/_sync
	KindRefusal      Kind = "refusal"       // the node's upstream persistently refuses Document
	KindRevoke       Kind = "revoke"        // every server has stored the revocation of Credential
	KindAlarm        Kind = "alarm"         // the node reported a violated invariant or corruption
)

// Operation is one request and its reply.
type Operation struct {
	Kind       Kind
	Node       string
	Credential string `json:",omitempty"` // empty for the administrator
	Document   string `json:",omitempty"`
	Start, End Time
	Status     int      // 0 if no reply arrived
	Error      string   `json:",omitempty"`
	Edits      []Edit   `json:",omitempty"`
	Revision   string   `json:",omitempty"` // of an acknowledged write
	Leaves     []int32  `json:",omitempty"` // indexes in Record.Leaves
	Channels   []string `json:",omitempty"`
	// ConfirmedHubs names the hubs that hold a write, by the status 201 for w=2.
	ConfirmedHubs []string `json:",omitempty"`
}

// IsSuccessful reports whether the reply had a 2xx status.
func (o *Operation) IsSuccessful() bool { return o.Status/100 == 2 }

func (o *Operation) isRefused() bool {
	return o.Status/100 == 4 || o.Status == http.StatusInsufficientStorage
}

// DiskLoss is the replacement of a node's disk. The old process ended, and the new one had not started,
// at some instant between Start and End.
type DiskLoss struct {
	Node       string
	Start, End Time
	// ImageTime is when the copy or backup that replaced the disk began, or 0 for an empty disk.
	ImageTime Time
	// MustCatchUp is set if the node is promised to catch up from its servers before it answers.
	MustCatchUp bool
}

// Fault is an injected fault. It serves diagnosis; no check depends on it.
type Fault struct {
	Time        Time
	Description string
}

// Record is everything that one run observed.
type Record struct {
	StartTime   time.Time
	Nodes       []Node
	Credentials []Credential
	Leaves      []Leaf // each distinct reply once
	Operations  []Operation
	DiskLosses  []DiskLoss
	Faults      []Fault
	// FinalReadsStart is the start of the last pass over every document of every node, which follows
	// all writes and faults.
	FinalReadsStart Time
}

// WriteFile stores the record as gzip-compressed JSON.
func (r *Record) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.MarshalWrite(compressor, r), compressor.Close(), file.Close())
}

// ReadFile loads what WriteFile stored.
func ReadFile(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read record %s: %w", path, err)
	}
	record := new(Record)
	return record, json.UnmarshalRead(decompressor, record)
}

// ListChannels returns the member "channels" of c.Body.
func (c *Content) ListChannels() []string {
	var body struct {
		Channels []string `json:"channels"`
	}
	_ = json.Unmarshal([]byte(c.Body), &body) // A body without the member has no channel.
	return body.Channels
}

func intersects(first, second []string) bool {
	return slices.ContainsFunc(first, func(element string) bool { return slices.Contains(second, element) })
}
