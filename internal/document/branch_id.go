package document

import (
	"crypto/md5"
	"crypto/rand"
	"strings"

	"github.com/portmere/coppice/internal/revtree"
)

// A writer that may not read a document cannot tell whether the id of its creation, contentID, is that of a superseded
// revision, whose write would have no effect. So the creation takes a branch id: half of its hash identifies contentID, and half is random.

// GenerateBranchID returns an unused id of generation 1 for which IsBranchID is true.
func GenerateBranchID(contentID revtree.RevisionID) revtree.RevisionID {
	hash := md5.Sum([]byte(contentID.String()))
	_, _ = rand.Read(hash[md5.Size/2:]) // never fails
	return revtree.NewHashedRevisionID(1, hash)
}

// IsBranchID reports whether GenerateBranchID may return id for contentID.
func IsBranchID(id string, contentID revtree.RevisionID) bool {
	example := revtree.NewHashedRevisionID(1, md5.Sum([]byte(contentID.String()))).String()
	return len(id) == len(example) && strings.HasPrefix(id, example[:len("1-")+md5.Size])
}
