package revtree

import (
	"slices"
	"testing"
)

// buildSeedStates returns related states: empty, one leaf, a conflict with attachments, and two wide ones.
func buildSeedStates(t testing.TB) []*State {
	f := newFleet(t, 1, selectSmallRevsLimit)
	r := f.replicas[0]
	states := []*State{new(State)}
	f.editRandomLeaf(r)
	states = append(states, r.state.Clone())
	leaf := newTestLeaf(newTestID(1, "attachments"), false, "a", "b")
	leaf.Attachments = []Attachment{{Name: "a.jpg", ContentType: "image/jpeg", Length: 3, RevisionPosition: 1}, {Name: "b"}}
	if _, err := r.state.AddPath(leaf, []RevisionID{leaf.ID}, r.options); err != nil {
		t.Fatal(err)
	}
	states = append(states, r.state.Clone())
	for range maxNarrowLeaves {
		f.addBranch(r)
	}
	states = append(states, r.state.Clone())
	f.editRandomLeaf(r)
	return append(states, r.state)
}

func FuzzParseRevisionID(f *testing.F) {
	for _, text := range []string{"1-a", "900-abcdef0123456789abcdef0123456789", "2-é-\"", "0-", "1-"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, rest, err := DecodeRevisionID([]byte(text)); err == nil && !id.IsZero() {
			if parsed, err := ParseRevisionID(id.String()); err != nil || parsed != id || len(rest) >= len(text) {
				t.Fatalf("decoded id %q parses as %q, %v", id, parsed, err)
			}
		}
		id, err := ParseRevisionID(text)
		if err != nil {
			return
		}
		if decoded, rest, err := DecodeRevisionID(AppendRevisionID(nil, id)); err != nil || decoded != id || len(rest) > 0 {
			t.Fatalf("DecodeRevisionID = %q, %x, %v; expected %q", decoded, rest, err, id)
		}
		if parsed, err := ParseRevisionID(id.String()); err != nil || parsed != id {
			t.Fatalf("ParseRevisionID(%q) = %q, %v", id, parsed, err)
		}
	})
}

func FuzzDecodeState(f *testing.F) {
	for _, s := range buildSeedStates(f) {
		f.Add(AppendState(nil, s))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encodedHaveSet, haveSetErr := AppendEncodedHaveSet(nil, data)
		_, _ = AppendEncodedTransfer(nil, data, encodedHaveSet, TransferOptions{})
		s, err := DecodeState(data)
		if err != nil {
			return
		}
		encoded := AppendState(nil, s)
		if encodedHaveSet, _ = AppendEncodedHaveSet(nil, encoded); haveSetErr != nil || !slices.Equal(encodedHaveSet, AppendHaveSet(nil, s)) {
			t.Fatalf("AppendEncodedHaveSet = %x, %v; expected %x", encodedHaveSet, haveSetErr, AppendHaveSet(nil, s))
		}
		if decoded := reloadState(t, s); decoded.Digest() != s.Digest() || !slices.Equal(AppendState(nil, decoded), encoded) {
			t.Fatal("the state changed in an encoding round trip")
		}
	})
}

func FuzzHaveSet(f *testing.F) {
	states := buildSeedStates(f)
	for _, s := range states {
		f.Add(AppendHaveSet(nil, s))
		f.Add(AppendStagedHaveSet(nil, AppendHaveSet(nil, s), states[2].VersionVector()))
	}
	f.Fuzz(func(t *testing.T, encodedHaveSet []byte) {
		if _, err := DecodeHaveSetVersionVector(encodedHaveSet); err != nil {
			return
		}
		for _, s := range states {
			transfer, err := DecodeTransfer(encodeTransfer(t, s, encodedHaveSet))
			if err != nil || transfer.kind != transferRefused && transfer.Digest() != s.Digest() {
				t.Fatalf("DecodeTransfer = %+v, %v; expected digest %x", transfer, err, s.Digest())
			}
		}
	})
}

// Whatever a peer sends, the receiver is left unchanged, or valid with no lower maximum generation.
func FuzzMergeTransfer(f *testing.F) {
	states := buildSeedStates(f)
	for _, source := range states {
		for _, target := range states {
			f.Add(encodeTransfer(f, source, AppendHaveSet(nil, target)))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		transfer, err := DecodeTransfer(data)
		if err != nil {
			return
		}
		for _, original := range states {
			s := original.Clone()
			options := Options{Writer: states[1].versionVector[0].Writer, RevsLimit: 4, ReplaceWriter: func() WriterID { return 0x5eed_0f_fe_57 }}
			if _, err := s.MergeTransfer(transfer, options); err != nil && !slices.Equal(AppendState(nil, s), AppendState(nil, original)) {
				t.Fatalf("a merge that failed with %v changed the state", err)
			}
			if err := s.Validate(); err != nil || !s.VersionVector().Dominates(original.VersionVector()) || s.MaxGeneration() < original.MaxGeneration() {
				t.Fatalf("after the merge: %v, leaves %v, originally %v", err, listLeafIDs(s), listLeafIDs(original))
			}
		}
	})
}
