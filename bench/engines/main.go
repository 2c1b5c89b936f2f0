//go:build unix

// Command engines runs the store's key layout and access pattern directly on Pebble and on bbolt.
// It leaves out revision trees, so it compares the engines alone. See journal/storage-engine.md.
package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	bolt "go.etcd.io/bbolt"

	"github.com/portmere/coppice/internal/workload"
)

const crewSize, changedCount = 3000, 900

// An operation deletes its key if value is nil.
type operation struct{ key, value []byte }

type engine interface {
	commit([]operation) error
	get(key []byte) ([]byte, error)
	scan(lower, upper []byte, visit func(value []byte)) error
	Close() error
}

type pebbleEngine struct{ *pebble.DB }

func (e pebbleEngine) commit(operations []operation) error {
	batch := e.NewBatch()
	for _, o := range operations {
		if o.value == nil {
			_ = batch.SingleDelete(o.key, nil)
		} else {
			_ = batch.Set(o.key, o.value, nil)
		}
	}
	return errors.Join(batch.Commit(pebble.Sync), batch.Close())
}

func (e pebbleEngine) get(key []byte) ([]byte, error) {
	value, closer, err := e.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

func (e pebbleEngine) scan(lower, upper []byte, visit func([]byte)) error {
	iterator, err := e.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		visit(iterator.Value())
	}
	return iterator.Close()
}

type boltEngine struct{ *bolt.DB }

var bucketName = []byte("b")

// commit uses Batch, which is bbolt's group commit.
func (e boltEngine) commit(operations []operation) error {
	return e.Batch(func(tx *bolt.Tx) (err error) {
		bucket := tx.Bucket(bucketName)
		bucket.FillPercent = 0.9
		for _, o := range operations {
			if o.value == nil {
				err = errors.Join(err, bucket.Delete(o.key))
			} else {
				err = errors.Join(err, bucket.Put(o.key, o.value))
			}
		}
		return err
	})
}

func (e boltEngine) get(key []byte) (value []byte, err error) {
	err = e.View(func(tx *bolt.Tx) error {
		value = bytes.Clone(tx.Bucket(bucketName).Get(key))
		return nil
	})
	return value, err
}

func (e boltEngine) scan(lower, upper []byte, visit func([]byte)) error {
	return e.View(func(tx *bolt.Tx) error {
		cursor := tx.Bucket(bucketName).Cursor()
		for key, value := cursor.Seek(lower); key != nil && bytes.Compare(key, upper) < 0; key, value = cursor.Next() {
			visit(value)
		}
		return nil
	})
}

func openEngine(name, directory string, isTablet bool) (engine, error) {
	if name == "bbolt" {
		db, err := bolt.Open(filepath.Join(directory, "bolt"), 0o600, &bolt.Options{NoFreelistSync: true, FreelistType: bolt.FreelistMapType, InitialMmapSize: 8 << 30})
		if err != nil {
			return nil, err
		}
		db.MaxBatchDelay = 200 * time.Microsecond
		return boltEngine{db}, db.Update(func(tx *bolt.Tx) error { _, err := tx.CreateBucket(bucketName); return err })
	}
	options := &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6, CacheSize: 1 << 30, MemTableSize: 64 << 20, L0StopWritesThreshold: 40}
	if isTablet {
		options.CacheSize, options.MemTableSize, options.L0CompactionThreshold = 6<<20, 2<<20, 16
	}
	for index := range options.Levels {
		options.Levels[index] = pebble.LevelOptions{
			BlockSize: 16 << 10, FilterPolicy: bloom.FilterPolicy(10), Compression: func() *sstable.CompressionProfile { return sstable.FastestCompression },
		}
	}
	db, err := pebble.Open(directory, options)
	return pebbleEngine{db}, err
}

func buildKey(kind byte, group int, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{kind}, uint32(group)), sequence)
}

type database struct {
	engine
	crewCount int
}

