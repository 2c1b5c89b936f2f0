package revtree

// A salvaged leaf cannot keep its dots, because their version vector entries would also cover the leaves that were lost.
// It gets the alias of each: the same ordinal under a writer id that depends on that ordinal, and so covers no other
// revision. A version vector that proves either a dot or its alias therefore proves the revision.
// See journal/bug-6-rebuild-of-wide-document.md.

// computeAliasOffset returns what the alias of dot adds to its writer id. It is the same for the alias itself.
func computeAliasOffset(dot Dot) WriterID {
	return WriterID(hashDot(Dot{Counter: clearChecksum(dot.Counter)}, 1))
}

func clearChecksum(counter uint64) uint64 {
	if counter >= minCheckedCounter {
		return counter &^ counterChecksumMask
	}
	return counter
}

// replaceDotWriter returns the dot of writer that has the ordinal and the counterKind of dot.
func replaceDotWriter(documentID string, dot Dot, writer WriterID) Dot {
	if ordinal := dot.Counter >> counterChecksumBits; dot.Counter >= minCheckedCounter {
		dot.Counter ^= computeCounterChecksum(documentID, dot.Writer, ordinal) ^ computeCounterChecksum(documentID, writer, ordinal)
	}
	return Dot{writer, dot.Counter}
}

// provesAlias reports whether the other side's version vector proves the alias of dot, or the dot whose alias it is.
func (m *merger) provesAlias(dot Dot, isLocal bool) bool {
	offset := computeAliasOffset(dot)
	for _, writer := range [...]WriterID{dot.Writer + offset, dot.Writer - offset} {
		counter := m.getOtherCounter(writer, isLocal)
		if counter > 0 && (!m.result.WriterReused || writer != m.options.Writer) &&
			m.verifier.provesDot(counter, replaceDotWriter(m.options.DocumentID, dot, writer)) {
			return true
		}
	}
	return false
}
