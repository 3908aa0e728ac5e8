package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/storage/store"
)

// What a disk must still have room for when the chain stops taking posts.
const (
	// spareFullBlocks covers those that are under way until every validator has heard, and the index's compactions.
	spareFullBlocks = 64
	// spareTime of empty blocks lets the chain go on while operators add room.
	spareTime = 48 * time.Hour
	// An empty block takes a certificate, and about so much for its header in the index and the catalog.
	emptyBlockBytes = 4 << 10
)

// diskReserve returns the free room below which a disk of some size is nearly full. A small disk reserves a tenth of itself.
func diskReserve(g *chain.Genesis, total uint64) uint64 {
	emptyBlock := uint64(emptyBlockBytes + len(g.NewestCharter().Validators)*len(chain.Signature{}))
	return min(total/10, spareFullBlocks*uint64(g.NewestCharter().MaxBlockBytes())+uint64(spareTime/max(time.Second, g.BlockInterval.Duration))*emptyBlock)
}

// isLow reports whether a disk is nearly full. One that was must gain an eighth more, so that posts do not start and stop with each block.
// On a small disk that is less than a failed round gives back, so there it is two blocks, or the reserve again.
func isLow(g *chain.Genesis, disk vfs.DiskUsage, wasLow bool) bool {
	reserve := diskReserve(g, disk.TotalBytes)
	if wasLow {
		reserve += max(reserve/8, min(reserve, 2*uint64(g.NewestCharter().MaxBlockBytes())))
	}
	return disk.AvailBytes < reserve
}

// watchDisk notes when the disk becomes nearly full, or has room again.
func (n *node) watchDisk(ctx context.Context) error {
	return n.repeat(ctx, "measure the free room on the disk", func() error {
		disk, err := n.fullestDisk()
		low := n.lowDisk.Load()
		if err != nil || isLow(n.home.Genesis, disk, low) == low {
			return err
		}
		if n.lowDisk.Store(!low); !low {
			n.log.Warn("this node's disk is nearly full, and the node stops once it is: add room", "free_bytes", disk.AvailBytes)
		} else {
			n.log.Info("this node's disk has room again", "free_bytes", disk.AvailBytes)
		}
		return nil
	})
}

// watchFolders ends a node whose files are no longer where their paths lead, also while it has nothing to write.
func (n *node) watchFolders(ctx context.Context) error {
	for sleep(ctx, monotonic.UntilBeat(choreInterval)) {
		if err := n.folders.Replaced(); err != nil {
			return err
		}
	}
	return nil
}

// fullestDisk measures the file systems that grow with the chain, each of which may be a volume of its own, and returns the one that is nearest to its reserve.
func (n *node) fullestDisk() (fullest vfs.DiskUsage, err error) {
	spare := func(d vfs.DiskUsage) int64 {
		return int64(d.AvailBytes) - int64(diskReserve(n.home.Genesis, d.TotalBytes))
	}
	if fullest, err = vfs.Default.GetDiskUsage(n.home.Dir.Data()); err != nil {
		return fullest, err
	}
	for _, folder := range store.Folders(vfs.Default, n.home.Dir.Store()) {
		switch disk, err := vfs.Default.GetDiskUsage(folder); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return vfs.DiskUsage{}, err
		case spare(disk) < spare(fullest):
			fullest = disk
		}
	}
	return fullest, nil
}
