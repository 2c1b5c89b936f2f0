package codebook

import (
	"bytes"

	"github.com/klauspost/compress/zstd"
)

// maxTrainingBytes bounds the time of TrainIfUseful.
const maxTrainingBytes = 320 << 10

// TrainIfUseful returns a codebook for samples, and the size to which it compresses 1,000 bytes of
// them. It returns nil if zstd does clearly better on the samples together, as it does when they
// have long repeats: zstd cannot find those once the bodies are compressed.
func TrainIfUseful(samples [][]byte) (book *Codebook, perMille int) {
	plainBytes := 0
	for index, sample := range samples {
		if plainBytes += len(sample); plainBytes >= maxTrainingBytes {
			samples = samples[:index+1]
			break
		}
	}
	book = Train(samples)
	var compressed []byte
	measuredBytes := 0
	for index := 0; index < len(samples); index += 1 + len(samples)/32 {
		compressed, measuredBytes = book.Compress(compressed, samples[index]), measuredBytes+len(samples[index])
	}
	if len(compressed) >= measuredBytes {
		return nil, 0
	}
	// NewWriter fails only for an invalid option.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10))
	zstdBytes := len(encoder.EncodeAll(bytes.Join(samples, nil), nil))
	if perMille = 1000 * len(compressed) / measuredBytes; perMille > 1100*zstdBytes/plainBytes {
		return nil, 0
	}
	return book, perMille
}
