package kv

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func Knob(name string, d int) int {
	for _, f := range strings.Split(os.Getenv("X"), ",") {
		if v, ok := strings.CutPrefix(f, name+"="); ok {
			d, _ = strconv.Atoi(v)
		}
	}
	return d
}

func (t Tuning) experiment(o *pebble.Options) {
	o.L0CompactionThreshold = Knob("l0", o.L0CompactionThreshold)
	o.LBaseMaxBytes = int64(Knob("base", int(o.LBaseMaxBytes/int64(t.MemtableBytes)))) * int64(t.MemtableBytes)
	o.Experimental.LevelMultiplier = Knob("mult", o.Experimental.LevelMultiplier)
	o.MemTableSize *= uint64(Knob("mem", 1))
	o.CacheSize = t.CacheBytes + 2*int64(o.MemTableSize)
	o.DisableTableStats = Knob("nostats", 0) == 1
	if Knob("nomulti", 0) == 1 {
		o.Experimental.MultiLevelCompactionHeuristic = pebble.NoMultiLevel{}
	}
	if Knob("row", 0) == 1 {
		o.Experimental.EnableColumnarBlocks = func() bool { return false }
	}
	for i := range o.Levels {
		l := &o.Levels[i]
		if i < Knob("plain", 0) {
			l.Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
			l.BlockSize = Knob("plainblock", 16) << 10
		} else if i < 6 {
			l.BlockSize = Knob("block", l.BlockSize>>10) << 10 - Knob("cut", 0)
		} else {
			l.BlockSize = Knob("lastblock", l.BlockSize>>10) << 10 - Knob("cut", 0)
			if Knob("lastfast", 0) == 1 {
				c := *sstable.FastestCompression
				c.MinReductionPercent = 25
				l.Compression = func() *sstable.CompressionProfile { return &c }
			}
		}
		c := *l.Compression()
		c.MinReductionPercent = uint8(Knob("minred", 25))
		if Knob("plainindex", 0) == 1 { c.OtherBlocks = sstable.NoCompression.OtherBlocks; c.AdaptiveReductionCutoffPercent = 0 }
		l.Compression = func() *sstable.CompressionProfile { return &c }
		l.FilterPolicy = bloom.FilterPolicy(Knob("bits", 10))
	}
	if small := Knob("small", 0) << 10; small > 0 {
		o.AllocatorSizeClasses = []int{1, small, Knob("large", 32) << 10}
		for i := range o.Levels {
			if i >= Knob("from", 0) {
				o.Levels[i].BlockSize = (small - Knob("window", 560)) * 100 / 60
			} else {
				o.Levels[i].BlockSize = 19<<10
			}
		}
	}
	if depth := Knob("sep", 0); depth > 0 {
		o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: depth, RewriteMinimumAge: 1e9, TargetGarbageRatio: 0.2}
		}
	}
	if Knob("span", 0) > 0 {
		o.Experimental.SpanPolicyFunc = func(k []byte) (pebble.SpanPolicy, []byte, error) {
			if len(k) < 5 {
				return pebble.SpanPolicy{}, nil, nil
			}
			end := append([]byte{}, k[:5]...)
			switch {
			case k[4] < 'i':
				end[4] = 'i'
			case k[4] < 'r':
				end[4] = 'r'
			default:
				return pebble.SpanPolicy{}, nil, nil
			}
			return pebble.SpanPolicy{PreferFastCompression: true}, end, nil
		}
	}
}

func (e *Engine) dump() {
	if os.Getenv("X") != "" {
		fmt.Println(e.db.Metrics().String())
	}
}

var l6f = Knob("l6f", 0) == 1
