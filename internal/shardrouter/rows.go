package shardrouter

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
)

const (
	// decoderGrowthFactor bounds the buffers of a jsontext.Decoder relative to its longest value.
	decoderGrowthFactor = 5
	// largeRowBytes is the input after which peekRow stops. A request holds only one larger row at a time, whatever the number of shards.
	largeRowBytes = 48 << 10
	// maxReadBytes bounds what the decoder reads past the end of a row.
	maxReadBytes = 64 << 10
)

var errLargeRow = errors.New("the row exceeds largeRowBytes")

// A Response is the successful answer of one replica. A listing is read a row at a time.
type Response struct {
	*http.Response
	// Members holds the members that precede the rows and, once ReadRow has returned nil, those that follow them.
	Members map[string]jsontext.Value

	source      io.Reader
	decoder     *jsontext.Decoder
	reservation Reservation
	// rowBytes counts the input since the last row.
	rowBytes          int64
	isObject, isEnded bool
	// isPeeking is set during peekRow, and hasLargeRow from the end of a large row until releaseRow.
	isPeeking, hasLargeRow bool
}

func newResponse(response *http.Response, reservation Reservation) *Response {
	r := &Response{Response: response, source: response.Body, Members: map[string]jsontext.Value{}, reservation: reservation}
	r.decoder = newDecoder(readerFunc(r.readBody))
	return r
}

func newDecoder(source io.Reader) *jsontext.Decoder {
	return jsontext.NewDecoder(source, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func (r *Response) readBody(buffer []byte) (int, error) {
	if r.isPeeking && r.rowBytes >= largeRowBytes {
		return 0, errLargeRow
	}
	if err := r.reservation.Reserve(decoderGrowthFactor * r.rowBytes); err != nil {
		return 0, err
	}
	length, err := r.source.Read(buffer[:min(len(buffer), maxReadBytes)])
	r.rowBytes += int64(length)
	return length, err
}

// Close ends the request.
func (r *Response) Close() {
	_ = r.Body.Close() // Nothing was written to it.
	r.reservation.Release()
}

// wrapDecodeError keeps a truncated response from being taken for a complete one.
func wrapDecodeError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the response is truncated", ErrShardUnavailable)
	}
	return err
}

// Decode reads the whole response into target.
func (r *Response) Decode(target any) error {
	if err := json.UnmarshalDecode(r.decoder, target); err != nil {
		return wrapDecodeError(err)
	}
	return r.readToEnd()
}

// readToEnd frees the connection for another request.
func (r *Response) readToEnd() error {
	r.isEnded = true
	_, err := io.Copy(io.Discard, r.Body)
	return err
}

// BeginRows reads up to the first element of the member arrayName, or of the response itself if that is empty.
func (r *Response) BeginRows(arrayName string) error {
	_, err := r.decoder.ReadToken()
	if r.isObject = arrayName != ""; err == nil && r.isObject {
		err = r.readMembers(arrayName)
	}
	return wrapDecodeError(err)
}

// readMembers ends after the opening bracket of arrayName, or after the end of the object.
func (r *Response) readMembers(arrayName string) error {
	for {
		token, err := r.decoder.ReadToken()
		if err != nil || token.Kind() == '}' {
			return err
		}
		name := token.String()
		if name == arrayName {
			_, err = r.decoder.ReadToken()
			return err
		}
		value, err := r.decoder.ReadValue()
		if err != nil {
			return err
		}
		r.Members[name] = value.Clone()
	}
}

// ReadRow returns the next row, which is valid until the next call, or nil after the last.
func (r *Response) ReadRow() (row jsontext.Value, err error) {
	if row, err = r.peekRow(); errors.Is(err, errLargeRow) {
		return r.completeRow()
	}
	return row, err
}

// peekRow is ReadRow, but returns errLargeRow for a large row, which completeRow then reads. The decoder resumes after a read error.
func (r *Response) peekRow() (jsontext.Value, error) {
	r.releaseRow()
	r.rowBytes, r.isPeeking = 0, true
	defer func() { r.isPeeking = false }()
	return r.completeRow()
}

// peekFirstMember follows errLargeRow. It returns an object with only the row's first member, or nil if that is large too.
func (r *Response) peekFirstMember() jsontext.Value {
	prefix := bytes.TrimLeft(r.decoder.UnreadBuffer(), ", \r\n")
	decoder := newDecoder(bytes.NewReader(prefix))
	_, err := decoder.ReadToken()
	if cmp.Or(err, decoder.SkipValue(), decoder.SkipValue()) != nil {
		return nil
	}
	return append(bytes.Clone(prefix[:decoder.InputOffset()]), '}')
}

