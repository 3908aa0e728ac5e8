package store

import (
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestACommitDoesNotWaitForTheBytesOfAnArchivesOlderBlocks(t *testing.T) {
	c, writing, release, once := newHistory(1), make(chan struct{}), make(chan struct{}), atomic.Bool{}
	s := c.open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && path.Ext(op.Path) == ".old" && !once.Swap(true) {
			close(writing)
			<-release
		}
		return nil
	})), archive)
	c.commitTo(t, s, 5)
	c.jumpTo(t, s, 300)
	c.grow(301)
	older, next, put, committed := c.span(6, 299), c.span(301, 301), make(chan error, 1), make(chan error, 1)
	go func() { put <- s.Put(older...) }()
	go func() { <-writing; committed <- s.Commit(next...) }()
	select {
	case err := <-committed:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("the commit waits for a shelf")
	}
	close(release)
	ok(t, <-put)
	c.servesBlobs(t, s, 1, 301)
}
