package codebook

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/workload"
)

func generateWorkOrders(firstIndex, count int) (bodies [][]byte) {
	for index := range count {
		bodies = append(bodies, workload.AppendBody(nil, 1, uint64(firstIndex+index), 1, []string{"crew-0001", "depot-001"}))
	}
	return bodies
}

// requireRoundTrip returns the compressed length of body.
func requireRoundTrip(t *testing.T, encoding, decoding *Codebook, body []byte) int {
	t.Helper()
	compressed, hasPrefix := bytes.CutPrefix(encoding.Compress([]byte("prefix"), body), []byte("prefix"))
	actual, err := decoding.Decompress([]byte("other"), compressed)
	if err != nil || !hasPrefix || string(actual) != "other"+string(body) {
		t.Fatalf("Decompress(Compress(%.80q)) = %.80q, %v", body, actual, err)
	}
	if len(compressed) > len(body)+1 || GetAddedLength(compressed) != max(0, len(body)-len(compressed)) {
		t.Fatalf("%d bytes were compressed to %d, and GetAddedLength() = %d", len(body), len(compressed), GetAddedLength(compressed))
	}
	return len(compressed)
}

func requireParsedCopy(t *testing.T, book *Codebook) *Codebook {
	t.Helper()
	parsed, err := Parse(bytes.Clone(book.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestUnseenWorkOrdersShrink(t *testing.T) {
	book, _ := TrainIfUseful(generateWorkOrders(0, 128))
	parsed := requireParsedCopy(t, book)
	plainBytes, compressedBytes := 0, 0
	for _, body := range generateWorkOrders(1000, 300) {
		plainBytes, compressedBytes = plainBytes+len(body), compressedBytes+requireRoundTrip(t, book, parsed, body)
	}
	if ratio := float64(plainBytes) / float64(compressedBytes); ratio < 4.5 {
		t.Fatalf("compression ratio is %.2f, expected at least 4.5", ratio)
	}
	for _, length := range []int{0, 1, MaxBodyBytes, MaxBodyBytes + 1} {
		requireRoundTrip(t, book, parsed, bytes.Join(generateWorkOrders(0, 20), nil)[:length])
	}
}

// The samples range from none to those that fill every table, over any subset of the bytes.
func TestAnySamplesAndBodiesRoundTrip(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		alphabet := random.Perm(256)[:1<<random.IntN(9)]
		words := make([][]byte, 1<<random.IntN(10))
		for index := range words {
			for range 1 + random.IntN(1<<random.IntN(7)) {
				words[index] = append(words[index], byte(alphabet[random.IntN(len(alphabet))]-alphabet[0]))
			}
		}
		bodies := make([][]byte, 100)
		for index := range bodies {
			for range random.IntN(150) {
				bodies[index] = append(bodies[index], words[random.IntN(1+random.IntN(len(words)))]...)
			}
		}
		book := Train(bodies[:2*seed])
		parsed := requireParsedCopy(t, book)
		for _, body := range slices.Concat(bodies, generateWorkOrders(0, 1)) {
			requireRoundTrip(t, book, parsed, body)
			requireRoundTrip(t, book, parsed, slices.Insert(bytes.Clone(body), len(body)/2, byte(random.Uint32()))[len(body)/3:len(body)*2/3])
		}
	}
}

func TestRareStringsStayOutOfCodebook(t *testing.T) {
	for _, frequency := range []int{MinSampleFrequency - 1, MinSampleFrequency} {
		samples := generateWorkOrders(0, 32)
		for index := range frequency {
			samples[index] = append(samples[index], strings.Repeat("#$", 200)...)
		}
		parsed, err := parseDefinition(Train(samples).Bytes())
		isIncluded := slices.ContainsFunc(parsed.symbols, func(symbol string) bool { return strings.Contains(symbol, "#$") })
		if err != nil || isIncluded != (frequency == MinSampleFrequency) {
			t.Errorf("a string in %d samples: included = %t, error %v", frequency, isIncluded, err)
		}
	}
}

func TestLongRepeatsAreLeftToZstd(t *testing.T) {
	samples := generateWorkOrders(0, 32)
	for index, sample := range samples {
		samples[index] = fmt.Appendf(nil, `{"current":%s,"previous":%s,"original":%s}`, sample, sample, sample)
	}
	for _, samples := range [][][]byte{samples, nil} {
		if book, _ := TrainIfUseful(samples); book != nil {
			t.Errorf("TrainIfUseful() returned a codebook for %d samples, expected nil", len(samples))
		}
	}
}

func TestTruncatedOrExtendedInputIsRefused(t *testing.T) {
	book := Train(generateWorkOrders(0, 10))
	decompress := func(data []byte) (any, error) { return book.Decompress(nil, data) }
	parse := func(data []byte) (any, error) { return Parse(data) }
	for valid, decode := range map[string]func([]byte) (any, error){
		string(book.Bytes()): parse, string(book.Compress(nil, generateWorkOrders(50, 1)[0])): decompress,
	} {
		for length := range len(valid) + 2 {
			if _, err := decode([]byte(valid + "\x00")[:length]); errors.Is(err, ErrMalformed) == (length == len(valid)) {
				t.Fatalf("decoding %d of %d bytes gave the error %v", length, len(valid), err)
			}
		}
	}
}

// FuzzCodebook checks that no input panics, and that any codebook that parses is lossless.
func FuzzCodebook(f *testing.F) {
	body := generateWorkOrders(50, 1)[0]
	for _, book := range []*Codebook{Train(nil), Train(generateWorkOrders(0, 10))} {
		f.Add(book.Bytes(), body)
		f.Add(book.Bytes(), book.Compress(nil, body))
	}
	f.Fuzz(func(t *testing.T, encoding, data []byte) {
		book, err := Parse(encoding)
		if err != nil {
			return
		}
		requireRoundTrip(t, book, book, data)
		if body, err := book.Decompress(nil, data); err == nil && len(body) > len(data)+GetAddedLength(data) {
			t.Fatalf("%d bytes expanded to %d, but GetAddedLength() = %d", len(data), len(body), GetAddedLength(data))
		}
	})
}

func BenchmarkWorkOrder(b *testing.B) {
	samples, bodies := generateWorkOrders(0, 128), generateWorkOrders(1000, 1200)
	book := Train(samples)
	var compressed [][]byte
	for _, body := range bodies {
		compressed = append(compressed, book.Compress(nil, body))
	}
	var buffer []byte
	b.Run("Train", func(b *testing.B) {
		for b.Loop() {
			TrainIfUseful(samples)
		}
		b.ReportMetric(float64(len(book.Bytes())), "B/codebook")
	})
	b.Run("Compress", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			buffer = book.Compress(buffer[:0], bodies[index%len(bodies)])
		}
		b.ReportMetric(float64(len(bytes.Join(compressed, nil)))/float64(len(bodies)), "B/body")
	})
	b.Run("Decompress", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			buffer, _ = book.Decompress(buffer[:0], compressed[index%len(bodies)])
		}
	})
}

// BenchmarkAudiences uses codebooks in turn, as a hub does, and averages out the variance of one training.
func BenchmarkAudiences(b *testing.B) {
	const audienceCount, sampleCount = 32, 128
	samples, bodies := generateWorkOrders(0, audienceCount*sampleCount), generateWorkOrders(10_000, 4096)
	var books [audienceCount]*Codebook
	for index := range books {
		books[index] = Train(samples[index*sampleCount:][:sampleCount])
	}
	var buffer []byte
	compressedBytes := 0
	for index := 0; b.Loop(); index++ {
		buffer = books[index/8%audienceCount].Compress(buffer[:0], bodies[index%len(bodies)])
		compressedBytes += len(buffer)
	}
	b.ReportMetric(float64(compressedBytes)/float64(b.N), "B/body")
}
