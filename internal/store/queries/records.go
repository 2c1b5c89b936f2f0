package queries

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

func getRecordBounds(space layout.Keyspace) kv.Range {
	return kv.NewPrefixRange(space.AppendPrefix(nil, layout.KindRecord))
}

// scanRecords visits the records in bounds, in key order. Each header has what the record tells, and its Payload.
func scanRecords(r Reader, bounds kv.Range, visit func(id string, h *layout.Header) error) error {
	var h layout.Header
	var stored layout.Record
	return r.Scan(bounds, func(key, value []byte) (err error) {
		if stored, err = layout.DecodeRecord(value); err == nil {
			err = r.NoteReadError(string(stored.ID), r.ExpandRecord(&stored))
		}
		if err != nil {
			return err
		}
		h = layout.Header{
			Sequence: layout.DecodeKeySequence(key), LocalityKey: binary.BigEndian.Uint32(key[layout.KeyPrefixLength:]),
			Flags: stored.Flags, Digest: stored.Digest, Channels: stored.Channels, Payload: stored.Payload,
		}
		return visit(string(stored.ID), &h)
	})
}

// scanChannel visits the feed entries of channel after sequence, whether or not they are durable.
func scanChannel(r Reader, channel string, sequence uint64, visit func(id []byte, h *layout.Header) error) error {
	space := r.GetKeyspace()
	bounds := kv.Range{Lower: space.AppendChannelKey(nil, []byte(channel), sequence+1), Upper: space.AppendChannelKey(nil, []byte(channel), math.MaxUint64)}
	return r.Scan(bounds, func(key, value []byte) error {
		h, id, _, err := layout.DecodeEntry(key, value)
		if err != nil {
			return err
		}
		return visit(id, &h)
	})
}

// loadQueryableState returns nil unless the document isQueryable.
func loadQueryableState(r Reader, id string, h *layout.Header) (*revtree.State, error) {
	if !isQueryable(id, h) {
		return nil, nil
	}
	state, err := r.LoadState(id, h)
	if err != nil || state.Winner().Deleted {
		return nil, r.NoteReadError(id, err)
	}
	return state, nil
}

// splitRecords returns up to count ranges of equal width that hold all records.
func splitRecords(r Reader, count int) ([]kv.Range, error) {
	all := getRecordBounds(r.GetKeyspace())
	var first, last big.Int
	keyLength := 0
	readEnd := func(end *big.Int, isLast bool) error {
		return r.Scan(kv.Range{Lower: all.Lower, Upper: all.Upper, Descending: isLast}, func(key, _ []byte) error {
			end.SetBytes(key)
			keyLength = len(key)
			return kv.ErrStopIteration
		})
	}
	if err := errors.Join(readEnd(&first, false), readEnd(&last, true)); err != nil {
		return nil, err
	}
	step := new(big.Int).Sub(&last, &first)
	step.Div(step, big.NewInt(int64(count)))
	ranges := []kv.Range{all}
	for len(ranges) < count && step.Sign() > 0 {
		boundary := first.Add(&first, step).FillBytes(make([]byte, keyLength))
		ranges[len(ranges)-1].Upper = boundary
		ranges = append(ranges, kv.Range{Lower: boundary, Upper: all.Upper})
	}
	return ranges, nil
}

// activeReaderCount counts the readers of all calls of runParallel in this process.
var activeReaderCount atomic.Int32

// runParallel calls run for the numbers below count, in ascending order of start, on up to maxWorkerCount readers
// of the same snapshot. After kv.ErrStopIteration it starts no further call. It returns the number of calls.
func runParallel(r Reader, count, maxWorkerCount int, run func(worker Reader, number int) error) (int, error) {
	var next atomic.Int64
	var isStopped atomic.Bool
	work := func(worker Reader) error {
		for !isStopped.Load() {
			number := int(next.Add(1) - 1)
			if number >= count {
				break
			}
			if err := run(worker, number); err != nil {
				isStopped.Store(true)
				return kv.IgnoreStop(err)
			}
		}
		return nil
	}
	var group errgroup.Group
	var err error
	// Half of the processors remain for sync. Once concurrent queries use the other half, more readers only add context switches.
	readerCount := max(1, min(maxWorkerCount, runtime.GOMAXPROCS(0)/2-int(activeReaderCount.Load())))
	activeReaderCount.Add(int32(readerCount))
	defer activeReaderCount.Add(-int32(readerCount))
	for workerCount := 1; err == nil && workerCount < readerCount; workerCount++ {
		var worker Reader
		if worker, err = r.Clone(); err == nil {
			group.Go(func() error {
				defer worker.Close()
				return work(worker)
			})
		}
	}
	if err == nil {
		err = work(r)
	}
	err = errors.Join(err, group.Wait())
	return min(int(next.Load()), count), err
}
