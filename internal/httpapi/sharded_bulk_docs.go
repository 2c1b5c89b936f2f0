package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/shardrouter"
)

// maxSpoolMemoryBytes is the size past which a spool moves to a file.
const maxSpoolMemoryBytes = 4 << 20

// A spool retains a request body, which with its inline attachments may exceed the memory.
type spool struct {
	directory string
	memory    []byte
	file      *os.File
}

func (s *spool) Write(data []byte) (_ int, err error) {
	if s.file == nil && len(s.memory)+len(data) <= maxSpoolMemoryBytes {
		s.memory = append(s.memory, data...)
		return len(data), nil
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.directory, "request-"); err == nil {
			_ = os.Remove(s.file.Name()) // Where an open file cannot be removed, close does it.
			_, err = s.file.Write(s.memory)
		}
		s.memory = nil
	}
	if err == nil {
		_, err = s.file.Write(data)
	}
	if err != nil {
		return 0, newError(http.StatusInsufficientStorage, "insufficient_storage", "The request body cannot be stored: %v", errors.Unwrap(err))
	}
	return len(data), nil
}

func (s *spool) openSection(section byteRange) io.Reader {
	if s.file == nil {
		return bytes.NewReader(s.memory[section.start:section.end])
	}
	return io.NewSectionReader(s.file, section.start, section.end-section.start)
}

func (s *spool) close() {
	if s.file != nil {
		_, _ = s.file.Close(), os.Remove(s.file.Name())
	}
}

// postBulkDocuments validates the whole request first, so that an invalid one writes nothing. Each shard then gets the text of its documents.
func (h *shardedHandler) postBulkDocuments() error {
	body := &spool{directory: h.server.options.SpoolDirectory}
	h.cleanups = append(h.cleanups, body.close)
	request, err := (&documentWriter{h.handler}).readBulkRequest(body)
	if err != nil {
		return err
	}
	// The requests for the shards are followed by one for the local documents: a checkpoint must not be stored before its data.
	localIndex, newEdits := h.router.Map.Count, request.newEdits
	groups, groupIndexes := make([][]byteRange, localIndex+1), make([]int, len(request.entries))
	for index, entry := range request.entries {
		if groupIndexes[index] = h.router.Map.FindShard(entry.edit.ID).Index; entry.local != nil {
			groupIndexes[index] = localIndex
		}
		groups[groupIndexes[index]] = append(groups[groupIndexes[index]], entry.text)
	}
	h.releaseMemory()
	buildRequest := func(index int) *shardrouter.Request { return h.buildBulkRequest(body, groups[index], newEdits) }
	responses, err := h.scatterWrites(buildRequest, body.file != nil)
	if err != nil {
		return err
	}
	if groups[localIndex] != nil {
		if err := h.loadIncarnationID(); err != nil {
			return err
		}
		local, err := h.scatterRows("", selectShard(0, buildRequest(localIndex)))
		if err != nil {
			return err
		}
		responses = append(responses, local[0])
	}
	status := http.StatusCreated
	if slices.ContainsFunc(responses, func(r *shardrouter.Response) bool { return r != nil && r.StatusCode == http.StatusAccepted }) {
		status = http.StatusAccepted // A shard has not confirmed the copies that `w` asks for.
	}
	h.status = status // A long response begins before its last row.
	h.appendText("[")
	appendRow := h.newRowAppender("")
	if err := responses.InterleaveRows(groupIndexes, func(row jsontext.Value) error {
		if row.Kind() == 'n' {
			return nil
		}
		return appendRow(row)
	}); err != nil {
		return err
	}
	return h.sendText(status, "]\n")
}

func selectShard(selectedIndex int, request *shardrouter.Request) func(int) *shardrouter.Request {
	return func(shardIndex int) *shardrouter.Request {
		if shardIndex != selectedIndex {
			return nil
		}
		return request
	}
}

// scatterWrites is scatterRows for _bulk_docs. The parts of a large request are sent in turn, since together they could exhaust a hub's memory.
func (h *shardedHandler) scatterWrites(buildRequest func(int) *shardrouter.Request, isLarge bool) (responses shardrouter.Responses, _ error) {
	if !isLarge {
		return h.scatterRows("", buildRequest)
	}
	for index := range h.router.Map.Count {
		single, err := h.scatterRows("", selectShard(index, buildRequest(index)))
		if err == nil && single[index] != nil {
			err = single[index].BufferRows()
		}
		if err != nil {
			return nil, err
		}
		responses = append(responses, single[index])
	}
	return responses, nil
}

// buildBulkRequest returns nil if documents is empty.
func (h *shardedHandler) buildBulkRequest(body *spool, documents []byteRange, newEdits bool) *shardrouter.Request {
	if len(documents) == 0 {
		return nil
	}
	var sections []io.Reader
	separator := fmt.Sprintf(`{"new_edits":%t,"w":%d,"docs":[`, newEdits, h.getIntegerParameter("w", 1))
	for _, section := range documents {
		sections, separator = append(sections, strings.NewReader(separator), body.openSection(section)), ","
	}
	request := h.buildRequest(http.MethodPost, "", nil)
	request.Source = fullReader{io.MultiReader(append(sections, strings.NewReader("]}"))...)}
	return request
}

// A fullReader fills each buffer, because net/http sends every read as a chunk of its own.
type fullReader struct{ io.Reader }

func (r fullReader) Read(buffer []byte) (int, error) {
	length, err := io.ReadFull(r.Reader, buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	return length, err
}
