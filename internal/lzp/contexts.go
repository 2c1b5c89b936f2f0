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
	contextCount        = continuationContext + 1 + 1<<lengthContextBits
)

// A column gives the parts of a context, by the value of the preceding byte and of the one before.
type column struct{ last, secondLast [256]uint32 }

// textColumn has the classes that JSON, numbers and words depend on.
var textColumn = func() (c column) {
	for value := range 256 {
		c.last[value] = uint32(value)
		if value < ' ' || value > '~' {
			c.secondLast[value] = (wrongPredictionClass - 1) << classShift
		}
	}
	for index, members := range []string{"0123456789", "aeiou", "bcdfghjklmnpqrstvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", " ", `"`, ":"} {
		for _, value := range members {
			c.secondLast[value] = uint32(index+1) << classShift
		}
	}
	return c
}()

// structureColumn is for uvarints. Small ones are mostly flags and counts, and large ones predict little.
var structureColumn = func() (c column) {
	for value := range 256 {
		c.last[value] = uint32(min(value, 32) + value/128)
		c.secondLast[value] = uint32(min(firstStructureClass+value, lastClass-1)+value/128) << classShift
	}
	return c
}()

// The contexts of one kind that have no table of their own share that of the kind.
const (
	textKind = iota
	structureKind
	lengthKind
	kindCount
)

func getKind(context uint32) int {
	switch {
	case context >= continuationContext:
		return lengthKind
	case context>>classShift&lastClass >= firstStructureClass:
		return structureKind
	}
	return textKind
}
