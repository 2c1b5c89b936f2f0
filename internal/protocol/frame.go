package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/portmere/coppice/internal/lzp"
)

// MaxMessageBytes limits Documents and Chunk, both as sent and after decompression.
// MaxControlBytes limits every other message.
const (
	MaxMessageBytes = 128 << 20
	MaxControlBytes = 12 << 20
)

func getSizeLimit(t messageType) int {
	if t == typeDocuments || t == typeChunk {
		return MaxMessageBytes
	}
	return MaxControlBytes
}

// A frame is a header followed by the encoded message:
//
//	0  type, with flagCompressed and flagVerbatim
//	1  payload length          uint32
//	5  decompressed length     uint32
//	9  CRC-32C of the payload  uint32
//	13 CRC-32C of bytes 0-12   uint32
//
// The header has its own checksum, so that a damaged length is refused instead of awaited.
// With flagVerbatim, the payload starts with a length-prefixed verbatim section, which is never compressed.
const (
	headerBytes         = 17
	verbatimPrefixBytes = 4
	flagCompressed      = 0x80
	flagVerbatim        = 0x40
	typeMask            = flagVerbatim - 1

	minCompressedBytes = 512
	maxPooledBytes     = 1 << 20
	compressionWindow  = 512 << 10
)

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

// Framer converts between messages and frames. Every frame is compressed independently, so a
// session holds no compression state. The zero value is ready and safe for concurrent use.
type Framer struct {
	encoders, decoders, buffers sync.Pool
	denseEncoders               weakPool[lzp.Encoder]
	denseDecoders               weakPool[lzp.Decoder]
}

// Buffer is a pooled byte slice.
type Buffer struct {
	Data []byte
}

// GetBuffer returns an empty buffer.
func (f *Framer) GetBuffer() *Buffer {
	if buffer, ok := f.buffers.Get().(*Buffer); ok {
		buffer.Data = buffer.Data[:0]
		return buffer
	}
	return new(Buffer)
}

// PutBuffer recycles a buffer that the caller no longer uses.
func (f *Framer) PutBuffer(buffer *Buffer) {
	if cap(buffer.Data) <= maxPooledBytes {
		f.buffers.Put(buffer)
	}
}

// RecycleChunk reuses the memory of a chunk from ReadMessage, which must not be used afterwards.
// Without it, garbage collection takes a third of the CPU time of an attachment transfer.
func (f *Framer) RecycleChunk(chunk *Chunk) {
	if chunk.buffer != nil {
		f.PutBuffer(chunk.buffer)
		*chunk = Chunk{}
	}
}

// AppendFrame appends the frame of message to dst.
func (f *Framer) AppendFrame(dst []byte, message Message, compress bool) ([]byte, error) {
	minPlainBytes := math.MaxInt
	if compress {
		minPlainBytes = minCompressedBytes
	}
	return f.appendFrame(dst, message.messageType(), message, minPlainBytes, f.compress)
}

