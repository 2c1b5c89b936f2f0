package delta

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestEditsCostTheirOwnBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	padding, prose := generateBody(random, 1000), generateText(random, 3000)
	order := `{"status":"open","a":` + padding + `,"site":{"name":"north","depth":1.0},"notes":["first"],"b":` + padding + `,"at":"12:00"}`
	replace := func(body string, pairs ...string) [2]string {
		return [2]string{body, strings.NewReplacer(pairs...).Replace(body)}
	}
	wrap := func(byteCount int) [2]string {
		return replace(`{"status":"open","all":`+generateBody(random, byteCount)+`,"at":"12:00"}`, "open", "closed", "12:00", "13:30")
	}
	zeros := strings.Repeat("0,", 1000)
	for name, bodies := range map[string][2]string{
		"nested member":    replace(order, "north", "south-east", "12:00", "12:01"),
		"append":           replace(order, `"first"]`, `"first","second"]`, "12:00", "12:01"),
		"only removals":    replace(order, `"status":"open",`, "", `"notes":["first"],`, ""),
		"member order":     replace(order, `"name":"north","depth":1.0`, `"depth":1.0,"name":"north"`),
		"number spelling":  replace(order, "1.0", "1e0"),
		"no commas":        replace(`{"text":"`+prose+`"}`, prose[500:510], "x", prose[2000:2001+8], "inserted"),
		"periodic content": {`{"a":[` + zeros + zeros + zeros + `0]}`, `{"a":[` + zeros + "1," + zeros + "1," + zeros + `0]}`},
		"250 B":            wrap(250),
		"50 KB":            wrap(50_000),
		"8 MB":             wrap(8_000_000),
		"long removal":     replace(`{"a":1,"b":"`+prose+`","c":"`+strings.Repeat("long", 200_000)+`","d":`+padding+`,"e":1}`, "long", "", `"a":1`, `"a":2`, `"e":1`, `"e":2`),
	} {
		t.Run(name, func(t *testing.T) {
			hub := newReplica(t, 1)
			hub.write(bodies[0])
			tablet, base := hub.clone(2), hub.document.Sequence
			hub.write(bodies[1])
			block := hub.encode(Options{Base: base})
			if isApplied, size := tablet.apply(block, hub), measureBlock(block); !isApplied || size > 120 {
				t.Errorf("an entry of %d bytes applied: %t; expected it to apply with at most 120", size, isApplied)
			}
		})
	}
}

func TestManyScatteredEditsOfLargeBody(t *testing.T) {
	random, hub := rand.New(rand.NewPCG(2, 2)), newReplica(t, 1)
	body := []byte(`{"text":"` + generateText(random, 4<<20) + `"}`)
	hub.write(string(body))
	tablet, base := hub.clone(2), hub.document.Sequence
	for offset := 100; offset < 1<<20; offset += 1000 {
		body[offset] = '!'
	}
	hub.write(string(body))
	block := hub.encode(Options{Base: base})
	if isApplied, size := tablet.apply(block, hub), measureBlock(block); !isApplied || size > 12_000 {
		t.Errorf("an entry of %d bytes applied: %t; expected it to apply with at most 12,000", size, isApplied)
	}
}

// buildHistory returns copies of a hub after each of its changes, which include conflicts, deletions and attachments.
func buildHistory(t testing.TB, random *rand.Rand, changeCount int) (history []*replica) {
	hub := newReplica(t, 1)
	hub.write(generateBody(random, 100+random.IntN(3000)))
	for history = append(history, hub.clone(1)); len(history) < changeCount && hub.state.LeafCount() < 6; history = append(history, hub.clone(1)) {
		author := history[len(history)-1]
		if random.IntN(10) == 0 {
			author = history[random.IntN(len(history))]
		}
		author = author.clone(revtree.WriterID(100 + len(history)))
		for range 1 + random.IntN(2) {
			leaves := author.state.Leaves()
			parent := leaves[random.IntN(len(leaves))*random.IntN(2)]
			leaf := revtree.Leaf{Body: []byte(generateEdit(random, string(parent.Body))), Attachments: parent.Attachments}
			switch random.IntN(30) {
			case 0:
				leaf = revtree.Leaf{Body: []byte("{}"), Deleted: true}
			case 1:
				leaf.Attachments = []revtree.Attachment{{Name: "photo", Length: int64(len(history))}}
			}
			author.extend(parent.ID, leaf)
		}
		hub.merge(author)
	}
	return history
}

