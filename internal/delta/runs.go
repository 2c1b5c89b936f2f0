package delta

import "slices"

const minRunLimit, maxRunCount, bodyBytesPerRun = 64, 4096, 32

// A run is a range of a body. The runs of a body cover it in order. Raising a stamp or a cut is always safe.
type run struct {
	length int
	// stamp is the sequence that inserted the bytes.
	stamp uint64
	// cut is the last sequence that removed bytes directly before the run, or 0 if it is not above stamp.
	cut uint64
}

// appendRun joins next with the last of runs if no base can tell them apart.
func appendRun(runs []run, next run) []run {
	if next.cut <= next.stamp {
		next.cut = 0
	}
	if last := len(runs) - 1; last >= 0 && runs[last].stamp == next.stamp && next.cut == 0 {
		runs[last].length += next.length
		return runs
	}
	return append(runs, next)
}

// spliceRuns appends the runs of a new body to dst, which is empty. The bytes outside matches, which
// come from findMatches, get sequence.
func spliceRuns(dst, oldRuns []run, matches []match, sequence uint64) []run {
	var previous match
	runStart := 0
	for _, m := range matches {
		var cut uint64
		if m.newStart > previous.getNewEnd() {
			dst = appendRun(dst, run{length: m.newStart - previous.getNewEnd(), stamp: sequence})
		} else if m.oldStart > previous.getOldEnd() {
			cut = sequence
		}
		for offset := m.oldStart; offset < m.getOldEnd(); {
			for runStart+oldRuns[0].length <= offset {
				runStart, oldRuns = runStart+oldRuns[0].length, oldRuns[1:]
			}
			if offset == runStart {
				cut = max(cut, oldRuns[0].cut)
			}
			end := min(runStart+oldRuns[0].length, m.getOldEnd())
			dst, offset, cut = appendRun(dst, run{end - offset, oldRuns[0].stamp, cut}), end, 0
		}
		previous = m
	}
	return limitRuns(dst, min(max(minRunLimit, previous.getNewEnd()/bodyBytesPerRun), maxRunCount))
}

// limitRuns raises the oldest stamps until at most limit runs remain. A receiver that is older than
// the raised stamps gets the whole body.
func limitRuns(runs []run, limit int) []run {
	for len(runs) > limit {
		// Each boundary between two runs disappears once the stamps reach its sequence.
		boundaries := make([]uint64, len(runs)-1)
		for index := range boundaries {
			boundaries[index] = max(runs[index].stamp, runs[index+1].stamp, runs[index+1].cut)
		}
		slices.Sort(boundaries)
		minStamp, joined := boundaries[len(runs)-limit*3/4], runs[:0]
		for _, r := range runs {
			joined = appendRun(joined, run{r.length, max(r.stamp, minStamp), r.cut})
		}
		runs = joined
	}
	return runs
}