// put writes the record, the pointer and three index entries of each document, and deletes the previous ones.
func (d database) put(firstSequence uint64, indexes ...int) error {
	var operations []operation
	for offset, index := range indexes {
		crew, sequence := index%d.crewCount, firstSequence+uint64(offset)
		id := workload.FormatDocumentID(1, uint64(index))
		buildKeys := func(sequence uint64) [][]byte {
			return [][]byte{buildKey('r', crew, sequence), buildKey('f', 0, sequence), buildKey('c', crew, sequence), buildKey('d', crew/13, sequence)}
		}
		previous, err := d.get([]byte("i" + id))
		if err != nil {
			return err
		}
		if previous != nil {
			keys := buildKeys(binary.BigEndian.Uint64(previous))
			if record, err := d.get(keys[0]); record == nil {
				return errors.Join(fmt.Errorf("record of %s is missing", id), err)
			}
			for _, key := range keys {
				operations = append(operations, operation{key: key})
			}
		}
		entry := append(binary.BigEndian.AppendUint64(nil, sequence), id...)
		for range 3 { // stands for the digest and the winner
			entry = binary.BigEndian.AppendUint64(entry, rand.Uint64())
		}
		keys := buildKeys(sequence)
		operations = append(operations, operation{keys[0], workload.AppendBody(bytes.Clone(entry), 1, uint64(index), sequence, []string{"crew", "depot"})},
			operation{keys[1], entry}, operation{keys[2], entry}, operation{keys[3], entry}, operation{[]byte("i" + id), entry})
	}
	slices.SortFunc(operations, func(a, b operation) int { return bytes.Compare(a.key, b.key) })
	return d.commit(operations)
}

func measure(label string, workerCount, count, itemCount int, run func(index int) error) {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	start := time.Now()
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				if err := run(index); err != nil {
					log.Fatal(err)
				}
			}
		})
	}
	group.Wait()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	items := float64(count * itemCount)
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	fmt.Printf("%-14s %8.0f/s %9.1f CPU-µs %9.0f B written\n", label, items/time.Since(start).Seconds(), float64(cpu)/1e3/items, float64(after.Oublock-before.Oublock)*512/items)
}

func runWorkload(name, parent string, crewCount, batchSize int) error {
	directory, err := os.MkdirTemp(parent, name)
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	e, err := openEngine(name, directory, crewCount == 1)
	if err != nil {
		return err
	}
	d, documentCount, workerCount := database{e, crewCount}, crewCount*crewSize, min(16, crewCount)
	fmt.Printf("%s, %d documents\n", name, documentCount)
	putBatches := func(label string, firstSequence, count int, getIndex func(n int) int) {
		measure(label, workerCount, count/batchSize, batchSize, func(batch int) error {
			indexes := make([]int, batchSize)
			for offset := range indexes {
				indexes[offset] = getIndex(batch*batchSize + offset)
			}
			return d.put(uint64(firstSequence+batch*batchSize), indexes...)
		})
	}
	putBatches("create", 0, documentCount, func(n int) int { return n })
	putBatches("update", documentCount, crewCount*changedCount, func(n int) int { return (n/crewCount/3*10+n/crewCount%3)*crewCount + n%crewCount })
	if crewCount > 1 {
		var frame []byte
		for _, label := range []string{"catch-up", "catch-up again"} {
			measure(label, 1, crewCount, 1, func(crew int) (err error) {
				count := 0
				for _, kind := range []byte("cr") {
					frame = frame[:0]
					err = errors.Join(err, d.scan(buildKey(kind, crew, uint64(documentCount)), buildKey(kind, crew+1, 0), func(value []byte) {
						frame, count = append(frame, value...), count+1
					}))
				}
				if count != 2*changedCount {
					return errors.Join(fmt.Errorf("crew %d has %d keys, expected %d", crew, count, 2*changedCount), err)
				}
				return err
			})
		}
		measure("64 writers", 64, 12800, 1, func(n int) error { return d.put(uint64(2*documentCount+n), documentCount+n) })
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	var size int64
	for _, path := range paths {
		var status syscall.Stat_t
		if filepath.Ext(path) != ".log" && syscall.Stat(path, &status) == nil {
			size += status.Blocks * 512
		}
	}
	fmt.Printf("%-14s %8d B per document, uncompacted\n", "disk", size/int64(documentCount))
	return errors.Join(err, e.Close())
}

func main() {
	directory := flag.String("directory", "", "parent of the temporary data directories")
	flag.Parse()
	for _, name := range []string{"pebble", "bbolt"} {
		if err := errors.Join(runWorkload(name, *directory, 100, 300), runWorkload(name, *directory, 1, 150)); err != nil {
			log.Fatal(err)
		}
	}
}
