package devnet

import (
	"path/filepath"
	"testing"
	"time"
)

func TestASlowDiskHoldsEachFsync(t *testing.T) {
	const delay = 300 * time.Millisecond
	dir := t.TempDir()
	p := &Process{LogPath: filepath.Join(dir, "log"), Command: []string{"sync", dir, dir}, hasSlowDisk: true}
	p.DelaySyncs(delay)
	began := time.Now()
	if err := p.Start(); err != nil {
		t.Skip(err)
	}
	if err := p.Wait(); err != nil || time.Since(began) < 2*delay {
		t.Errorf("two fsyncs took %v: %v", time.Since(began), err)
	}
}
