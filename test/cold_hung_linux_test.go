//go:build long

package test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// mountHungDisk mounts a file system that takes a request and never answers, so that even a killed caller waits in the kernel.
// It reports when it has taken one. The result's function ends every wait, as the end of this process would.
func mountHungDisk(t *testing.T, path string) (taken <-chan struct{}, end func()) {
	fd, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0)
	if err != nil {
		t.Skip("it needs FUSE: ", err)
	}
	if err := syscall.Mount("hung", path, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40700,user_id=0,group_id=0", fd)); err != nil {
		t.Skip("it needs the right to mount: ", errors.Join(err, syscall.Close(fd)))
	}
	device, requests := os.NewFile(uintptr(fd), "fuse"), make(chan struct{})
	go func() {
		request := make([]byte, 1<<20)
		if _, err := device.Read(request); err != nil {
			return
		}
		// The answer to the first, FUSE_INIT: its length, no error, the request's number, and protocol 7.22 with no features.
		answer, _ := binary.Append(nil, binary.NativeEndian, [10]uint32{0: 40, 4: 7, 5: 22, 9: 4096})
		copy(answer[8:16], request[8:16])
		if _, err := device.Write(answer); err != nil {
			return
		} else if _, err := device.Read(request); err == nil {
			close(requests)
		}
	}()
	return requests, func() {
		if err := errors.Join(device.Close(), syscall.Unmount(path, syscall.MNT_DETACH)); err != nil {
			t.Error(err)
		}
	}
}

func TestAKilledNodeFreesItsHomeWhileItsColdDiskHangs(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 0), quickly)
	p, hdd := n.Validators[0], filepath.Join(t.TempDir(), "hdd")
	n.Must(os.Mkdir(hdd, 0o700))
	taken, end := mountHungDisk(t, hdd)
	defer n.Kill(p) // It is gone only once the wait has ended, and the network would take that for a failed stop.
	defer end()
	n.Configure(p, func(c *home.Config) { c.Storage.Cold = []string{hdd} })
	n.Start(p)
	select {
	case <-taken:
	case <-time.After(time.Minute):
		t.Fatal("the node has not touched its cold disk")
	}
	n.Must(syscall.Kill(p.PID(), syscall.SIGKILL))
	unlock, err := p.Dir.Lock()
	for deadline := time.Now().Add(3 * time.Second); err != nil && time.Now().Before(deadline); unlock, err = p.Dir.Lock() {
		time.Sleep(50 * time.Millisecond)
	}
	n.Must(err)
	unlock()
}
