package delta

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

const testID = "order-1"

// A replica is one node's copy of a document, stored as the store does.
type replica struct {
	t        testing.TB
	state    *revtree.State
	document Document
	writer   revtree.WriterID
	// sequenceStep stands for the changes of other documents between two commits.
	sequenceStep uint64
	// hasForeignIDs gives its edits ids that no receiver can derive, as a stock peer does.
	hasForeignIDs bool
}

func newReplica(t testing.TB, writer revtree.WriterID) *replica {
	return &replica{t: t, state: new(revtree.State), document: Document{ID: testID}, writer: writer, sequenceStep: 1000}
}

func (r *replica) clone(writer revtree.WriterID) *replica {
	return &replica{r.t, r.state.Clone(), r.document, writer, r.sequenceStep, r.hasForeignIDs}
}

func (r *replica) getOptions() revtree.Options {
	return revtree.Options{DocumentID: r.document.ID, Writer: r.writer, RevsLimit: 100, KeepsAbbreviations: true}
}

func (r *replica) commit() {
	next := Document{ID: r.document.ID, Sequence: r.document.Sequence + r.sequenceStep, State: revtree.AppendState(nil, r.state)}
	next.Stamps = (&Stamper{FindsDerivedIDs: true}).AppendStamps(nil, &r.document, next.State)
	r.document = next
}

// write extends the winner.
func (r *replica) write(body string) {
	r.t.Helper()
	var parent revtree.RevisionID
	if winner := r.state.Winner(); winner != nil {
		parent = winner.ID
	}
	r.extend(parent, revtree.Leaf{Body: []byte(body)})
}

func (r *replica) extend(parent revtree.RevisionID, leaf revtree.Leaf) {
	r.t.Helper()
	hash := sha256.Sum256(append(parent.AppendString(nil), leaf.Body...))
	leaf.ID, leaf.Channels = revtree.NewHashedRevisionID(parent.Generation()+1, [16]byte(hash[:])), []string{"crew"}
	if !r.hasForeignIDs {
		leaf.ID = document.ComputeRevisionID(parent, leaf.Deleted, leaf.Body, leaf.Attachments)
	}
	require.NoError(r.t, r.state.Edit(parent, leaf, r.getOptions()))
	r.commit()
}

func (r *replica) merge(other *replica) {
	r.t.Helper()
	result, err := r.state.Merge(other.state, r.getOptions())
	require.NoError(r.t, err)
	if result.Changed {
		r.commit()
	}
}

func (r *replica) encode(options Options) Block {
	r.t.Helper()
	var e Encoder
	if !e.AppendEntry(&r.document, &options) {
		r.t.Fatal("AppendEntry = false, expected an entry")
	}
	return e.Finish()
}

func (r *replica) getLocal() Local { return Local{Digest: r.state.Digest(), State: r.document.State} }

func (r *replica) expand(block Block) *revtree.Transfer {
	r.t.Helper()
	entries, err := new(Decoder).Decode(block)
	require.NoError(r.t, err)
	data := new(Expander).Expand(&entries[0], testID, r.getLocal())
	if data == nil {
		return nil
	}
	transfer, err := revtree.DecodeTransfer(data)
	require.NoError(r.t, err)
	return transfer
}

// apply returns false if the entry fails. Otherwise r must end as after a merge of the whole state of sender.
func (r *replica) apply(block Block, sender *replica) bool {
	r.t.Helper()
	transfer := r.expand(block)
	if transfer == nil {
		return false
	}
	expected := r.clone(r.writer)
	expected.merge(sender)
	_, err := r.state.MergeTransfer(transfer, r.getOptions())
	require.NoError(r.t, err)
	r.commit()
	isEqual := func(a, b *revtree.Leaf) bool {
		return a.ID == b.ID && a.Deleted == b.Deleted && bytes.Equal(a.Body, b.Body) && slices.Equal(a.Attachments, b.Attachments)
	}
	if transfer.Digest() != sender.state.Digest() || r.state.Digest() != expected.state.Digest() || !slices.EqualFunc(r.state.Leaves(), expected.state.Leaves(), isEqual) {
		r.t.Fatalf("the receiver has %d leaves and digest %x, expected the %d leaves of digest %x", r.state.LeafCount(), r.state.Digest(), expected.state.LeafCount(), expected.state.Digest())
	}
	return true
}

func measureBlock(block Block) int {
	return len(block.Structure) + len(block.Text) + len(block.Verbatim)
}

func generateText(random *rand.Rand, length int) string {
	text := make([]byte, length)
	for index := range text {
		text[index] = byte('a' + random.IntN(26))
	}
	return string(text)
}

func generateElement(random *rand.Rand) string {
	return fmt.Sprintf(`{"sensor":"pressure-inlet","value":%d,"unit":"kilopascal","isChecked":%t}`, random.IntN(1000), random.IntN(2) == 0)
}

// generateBody returns about byteCount bytes of similar array elements.
func generateBody(random *rand.Rand, byteCount int) string {
	var elements []string
	for range byteCount / 80 {
		elements = append(elements, generateElement(random))
	}
	return `{"readings":[` + strings.Join(elements, ",") + `]}`
}

// generateEdit replaces, inserts, removes or moves a range between the braces of body.
func generateEdit(random *rand.Rand, body string) string {
	start := 1 + random.IntN(len(body)-1)
	end := min(start+random.IntN(1+random.IntN(200)), len(body)-1)
	switch random.IntN(5) {
	case 0:
		return body[:start] + body[end:]
	case 1:
		return body[:start] + generateElement(random) + body[start:]
	case 2:
		return "{" + body[start:end] + body[1:start] + body[end:]
	default:
		return body[:start] + generateText(random, 1+random.IntN(12)) + body[min(start+random.IntN(12), len(body)-1):]
	}
}
