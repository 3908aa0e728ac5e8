package recorder

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/audit"
)

const flushInterval = time.Second

// File is a record being written, as gzipped JSON lines. It is safe for concurrent use.
type File struct {
	mu      sync.Mutex
	file    *os.File
	zip     *gzip.Writer
	flushed time.Time
	err     error // the first
}

// Create starts a record. It never replaces one.
func Create(path string) (*File, error) {
	if !strings.HasSuffix(path, ".gz") {
		return nil, fmt.Errorf("a record is compressed, so name it %s.gz", path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	return &File{file: file, zip: gzip.NewWriter(file)}, nil
}

// Observe adds a line. Close reports whether any could not be written.
func (f *File) Observe(o audit.Observation) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err == nil {
		f.err = json.NewEncoder(f.zip).Encode(audit.Line{Observation: o})
	}
	if f.err == nil && time.Since(f.flushed) > flushInterval {
		f.flushed, f.err = time.Now(), f.zip.Flush()
	}
}

// Close completes the record.
func (f *File) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return errors.Join(f.err, f.zip.Close(), f.file.Close())
}

// Replay passes on each observation of a record, gzipped if its name ends in
// .gz. A record whose writer was killed is read as far as it goes, and is not whole.
func Replay(path string, observe func(audit.Observation)) (whole bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	var text io.Reader = bufio.NewReader(file)
	if strings.HasSuffix(path, ".gz") {
		if text, err = gzip.NewReader(text); err != nil {
			return false, fmt.Errorf("%s: %w", path, err)
		}
	}
	lines := json.NewDecoder(text)
	for number := 1; ; number++ {
		var line audit.Line
		switch err := lines.Decode(&line); {
		case err == nil:
			observe(line.Observation)
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return errors.Is(err, io.EOF), nil
		default:
			return false, fmt.Errorf("%s, line %d: %w", path, number, err)
		}
	}
}
