package coppice_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/test/workload"
)

func buildEdits(count int) (edits []coppice.Edit) {
	for index := range uint64(count) {
		edits = append(edits, coppice.Edit{ID: workload.FormatDocumentID(1, index), Body: workload.AppendBody(nil, 1, index, 1, []string{"crew-1"})})
	}
	return edits
}

func BenchmarkDatabase(b *testing.B) {
	for _, documentCount := range []int{3000, 50_000} {
		b.Run(fmt.Sprint(documentCount), func(b *testing.B) {
			edits, directory := buildEdits(documentCount), b.TempDir()
			db := must(coppice.Open(directory, "orders", coppice.Options{}))
			defer func() { db.Close() }()
			must(db.Write(edits))
			b.Run("WriteAll", func(b *testing.B) {
				for b.Loop() {
					empty := openDB(b)
					must(empty.Write(edits))
					must(0, empty.Close())
				}
			})
			b.Run("Reopen", func(b *testing.B) {
				for b.Loop() {
					must(0, db.Close())
					db = must(coppice.Open(directory, "orders", coppice.Options{}))
				}
			})
			b.Run("Get", func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					must(db.Get(edits[index*7919%documentCount].ID))
				}
			})
			b.Run("ListAll", func(b *testing.B) {
				for b.Loop() {
					for d, err := range db.Documents("") {
						must(d, err)
					}
				}
			})
			b.Run("AllChanges", func(b *testing.B) {
				for b.Loop() {
					for change, err := range db.Changes(0) {
						must(change, err)
					}
				}
			})
			findOpenOrders := func(b *testing.B) {
				for month := 0; b.Loop(); month++ {
					selector := fmt.Sprintf(`{"status":"open","created_at":{"$gte":"2026-%02d"}}`, 1+month%9)
					if page := must(db.Find(b.Context(), coppice.Query{Selector: selector, Sort: []string{"created_at"}, Limit: 50})); len(page.Documents) != 50 {
						b.Fatalf("%d documents, expected 50", len(page.Documents))
					}
				}
			}
			b.Run("FindWithoutIndex", findOpenOrders)
			must(0, db.CreateIndex(coppice.Index{Name: "open", Fields: []string{"status", "created_at"}}))
			time.Sleep(time.Duration(documentCount) * 100 * time.Microsecond) // several times the duration of the build
			b.Run("Find", findOpenOrders)
			must(0, db.DeleteIndex("open"))
			b.Run("GetUploadStatus", func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					must(db.GetUploadStatus(edits[index*7919%documentCount].ID))
				}
			})
			b.Run("Put", func(b *testing.B) {
				revision := must(db.Get(edits[0].ID)).Revision
				for b.Loop() {
					revision = must(db.Put(edits[0].ID, revision, edits[0].Body))
				}
			})
		})
	}
}

func BenchmarkAttachment(b *testing.B) {
	db, photo := openDB(b), make([]byte, 3<<20)
	revision := must(db.Put("a", "", Order{}))
	b.SetBytes(int64(len(photo)))
	for b.Loop() {
		must(rand.Read(photo[:16]))
		revision = must(db.PutAttachment("a", revision, "photo", "image/jpeg", bytes.NewReader(photo)))
		reader := must(db.OpenAttachment(must(db.Get("a")), "photo"))
		must(io.Copy(io.Discard, reader))
		reader.Close()
	}
}
