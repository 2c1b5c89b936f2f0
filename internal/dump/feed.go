package dump

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
)

// ReadLatest is Read without the rows of _changes that a later row supersedes. Rows do not tell whether
// one revision descends from another, so storing both would be a false conflict. Consecutive rows are
// spooled in a temporary file, and visited when they end, also at invalid input.
func ReadLatest(input io.Reader, summary *Summary, visit func(Record) error) error {
	var spool feedSpool
	defer spool.close()
	err := Read(input, summary, func(record Record) error {
		if record.IsFeedRow {
			return spool.add(record)
		}
		if err := spool.drain(summary, visit); err != nil {
			return err
		}
		return visit(record)
	})
	return errors.Join(err, spool.drain(summary, visit))
}

// feedSpool holds records in input order, with their texts in file.
type feedSpool struct {
	file        *os.File
	writer      *bufio.Writer
	records     []spooledRecord
	latestIndex map[string]int // by id
}

type spooledRecord struct {
	Record
	textLength int
}

func (s *feedSpool) add(record Record) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "coppice-import-"); err != nil {
			return fmt.Errorf("spool the rows of _changes: %w", err)
		}
		s.writer, s.latestIndex = bufio.NewWriterSize(s.file, maxReadBytes), map[string]int{}
	}
	if _, err := s.writer.Write(record.Text); err != nil {
		return fmt.Errorf("spool the rows of _changes: %w", err)
	}
	textLength := len(record.Text)
	record.Text, s.latestIndex[record.ID] = nil, len(s.records)
	s.records = append(s.records, spooledRecord{record, textLength})
	return nil
}

// drain visits the last record of each id, and empties the spool.
func (s *feedSpool) drain(summary *Summary, visit func(Record) error) error {
	if s.file == nil {
		return nil
	}
	defer s.close()
	if err := s.writer.Flush(); err != nil {
		return fmt.Errorf("spool the rows of _changes: %w", err)
	}
	var offset int64
	for index, record := range s.records {
		offset += int64(record.textLength)
		if s.latestIndex[record.ID] != index {
			summary.SupersededCount++
			continue
		}
		record.Text = make([]byte, record.textLength)
		if _, err := s.file.ReadAt(record.Text, offset-int64(record.textLength)); err != nil {
			return fmt.Errorf("read the spooled rows of _changes: %w", err)
		}
		if err := visit(record.Record); err != nil {
			return err
		}
	}
	return nil
}

func (s *feedSpool) close() {
	if s.file != nil {
		_, _ = s.file.Close(), os.Remove(s.file.Name())
	}
	*s = feedSpool{}
}
