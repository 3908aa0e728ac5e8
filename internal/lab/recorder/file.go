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

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
)

const flushInterval = time.Second

// File is a record being written, as JSON lines. It is safe for concurrent use.
type File struct {
	mu      sync.Mutex
	file    *os.File
	zip     *gzip.Writer // nil if the record is plain
	flushed time.Time
	err     error // the first
}

// Create starts a record, gzipped if its name ends in .gz. A killed writer loses the
// last second of that kind, and no whole line of a plain one. It never replaces a record.
func Create(path string) (*File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	if !strings.HasSuffix(path, ".gz") {
		return &File{file: file}, nil
	}
	return &File{file: file, zip: gzip.NewWriter(file)}, nil
}

// Observe adds a line. Close reports whether any could not be written.
func (f *File) Observe(o audit.Observation) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err != nil {
		return
	}
	if f.zip == nil {
		f.err = json.NewEncoder(f.file).Encode(audit.Line{Observation: o})
		return
	}
	f.err = json.NewEncoder(f.zip).Encode(audit.Line{Observation: o})
	if f.err == nil && time.Since(f.flushed) > flushInterval {
		f.flushed, f.err = time.Now(), f.zip.Flush()
	}
}

// Close completes the record.
func (f *File) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.zip != nil {
		f.err = errors.Join(f.err, f.zip.Close())
	}
	return errors.Join(f.err, f.file.Close())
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

// ReplayBlocks passes on the header and certificate of each block that
// 'barge watch --json' printed, as far as the file goes.
func ReplayBlocks(g *chain.Genesis, path string, observe func(audit.Observation)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); ; {
		var block client.Block
		var certified chain.Certified
		err := lines.Decode(&block)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err == nil {
			certified, err = block.Verify(g)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		observe(audit.Block{Proof: certified.Proof()})
	}
}
