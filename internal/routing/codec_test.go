package routing

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// formatState does not distinguish nil from an empty slice.
func formatState(s State) string { return fmt.Sprintf("%+v", s) }

func checkRoundTrip(t *testing.T, s State, dictionary []string) State {
	t.Helper()
	decoded, rest, err := DecodeState(append(AppendState(nil, s, dictionary), "rest"...), dictionary)
	if err != nil || string(rest) != "rest" || formatState(decoded) != formatState(s) {
		t.Fatalf("DecodeState() = %+v, %q, %v, expected %+v", decoded, rest, err, s)
	}
	return decoded
}

func TestCreationOnHubEncodesInTenBytes(t *testing.T) {
	channels := []string{"crew-17", "depot-3"}
	written, err := ApplyWrite(State{}, Write{Revision: Revision{1, 1 << 63}, Channels: channels})
	if err != nil {
		t.Fatal(err)
	}
	admission := Admit(Server{IsHub: true, Time: 1_800_000_000_000}, Access{Name: "admin", ReadAll: true, WriteAll: true}, State{}, Push{Kind: KindWrite, State: written})
	if length := len(AppendState(nil, admission.State, channels)); length != 10 {
		t.Errorf("the encoding of %+v has %d bytes, expected 10", admission, length)
	}
}

func TestDecodeStateRejectsBrokenInvariants(t *testing.T) {
	a := []string{"a"}
	creation, move := Assignment{Channels: a}, Assignment{Number: 1, Channels: a}
	var longHistory []string
	for index := range MaxHistory {
		longHistory = append(longHistory, fmt.Sprintf("%05d", index))
	}
	for name, s := range map[string]State{
		"unsorted history":            {History: []string{"b", "a"}},
		"channel outside the history": {Assignments: []Assignment{creation}},
		"move without a creation":     {History: a, Assignments: []Assignment{move}},
		"duplicate creation":          {History: a, Assignments: []Assignment{creation, creation}},
		"move below a final one":      {History: a, Assignments: []Assignment{creation, move, {Number: 2, IsFinal: true}}},
		"number above the limit":      {History: a, Assignments: []Assignment{creation, {Number: MaxNumber + 1}}},
		"request with an author":      {Requests: []Assignment{{Author: "other"}}},
		"final request":               {Requests: []Assignment{{IsFinal: true}}},
		"duplicate deletion":          {Deletions: []Deletion{{Revision: Revision{1, 1}}, {Revision: Revision{1, 1}}}},
		"too many requests":           {Requests: make([]Assignment, DecodeLimitFactor*MaxAssignments+1)},
		"too many channel references": {History: longHistory, Requests: slices.Repeat([]Assignment{{Channels: longHistory}}, MaxAssignments)},
	} {
		if _, _, err := DecodeState(AppendState(nil, s, nil), nil); !errors.Is(err, ErrInvalidEncoding) {
			t.Errorf("%s: DecodeState() = %v, expected ErrInvalidEncoding", name, err)
		}
	}
}

// FuzzDecodedState requires that whatever decodes also round-trips, and that as a push it gives a sender outside
// the current channels no read access.
func FuzzDecodedState(f *testing.F) {
	dictionary, random := splitChannels("abx"), rand.New(rand.NewPCG(1, 1))
	for range 50 {
		f.Add(AppendState(nil, generateState(random), dictionary))
	}
	stored := Normalize(State{Assignments: []Assignment{
		{Channels: []string{"a"}, IsReadByAuthor: true, IsFinal: true, Time: 2},
		{Number: 1, Source: []string{"a"}, Channels: []string{"b"}, IsFinal: true, Time: 2},
	}})
	f.Fuzz(func(t *testing.T, data []byte) {
		pushed, _, err := DecodeState(data, dictionary)
		if err != nil {
			return
		}
		checkRoundTrip(t, pushed, nil)
		formerCrew := Access{Name: "former", Read: splitChannels("ax"), WriteAll: true}
		for _, server := range []Server{{IsHub: true}, {Access: Access{Read: dictionary, Write: dictionary}}} {
			if admission := Admit(server, formerCrew, stored, Push{State: pushed, HasEveryEdit: true}); admission.Reason == ReasonNone {
				if current := checkRoundTrip(t, admission.State, dictionary).Current(); compareRanks(current, stored.Current()) != 0 {
					t.Fatalf("the push %+v has changed the current assignment to %+v", pushed, current)
				}
			}
		}
	})
}
