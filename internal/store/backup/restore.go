package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Destination receives the contents of a backup.
type Destination interface {
	SetKey(key, value []byte) error
	OpenBlobs(space layout.Keyspace) (*blob.Store, error)
	// HasBucket reports whether the results of OpenBlobs accept references to objects.
	HasBucket() bool
}

// An Origin describes the store from which a backup was taken.
type Origin struct {
	// Time is zero for disk formats 1 to 3.
	Time   time.Time
	Format int
	// Loss is that of Options.
	Loss string
}

// A Reader is a backup whose header is valid.
type Reader struct {
	input *failureRecorder
	items *zstd.Decoder
}

// NewReader reads the header of the backup in source. The caller closes the result.
func NewReader(source io.Reader) (*Reader, error) {
	input := &failureRecorder{Reader: source}
	items, err := openItems(input)
	if errors.Is(err, kv.ErrUnsupportedFormat) {
		return nil, fmt.Errorf("%w: %w", kv.ErrCorruption, err)
	} else if err != nil {
		return nil, err
	}
	return &Reader{input, items}, nil
}

// Close releases the decompressor. It does not close the source.
func (r *Reader) Close() { r.items.Close() }

// Restore passes every item to destination, which must be discarded after an error.
func (r *Reader) Restore(destination Destination) (Origin, error) {
	run := restorer{destination: destination}
	err := run.restoreItems(bufio.NewReader(r.items))
	if err != nil && r.input.err != nil {
		err = fmt.Errorf("read the backup: %w", r.input.err) // That is no damage.
	}
	return run.origin, err
}

type restorer struct {
	destination Destination
	origin      Origin
}

// A failureRecorder remembers an error of Reader other than its end.
type failureRecorder struct {
	io.Reader
	err error
}

func (r *failureRecorder) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		r.err = err
	}
	return count, err
}

func (r *restorer) restoreItems(source *bufio.Reader) error {
	var key, value bytes.Buffer
	for {
		itemType, err := source.ReadByte()
		switch {
		case err != nil:
		case itemType == itemKey:
			if err = errors.Join(readField(source, &key), readField(source, &value)); err == nil {
				err = r.restoreKey(key.Bytes(), value.Bytes())
			}
		case itemType == itemBlob:
			err = r.restoreBlob(source)
		case itemType == itemReference:
			err = r.restoreReference(source)
		case itemType == itemEnd:
			// Only reading to the end verifies the stream's checksum.
			if _, err = source.ReadByte(); errors.Is(err, io.EOF) {
				return nil
			}
			err = errors.Join(errors.New("data follows the last item"), err)
		default:
			err = fmt.Errorf("unknown item type %#x", itemType)
		}
		if errors.Is(err, kv.ErrDiskFull) || errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrNoObjectStorage) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: the backup is truncated or damaged: %w", kv.ErrCorruption, err)
		}
	}
}

func (r *restorer) restoreKey(key, value []byte) error {
	if len(key) < layout.KeyPrefixLength {
		return fmt.Errorf("key of %d bytes", len(key))
	}
	if bytes.Equal(key, buildTimeKey()) {
		seconds, _ := binary.Varint(value)
		r.origin.Time = time.Unix(seconds, 0)
		return nil
	}
	if bytes.Equal(key, buildLossKey()) {
		r.origin.Loss = string(value)
		return nil
	}
	if bytes.Equal(key, layout.Catalog.AppendPrefix(nil, layout.KindVersion)) {
		r.origin.Format, _ = strconv.Atoi(string(value)) // Opening the directory refuses a malformed value.
	}
	return r.destination.SetKey(key, value)
}

func (r *restorer) restoreBlob(source *bufio.Reader) error {
	var sha [32]byte
	space, spaceError := binary.ReadUvarint(source)
	_, shaError := io.ReadFull(source, sha[:])
	length, lengthError := binary.ReadUvarint(source)
	if err := errors.Join(spaceError, shaError, lengthError); err != nil {
		return err
	}
	blobs, err := r.destination.OpenBlobs(layout.Keyspace(space))
	if err != nil {
		return err
	}
	info, release, err := blobs.Put(io.LimitReader(source, int64(min(length, blob.MaxLength))))
	if errors.Is(err, kv.ErrSystemDiskFull) || errors.Is(err, blob.ErrUnavailable) {
		return kv.ClassifyError(err)
	} else if err != nil {
		return err
	}
	release()
	if info.SHA256 != sha {
		return fmt.Errorf("attachment has SHA-256 %x, expected %x", info.SHA256, sha)
	}
	return nil
}

func (r *restorer) restoreReference(source *bufio.Reader) error {
	encoded := make([]byte, blob.ReferenceBytes)
	space, spaceError := binary.ReadUvarint(source)
	_, readError := io.ReadFull(source, encoded)
	reference := blob.DecodeReference(encoded)
	if reference == nil {
		return errors.Join(errors.New("invalid object reference"), spaceError, readError)
	}
	if !r.destination.HasBucket() {
		return fmt.Errorf("the backup refers to attachments in a bucket: %w", kv.ErrNoObjectStorage)
	}
	blobs, err := r.destination.OpenBlobs(layout.Keyspace(space))
	if err != nil {
		return err
	}
	return kv.ClassifyError(blobs.PutReference(reference))
}