func TestEntryAppliesToEveryStateFromItsBaseOn(t *testing.T) {
	failureCount, totalCount := 0, 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 3))
		history := buildHistory(t, random, 2+random.IntN(60))
		hub := history[len(history)-1]
		for range 10 {
			baseIndex := random.IntN(len(history))
			held := history[baseIndex+random.IntN(len(history)-baseIndex)*random.IntN(2)]
			block := hub.encode(Options{Base: history[baseIndex].document.Sequence})
			totalCount++
			if !held.clone(2).apply(block, hub) {
				failureCount++
			}
		}
	}
	// A leaf that has inherited its stamps from another branch may refer to bytes that the receiver lacks.
	t.Logf("%d of %d entries failed", failureCount, totalCount)
	if failureCount > totalCount/50 {
		t.Error("expected at most 2% of the entries to fail")
	}
}

func TestEntryOfOneBranchAlwaysApplies(t *testing.T) {
	for seed := range uint64(100) {
		random, hub := rand.New(rand.NewPCG(seed, 4)), newReplica(t, 1)
		var history []*replica
		for body := generateBody(random, 2000); len(history) < 150; history = append(history, hub.clone(2)) {
			body = generateEdit(random, body)
			hub.write(body)
		}
		for range 10 {
			baseIndex := len(history) - 1 - random.IntN(1+random.IntN(len(history)))
			tablet := history[baseIndex+random.IntN(len(history)-baseIndex)].clone(2)
			if !tablet.apply(hub.encode(Options{Base: history[baseIndex].document.Sequence}), hub) {
				t.Fatalf("seed %d: the entry since change %d failed", seed, baseIndex)
			}
			if id := hub.state.Winner().ID; len(tablet.state.Path(id)) != len(hub.state.Path(id)) {
				t.Fatalf("seed %d: the path has %d ids, expected %d", seed, len(tablet.state.Path(id)), len(hub.state.Path(id)))
			}
		}
	}
}

// apply fails the test for any wrong result.
func TestWrongStampsAndBasesOnlyFailEntries(t *testing.T) {
	failureCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 5))
		history := buildHistory(t, random, 20)
		hub := history[len(history)-1]
		for range 10 {
			sender := hub.clone(1)
			sender.document.Stamps = bytes.Clone(hub.document.Stamps)
			sender.document.Stamps[random.IntN(len(sender.document.Stamps))] = byte(random.IntN(8))
			options := Options{Base: random.Uint64N(hub.document.Sequence + 2000), OmitAfter: random.Uint64N(3 * hub.document.Sequence)}
			if !history[random.IntN(len(history))].clone(2).apply(sender.encode(options), hub) {
				failureCount++
			}
		}
	}
	if failureCount == 0 {
		t.Error("no entry failed, expected wrong stamps to fail some")
	}
}

func TestEntryWithoutBaseAppliesWhateverItsStamps(t *testing.T) {
	hub := newReplica(t, 1)
	hub.sequenceStep = 1
	hub.write(`{"text":"first"}`)
	hub.write(`{"text":"second"}`)
	for index := range hub.document.Stamps {
		for value := range byte(8) {
			sender := hub.clone(1)
			sender.document.Stamps = bytes.Clone(hub.document.Stamps)
			sender.document.Stamps[index] = value
			if !newReplica(t, 2).apply(sender.encode(Options{}), hub) {
				t.Errorf("the entry failed with the stamps %x, expected it to apply", sender.document.Stamps)
			}
		}
	}
}

