package codebook

// A trie finds the longest symbol at the start of a text. It is a double array: the child of a
// node for byte b is at node.childBase+b, if the label there is b+1. Nodes 0 to 255 are the first
// bytes. No two nodes with children share a childBase, and no child has base 0.
type trie []trieNode

type trieNode struct {
	childBase uint32
	label     uint16
	// match is the longest symbol that is a prefix of the node's text, above it its length less one.
	match uint16
}

type trieBuilder struct {
	symbols    []string
	nodes      trie
	isBaseUsed []bool
	// searchStart is at or near the first free node.
	searchStart int
}

// newTrie requires symbols in the order of a definition.
func newTrie(symbols []string) trie {
	b := trieBuilder{symbols: symbols, nodes: make(trie, byteSymbolCount, 4096), searchStart: byteSymbolCount}
	for value := range b.nodes {
		b.nodes[value].match = uint16(value)
	}
	for start := byteSymbolCount; start < len(symbols); {
		end := b.findGroupEnd(start, len(symbols), 0)
		b.addChildren(int(symbols[start][0]), start, end, 1)
		start = end
	}
	return append(trie(nil), b.nodes...)
}

// findGroupEnd returns the first symbol from start on that differs from it in the byte at depth.
func (b *trieBuilder) findGroupEnd(start, limit, depth int) int {
	end := start + 1
	for end < limit && b.symbols[end][depth] == b.symbols[start][depth] {
		end++
	}
	return end
}

// addChildren adds symbols[first:limit], whose first depth bytes lead to parent.
func (b *trieBuilder) addChildren(parent, first, limit, depth int) {
	if len(b.symbols[first]) == depth {
		b.nodes[parent].match = uint16((depth-1)<<symbolBits | first)
		if first++; first == limit {
			return
		}
	}
	base := b.reserveBase(b.symbols[first:limit], depth)
	b.nodes[parent].childBase = uint32(base)
	for _, symbol := range b.symbols[first:limit] {
		b.nodes[base+int(symbol[depth])] = trieNode{label: uint16(symbol[depth]) + 1, match: b.nodes[parent].match}
	}
	for start := first; start < limit; {
		end := b.findGroupEnd(start, limit, depth)
		b.addChildren(base+int(b.symbols[start][depth]), start, end, depth+1)
		start = end
	}
}

// reserveBase returns an unused base at which the bytes of symbols at depth lead to free nodes.
func (b *trieBuilder) reserveBase(symbols []string, depth int) int {
	// Skipping old gaps bounds the search.
	b.searchStart = max(b.searchStart, len(b.nodes)-byteSymbolCount-byteSymbolCount/4)
	for b.searchStart < len(b.nodes) && b.nodes[b.searchStart].label != 0 {
		b.searchStart++
	}
search:
	for base := b.searchStart - int(symbols[0][depth]); ; base++ {
		for len(b.nodes) < base+byteSymbolCount {
			b.nodes = append(b.nodes, trieNode{})
		}
		for len(b.isBaseUsed) <= base {
			b.isBaseUsed = append(b.isBaseUsed, false)
		}
		for _, symbol := range symbols {
			if b.isBaseUsed[base] || b.nodes[base+int(symbol[depth])].label != 0 {
				continue search
			}
		}
		b.isBaseUsed[base] = true
		return base
	}
}

// findSymbol returns the longest symbol that starts at text[start], and the index that follows it.
func (t trie) findSymbol(text []byte, start int) (symbol uint16, end int) {
	node := t[text[start]]
	for _, next := range text[start+1:] {
		child := t[node.childBase+uint32(next)]
		if child.label != uint16(next)+1 {
			break
		}
		node = child
	}
	return node.match & escapeSymbol, start + 1 + int(node.match>>symbolBits)
}
