package node

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/store"
)

// tendCold looks after each cold disk by itself, so that one which hangs holds up no other. Nor does it hold up the node's end.
func (n *node) tendCold(ctx context.Context) error {
	context.AfterFunc(ctx, n.store.StopCold)
	disks, ctx := errgroup.WithContext(ctx)
	for _, path := range n.store.ColdPaths() {
		disks.Go(func() error {
			return n.repeat(ctx, "tend the cold folder "+path, func() error {
				for {
					if moved, err := n.store.TendCold(path); errors.Is(err, store.ErrOffline) { // The store logs how the disk is doing.
						return nil
					} else if err != nil || !moved {
						return err
					}
				}
			})
		})
	}
	return disks.Wait()
}

func (n *node) coldFolders() (all []client.ColdFolder) {
	for _, s := range n.store.ColdStatus() {
		all = append(all, client.ColdFolder{Path: s.Path, State: string(s.State), Files: s.Files, FreeBytes: s.Usage.AvailBytes})
	}
	return all
}

// addCold adds series that touch no cold disk. The status tells the disks apart.
func (r registry) addCold(n *node) {
	sum := func(of func(store.ColdStatus) int) func() int {
		return func() (total int) {
			for _, disk := range n.store.ColdStatus() {
				total += of(disk)
			}
			return total
		}
	}
	for _, state := range store.ColdStates {
		r.gauge("cold_folders", "Cold folders in each state.", sum(func(s store.ColdStatus) int { return one(s.State == state) }), "state", string(state))
	}
	r.gauge("cold_segments", "Segments in cold folders.", sum(func(s store.ColdStatus) int { return s.Files }))
	r.gauge("cold_free_bytes", "Room left in those that take segments.", sum(func(s store.ColdStatus) int { return int(s.Usage.AvailBytes) * one(s.State == store.ColdOK) }))
	r.total("cold_moved_bytes_total", "Bytes moved to cold folders.", func() uint64 { return uint64(n.store.ColdMoved()) })
	r.gauge("cold_waiting_segments", "Segments that are due for a cold folder, and still on the fast disk.", func() int {
		waiting, _ := n.store.ColdWaiting() // The chore reports a failure.
		return waiting
	})
}
