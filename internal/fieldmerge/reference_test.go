package fieldmerge

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/revtree"
)

type object = map[string]any

// mergeReference implements testPolicy on decoded values, which have no null. nil is absent.
func mergeReference(path string, base, winner, loser any) (merged any, ok bool) {
	if reflect.DeepEqual(loser, base) || reflect.DeepEqual(loser, winner) {
		return winner, true
	}
	if reflect.DeepEqual(winner, base) {
		return loser, true
	}
	winnerNumber, isWinnerNumber := winner.(float64)
	loserNumber, isLoserNumber := loser.(float64)
	baseArray, isBaseArray := base.([]any)
	winnerArray, isWinnerArray := winner.([]any)
	loserArray, isLoserArray := loser.([]any)
	switch path {
	case "/atomic":
		return nil, false
	case "/max":
		return max(winnerNumber, loserNumber), isWinnerNumber && isLoserNumber
	case "/list/*/rank":
		return 2.0, winnerNumber*loserNumber == 2
	case "/union":
		return mergeReferenceSets(baseArray, winnerArray, loserArray, (isBaseArray || base == nil) && isWinnerArray && isLoserArray)
	case "/list":
		ok = isBaseArray && isWinnerArray && isLoserArray && len(baseArray) == len(winnerArray) && len(baseArray) == len(loserArray)
		elements := make([]any, len(baseArray))
		for index := 0; ok && index < len(elements); index++ {
			elements[index], ok = mergeReference(path+"/*", baseArray[index], winnerArray[index], loserArray[index])
		}
		return elements, ok
	}
	baseObject, isBaseObject := base.(object)
	winnerObject, isWinnerObject := winner.(object)
	loserObject, isLoserObject := loser.(object)
	members := object{}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(winnerObject)), maps.Keys(loserObject)) {
		if members[name], ok = mergeReference(path+"/"+name, baseObject[name], winnerObject[name], loserObject[name]); !ok {
			return nil, false
		}
	}
	maps.DeleteFunc(members, func(_ string, value any) bool { return value == nil })
	return members, isBaseObject && isWinnerObject && isLoserObject
}

func mergeReferenceSets(base, winner, loser []any, areArrays bool) (merged []any, ok bool) {
	findIndex := func(array []any, value any) int {
		return slices.IndexFunc(array, func(element any) bool { return reflect.DeepEqual(element, value) })
	}
	for _, array := range [][]any{base, winner, loser} {
		for index, value := range array {
			if findIndex(array, value) != index {
				return nil, false
			}
		}
	}
	merged = slices.DeleteFunc(slices.Clone(winner), func(value any) bool { return findIndex(base, value) >= 0 && findIndex(loser, value) < 0 })
	for _, value := range loser {
		if findIndex(base, value) < 0 && findIndex(winner, value) < 0 {
			merged = append(merged, value)
		}
	}
	return merged, areArrays
}

// mutateValue returns a copy of value with one random change, which may be a removal.
func mutateValue(random *rand.Rand, value any) any {
	if random.IntN(8) > 0 {
		switch value := value.(type) {
		case object:
			return mutateObject(random, value, "rank", "other")
		case []any:
			if len(value) == 0 || random.IntN(4) == 0 {
				return append(slices.Clone(value), float64(random.IntN(9)))
			}
			index, elements := random.IntN(len(value)), slices.Clone(value)
			if elements[index] = mutateValue(random, value[index]); elements[index] == nil {
				return slices.Delete(elements, index, index+1)
			}
			return elements
		}
	}
	return []any{nil, 0.0, 1.0, 1.0, 2.0, 2.0, 3.0, object{}, []any{}}[random.IntN(9)]
}

func mutateObject(random *rand.Rand, value object, names ...string) object {
	members, name := maps.Clone(value), names[random.IntN(len(names))]
	if members[name] = mutateValue(random, value[name]); members[name] == nil {
		delete(members, name)
	}
	return members
}

// mutateDocument represents attachments as numbers in the member "files".
func mutateDocument(random *rand.Rand, value object) object {
	for range 1 + random.IntN(3) {
		value = mutateObject(random, value, "max", "union", "list", "list", "atomic", "plain", "new")
	}
	if random.IntN(3) == 0 {
		files, name := maps.Clone(value["files"].(object)), string(rune('a'+random.IntN(2)))
		if files[name] = float64(random.IntN(4)); files[name] == 0.0 {
			delete(files, name)
		}
		value["files"] = files
	}
	return value
}

