package harness

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/test/workload"
)

type revisionReference struct {
	ID       string `json:"id,omitempty"`
	Revision string `json:"rev"`
}

type changesResponse struct {
	Results []struct {
		ID       string              `json:"id"`
		Changes  []revisionReference `json:"changes"`
		Document documentDigest      `json:"doc"`
	} `json:"results"`
	LastSequence jsontext.Value `json:"last_seq"`
}

type bulkGetResponse struct {
	Results []struct {
		ID        string `json:"id"`
		Documents []struct {
			Found documentDigest `json:"ok"`
		} `json:"docs"`
	} `json:"results"`
}

// documentDigest is a JSON document reduced to its special members and the hash of its body.
type documentDigest struct {
	documentHeader
	contentHash uint64
	// members is kept only for a document with a photo, which is hashed once the photo is read.
	members []byte
}

type documentHeader struct {
	Revision  string `json:"_rev"`
	IsDeleted bool   `json:"_deleted"`
	Revisions struct {
		Start  int      `json:"start"`
		Hashes []string `json:"ids"`
	} `json:"_revisions"`
	Attachments map[string]struct{} `json:"_attachments"`
}

// UnmarshalJSONFrom separates the members whose names start with an underscore from the others, whose
// exact text it hashes.
func (d *documentDigest) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() == 'n' {
		return err
	}
	header, members := []byte("{"), make([]byte, 0, 4096)
	for decoder.PeekKind() != '}' {
		name, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		target := &members
		if name[1] == '_' {
			target = &header
		}
		*target = append(append(*target, name...), ':')
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		*target = append(append(*target, value...), ',')
	}
	closeObject := func(object []byte) []byte { return append(bytes.TrimSuffix(object, []byte(",")), '}') }
	if err := json.Unmarshal(closeObject(header), &d.documentHeader); err != nil {
		return err
	}
	if len(d.Attachments) > 0 {
		d.members = closeObject(members)
	} else {
		d.contentHash = workload.HashContent(closeObject(members), nil)
	}
	_, err := decoder.ReadToken()
	return err
}

// listChanges reads the feed with every leaf. With isFiltered, it selects the crew's channel.
func (n *Node) listChanges(ctx context.Context, crew int, isFiltered bool, query string) (changes changesResponse, err error) {
	path := n.GetDatabasePath(crew) + "/_changes?style=all_docs" + query
	if isFiltered && !n.HasDatabasePerCrew {
		path += "&filter=_channel&channels=" + workload.FormatCrewChannel(crew)
	}
	response, err := n.Do(ctx, http.MethodGet, path, "", nil)
	if err == nil {
		defer response.Body.Close()
		// Skipping the duplicate-name check saves decoding time; bodies are compared exactly.
		err = json.UnmarshalRead(response.Body, &changes, jsontext.AllowDuplicateNames(true))
	}
	if err != nil {
		return changes, fmt.Errorf("GET %s on %s: %w", path, n.Name, err)
	}
	return changes, nil
}

// ListRevisions returns the leaves of the crew's documents, without content hashes.
func (n *Node) ListRevisions(ctx context.Context, crew int) (workload.Replica, error) {
	changes, err := n.listChanges(ctx, crew, true, "")
	return convertChanges(changes), err
}

func convertChanges(changes changesResponse) workload.Replica {
	replica := make(workload.Replica, len(changes.Results))
	for _, row := range changes.Results {
		leaves := make([]workload.Leaf, len(row.Changes))
		for index, change := range row.Changes {
			leaves[index].Revision = change.Revision
		}
		replica[row.ID] = leaves
	}
	return replica
}

// ReadReplica returns every leaf of the crew's documents with the hash of its body and photo.
func (n *Node) ReadReplica(ctx context.Context, crew int) (workload.Replica, error) {
	return n.readReplica(ctx, crew, true)
}

func (n *Node) readReplica(ctx context.Context, crew int, isFiltered bool) (workload.Replica, error) {
	changes, err := n.listChanges(ctx, crew, isFiltered, "&include_docs=true")
	if err != nil {
		return nil, err
	}
	replica := convertChanges(changes)
	var losers []revisionReference
	for _, row := range changes.Results {
		if err := n.recordContent(ctx, crew, replica, row.ID, row.Document); err != nil {
			return nil, err
		}
		for _, leaf := range replica[row.ID] {
			if leaf.ContentHash == 0 {
				losers = append(losers, revisionReference{row.ID, leaf.Revision})
			}
		}
	}
	if len(losers) == 0 {
		return replica, nil
	}
	var bodies bulkGetResponse
	if err := n.Call(ctx, http.MethodPost, n.GetDatabasePath(crew)+"/_bulk_get", map[string]any{"docs": losers}, &bodies); err != nil {
		return nil, err
	}
	for _, result := range bodies.Results {
		for _, document := range result.Documents {
			if err := n.recordContent(ctx, crew, replica, result.ID, document.Found); err != nil {
				return nil, err
			}
		}
	}
	return replica, nil
}

func (n *Node) recordContent(ctx context.Context, crew int, replica workload.Replica, id string, document documentDigest) error {
	if document.members != nil {
		path := fmt.Sprintf("%s/%s/%s?rev=%s", n.GetDatabasePath(crew), id, photoName, document.Revision)
		photo, err := n.Send(ctx, http.MethodGet, path, nil)
		if err != nil {
			return err
		}
		document.contentHash = workload.HashContent(document.members, photo)
	}
	for index, leaf := range replica[id] {
		if leaf.Revision == document.Revision {
			replica[id][index].ContentHash, replica[id][index].IsDeleted = document.contentHash, document.IsDeleted
		}
	}
	return nil
}

// readRevisions returns the revision ids of one document's live leaves in sorted order.
func (n *Node) readRevisions(ctx context.Context, crew int, id string) ([]string, error) {
	var document struct {
		Revision  string   `json:"_rev"`
		Conflicts []string `json:"_conflicts"`
	}
	err := n.Call(ctx, http.MethodGet, n.GetDatabasePath(crew)+"/"+id+"?conflicts=true", nil, &document)
	if isNotFound(err) {
		return nil, nil
	}
	return slices.Sorted(slices.Values(append(document.Conflicts, document.Revision))), err
}

// findDifference returns the id of a document whose leaf revisions differ, or "" if there is none.
func findDifference(first, second workload.Replica) string {
	for _, pair := range [][2]workload.Replica{{first, second}, {second, first}} {
		for id, leaves := range pair[0] {
			for _, leaf := range leaves {
				if !slices.ContainsFunc(pair[1][id], func(other workload.Leaf) bool { return other.Revision == leaf.Revision }) {
					return id
				}
			}
		}
	}
	return ""
}
