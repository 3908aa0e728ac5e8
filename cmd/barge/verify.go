package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/home"
	"github.com/barge-chain/barge/internal/store"
	"github.com/barge-chain/barge/internal/wal"
)

func init() { register(verifyCommand) }

func verifyCommand() *cobra.Command {
	var dir home.Dir
	cmd := &cobra.Command{
		Use:     "verify",
		GroupID: groupRun,
		Short:   "Check a stopped node's whole disk",
		Long: `Verify checks every header against its parent, every certificate against the
genesis, every blob against its commitment, and the signing log against its
checksums. It changes nothing, and exits with 1 if it finds damage.`,
		Example: "  barge verify --home devnet/v000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			unlock, err := dir.Lock()
			if err != nil {
				return err
			}
			defer unlock()
			// Verifying only reads, so an interrupt need not wait for it.
			verdict := make(chan error, 1)
			go func() { verdict <- errors.Join(verifyStore(cmd.OutOrStdout(), h), verifyLog(cmd.OutOrStdout(), h)) }()
			select {
			case err := <-verdict:
				return err
			case <-cmd.Context().Done():
				return errors.New("interrupted before the whole disk was checked")
			}
		},
	}
	addHomeFlag(cmd, &dir)
	return cmd
}

func verifyStore(out io.Writer, h *home.Home) error {
	const listed = 20
	if _, err := os.Stat(h.Dir.Store()); errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintln(out, "There are no blocks: the disk is empty.")
		return nil
	}
	held := store.Bounds{Kept: 1}
	var damaged int
	remedy := "start the node, and it fetches them again from its peers"
	bar := newProgressBar("blocks", 1)
	err := store.Verify(vfs.Default, h.Dir.Store(), h.Genesis, func(height uint64, bounds store.Bounds, damage error) {
		if held = bounds; height == 1 {
			bar.ChangeMax64(int64(bounds.Tip.Height))
		}
		_ = bar.Add(1)
		if damage == nil {
			return
		}
		if damaged++; damaged <= listed {
			_ = bar.Clear()
			fmt.Fprintf(out, "block %d: %v\n", height, damage)
		}
		if !errors.Is(damage, store.ErrDamaged) {
			remedy = fmt.Sprintf("remove %s, and the node fetches the chain again from its peers", h.Dir.Store())
		}
	})
	switch {
	case err != nil:
		return err
	case damaged > 0:
		return fmt.Errorf("%d of %d blocks are damaged: %s", damaged, held.Tip.Height, remedy)
	}
	fmt.Fprintf(out, "All %d headers are sound, and so are the certificates and blobs of the last %d.\n", held.Tip.Height, held.Tip.Height+1-held.Kept)
	return nil
}

func verifyLog(out io.Writer, h *home.Home) error {
	switch err := wal.Verify(vfs.Default, h.Dir.SigningLog()); {
	case errors.Is(err, fs.ErrNotExist):
		fmt.Fprintln(out, "There is no signing log.")
	case errors.Is(err, wal.ErrDamaged):
		return errors.New("the signing log is damaged: leave it in place and start the node, which then sits out the heights that it may have signed")
	case err != nil:
		return err
	default:
		fmt.Fprintln(out, "The signing log is sound.")
	}
	return nil
}
