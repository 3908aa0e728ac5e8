package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

func init() { register(coldCommand) }

func coldCommand() *cobra.Command {
	var dir home.Dir
	cmd := &cobra.Command{
		Use:     "cold",
		GroupID: groupRun,
		Short:   "List a node's cold folders, or declare one lost",
		Long: `Older blobs move to the folders of storage.cold. This lists those that the store
has on record, whether or not the node runs, and whether each can be read.`,
		Example: "  barge cold --home devnet/v000\n  barge cold lost /hdd2 --replaced --home devnet/v000",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return listCold(cmd.OutOrStdout(), dir) },
	}
	addHomeFlag(cmd, &dir)
	cmd.AddCommand(coldLostCommand())
	return cmd
}

func coldFolders(dir home.Dir) ([]store.ColdFolder, error) {
	if _, err := home.Load(dir); err != nil {
		return nil, err
	}
	return store.ColdFolders(vfs.Default, dir.Store())
}

func listCold(out io.Writer, dir home.Dir) error {
	folders, err := coldFolders(dir)
	if err == nil && len(folders) == 0 {
		fmt.Fprintln(out, "This store has no cold folder. The node makes one at each path of storage.cold.")
	}
	for _, f := range folders {
		if f.Vacant {
			fmt.Fprintf(out, "%s has no folder, since that has moved: mount a new disk and run 'barge cold lost --replaced', or remove it from storage.cold\n", f.Path)
			continue
		}
		state := "is declared lost"
		if !f.Lost {
			state = "can be read"
			if err := probeFolder(dir, f); errors.Is(err, fs.ErrNotExist) {
				state = "is not there: mount its disk, or run 'barge cold lost'"
			} else if errors.Is(err, store.ErrColdRefused) {
				state = err.Error()
			} else if err != nil {
				state = "cannot be read: " + err.Error()
			}
		}
		fmt.Fprintf(out, "%s has %d segments, and %s\n", f.Dir, len(f.Files), state)
	}
	return err
}

// probeFolder gives up on a disk that hangs.
func probeFolder(dir home.Dir, f store.ColdFolder) error {
	result := make(chan error, 1)
	go func() { result <- store.ProbeCold(vfs.Default, dir.Store(), f) }()
	select {
	case err := <-result:
		return err
	case <-time.After(10 * time.Second):
		return errors.New("its disk does not answer")
	}
}

func coldLostCommand() *cobra.Command {
	var dir home.Dir
	var replaced bool
	cmd := &cobra.Command{
		Use:   "lost PATH",
		Short: "Give up a cold folder, so that the node fetches its blobs again",
		Long: `A node waits for a cold folder for as long as it takes, and answers 503 for its
blobs. This tells it that the folder is gone for good. It then fetches those
blobs from its peers, and keeps voting. The node may be running.

The blobs go to the other folders. If PATH has a new disk, mount that first and
add --replaced, now or later, and the node uses it too. Nothing is deleted,
and if the folder or a copy of it turns up, the node copies what it lacks from it.`,
		Example: "  barge cold lost /hdd2 --replaced --home devnet/v000",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folders, err := coldFolders(dir)
			if err != nil {
				return err
			}
			path, count := filepath.Clean(args[0]), 0
			folders = slices.DeleteFunc(folders, func(f store.ColdFolder) bool { return f.Path != path && f.Dir != path && f.ID != path })
			if len(folders) == 0 {
				return fmt.Errorf("%s: %w; 'barge cold' lists them", path, store.ErrNoColdFolder)
			}
			for _, f := range folders {
				if !f.Lost && probeFolder(dir, f) == nil {
					return fmt.Errorf("%s can be read, so it is not lost: if its disk is failing, unmount that first", f.Dir)
				}
			}
			for _, f := range folders {
				if err := store.DeclareLost(vfs.Default, dir.Store(), f.ID, replaced); err != nil {
					return err
				}
				count += len(f.Files)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The node fetches the blobs of %d segments again. The line 'repair' of barge status counts the blocks that are left.\n", count)
			return nil
		},
	}
	addHomeFlag(cmd, &dir)
	cmd.Flags().BoolVar(&replaced, "replaced", false, "PATH has a new disk, which is mounted")
	return cmd
}
