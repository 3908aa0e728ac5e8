package main

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/barge-chain/barge/chain"
)

// exitsWithin is how long a proxy that was just killed may take to give its claims up.
const exitsWithin = 2 * time.Second

// claimArchive fails if another proxy with the same checkpoint keeps a namespace in an archive. Each would take the other's writes for damage.
// The lock lies beside the checkpoint, since a bucket has none, and one in a folder would keep its disk from being unmounted.
func claimArchive(archive string, ns chain.Namespace, checkpoint string) (release func(), _ error) {
	identity := archive
	if folder, err := os.Stat(archive); err == nil { // It has many paths.
		identity = fmt.Sprint(folder.Sys().(*syscall.Stat_t).Dev, folder.Sys().(*syscall.Stat_t).Ino)
	}
	file, err := os.OpenFile(fmt.Sprintf("%s.%s.%.8s.lock", checkpoint, ns, chain.Sum([]byte(identity)).String()), os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil { // The disk is full, and the rollup must go on.
		return func() {}, nil
	}
	for began := time.Now(); errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK); time.Sleep(exitsWithin / 20) {
		if time.Since(began) > exitsWithin {
			return nil, errors.Join(fmt.Errorf("another proxy keeps %s in this archive: stop that one, or give each its own --archive", ns), file.Close())
		}
	}
	return func() { file.Close() }, nil
}
