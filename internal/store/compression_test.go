package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/codebook"
	"github.com/portmere/coppice/internal/require"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

const testSampleCount = 16

func newCompressingFixture(t *testing.T) *fixture {
	return openFixture(t, Options{FS: vfs.NewCrashableMem(), CodebookSampleCount: testSampleCount})
}

// generateText returns a random sequence of the letters, which a codebook compresses better than zstd.
func generateText(letters string, seed int) string {
	random, text := rand.New(rand.NewPCG(uint64(seed), 0)), make([]byte, 1000)
	for index := range text {
		text[index] = letters[random.IntN(len(letters))]
	}
	return string(text)
}

// putTexts writes the documents channel-0 to channel-(count-1).
func (f *fixture) putTexts(channel, letters string, count int) {
	for index := range count {
		f.put(fmt.Sprintf("%s-%d", channel, index), generateText(letters, index), channel)
	}
}

// requireText checks the winner of id, and returns the codebook with which it is stored.
func (f *fixture) requireText(id, expected string) *codebook.Codebook {
	f.t.Helper()
	require.NoError(f.t, f.View(id, func(d *Document) error {
		winner := d.State.Winner()
		requireEqual(f.t, "body of "+id, string(winner.Body), string(newEdit(id, noParent, expected, winner.Channels...).Body))
		return nil
	}))
	return readTransfer(f.t, f.Handle, TransferRequest{ID: id}, nil).Codebook
}

func (f *fixture) requireCompressed(id, expected string) *codebook.Codebook {
	f.t.Helper()
	book := f.requireText(id, expected)
	requireEqual(f.t, id+" is compressed", book != nil, true)
	return book
}

func TestCompressedBodiesSurviveCrashBackupAndProfileChange(t *testing.T) {
	f := newCompressingFixture(t)
	f.putTexts("a", "abcd", testSampleCount+1)
	f.options.CodebookSampleCount = 0
	f.crash(vfs.CrashCloneCfg{})
	requireEqual(t, "codebook of a sample", f.requireText("a-0", generateText("abcd", 0)), nil)
	f.requireCompressed("a-16", generateText("abcd", 16))

	var backup bytes.Buffer
	require.NoError(t, f.store.Backup(t.Context(), &backup))
	options := Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileDepot}
	require.NoError(t, Restore(&backup, options))
	restored := openFixture(t, options)
	restored.put("a-0", generateText("abcd", 99), "a")
	if restored.requireCompressed("a-0", generateText("abcd", 99)) != restored.requireCompressed("a-16", generateText("abcd", 16)) {
		t.Fatal("a write after a restore did not use the stored codebook")
	}
}

// findCollidingChannels returns two channels whose documents share a partition.
func findCollidingChannels() (first, second string) {
	names := make(map[uint32]string)
	for index := 0; ; index++ {
		audience := []string{fmt.Sprint("c", index)}
		partition := layout.EncodeChannelList(audience, audience).ComputePartition()
		if names[partition] != "" {
			return names[partition], audience[0]
		}
		names[partition] = audience[0]
	}
}

func TestCodebookDependsOnlyOnItsAudience(t *testing.T) {
	public, secret := findCollidingChannels()
	var encodings [2][]byte
	for run, secretLetters := range []string{"wxyz", "1234"} {
		f := newCompressingFixture(t)
		for index := range 2 * testSampleCount {
			_, err := f.Write([]Edit{
				newEdit(fmt.Sprint("public-", index), noParent, generateText("abcd", index), public),
				newEdit(fmt.Sprint("secret-", index), noParent, generateText(secretLetters, index), secret),
			})
			require.NoError(t, err)
		}
		f.requireCompressed("secret-20", generateText(secretLetters, 20))
		f.put("secret-20", generateText("abcd", 99), public)
		encodings[run] = f.requireCompressed("secret-20", generateText("abcd", 99)).Bytes()
	}
	requireEqual(t, "codebook of the public channel", encodings[1], encodings[0])
}

func TestUnsuitableBodiesStayPlainUntilRetraining(t *testing.T) {
	f := newCompressingFixture(t)
	f.putTexts("a", "abcd", 100)
	long := strings.Repeat("abcd", codebook.MaxBodyBytes)
	f.put("long", long, "a")
	requireEqual(t, "codebook of a long body", f.requireText("long", long), nil)

	f.putTexts("a", "wxyz", 4*testSampleCount+1)
	requireEqual(t, "codebook before the retraining", f.requireText("a-60", generateText("wxyz", 60)), nil)
	if f.requireCompressed("a-64", generateText("wxyz", 64)) == f.requireCompressed("a-99", generateText("abcd", 99)) {
		t.Fatal("the audience kept its codebook although its bodies changed")
	}
}

func TestCompressedConflictsBecomeWideAndTransferToWidePeer(t *testing.T) {
	f, peer := newCompressingFixture(t), newCompressingFixture(t)
	f.putTexts("a", "abcd", testSampleCount)
	peer.putTexts("a", "abcde", testSampleCount)
	expected := make(map[revtree.RevisionID]string)
	addLeaves := func(target *fixture, count int) {
		for range count {
			source := newFixture(t)
			edit := newEdit("hot", noParent, generateText("abcd", len(expected)), "a")
			expected[source.apply(edit)] = string(edit.Body)
			require.NoError(t, copyDocument(t, source.Handle, target.Handle, "hot", false).Err)
		}
	}
	addLeaves(f, 15)
	requireEqual(t, "hot is compressed", readTransfer(t, f.Handle, TransferRequest{ID: "hot"}, nil).Codebook != nil, true)
	require.NoError(t, copyDocument(t, f.Handle, peer.Handle, "hot", false).Err)
	addLeaves(peer, 2)
	addLeaves(f, 1)
	requireEqual(t, "the basis is a sketch", revtree.IsSketch(getBasis(t, peer.Handle, "hot")), true)
	require.NoError(t, copyDocument(t, f.Handle, peer.Handle, "hot", false).Err)
	for revision, body := range expected {
		require.NoError(t, peer.ReadBodies("hot", []revtree.RevisionID{revision}, func(_ revtree.RevisionID, actual []byte) bool {
			requireEqual(t, "body of "+revision.String(), string(actual), body)
			return true
		}))
	}
}

