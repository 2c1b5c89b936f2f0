package coppice_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/portmere/coppice"
)

type Order struct {
	Channels []string `json:"channels"`
	Status   string   `json:"status"`
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// openTemporaryDB returns a new database and a function that deletes it.
func openTemporaryDB() (*coppice.DB, func()) {
	directory := must(os.MkdirTemp("", "coppice-example-"))
	db := must(coppice.Open(directory, "orders", coppice.Options{}))
	return db, func() {
		db.Close()
		os.RemoveAll(directory)
	}
}

func Example() {
	directory := must(os.MkdirTemp("", "coppice-example-"))
	defer os.RemoveAll(directory)
	db := must(coppice.Open(directory, "orders", coppice.Options{}))
	defer db.Close()

	first := must(db.Put("order-1", "", Order{Channels: []string{"crew-1"}, Status: "open"}))
	must(db.Put("order-1", first, Order{Channels: []string{"crew-1"}, Status: "done"}))
	fmt.Println(string(must(db.Get("order-1")).Body))

	_, err := db.Put("order-1", first, Order{Status: "stale"})
	fmt.Println(errors.Is(err, coppice.ErrConflict))
	// Output:
	// {"channels":["crew-1"],"status":"done"}
	// true
}

func ExampleDB_Write() {
	db, cleanUp := openTemporaryDB()
	defer cleanUp()

	results := must(db.Write([]coppice.Edit{
		{ID: "order-1", Body: Order{Status: "open"}},
		{ID: "order-2", Body: []byte(`{"status":`)},
		{ID: "order-3", Body: []byte(`{"reading":1.50}`)},
	}))
	fmt.Println(errors.Is(results[1].Err, coppice.ErrInvalid))
	for d, err := range db.Documents("order-") {
		fmt.Println(d.ID, string(must(d, err).Body))
	}
	// Output:
	// true
	// order-1 {"channels":null,"status":"open"}
	// order-3 {"reading":1.50}
}

func ExampleDB_PutAttachment() {
	db, cleanUp := openTemporaryDB()
	defer cleanUp()

	revision := must(db.Put("order-1", "", Order{Status: "open"}))
	must(db.PutAttachment("order-1", revision, "report.txt", "text/plain", strings.NewReader("No leak found.")))

	content := must(db.OpenAttachment(must(db.Get("order-1")), "report.txt"))
	defer content.Close()
	fmt.Println(string(must(io.ReadAll(content))))
	// Output: No leak found.
}

func ExampleDB_Changes() {
	db, cleanUp := openTemporaryDB()
	defer cleanUp()
	revision := must(db.Put("order-1", "", Order{Status: "open"}))
	must(db.Put("order-2", "", Order{Status: "open"}))
	must(db.Delete("order-1", revision))

	for change, err := range db.Changes(0) {
		fmt.Println(must(change, err).ID, change.Deleted)
	}
	// Output:
	// order-2 false
	// order-1 true
}

func ExampleDB_Sync() {
	serverURL, stopServer := startHub()
	defer stopServer()
	db, cleanUp := openTemporaryDB()
	defer cleanUp()

	if err := db.SetLink(coppice.Link{Upstreams: []string{serverURL}, Channels: []string{"crew-1"}, Manual: true}); err != nil {
		log.Panic(err)
	}
	must(db.Put("order-1", "", Order{Channels: []string{"crew-1"}, Status: "done"}))
	fmt.Println("pending:", must(db.Status()).PendingEdits)

	progress := must(db.Sync(context.Background(), nil))
	fmt.Printf("%d%%, uploaded %d, pending: %d\n", progress.Percent, progress.Uploaded, must(db.Status()).PendingEdits)
	// Output:
	// pending: 1
	// 100%, uploaded 1, pending: 0
}

func ExampleDB_Resolve() {
	serverURL, stopServer := startHub()
	defer stopServer()
	var db *coppice.DB
	for _, status := range []string{"blocked", "done"} { // two tablets create the same order offline
		tablet, cleanUp := openTemporaryDB()
		defer cleanUp()
		must(tablet.Put("order-1", "", Order{Channels: []string{"crew-1"}, Status: status}))
		if err := tablet.SetLink(coppice.Link{Upstreams: []string{serverURL}, Manual: true}); err != nil {
			log.Panic(err)
		}
		must(tablet.Sync(context.Background(), nil))
		db = tablet
	}

	for id, err := range db.Conflicts("crew-1") {
		leaves := must(db.GetLeaves(must(id, err)))
		fmt.Println(id, "has", len(leaves), "leaves")
		must(db.Resolve(leaves, Order{Channels: []string{"crew-1"}, Status: "review"}))
	}
	merged := must(db.Get("order-1"))
	fmt.Println(string(merged.Body), merged.HasConflicts)
	// Output:
	// order-1 has 2 leaves
	// {"channels":["crew-1"],"status":"review"} false
}
