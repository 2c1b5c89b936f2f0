package revtree

import "slices"

const (
	writerTagBytes = 3
	maxWriterTags  = 128
)

// WriterTags identifies one creation of a document by the low writerTagBytes of each of its writer ids. Every state of that creation has the first writer.
type WriterTags []byte

func computeWriterTag(writer WriterID) [writerTagBytes]byte {
	return [...]byte{byte(writer), byte(writer >> 8), byte(writer >> 16)}
}

// BuildWriterTags returns nil for more than maxWriterTags writers.
func (s VersionVector) BuildWriterTags(channelHistory []string) (tags WriterTags) {
	if entries := s.listWriterEntries(channelHistory); len(entries) <= maxWriterTags {
		for _, entry := range entries {
			tag := computeWriterTag(entry.Writer)
			tags = append(tags, tag[:]...)
		}
	}
	return tags
}

// HasTaggedWriter reports whether s has one of the writers of tags.
func (s VersionVector) HasTaggedWriter(tags WriterTags) bool {
	for tag := range slices.Chunk(tags[:min(len(tags)/writerTagBytes, maxWriterTags)*writerTagBytes], writerTagBytes) {
		if slices.ContainsFunc(s, func(entry Dot) bool { return computeWriterTag(entry.Writer) == [writerTagBytes]byte(tag) }) {
			return true
		}
	}
	return false
}
