package coppice

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/portmere/coppice/internal/privatefile"
)

// DiscardRefused gives up the local edits of a document in [Status.Refused]. It first writes every
// leaf, with its attachments, as JSON to the new file exportPath, and discards nothing unless that
// is complete and on disk. The document then gets the upstream's state; while no upstream is
// reachable, it reads as missing.
//
// It returns [ErrNotFound] if the document is not refused, and [ErrConflict] if it changed during the export.
func (db *DB) DiscardRefused(ctx context.Context, id, exportPath string) error {
	if _, err := os.Lstat(exportPath); exportPath == "" || !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: exportPath %q is empty, already exists or cannot be examined", ErrInvalid, exportPath)
	}
	var digest string
	err := privatefile.WriteStream(exportPath, func(file io.Writer) (err error) {
		digest, err = db.node.ExportRefused(db.name, id, file)
		return err
	})
	if err == nil {
		err = db.node.DiscardRefused(ctx, db.name, id, digest)
	}
	return wrapDocumentError("discard", id, err)
}
