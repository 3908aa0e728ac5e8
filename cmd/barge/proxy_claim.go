package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/barge-chain/barge/chain"
)

// stopsWithin is how long a proxy that was just killed may take to notice.
const stopsWithin = 2 * time.Second

// claimArchive fails if another proxy with the same checkpoint keeps a namespace in an archive. Each would take the other's writes for damage.
// It waits for one that has been told to stop, which first finishes its requests and its writes.
//
// So a claim has two locks: one until ctx ends, and one until it is released. They lie beside the checkpoint,
// since a bucket has no locks, and one in a folder would keep its disk from being unmounted.
func claimArchive(ctx context.Context, archive string, ns chain.Namespace, checkpoint string) (release func(), _ error) {
	identity := archive
	if folder, err := os.Stat(archive); err == nil { // It has many paths.
		identity = fmt.Sprint(folder.Sys().(*syscall.Stat_t).Dev, folder.Sys().(*syscall.Stat_t).Ino)
	}
	name := fmt.Sprintf("%s.%s.%.8s", checkpoint, ns, chain.Sum([]byte(identity)).String())
	brief, cancel := context.WithTimeout(ctx, stopsWithin)
	defer cancel()
	endServing, err := awaitLock(brief, name+".serving.lock")
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("another proxy keeps %s in this archive: stop that one, or give each its own --archive", ns))
	}
	notice := time.AfterFunc(stopsWithin, func() { slog.Info("waiting for the last proxy of this archive to exit", "namespace", ns) })
	defer notice.Stop()
	endWriting, err := awaitLock(ctx, name+".lock")
	if err != nil {
		endServing()
		return nil, err
	}
	context.AfterFunc(ctx, endServing)
	return func() { endWriting(); endServing() }, nil
}

// awaitLock fails only if ctx ends. Its result may be called twice.
func awaitLock(ctx context.Context, path string) (unlock func(), _ error) {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil { // The disk is full, and the rollup must go on.
		return func() {}, nil
	}
	for errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		select {
		case <-ctx.Done():
			file.Close()
			return nil, ctx.Err()
		case <-time.After(stopsWithin / 40):
		}
	}
	return func() { file.Close() }, nil
}
