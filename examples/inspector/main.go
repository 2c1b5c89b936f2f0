// Command inspector is a small field app that embeds Coppice. It works offline and syncs on request.
//
//	inspector note order-1 "Replaced the seal."
//	inspector photo order-1 pump.jpg
//	inspector list
//	COPPICE_TOKEN=... inspector -server https://depot-1:5984 sync
package main

import (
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
	"slices"

	"github.com/portmere/coppice"
)

const usage = "usage: inspector [flags] note ID TEXT | photo ID FILE | list | sync"

// order holds the members that this app reads. Writes keep all the others.
type order struct {
	Notes []string `json:"notes"`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runApp(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "inspector:", err)
		os.Exit(1)
	}
}

func runApp(ctx context.Context, arguments []string, output io.Writer) (err error) {
	flags := flag.NewFlagSet("inspector", flag.ContinueOnError)
	directory := flags.String("data", "inspector-data", "data directory")
	channel := flags.String("channel", "crew-1", "the crew's channel")
	serverURL := flags.String("server", "", "server URL; later runs remember it")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	db, err := coppice.Open(*directory, "orders", coppice.Options{RevsLimit: 100})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	if *serverURL != "" {
		link := coppice.Link{Upstreams: []string{*serverURL}, Channels: []string{*channel}, Token: os.Getenv("COPPICE_TOKEN"), Manual: true}
		if err := db.SetLink(link); err != nil {
			return err
		}
	}
	switch command, count := flags.Arg(0), flags.NArg(); {
	case command == "note" && count == 3:
		return addNote(db, flags.Arg(1), *channel, flags.Arg(2))
	case command == "photo" && count == 3:
		return addPhoto(db, flags.Arg(1), flags.Arg(2))
	case command == "list" && count == 1:
		return listOrders(db, output)
	case command == "sync" && count == 1:
		return syncOrders(ctx, db, output)
	}
	return errors.New(usage)
}

// replaceNotes returns the body of d with other notes.
func replaceNotes(d coppice.Document, notes []string) (members map[string]json.RawMessage, err error) {
	if err = d.Decode(&members); err == nil {
		members["notes"], err = json.Marshal(notes)
	}
	return members, err
}

func addNote(db *coppice.DB, id, channel, text string) error {
	current, err := db.Get(id)
	if errors.Is(err, coppice.ErrNotFound) {
		_, err = db.Put(id, "", map[string][]string{"channels": {channel}, "notes": {text}})
		return err
	} else if err != nil {
		return err
	}
	var o order
	if err := current.Decode(&o); err != nil {
		return err
	}
	body, err := replaceNotes(current, append(o.Notes, text))
	if err == nil {
		_, err = db.Put(id, current.Revision, body)
	}
	return err
}

func addPhoto(db *coppice.DB, id, path string) error {
	current, err := db.Get(id)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = db.PutAttachment(id, current.Revision, filepath.Base(path), mime.TypeByExtension(filepath.Ext(path)), file)
	return err
}

func listOrders(db *coppice.DB, output io.Writer) error {
	for d, err := range db.Documents("") {
		var o order
		if err == nil {
			err = d.Decode(&o)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%s: notes %q, %d photos\n", d.ID, o.Notes, len(d.Attachments))
	}
	status, err := db.Status()
	if err == nil {
		fmt.Fprintf(output, "%d orders are not uploaded yet.\n", status.PendingEdits)
	}
	return err
}

// syncOrders syncs, merges the conflicts that arrived, and uploads the merges.
func syncOrders(ctx context.Context, db *coppice.DB, output io.Writer) error {
	progress, err := db.Sync(ctx, nil)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Uploaded %d and downloaded %d orders.\n", progress.Uploaded, progress.Downloaded)
	for id, err := range db.Conflicts("") {
		if err == nil {
			err = mergeNotes(db, id)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "Merged the notes of %s.\n", id)
	}
	_, err = db.Sync(ctx, nil)
	return err
}

// mergeNotes resolves a conflict to the winner's body with the notes and photos of every leaf.
func mergeNotes(db *coppice.DB, id string) error {
	leaves, err := db.GetLeaves(id)
	if err != nil {
		return err
	}
	var notes []string
	for _, leaf := range leaves {
		var o order
		if err := leaf.Decode(&o); err != nil {
			return err
		}
		notes = append(notes, slices.DeleteFunc(o.Notes, func(note string) bool { return slices.Contains(notes, note) })...)
	}
	body, err := replaceNotes(leaves[0], notes)
	if err == nil {
		_, err = db.Resolve(leaves, body)
	}
	return err
}