// buildTestContent orders the members of the body at random.
func buildTestContent(t *testing.T, value object) (content Content) {
	t.Helper()
	body, files := maps.Clone(value), value["files"].(object)
	delete(body, "files")
	for _, name := range slices.Sorted(maps.Keys(files)) {
		version := byte(files[name].(float64))
		content.Attachments = append(content.Attachments, revtree.Attachment{Name: name, ContentType: string('a' + version%2), SHA256: [32]byte{version / 2}})
	}
	var err error
	if content.Body, err = json.Marshal(body); err != nil {
		t.Fatal(err)
	}
	return content
}

func TestMergerAndChangesAgreeWithTheReference(t *testing.T) {
	policy, outcomeCounts := parseTestPolicy(t), make(map[bool]int)
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		base := mutateDocument(random, object{
			"max": 1.0, "union": []any{4.0, 5.0}, "list": []any{object{"rank": 0.0}, 0.0},
			"atomic": object{}, "plain": object{"other": object{}}, "files": object{"a": 1.0},
		})
		expected := mutateDocument(random, base)
		baseContent, merger := buildTestContent(t, base), policy.NewMerger(buildTestContent(t, expected))
		for range 4 {
			loser := mutateDocument(random, base)
			loserContent := buildTestContent(t, loser)
			changes := policy.ListChanges(baseContent, merger.BuildContent(), loserContent)
			merged, isMergeable := mergeReference("", base, expected, loser)
			if isMergeable {
				expected = merged.(object)
			}
			outcomeCounts[isMergeable]++
			isMerged, actual, expectedContent := merger.MergeLoser(baseContent, loserContent), merger.BuildContent(), buildTestContent(t, expected)
			if isMerged != isMergeable || !areEqual(actual.Body, expectedContent.Body) || !slices.Equal(actual.Attachments, expectedContent.Attachments) {
				t.Fatalf("seed %d: merged %t into %s %v, expected %t and %v", seed, isMerged, actual.Body, actual.Attachments, isMergeable, expected)
			}
			if slices.ContainsFunc(changes, func(c Change) bool { return c.IsConflict }) == isMergeable {
				t.Fatalf("seed %d: changes %v, expected mergeable = %t", seed, changes, isMergeable)
			}
		}
	}
	if min(outcomeCounts[true], outcomeCounts[false]) < 2000 {
		t.Errorf("outcomes %v, expected at least 2000 of each", outcomeCounts)
	}
}

// A projection may hide only the values that an earlier loser has added, and that base, winner and loser lack.
func TestProjectionHasTheChangesOfTheWholeResult(t *testing.T) {
	policy, hiddenCount := parseTestPolicy(t), 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		root := object{
			"max": 1.0, "union": []any{4.0, 5.0}, "list": []any{object{"rank": 0.0}, 0.0},
			"atomic": object{}, "plain": object{"other": object{}}, "files": object{"a": 1.0},
		}
		winner := buildTestContent(t, mutateDocument(random, root))
		merger, winnerLookup := policy.NewMerger(winner), NewLookup(winner)
		merger.SkipsConflicts = true
		for range 6 {
			ancestor := mutateDocument(random, root)
			base, loser := buildTestContent(t, ancestor), buildTestContent(t, mutateDocument(random, ancestor))
			isHidden := func(c Change) bool { return c.Base == nil && c.Loser == nil && winnerLookup.HasValue(c.Path, nil) }
			all := policy.ListChanges(base, merger.BuildContent(), loser)
			expected := slices.DeleteFunc(slices.Clone(all), isHidden)
			hiddenCount += len(all) - len(expected)
			if actual := policy.ListChanges(base, merger.BuildProjection(base, winner, loser), loser); len(actual)+len(expected) > 0 && !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d: changes %v, expected %v", seed, actual, expected)
			}
			merger.MergeLoser(base, loser)
		}
	}
	if hiddenCount < 1000 {
		t.Errorf("the projections hid %d changes, expected at least 1000", hiddenCount)
	}
}
