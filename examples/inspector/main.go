// Command inspector is a small field app that embeds Coppice. It works offline and syncs on request.
//
//	inspector enroll < enrollment.txt
//	inspector sync
//	inspector jobs 2027-01-08
//	inspector note order-1 "Replaced the seal." pump.jpg seal.jpg
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"mime"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/portmere/coppice"
)

const usage = "usage: inspector [flags] enroll | sync | jobs DATE | note ID TEXT [PHOTO...]"

var errNeedsDispatcher = errors.New("a resolution could undo a change to more than the notes")

// order holds the members that this app reads. Writes keep all the others.
type order struct {
	Due   string   `json:"due"`
	Notes []string `json:"notes"`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runApp(ctx, os.Args[1:], os.Stdin, os.Stdout)
	stop()
	if errors.Is(err, coppice.ErrRevoked) || errors.Is(err, coppice.ErrExpired) {
		err = fmt.Errorf("%w; your notes are kept, and sync once the tablet is enrolled again", err)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "inspector:", err)
		os.Exit(1)
	}
}

func runApp(ctx context.Context, arguments []string, input io.Reader, output io.Writer) (err error) {
	flags := flag.NewFlagSet("inspector", flag.ContinueOnError)
	directory := flags.String("data", "inspector-data", "data directory")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	db, err := coppice.Open(*directory, "orders", coppice.Options{RevsLimit: 100})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if err := db.CreateIndex(coppice.Index{Name: "by-due", Fields: []string{"status", "due"}}); err != nil {
		return err
	}
	switch command, count := flags.Arg(0), flags.NArg(); {
	case command == "enroll" && count == 1:
		return enrollTablet(db, input)
	case command == "sync" && count == 1:
		return syncOrders(ctx, db, output)
	case command == "jobs" && count == 2:
		return listOpenJobs(ctx, db, flags.Arg(1), output)
	case command == "note" && count >= 3:
		return addNote(db, flags.Arg(1), flags.Arg(2), flags.Args()[3:])
	}
	return errors.New(usage)
}

// enrollTablet reads the output of `coppice credential issue --upstream`. An app that keeps running would call db.Enroll.
func enrollTablet(db *coppice.DB, input io.Reader) error {
	text, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	link, err := db.ParseEnrollment(string(text))
	if err != nil {
		return err
	}
	link.Manual = true
	return db.SetLink(link)
}

// replaceNotes returns the body of d with other notes.
func replaceNotes(d coppice.Document, notes []string) (members map[string]json.RawMessage, err error) {
	if err = d.Decode(&members); err == nil {
		members["notes"], err = json.Marshal(notes)
	}
	return members, err
}

// addNote saves a note with its photos as one revision, so that neither syncs without the other.
func addNote(db *coppice.DB, id, text string, photoPaths []string) error {
	current, err := db.Get(id)
	if err != nil {
		return err
	}
	var o order
	if err := current.Decode(&o); err != nil {
		return err
	}
	body, err := replaceNotes(current, append(o.Notes, text))
	if err != nil {
		return err
	}
	var photos []coppice.NewAttachment
	for _, path := range photoPaths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		photos = append(photos, coppice.NewAttachment{Name: filepath.Base(path), ContentType: mime.TypeByExtension(filepath.Ext(path)), Content: file})
	}
	_, err = db.Save(id, current.Revision, body, photos...)
	return err
}

// listOpenJobs prints the open jobs that are due by date, earliest first.
func listOpenJobs(ctx context.Context, db *coppice.DB, date string, output io.Writer) error {
	query := coppice.Query{Selector: map[string]any{"status": "open", "due": map[string]string{"$lte": date}}, Sort: []string{"due"}}
	for d, err := range db.FindEach(ctx, query) {
		var o order
		if err == nil {
			err = d.Decode(&o)
		}
		if err != nil {
			return err
		}
		upload, err := db.GetUploadStatus(d.ID)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%s %s: notes %q, %d photos, %s\n", o.Due, d.ID, o.Notes, len(d.Attachments), upload.State)
	}
	return nil
}

// syncOrders syncs, merges the conflicts that arrived, and uploads the merges.
func syncOrders(ctx context.Context, db *coppice.DB, output io.Writer) error {
	progress, err := db.Sync(ctx, nil)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Uploaded %d and downloaded %d orders.\n", progress.Uploaded, progress.Downloaded)
	for id, err := range db.Conflicts("") {
		if strings.HasPrefix(id, "_design/") {
			continue // Only a server may resolve the conflict of an index.
		}
		if err == nil {
			err = mergeNotes(db, id)
		}
		switch {
		case errors.Is(err, errNeedsDispatcher):
			fmt.Fprintf(output, "Left the conflict of %s to the dispatcher.\n", id)
		case err != nil:
			return err
		default:
			fmt.Fprintf(output, "Merged the notes of %s.\n", id)
		}
	}
	_, err = db.Sync(ctx, nil)
	return err
}

// mergeNotes resolves a conflict whose leaves differ only in notes and photos, and keeps those of every leaf.
// Without the common ancestor, any other difference may be someone's change, so it stays a conflict.
func mergeNotes(db *coppice.DB, id string) error {
	leaves, err := db.GetLeaves(id)
	if err != nil {
		return err
	}
	var notes []string
	var winnerMembers map[string]any
	for index, leaf := range leaves {
		var o order
		var members map[string]any
		decoder := json.NewDecoder(bytes.NewReader(leaf.Body))
		decoder.UseNumber() // As float64, different large numbers would be equal.
		if err := errors.Join(leaf.Decode(&o), decoder.Decode(&members)); err != nil {
			return fmt.Errorf("%w: %w", errNeedsDispatcher, err)
		}
		delete(members, "notes")
		if index == 0 {
			winnerMembers = members
		}
		if leaf.HasDeleteConflict || leaf.HasChannelConflict || !reflect.DeepEqual(members, winnerMembers) {
			return errNeedsDispatcher
		}
		notes = appendMissingNotes(notes, o.Notes)
	}
	body, err := replaceNotes(leaves[0], notes)
	if err == nil {
		_, err = db.Resolve(leaves, body)
	}
	return err
}

// appendMissingNotes extends merged until it has each of notes at least as often as notes does.
func appendMissingNotes(merged, notes []string) []string {
	unmatchedCounts := map[string]int{}
	for _, note := range merged {
		unmatchedCounts[note]++
	}
	for _, note := range notes {
		if unmatchedCounts[note]--; unmatchedCounts[note] < 0 {
			merged = append(merged, note)
		}
	}
	return merged
}
