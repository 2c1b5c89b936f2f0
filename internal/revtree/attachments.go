package revtree

import "maps"

// BlobCounts maps a SHA-256 to the number of attachments with that content. It has no zero entries.
type BlobCounts map[[32]byte]int

func (c *BlobCounts) adjust(attachments []Attachment, delta int) {
	for index := range attachments {
		if *c == nil {
			*c = make(BlobCounts)
		}
		sha := attachments[index].SHA256
		(*c)[sha] += delta
		if (*c)[sha] == 0 {
			delete(*c, sha)
		}
	}
}

// CountBlobs returns a new count of the attachments of all leaves. It may be nil.
func (s *State) CountBlobs() (counts BlobCounts) {
	if s.index != nil {
		return maps.Clone(s.index.blobs)
	}
	for _, b := range s.branches {
		counts.adjust(b.Attachments, 1)
	}
	return counts
}