func TestPartialPathAddsNoFalseConflict(t *testing.T) {
	hub, tablet := newReplica(t, 1), newReplica(t, 2)
	hub.write(`{"a":0}`)
	tablet.merge(hub)
	base, concurrent := hub.document.Sequence, tablet.clone(3)
	tablet.write(`{"a":1}`) // the same revision as the hub's next, with another dot
	concurrent.write(`{"a":-1}`)
	hub.write(`{"a":1}`)
	hub.write(`{"a":2}`)
	laterBase := hub.document.Sequence
	hub.write(`{"a":3}`)
	for name, test := range map[string]struct {
		receiver  *replica
		options   Options
		isApplied bool
	}{
		"path that ends after the leaf": {tablet, Options{Base: laterBase}, false},
		"path":                          {tablet, Options{Base: base}, true},
		"path beside a true conflict":   {concurrent, Options{Base: base}, true},
	} {
		if isApplied := test.receiver.clone(4).apply(hub.encode(test.options), hub); isApplied != test.isApplied {
			t.Errorf("%s: applied = %t, expected %t", name, isApplied, test.isApplied)
		}
	}
}

func TestPartialPathIsStaleAfterLocalEdit(t *testing.T) {
	hub := newReplica(t, 1)
	hub.write(`{"a":-1}`)
	hub.write(`{"a":0}`)
	tablet, base := hub.clone(2), hub.document.Sequence
	hub.write(`{"a":1}`)
	hub.write(`{"a":2}`)
	transfer := tablet.expand(hub.encode(Options{Base: base}))
	tablet.write(`{"a":1}`)
	_, err := tablet.state.MergeTransfer(transfer, tablet.getOptions())
	require.ErrorIs(t, err, revtree.ErrStaleHaveSet)
}

func TestConflictingEditIsComparedWithThePeersLeaf(t *testing.T) {
	hub, body := newReplica(t, 1), `{"a":0,"all":`+generateBody(rand.New(rand.NewPCG(6, 6)), 2000)+`,"b":0}`
	hub.write(body)
	tablet := hub.clone(2)
	options := Options{Base: tablet.document.Sequence}
	tablet.write(strings.Replace(body, `"a":0`, `"a":1`, 1))
	for _, value := range []string{`"b":1`, `"b":2`} {
		hub.write(strings.Replace(body, `"b":0`, value, 1))
	}
	options.OmitAfter = tablet.document.Sequence
	tablet.merge(hub)
	block := tablet.encode(options)
	if isApplied, size := hub.apply(block, tablet), measureBlock(block); !isApplied || size > 170 {
		t.Errorf("an entry of %d bytes applied: %t; expected it to apply with at most 170", size, isApplied)
	}
}

func TestRefusedEntryLeavesBlockUnchanged(t *testing.T) {
	small, large, binary := newReplica(t, 1), newReplica(t, 2), newReplica(t, 2)
	small.write("{}")
	large.write(`{"a":"` + strings.Repeat("a", 1000) + `"}`)
	binary.write("{\x00}")
	var e Encoder
	for index, sender := range []*replica{small, large, binary, large} {
		if actual, expected := e.AppendEntry(&sender.document, &Options{MaxEntryBytes: 500 * index * index}), index%3 == 0; actual != expected {
			t.Errorf("entry %d: AppendEntry = %t, expected %t", index, actual, expected)
		}
	}
	entries, err := new(Decoder).Decode(e.Finish())
	if err != nil || len(entries) != 2 || entries[1].dots[0].writer != 2 {
		t.Errorf("Decode = %+v, %v; expected the two accepted entries", entries, err)
	}
}