// releaseRow frees the memory of a large row that has been read. A decoder never shrinks its buffer, so a new one takes over after an element of an array.
func (r *Response) releaseRow() {
	if !r.hasLargeRow {
		return
	}
	prefix := "[{}"
	if r.isObject {
		prefix = `{"":[{}`
	}
	r.source = io.MultiReader(bytes.NewReader(append([]byte(prefix), r.decoder.UnreadBuffer()...)), r.source)
	r.decoder, r.rowBytes, r.hasLargeRow = newDecoder(readerFunc(r.readBody)), 0, false
	r.reservation.Release()
	for r.decoder.InputOffset() < int64(len(prefix)) {
		_, _ = r.decoder.ReadToken() // prefix is valid, in memory, and needs no reservation.
	}
}

// completeRow reads the next row from its start, part of which the decoder may hold already.
func (r *Response) completeRow() (row jsontext.Value, err error) {
	if r.isEnded {
		return nil, nil
	}
	if r.decoder.PeekKind() != ']' {
		row, err = r.decoder.ReadValue()
		r.hasLargeRow = !r.isPeeking && err == nil
		return row, wrapDecodeError(err)
	}
	r.isPeeking = false
	if _, err = r.decoder.ReadToken(); err == nil && r.isObject {
		err = r.readMembers("")
	}
	if err != nil {
		return nil, wrapDecodeError(err)
	}
	return nil, r.readToEnd()
}

// BufferRows reads the rest of the body into memory, so that the replica can end the request.
func (r *Response) BufferRows() error {
	rest, err := io.ReadAll(r.Body)
	r.source = bytes.NewReader(rest)
	return err
}

// DecodeMember decodes one of Members. An absent one leaves target unchanged.
func (r *Response) DecodeMember(name string, target any) error {
	if r.Members[name] == nil {
		return nil
	}
	return json.Unmarshal(r.Members[name], target)
}

// SkipRows reads the remaining rows, and so completes Members.
func (r *Response) SkipRows() error {
	for {
		if row, err := r.ReadRow(); row == nil {
			return err
		}
	}
}

// FindMember returns the member name of row, or nil.
func FindMember(row jsontext.Value, name string) jsontext.Value {
	for memberName, value := range document.IterateMembers(row) {
		if string(memberName) == name {
			return value
		}
	}
	return nil
}

// ParseRowID returns the member id of row, by which most listings are sorted.
func ParseRowID(row jsontext.Value) ([]byte, error) {
	return jsontext.AppendUnquote(nil, FindMember(row, "id"))
}

// BeginRows is Response.BeginRows for each response.
func (responses Responses) BeginRows(arrayName string) (err error) {
	for _, response := range responses {
		if response != nil {
			err = cmp.Or(err, response.BeginRows(arrayName))
		}
	}
	return err
}

// A Window selects rows of a merged listing. Each shard must supply its first Skip+Limit.
type Window struct {
	Skip, Limit  int
	IsDescending bool
}

// MergeRows visits the rows in window of responses that are each sorted by the result of parseKey, which needs only a row's first member.
// hasMore tells that a response has a further row. Neither row nor key outlives visit.
func (responses Responses) MergeRows(window Window, parseKey func(jsontext.Value) ([]byte, error), visit func(row jsontext.Value, key []byte) error) (hasMore bool, err error) {
	rows, keys := make([]jsontext.Value, len(responses)), make([][]byte, len(responses))
	isPartial := make([]bool, len(responses))
	advance := func(index int) (err error) {
		if rows[index], err = responses[index].peekRow(); errors.Is(err, errLargeRow) {
			rows[index], err = responses[index].peekFirstMember(), nil
			if isPartial[index] = rows[index] != nil; !isPartial[index] {
				rows[index], err = responses[index].completeRow()
			}
		}
		if rows[index] != nil {
			keys[index], err = parseKey(rows[index])
		}
		return err
	}
	for index := range responses {
		if err := advance(index); err != nil {
			return false, err
		}
	}
	for count := 0; ; count++ {
		first := -1
		for index, row := range rows {
			if row != nil && (first < 0 || bytes.Compare(keys[index], keys[first]) < 0 != window.IsDescending) {
				first = index
			}
		}
		if first < 0 || count-window.Skip >= window.Limit {
			return first >= 0, nil
		}
		if isPartial[first] {
			isPartial[first] = false
			rows[first], err = responses[first].completeRow()
		}
		if err == nil && count >= window.Skip {
			err = visit(rows[first], keys[first])
		}
		if err == nil {
			err = advance(first)
		}
		if err != nil {
			return false, err
		}
	}
}

// InterleaveRows restores the order of a request that was split: it visits the next row of each of shardIndexes.
func (responses Responses) InterleaveRows(shardIndexes []int, visit func(row jsontext.Value) error) error {
	for _, index := range shardIndexes {
		row, err := responses[index].ReadRow()
		if err == nil && row == nil {
			err = fmt.Errorf("%w: shard %d has answered fewer rows than were requested", ErrShardUnavailable, index)
		}
		if err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
		responses[index].releaseRow()
	}
	for _, response := range responses {
		if response != nil {
			_ = response.SkipRows() // This only frees the connection.
		}
	}
	return nil
}
