package lzp

// The context of a byte consists of the preceding byte, the class of the byte before that, and whether there is a prediction.
const (
	classShift         = 8
	hasPredictionShift = classShift + 4
	byteContextCount   = 2 << hasPredictionShift
	// The classes are those of text, then wrongPredictionClass, then those of the structure.
	wrongPredictionClass, firstStructureClass, lastClass = 8, 9, 15

	// The context of a length is continuationContext, or follows it with a hash of the preceding and the predicted byte.
	continuationContext = byteContextCount
	lengthContextBits   = 10
	contextCount        = 2 * byteContextCount
)

// A column gives the parts of a context, by the value of the preceding byte and of the one before.
type column struct{ last, secondLast [256]uint16 }

// textColumn has the classes that JSON, numbers and words depend on.
var textColumn = func() (c column) {
	for value := range 256 {
		c.last[value] = uint16(value)
		if value < ' ' || value > '~' {
			c.secondLast[value] = (wrongPredictionClass - 1) << classShift
		}
	}
	for index, members := range []string{"0123456789", "aeiou", "bcdfghjklmnpqrstvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", " ", `"`, ":"} {
		for _, value := range members {
			c.secondLast[value] = uint16(index+1) << classShift
		}
	}
	return c
}()

// structureColumn is for uvarints. Small ones are mostly flags and counts, and large ones predict little.
var structureColumn = func() (c column) {
	for value := range 256 {
		c.last[value] = uint16(min(value, 32) + value/128)
		c.secondLast[value] = uint16(min(firstStructureClass+value, lastClass-1)+value/128) << classShift
	}
	return c
}()

// The kinds of contexts, which index initialDistributions.
const (
	textKind = 1 + iota
	structureKind
	lengthKind
)

var initialDistributions = [...]distribution{
	textKind:      newDistribution(byteSymbolCount, ' ', '~'),
	structureKind: newDistribution(byteSymbolCount, 0, 127),
	lengthKind:    newDistribution(lengthSymbolCount, 0, 15),
}

func getKind(context uint32) uint16 {
	switch {
	case context >= continuationContext:
		return lengthKind
	case context>>classShift&lastClass >= firstStructureClass:
		return structureKind
	}
	return textKind
}

const maxDistributionCount = 1024

// A contextSet creates the distribution of a context at its first use. Once it is full, the further contexts of a kind share one.
type contextSet struct {
	// indexes is 0 for an unused context. distributions starts with initialDistributions, of which the first is never ready.
	indexes           [contextCount]uint16
	distributions     [maxDistributionCount]distribution
	distributionCount uint16
}

func (s *contextSet) reset() {
	clear(s.indexes[:])
	s.distributionCount = uint16(copy(s.distributions[:], initialDistributions[:]))
}

// findDistribution may return one that is not ready, whose remainingCount is 0.
func (s *contextSet) findDistribution(context uint32) *distribution {
	return &s.distributions[s.indexes[context%contextCount]%maxDistributionCount]
}

// prepareDistribution replaces a result of findDistribution that is not ready.
func (s *contextSet) prepareDistribution(context uint32) *distribution {
	index := &s.indexes[context]
	if *index == 0 {
		*index = getKind(context)
		if s.distributionCount < maxDistributionCount {
			s.distributions[s.distributionCount] = initialDistributions[*index]
			*index, s.distributionCount = s.distributionCount, s.distributionCount+1
		}
	}
	d := &s.distributions[*index]
	if d.remainingCount == 0 {
		d.update()
	}
	return d
}
