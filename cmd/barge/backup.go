package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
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
changed are shared with the backup before, and are checked again in turn. No
earlier backup is changed or removed. If it is cut short, the next one goes on
where it ended.

It exits with 5 if the backup was made, but the node has lost blobs, a key or
another file, which it lacks too.`,
		Example: "  barge backup --home devnet/v000 --to backup-v000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if to == "" {
				return usageErrorf("--to needs a folder")
			}
			to, err := filepath.Abs(to) // The report then shows on which disk it is.
			if err != nil {
				return err
			}
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			errMounts := h.CheckMounts()
			if errMounts != nil && !options.NoStore {
				return fmt.Errorf("no backup was made: %w; or back up only the home with --no-store", errMounts)
			}
			options.Needed, options.IsUnmounted = h.NeededFiles(), errMounts != nil
			var finish func()
			options.Progress, finish = showBytes("copying")
			r, err := backup.Make(cmd.Context(), backup.ForCaller(), h, to, options)
			if finish(); err != nil {
				return fmt.Errorf("no backup was made: %w", explainInterrupt(err))
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s has the home of %s%s.\nIt copied %s, and shares %s with earlier backups.\n", r.Dir, r.Node, andBlocks(r.Backup), megabytes(r.Copied), megabytes(r.Shared))
			warnOfBackup(cmd, r)
			if err := errors.Join(errMounts, lossesOf(r)); err != nil {
				return exitError{exitTryAgain, err}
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

// warnOfBackup says what a backup lacks although the node has not lost it, and what is wrong with earlier ones.
func warnOfBackup(cmd *cobra.Command, r backup.Result) {
	if w := r.Wholeness; !w.IsWhole() && w.Damaged == 0 {
		cmd.PrintErrf("Warning: the node is still filling (%s), so this backup lacks that too. Its keys and settings are good. Repeat once the node is live.\n", w.Reason())
	}
	if w := r.Wholeness; w.Damaged+w.Lost > 0 && r.Store.Damaged == 0 {
		cmd.PrintErrf("Warning: the node lacks the certificates of %d blocks, and so does this backup. It has their blobs.\n", w.Damaged+w.Lost)
	}
	if s := r.Surplus; s.Backup != nil {
		cmd.PrintErrf("Warning: the node lacks %d blocks of %s. Keep that backup.\n", s.Blocks, s.Dir)
	}
	if r.Fuller != nil {
		cmd.PrintErrf("A restore takes the blocks from %s.\n", r.Fuller.Dir)
	}
	if len(r.Rotten) > 0 {
		cmd.PrintErrf("Warning: %d files of earlier backups are damaged, such as %s. This backup has copied them anew. Check that disk.\n", len(r.Rotten), r.Rotten[0])
	}
	for _, path := range r.LeftOut {
		cmd.PrintErrf("Note: %s is not in the backup. If you need it, copy it yourself.\n", path)
	}
}

// lossesOf says what a backup lacks because its node has lost it, or cannot read it.
func lossesOf(r backup.Result) (err error) {
	if len(r.Missing) > 0 {
		err = fmt.Errorf("this backup lacks %s, which the node has lost or cannot read: keep the earlier ones, and repeat once you have mounted or restored that", strings.Join(r.Missing, ", "))
	}
	if r.Store != nil && r.Store.Damaged > 0 {
		err = errors.Join(err, fmt.Errorf("the node has lost the blobs of %d blocks from block %d on, and so has this backup: keep the earlier ones, and repeat once the node has repaired them",
			r.Store.Damaged, r.Store.FirstDamaged))
	}
	return err
}

func andBlocks(b *backup.Backup) string {
	if b.Store == nil || b.Store.Tip == 0 {
		return ", and no blocks"
	}
	if held := b.Store.Held; len(held) == 1 && held[0].Low <= b.Store.Kept && held[0].High == b.Store.Tip {
		return fmt.Sprintf(", and its blocks from %d up to %d", held[0].Low, held[0].High)
	}
	return fmt.Sprintf(", and %d of its blocks up to %d", b.Store.Count(), b.Store.Tip)
}

func megabytes(bytes int64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }

func explainInterrupt(err error) error {
	if errors.Is(err, context.Canceled) {
		return errors.New("interrupted: run the same command again, and it goes on")
	}
	return err
}
