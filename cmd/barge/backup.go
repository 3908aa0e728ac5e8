package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/backup"
	"github.com/barge-chain/barge/internal/node/home"
)

func init() { register(backupCommand) }

func backupCommand() *cobra.Command {
	var dir home.Dir
	var to string
	options := backup.Options{Now: time.Now}
	cmd := &cobra.Command{
		Use:     "backup",
		GroupID: groupRun,
		Short:   "Copy a running or stopped node's home and store",
		Long: `Backup adds a numbered folder to --to, which only you can read. It has the node's
keys, settings and blocks, and never its signing record. Files that have not
changed are shared with the backup before. No earlier backup is changed or
removed. If it is cut short, the next one goes on where it ended.

It exits with 5 if the backup was made, but the node has lost blobs, which it lacks too.`,
		Example: "  barge backup --home devnet/v000 --to backup-v000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if to == "" {
				return usageErrorf("--to needs a folder")
			}
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			var finish func()
			options.Progress, finish = showBytes("copying")
			r, err := backup.Make(cmd.Context(), backup.ForCaller(), h, to, options)
			if finish(); err != nil {
				return fmt.Errorf("no backup was made: %w", explainInterrupt(err))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has the home of %s%s.\nIt copied %s, and shares %s with earlier backups.\n", r.Dir, r.Node, andBlocks(r.Backup), megabytes(r.Copied), megabytes(r.Shared))
			if r.Fuller != nil {
				cmd.PrintErrf("Warning: the node lacks %d blocks of %s. Keep that backup, which a restore takes the blocks from.\n", r.Store.Lacks(*r.Fuller.Store), r.Fuller.Dir)
			}
			if r.Store != nil && r.Store.Damaged > 0 {
				return exitError{exitTryAgain, fmt.Errorf("the node has lost the blobs of %d blocks from block %d on, and so has this backup: keep the earlier ones, and repeat once the node has repaired them",
					r.Store.Damaged, r.Store.FirstDamaged)}
			}
			return nil
		},
	}
	addHomeFlag(cmd, &dir)
	cmd.Flags().StringVar(&to, "to", "", "the `folder` of this node's backups")
	cmd.Flags().BoolVar(&options.NoStore, "no-store", false, "copy only the home, and no blocks")
	requireFlags(cmd, "to")
	return cmd
}

func andBlocks(b *backup.Backup) string {
	if b.Store == nil || b.Store.Tip == 0 {
		return ", and no blocks"
	}
	return fmt.Sprint(", and its blocks up to ", b.Store.Tip)
}

func megabytes(bytes int64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }

func explainInterrupt(err error) error {
	if errors.Is(err, context.Canceled) {
		return errors.New("interrupted: run the same command again, and it goes on")
	}
	return err
}