func TestBlocksShareTheirWritersUpToALimit(t *testing.T) {
	var e Encoder
	var d Decoder
	for writer := range revtree.WriterID(2 * maxSharedWriterCount) {
		sender := newReplica(t, writer)
		sender.write("{}")
		var sizes [2]int
		for index := range sizes {
			e.AppendEntry(&sender.document, &Options{})
			block := e.Finish()
			entries, err := d.Decode(block)
			sizes[index] = measureBlock(block)
			if err != nil || entries[0].dots[0].writer != writer || len(d.writers) > maxSharedWriterCount {
				t.Fatalf("Decode = %+v, %v with %d writers; expected the writer %d", entries, err, len(d.writers), writer)
			}
		}
		if sizes[1] >= sizes[0] && writer != maxSharedWriterCount {
			t.Fatalf("writer %d: the blocks have %d bytes, expected the second to be smaller", writer, sizes)
		}
	}
}

func TestReverseDeltaRebuildsEarlierBytes(t *testing.T) {
	var stamper Stamper
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 8))
		earlier := generateBody(random, random.IntN(3000))
		current := earlier
		for range random.IntN(10) {
			current = generateEdit(random, current)
		}
		reverse := stamper.AppendReverse(nil, []byte(current), []byte(earlier))
		if actual := ApplyReverse([]byte(current), reverse); string(actual) != earlier {
			t.Fatalf("seed %d: ApplyReverse = %q, expected %q", seed, actual, earlier)
		}
		if actual := ApplyReverse([]byte(current[1:]), reverse); actual != nil {
			t.Fatalf("seed %d: ApplyReverse = %q for shorter bytes, expected nil", seed, actual)
		}
	}
}

func FuzzBlock(f *testing.F) {
	history := buildHistory(f, rand.New(rand.NewPCG(7, 7)), 30)
	hub, held := history[len(history)-1], history[len(history)/2]
	for _, options := range []Options{{}, {Base: held.document.Sequence}, {Base: held.document.Sequence, PeerDocumentCount: 9}, {Base: 1000}, {Base: 1000, AbbreviatesPaths: true}, {SendsStamps: true}} {
		block := hub.encode(options)
		f.Add(block.Structure, block.Text, block.Verbatim)
	}
	f.Fuzz(func(t *testing.T, structure, text, verbatim []byte) {
		block := Block{structure, text, verbatim}
		entries, _ := new(Decoder).Decode(block)
		var expander Expander
		for index := range entries {
			data := expander.Expand(&entries[index], testID, held.getLocal())
			if limit := 20*measureBlock(block) + maxLeafCount*len(held.document.State); len(data) > limit {
				t.Errorf("the transfer has %d bytes, expected at most %d", len(data), limit)
			}
			if transfer, err := revtree.DecodeTransfer(data); err == nil {
				state := held.state.Clone()
				_, _ = state.MergeTransfer(transfer, held.getOptions()) // An error leaves the state unchanged.
				require.NoError(t, state.Validate())
			}
		}
	})
}

func FuzzStamps(f *testing.F) {
	f.Add([]byte(strings.Repeat("abcdefg", 20)), []byte(strings.Repeat("abcdefg", 9)+"x"+strings.Repeat("bcdefga", 9)), []byte{1, 0, 0})
	f.Fuzz(func(t *testing.T, oldText, newText, stamps []byte) {
		wrap := func(text []byte) string {
			return "{" + strings.NewReplacer("\x00", "", "}", "").Replace(string(text)) + "}"
		}
		hub := newReplica(t, 1)
		hub.write(wrap(oldText))
		tablet := hub.clone(2)
		hub.document.Stamps = stamps
		hub.write(wrap(newText))
		if !tablet.apply(hub.encode(Options{Base: tablet.document.Sequence}), hub) && len(oldText) < anchorEndBytes {
			t.Error("the entry failed, expected it to apply")
		}
		// Every block must decode, and apply checks its result.
		hub.document.Stamps = stamps
		for _, base := range []uint64{0, 1, hub.document.Sequence - 1} {
			tablet.clone(2).apply(hub.encode(Options{Base: base, OmitAfter: base}), hub)
		}
	})
}