// appendFrame uses compress if the message has minPlainBytes outside its verbatim section.
func (f *Framer) appendFrame(dst []byte, t messageType, message Message, minPlainBytes int, compress func(dst, plain []byte) ([]byte, error)) (_ []byte, err error) {
	start := len(dst)
	dst = append(dst, make([]byte, headerBytes)...)
	buffer := f.GetBuffer()
	defer f.PutBuffer(buffer)
	c := codec{data: buffer.Data, verbatim: append(dst, make([]byte, verbatimPrefixBytes)...)}
	message.transcode(&c)
	buffer.Data = c.data
	kind := byte(t)
	if verbatimBytes := len(c.verbatim) - len(dst) - verbatimPrefixBytes; verbatimBytes > 0 {
		binary.LittleEndian.PutUint32(c.verbatim[len(dst):], uint32(verbatimBytes))
		dst, kind = c.verbatim, kind|flagVerbatim
	}
	messageBytes := len(c.data) + len(dst) - start - headerBytes
	if limit := getSizeLimit(t); messageBytes > limit {
		return nil, fmt.Errorf("message of %d bytes exceeds the limit of %d", messageBytes, limit)
	}

	if len(c.data) >= minPlainBytes {
		if dst, err = compress(dst, c.data); err != nil {
			return nil, err
		}
		kind |= flagCompressed
	} else {
		dst = append(dst, c.data...)
	}

	header, payload := dst[start:start+headerBytes], dst[start+headerBytes:]
	header[0] = kind
	binary.LittleEndian.PutUint32(header[1:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(header[5:], uint32(messageBytes))
	binary.LittleEndian.PutUint32(header[9:], computeChecksum(payload))
	binary.LittleEndian.PutUint32(header[13:], computeChecksum(header[:13]))
	return dst, nil
}

func (f *Framer) compress(dst, plain []byte) ([]byte, error) {
	encoder, err := f.getEncoder()
	if err != nil {
		return nil, err
	}
	defer f.encoders.Put(encoder)
	if len(plain) > maxPooledBytes {
		// Growing by appends would touch five times the result's size. Unused capacity is never touched.
		dst = append(make([]byte, 0, len(dst)+encoder.MaxEncodedSize(len(plain))), dst...)
	}
	return encoder.EncodeAll(plain, dst), nil
}

// decompress refuses a result that is much longer than plainLength.
func (f *Framer) decompress(compressed []byte, plainLength int) ([]byte, error) {
	decoder, err := f.getDecoder()
	if err != nil {
		return nil, err
	}
	defer f.decoders.Put(decoder)
	// The capacity bounds the output. The decoder's fast path needs 16 spare bytes.
	plain, err := decoder.DecodeAll(compressed, make([]byte, 0, plainLength+16))
	if err != nil {
		return nil, fmt.Errorf("%w: decompress a frame of %d bytes: %w", ErrMalformed, plainLength, err)
	}
	return plain, nil
}

func (f *Framer) getEncoder() (*zstd.Encoder, error) {
	if encoder, ok := f.encoders.Get().(*zstd.Encoder); ok {
		return encoder, nil
	}
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(compressionWindow), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
}

func (f *Framer) getDecoder() (*zstd.Decoder, error) {
	if decoder, ok := f.decoders.Get().(*zstd.Decoder); ok {
		return decoder, nil
	}
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
		zstd.WithDecoderMaxMemory(MaxMessageBytes))
}

// Header describes a frame whose payload has not been read yet.
type Header struct {
	kind                               byte
	payloadBytes, messageBytes, digest uint32
}

// PayloadBytes is the length of the payload on the wire.
func (h Header) PayloadBytes() int64 { return int64(h.payloadBytes) }

// MemoryBytes is the size of the buffers that ReadMessage allocates for the frame.
func (h Header) MemoryBytes() int64 { return int64(h.payloadBytes) + int64(h.messageBytes) }

// ReadHeader reads and checks the next frame header. It returns io.EOF between frames.
func ReadHeader(r io.Reader) (Header, error) {
	var data [headerBytes]byte
	if _, err := io.ReadFull(r, data[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return Header{}, fmt.Errorf("%w: truncated frame header", ErrMalformed)
	} else if err != nil {
		return Header{}, err
	}
	if actual, expected := computeChecksum(data[:13]), binary.LittleEndian.Uint32(data[13:]); actual != expected {
		return Header{}, fmt.Errorf("%w: frame header checksum %08x, expected %08x", ErrMalformed, actual, expected)
	}
	header := Header{
		kind:         data[0],
		payloadBytes: binary.LittleEndian.Uint32(data[1:]),
		messageBytes: binary.LittleEndian.Uint32(data[5:]),
		digest:       binary.LittleEndian.Uint32(data[9:]),
	}
	limit := getSizeLimit(messageType(header.kind & typeMask))
	if size := max(header.payloadBytes, header.messageBytes); int64(size) > int64(limit) {
		return Header{}, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", ErrMalformed, size, limit)
	}
	return header, nil
}

// ReadMessage reads and decodes the payload that follows header. The message owns its memory.
func (f *Framer) ReadMessage(r io.Reader, header Header) (Message, error) {
	message, err := newMessage(messageType(header.kind & typeMask))
	if err != nil {
		return nil, err
	}
	var data []byte
	if chunk, isChunk := message.(*Chunk); isChunk {
		chunk.buffer = f.GetBuffer()
		chunk.buffer.Data = slices.Grow(chunk.buffer.Data, int(header.payloadBytes))
		data = chunk.buffer.Data[:header.payloadBytes]
	} else {
		data = make([]byte, header.payloadBytes)
	}
	if _, err := io.ReadFull(r, data); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: truncated frame of %d bytes", ErrMalformed, header.payloadBytes)
	} else if err != nil {
		return nil, err
	}
	if actual := computeChecksum(data); actual != header.digest {
		return nil, fmt.Errorf("%w: frame checksum %08x, expected %08x", ErrMalformed, actual, header.digest)
	}
	var verbatim []byte
	if header.kind&flagVerbatim != 0 {
		if len(data) < verbatimPrefixBytes || binary.LittleEndian.Uint32(data) > min(header.payloadBytes-verbatimPrefixBytes, header.messageBytes) {
			return nil, fmt.Errorf("%w: the verbatim section exceeds the frame of %d bytes", ErrMalformed, header.payloadBytes)
		}
		end := verbatimPrefixBytes + binary.LittleEndian.Uint32(data)
		verbatim, data = data[verbatimPrefixBytes:end], data[end:]
	}
	plainLength := max(0, int(header.messageBytes)-int(header.payloadBytes)+len(data))
	if segment, isSegment := message.(*Segment); isSegment {
		segment.verbatim, segment.compressed, segment.plainLength = verbatim, data, plainLength
		return segment, nil
	}
	if header.kind&flagCompressed != 0 {
		if data, err = f.decompress(data, plainLength); err != nil {
			return nil, err
		}
	}
	return message, decode(data, verbatim, message.transcode)
}