func TestLostCodebookIsReportedAndItsDocumentsAreRepaired(t *testing.T) {
	f, peer := newCompressingFixture(t), newFixture(t)
	f.putTexts("a", "abcd", testSampleCount+1)
	text := generateText("abcd", 16)
	id := codebook.ComputeID(f.requireCompressed("a-16", text).Bytes())
	copyDocument(t, f.Handle, peer.Handle, "a-16", false)
	key := codebookKey{f.db.space, id}
	deleteKey := func() {
		require.NoError(t, f.db.commitDurably(func(batch kv.Batch) { batch.Delete(key.buildStorageKey()) }))
		f.reopen()
		require.ErrorIs(t, f.store.Backup(t.Context(), io.Discard), ErrCorruption)
	}
	deleteFile := func() {
		require.NoError(t, f.store.Close()) // verifyCodebooks may still be running, and would restore the file
		require.NoError(t, f.options.FS.Remove(f.store.getCodebookPath(key)))
		f.requireProblem(fmt.Sprintf("codebook %x is missing", id))
	}
	for _, deleteCopy := range []func(){deleteKey, deleteFile} {
		deleteCopy()
		f.requireCompressed("a-16", text)
		require.NoError(t, f.db.Compact(t.Context()))
		f.checkInvariants()
	}

	deleteKey()
	deleteFile()
	entry := scanAll(t, f.Handle, "a")[16]
	require.ErrorIs(t, readTransfer(t, f.Handle, TransferRequest{ID: entry.ID, Partition: entry.Partition, Sequence: entry.Sequence}, nil).Err, ErrCorruption)
	require.ErrorIs(t, f.View("a-16", nil), ErrCorruption)
	f.requireRechecks("a-16")
	copyDocument(t, peer.Handle, f.Handle, "a-16", false)
	f.requireText("a-16", text)
	f.requireRechecks()
}

func TestCodebookIsAdoptedOnlyFromTrustedSenderWithSameAudience(t *testing.T) {
	source := newCompressingFixture(t)
	source.putTexts("a", "abcd", testSampleCount+1)
	var incoming Incoming
	require.NoError(t, source.ReadTransfers([]TransferRequest{{ID: "a-16"}}, nil, func(_ int, transfer Transfer) bool {
		incoming = Incoming{ID: "a-16", Transfer: bytes.Clone(transfer.Data), Codebook: transfer.Codebook}
		return true
	}))
	text := generateText("abcd", 16)

	tablet := newFixture(t)
	damaged := incoming
	damaged.Codebook = codebook.Train(nil)
	require.ErrorIs(t, mergeIncoming(t, tablet.Handle, damaged, true).Err, codebook.ErrMalformed)
	require.NoError(t, mergeIncoming(t, tablet.Handle, incoming, true).Err)
	tablet.crash(vfs.CrashCloneCfg{})
	requireEqual(t, "adopted codebook", tablet.requireCompressed("a-16", text).ID(), incoming.Codebook.ID())

	hub := newFixture(t)
	require.NoError(t, mergeIncoming(t, hub.db.WithAccess(Access{Name: "device", WriteAll: true}), incoming, false).Err)
	requireEqual(t, "codebook of an untrusted sender", hub.requireText("a-16", text), nil)

	conflicted := newFixture(t)
	conflicted.put("a-16", text, "b")
	require.NoError(t, mergeIncoming(t, conflicted.Handle, incoming, true).Err)
	requireEqual(t, "codebook of another audience", conflicted.requireText("a-16", text), nil)
}

// The digest covers revision ids, which a client with new_edits=false chooses, but not their channels.
func TestCodebookIsNotAdoptedIfEqualRevisionsDifferInChannels(t *testing.T) {
	source, peer := newCompressingFixture(t), newFixture(t)
	source.putTexts("a", "abcd", testSampleCount+1)
	for channel, f := range map[string]*fixture{"a": source, "b": peer} {
		require.NoError(t, mergeIncoming(t, f.Handle, buildDefectiveTransfer(newPathEdit(t, "a-16", "", 1, 1, channel), nil), true).Err)
	}
	text := generateText("abcd", 16)
	source.requireCompressed("a-16", text)
	require.NoError(t, source.ReadTransfers([]TransferRequest{{ID: "a-16"}}, nil, func(_ int, transfer Transfer) bool {
		require.NoError(t, mergeIncoming(t, peer.Handle, Incoming{ID: "a-16", Transfer: transfer.Data, Codebook: transfer.Codebook}, true).Err)
		return true
	}))
	requireEqual(t, "a codebook was adopted", readTransfer(t, peer.Handle, TransferRequest{ID: "a-16"}, nil).Codebook != nil, false)
	requireEqual(t, "live bodies", peer.listLiveTexts("a-16"), []string{"", "", text})
}
