package node

import (
	"fmt"

	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/store"
)

// ListWarnings names the stored content that has no effect in the given databases. It skips absent ones.
func (n *Node) ListWarnings(databaseNames ...string) (warnings []string) {
	for _, name := range databaseNames {
		database, err := n.store.Database(name)
		if err != nil || store.IsSystemDatabase(name) {
			continue
		}
		found, err := edit.ListValidationWarnings(database.WithAccess(store.FullAccess))
		if warnings = append(warnings, found...); err != nil {
			warnings = append(warnings, fmt.Sprintf("the design documents of database %q cannot be read: %v", name, err))
		}
	}
	return warnings
}
