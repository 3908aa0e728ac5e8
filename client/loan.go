package client

import (
	"errors"
	"io"
	"sync"
)

// loan is a caller's bytes as the body of a request. A transport may read a body after the
// answer has come, and a copy of each payload that is then refused unread would be made in vain.
type loan struct {
	mu   sync.Mutex
	data []byte // nil once the caller has it back
	size int
}

// open returns a reader from the start.
func (l *loan) open() (io.ReadCloser, error) {
	return io.NopCloser(io.NewSectionReader(l, 0, int64(l.size))), nil
}

// ReadAt is called only within the size.
func (l *loan) ReadAt(p []byte, offset int64) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.data == nil {
		return 0, errors.New("the request has been answered")
	}
	return copy(p, l.data[offset:]), nil
}

func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.data = nil
}
