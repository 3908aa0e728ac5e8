//go:build unix

package client

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// Opening a named pipe waits for its other end, as opening a file does on a disk that hangs.
func TestADiskThatHangsHoldsUpNoCallForLong(t *testing.T) {
	t.Parallel()
	n, path := chaintest.New(4), filepath.Join(t.TempDir(), "checkpoint")
	var c checkpoint
	if err := c.open([]string{path}, n.Genesis, 0); err != nil {
		t.Fatal(err)
	} else if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	kept := make(chan struct{})
	go func() {
		defer close(kept)
		for era := range chain.Era(100) {
			n.Genesis.Obey(n.SignOrder(n.OperatorKey, chain.Order{Era: era + 1, Hash: n.Genesis.Hash()}))
			c.keep()
		}
	}()
	select {
	case <-kept:
	case <-time.After(time.Minute):
		t.Fatal("the calls wait for the disk")
	}

	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			next := chaintest.New(4).Genesis
			if err := new(checkpoint).open([]string{path}, next, 0); err != nil {
				t.Fatal(err)
			} else if order, _ := next.Obeyed(); order.Era != 100 {
				t.Fatalf("once the disk is back, the file has era %d", order.Era)
			}
			return
		} else if pipe, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			pipe.Close()
		}
	}
	t.Fatal("the file is not written once the disk is back")
}
