package shardrouter

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/store"
)

// An IndexRow is a row of GET /{db}/_index.
type IndexRow struct {
	DesignID   string         `json:"ddoc"`
	Name       string         `json:"name"`
	Definition jsontext.Value `json:"def"`
}

// NewIndexRow describes named, which has a definition.
func NewIndexRow(named index.Named) IndexRow {
	definition, _ := named.MarshalJSON() // cannot fail
	return IndexRow{named.DesignID, named.Name, definition}
}

// ParseIndexRows inverts NewIndexRow.
func ParseIndexRows(rows []IndexRow) (defined []index.Named, _ error) {
	for _, row := range rows {
		definition, err := index.ParseStored(row.Definition)
		if err != nil {
			return nil, err
		}
		defined = append(defined, index.Named{DesignID: row.DesignID, Name: row.Name, Definition: definition})
	}
	return defined, nil
}

// ListIndexes is store.Database.ListIndexes of the shard that holds the design documents.
func (r *Router) ListIndexes(ctx context.Context) ([]index.Named, error) {
	unrestricted := *r
	unrestricted.Scope.Access = store.FullAccess // The answer to other callers omits the filters.
	response, err := unrestricted.Send(ctx, r.Map.FindShard(document.DesignPrefix), &Request{Method: http.MethodGet, Path: "_index", RawQuery: "skip=1"})
	if err != nil {
		return nil, err
	}
	defer response.Close()
	var listing struct {
		Rows []IndexRow `json:"indexes"`
	}
	if err := response.Decode(&listing); err != nil {
		return nil, err
	}
	return ParseIndexRows(listing.Rows)
}

// CopyIndexes makes the result of ListIndexes the local indexes of each other shard's replica in s, also of one that is joining.
func (r *Router) CopyIndexes(ctx context.Context, s *store.Store) error {
	defined, err := r.ListIndexes(ctx)
	if err != nil {
		return err
	}
	for _, other := range r.Map.ListShards()[1:] {
		if database, openError := s.Database(other.QualifyName(r.Map.Database)); openError == nil {
			err = errors.Join(err, replaceLocalIndexes(database, defined))
		}
	}
	return err
}

func replaceLocalIndexes(database *store.Database, defined []index.Named) error {
	stored, err := database.ListIndexes()
	includesAll := func(list, others []index.Named) bool {
		return !slices.ContainsFunc(others, func(other index.Named) bool {
			return !slices.ContainsFunc(list, func(named index.Named) bool { return named.ID == other.ID })
		})
	}
	if err != nil || includesAll(stored, defined) && includesAll(defined, stored) {
		return err
	}
	return database.UpdateLocalIndexes(func(design *index.Design) error {
		for _, named := range design.ListIndexes("") {
			design.DeleteIndex(named.Name)
		}
		for _, named := range defined {
			design.SetIndex(named.DesignID+store.LocalNameSeparator+named.Name, named.Definition)
		}
		return nil
	})
}
