package main

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

func init() { register(pruneCommand) }

func pruneCommand() *cobra.Command {
	var dir home.Dir
	cmd := &cobra.Command{
		Use:     "prune",
		GroupID: groupRun,
		Short:   "Let a stopped node keep less than it did",
		Long: `A node refuses to start once storage.keep is lowered or storage.archive is off,
because no other node may have what it would delete. Prune confirms the new
setting, and deletes the older blobs for good. It works on a full disk.`,
		Example: "  barge prune --home devnet/f000",
		Args:    cobra.NoArgs,
		RunE: onStoppedNode(&dir, func(cmd *cobra.Command, h *home.Home) error {
			if cmd.Context().Err() != nil {
				return errInterrupted
			}
			if err := store.Shorten(vfs.Default, dir.Store(), h.Genesis, storeOptions(h)); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "The store now keeps what config.toml says. Start the node.")
			return nil
		}),
	}
	addHomeFlag(cmd, &dir)
	return cmd
}
