package revtree

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// A reserved number is stored in version vector entries under writer ids that no leaf has as a dot. So it merges by
// maximum, is part of the digest, and passes through nodes that do not interpret it.
//
// A number above maxReservedCounter fills its own entry, and continues in two more. The low part has a separate
// entry for each value of the high part, so that the maximum of each entry yields the maximum of the numbers.
const (
	// maxReservedCounter is the highest counter that every release accepts without a checksum.
	maxReservedCounter  = minCheckedCounter - 1
	reservedCounterBits = 24
	// MaxAssignmentNumber bounds every reserved number.
	MaxAssignmentNumber = 1<<(2*reservedCounterBits) - 1

	// auxiliaryPrefix starts the names whose writer ids have the high half auxiliaryWriterPrefix, and so are
	// recognizable without the name. Like the prefix of the other names, it is not valid UTF-8, and so starts no channel.
	auxiliaryPrefix       = "\xfe"
	auxiliaryWriterPrefix = 0x72616e6b

	// Release 0.4.0 has an entry for each of these names, for each channel, and for each channel after entryFormerPrefix.
	entryNoChannel      = "\xffnone"
	entryForced         = "\xffforced"
	entryDeleteConflict = "\xffdelete"
	entryHubMove        = "\xffhub"
	entryFormerPrefix   = "\xffformer/"
)

// findReservedEntry returns the entry for name, whose Counter may be 0. It skips a writer id whose
// counter a defective device has inflated.
func (s VersionVector) findReservedEntry(name string) Dot {
	const firstSeed = 0x6173736967
	for seed := uint64(firstSeed); ; seed++ {
		writer := WriterID(xxh3.HashStringSeed(name, seed))
		if name != "" && name[0] == auxiliaryPrefix[0] {
			writer = auxiliaryWriterPrefix<<32 | WriterID(uint32(writer))
		}
		if counter := s.Counter(writer); counter <= maxReservedCounter {
			return Dot{writer, counter}
		}
	}
}

func formatHighName(name string) string { return auxiliaryPrefix + "high/" + name }

func formatLowName(name string, high uint64) string {
	return auxiliaryPrefix + "low/" + strconv.FormatUint(high, 10) + "/" + name
}

func (s VersionVector) GetReservedNumber(name string) uint64 {
	number := s.findReservedEntry(name).Counter
	if number < maxReservedCounter {
		return number
	}
	high := s.findReservedEntry(formatHighName(name)).Counter
	return max(number, high<<reservedCounterBits|s.findReservedEntry(formatLowName(name, high)).Counter)
}

// HasWideReservedNumber is false if every reserved number of s fits its own entry.
func (s VersionVector) HasWideReservedNumber() bool {
	return slices.ContainsFunc(s, func(entry Dot) bool { return entry.Counter == maxReservedCounter })
}

// SharesWriter reports whether s, of a document with channelHistory, has an entry that is not reserved and whose writer other has too.
func (s VersionVector) SharesWriter(other VersionVector, channelHistory []string) bool {
	return slices.ContainsFunc(s.listWriterEntries(channelHistory), func(entry Dot) bool { return other.Counter(entry.Writer) > 0 })
}

func (s *State) RaiseReservedNumber(name string, number uint64) {
	raiseEntry := func(name string, counter uint64) {
		s.raiseVersionVector(VersionVector{{s.versionVector.findReservedEntry(name).Writer, counter}})
	}
	if number = min(number, MaxAssignmentNumber); number > maxReservedCounter && number > s.versionVector.GetReservedNumber(name) {
		high := number >> reservedCounterBits
		raiseEntry(formatHighName(name), high)
		raiseEntry(formatLowName(name, high), number&maxReservedCounter)
	}
	raiseEntry(name, min(number, maxReservedCounter))
	s.buildIndexIfWide()
}

// ListWriterEntries returns a copy of the version vector without the reserved entries.
func (s *State) ListWriterEntries() VersionVector {
	return s.versionVector.listWriterEntries(s.channelHistory)
}

// ListWriterEntries is State.ListWriterEntries for the sender.
func (t *Transfer) ListWriterEntries() VersionVector {
	return t.VersionVector().listWriterEntries(t.channelHistory)
}

func (s VersionVector) listWriterEntries(channelHistory []string) VersionVector {
	isReserved := make(map[Dot]bool)
	for _, name := range slices.Concat(channelHistory, []string{entryNoChannel, entryForced, entryDeleteConflict, entryHubMove}) {
		isReserved[s.findReservedEntry(name)] = true
	}
	for _, channel := range channelHistory {
		isReserved[s.findReservedEntry(entryFormerPrefix+channel)] = true
	}
	return slices.DeleteFunc(slices.Clone(s), func(entry Dot) bool {
		return isReserved[entry] || entry.Writer>>32 == auxiliaryWriterPrefix && entry.Counter <= maxReservedCounter
	})
}
