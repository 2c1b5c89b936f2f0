package workload

import (
	"strings"
	"sync"
)

const (
	vocabularySize = 30000
	wordTableBits  = 17
)

// commonWords are the most frequent words of the vocabulary, in order of frequency.
const commonWords = `the and of to on at in was with is no for not from after found valve pump replaced
checked pressure seal unit leak within inspection cable panel before customer site required minor
corrosion bearing flange reading limits access pipe motor filter gasket cleaned tested worn housing
follow-up north south east west upstream downstream isolated restored vibration noise temperature
bolts torque insulation breaker relay sensor calibrated drift cover cracked missing loose tightened
ordered spare parts permit signed supervisor advised monitor next visit drain blocked cleared level
alarm reset fault intermittent supply return inlet outlet coupling alignment lubricated guard label`

// getWordTable returns a table in which a uniformly drawn index selects a word with Zipf frequency.
var getWordTable = sync.OnceValue(func() []string {
	words := strings.Fields(commonWords)
	onsets := strings.Fields("b c d f g h j k l m n p r s t v w br ch cl cr dr fl gr pl pr sh sp st th tr")
	vowels := strings.Fields("a e i o u a e i o ai ea ee oa ou")
	endings := strings.Fields("n r s t l d m ng nt st ck ed er ly tion ment")
	random := newStream(0, streamVocabulary)
	for len(words) < vocabularySize {
		word := ""
		for range random.generateBetween(1, 3) {
			word += onsets[random.generateInt(len(onsets))] + vowels[random.generateInt(len(vowels))]
		}
		words = append(words, word+endings[random.generateInt(len(endings))])
	}
	harmonicSum := 0.0
	for rank := range words {
		harmonicSum += 1 / float64(rank+3)
	}
	table := make([]string, 1<<wordTableBits)
	rank, cumulative := 0, 1.0/3
	for index := range table {
		for rank < len(words)-1 && float64(index)/float64(len(table)) >= cumulative/harmonicSum {
			rank++
			cumulative += 1 / float64(rank+3)
		}
		table[index] = words[rank]
	}
	// One backing string in table order keeps the words in few cache lines.
	packed, offset := strings.Join(words, ""), 0
	packedWords := make(map[string]string, len(words))
	for _, word := range words {
		packedWords[word] = packed[offset : offset+len(word)]
		offset += len(word)
	}
	for index, word := range table {
		table[index] = packedWords[word]
	}
	return table
})
