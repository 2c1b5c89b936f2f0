package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/store"
)

// BuildDesignID adds the prefix of design documents to name, unless it has that.
func BuildDesignID(name string) string {
	return document.DesignPrefix + strings.TrimPrefix(name, document.DesignPrefix)
}

func splitIndexName(name string) []string {
	return strings.SplitN(strings.TrimPrefix(name, document.DesignPrefix), "/", 2)
}

// A Creation is a request for an index.
type Creation struct {
	index.Named
	// Channels, unless nil, replace those of the design document.
	Channels []string
}

// ParseCreation parses the body of POST /{db}/_index.
func ParseCreation(body []byte) (creation Creation, err error) {
	var parsed struct {
		Index       jsontext.Value `json:"index"`
		Design      string         `json:"ddoc"`
		Name        string         `json:"name"`
		Type        string         `json:"type"`
		Channels    []string       `json:"channels"`
		Partitioned any            `json:"partitioned"`
		Quorum      any            `json:"w"`
	}
	switch err := unmarshalStrictly(body, &parsed); {
	case err != nil:
		return creation, err
	case parsed.Index == nil:
		return creation, newError("missing_required_key", "Missing required key: index")
	case parsed.Type != "" && parsed.Type != "json":
		return creation, newError("invalid_index", "Index type %.100q is not implemented; use json.", parsed.Type)
	case parsed.Partitioned == true:
		return creation, newError("invalid_partitioned_option", "Partitioned indexes are not implemented.")
	}
	if creation.Definition, err = index.Parse(parsed.Index); err != nil {
		return creation, convertError("invalid_index", err)
	}
	defaultName := fmt.Sprintf("%016x", creation.NameHash^xxh3.HashString(parsed.Name))
	creation.DesignID, creation.Name, creation.Channels = BuildDesignID(cmp.Or(parsed.Design, defaultName)), cmp.Or(parsed.Name, defaultName), parsed.Channels
	return creation, nil
}

// CreateIndex adds or replaces a definition, and reports whether that changed anything. The build runs in the background.
func CreateIndex(handle *store.Handle, creation Creation) (isChanged bool, err error) {
	defined, err := handle.Database().ListIndexes()
	if err != nil {
		return false, err
	}
	otherIDs := make(map[index.ID]bool)
	for _, named := range defined {
		if named.DesignID != creation.DesignID || named.Name != creation.Name {
			otherIDs[named.ID] = true
		}
	}
	if len(otherIDs) >= store.MaxIndexCount && !otherIDs[creation.ID] {
		return false, newError("invalid_index", "The database has %d indexes, which is the limit.", store.MaxIndexCount)
	}
	if creation.DesignID != "" && creation.Channels == nil && handle.Database().HasOnlyLocalIndexes() {
		if slices.ContainsFunc(defined, func(n index.Named) bool {
			return n.DesignID == creation.DesignID && n.Name == creation.Name && n.ID == creation.ID
		}) {
			return false, nil
		}
		creation.DesignID, creation.Name = "", creation.DesignID+store.LocalNameSeparator+creation.Name
	}
	return updateDesign(handle, creation.DesignID, func(design *index.Design) error {
		if !design.HasIndex(creation.Name, creation.Definition) {
			design.SetIndex(creation.Name, creation.Definition)
		}
		if creation.Channels != nil {
			return design.SetChannels(creation.Channels)
		}
		return nil
	})
}

// DeleteIndex removes the index called name, or with an empty name every index of the design document.
// It returns store.ErrNotFound if there is none.
func DeleteIndex(handle *store.Handle, designID, name string) error {
	if designID != "" {
		if err := deleteIndexes(handle, "", designID+store.LocalNameSeparator, name); !errors.Is(err, store.ErrNotFound) {
			return err
		}
	}
	err := deleteIndexes(handle, designID, "", name)
	// The deletion of a design document's winner makes another leaf the winner, which may define the index too.
	for err == nil && designID != "" {
		var defined []index.Named
		if defined, err = handle.Database().ListIndexes(); !slices.ContainsFunc(defined, func(n index.Named) bool {
			return n.DesignID == designID && (name == "" || n.Name == name)
		}) {
			break
		}
		if err = deleteIndexes(handle, designID, "", name); errors.Is(err, store.ErrNotFound) {
			return nil
		}
	}
	return err
}

// deleteIndexes is DeleteIndex for the indexes whose stored names start with prefix.
func deleteIndexes(handle *store.Handle, designID, prefix, name string) error {
	_, err := updateDesign(handle, designID, func(design *index.Design) error {
		deleted := slices.DeleteFunc(design.ListIndexes(designID), func(n index.Named) bool {
			return !strings.HasPrefix(n.Name, prefix) || name != "" && n.Name != prefix+name
		})
		if len(deleted) == 0 {
			return fmt.Errorf("index %q: %w", name, store.ErrNotFound)
		}
		for _, named := range deleted {
			design.DeleteIndex(named.Name)
		}
		return nil
	})
	return err
}

// updateDesign applies update to a design document, or to the local indexes if designID is empty.
func updateDesign(handle *store.Handle, designID string, update func(*index.Design) error) (isChanged bool, err error) {
	updateAndCompare := func(design *index.Design) error {
		before, _ := design.Encode() // the stored form is valid
		err := update(design)
		after, encodeError := design.Encode()
		isChanged = !slices.Equal(before, after)
		return cmp.Or(err, convertError("invalid_index", encodeError))
	}
	if designID == "" {
		err = handle.Database().UpdateLocalIndexes(updateAndCompare)
		return isChanged, err
	}
	if err := document.ValidateID(designID); err != nil {
		return false, err
	}
	// Clients often create several indexes of one design document at once.
	const maxAttemptCount = 2 * store.MaxIndexCount
	for range maxAttemptCount {
		if err = writeDesign(handle, designID, func(design *index.Design) (bool, error) {
			err := updateAndCompare(design)
			return isChanged, err
		}); !errors.Is(err, store.ErrConflict) {
			break
		}
	}
	return isChanged, err
}

// writeDesign deletes a design document that has no view left.
func writeDesign(handle *store.Handle, designID string, update func(*index.Design) (isChanged bool, err error)) error {
	next, design := store.Edit{ID: designID}, index.NewDesign()
	if err := handle.View(designID, func(d *store.Document) error {
		winner, err := d.LoadLeaf(d.State.Winner())
		if err == nil && !winner.Deleted {
			next.Parent, design = winner.ID, index.ParseDesign(winner.Body)
		}
		return err
	}); err != nil && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	if design == nil {
		return newError("invalid_ddoc_lang", "Design document %q is not in the language query.", designID)
	}
	if isChanged, err := update(design); !isChanged || err != nil {
		return err
	}
	editor := edit.Editor{Handle: handle}
	if next.Deleted = design.IsEmpty(); !next.Deleted {
		body, _ := design.Encode() // update has encoded it
		parsed, err := document.Parse(body)
		if err != nil {
			return err
		}
		next.Body, next.Channels = parsed.Body, parsed.Channels
		if err := editor.KeepAttachments(&next); err != nil {
			return err
		}
	}
	_, err := editor.Put(next)
	return err
}
