package revtree

import (
	"slices"
	"strings"
)

// CouchDB stores a hash of 32 hexadecimal digits in either case, and one of 16 bytes, as those 16 bytes. It returns
// both as lowercase digits. PouchDB keeps the text. So an id keeps the spelling with which it first arrived, and
// a stock peer's other spelling of it names the same revision.

// convertToCouchDB returns id as CouchDB returns it.
func (id RevisionID) convertToCouchDB() RevisionID {
	switch len(id.text) {
	case binaryHashLength:
		return NewHashedRevisionID(id.generation, [binaryHashLength]byte([]byte(id.text)))
	case 2 * binaryHashLength:
		if hash, isHexadecimal := parseBinaryHash(strings.ToLower(id.text)); isHexadecimal {
			return NewHashedRevisionID(id.generation, hash)
		}
	}
	return id
}

// Spellings has the ids of a state that CouchDB spells differently, by its spelling. It is almost always nil.
type Spellings map[RevisionID]RevisionID

// CollectSpellings reads the paths of s. Of a wide state, it reads only those of the winner and of the leaves with opaque ids.
func (s *State) CollectSpellings() (spellings Spellings) {
	addSpelling := func(id RevisionID) {
		if converted := id.convertToCouchDB(); converted != id {
			if spellings == nil {
				spellings = Spellings{}
			}
			spellings[converted] = id
		}
	}
	for index, b := range s.branches {
		if index > 0 && s.IsWide() && !b.ID.IsOpaque() {
			if s.opaqueLeafCount == 0 {
				break
			}
			continue
		}
		addSpelling(b.ID)
		for generation, encodedHash := range b.getPath().iterateAncestors() {
			if length := encodedHash[0]; length == binaryHashLength || length == 2*binaryHashLength {
				addSpelling(newDecodedRevisionID(generation, encodedHash))
			}
		}
	}
	return spellings
}

// Respell returns ids, or a copy in which each id that s has only in another spelling is replaced by that one.
func (spellings Spellings) Respell(s *State, ids []RevisionID) []RevisionID {
	var respelled []RevisionID
	for index, id := range ids {
		stored := id.convertToCouchDB()
		if other, found := spellings[stored]; found {
			stored = other
		}
		if stored != id && !s.Contains(id) && s.Contains(stored) {
			if respelled == nil {
				respelled = slices.Clone(ids)
			}
			respelled[index] = stored
		}
	}
	if respelled == nil {
		return ids
	}
	return respelled
}

// Respell is Spellings.Respell for one use.
func (s *State) Respell(ids []RevisionID) []RevisionID { return s.CollectSpellings().Respell(s, ids) }
