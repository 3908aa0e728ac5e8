package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/backup"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/durable"
)

func init() { register(restoreCommand) }

type restoreFlags struct {
	from               string
	target             backup.Target
	storeOnly, noStore bool
}

func restoreCommand() *cobra.Command {
	var f restoreFlags
	cmd := &cobra.Command{
		Use:     "restore",
		GroupID: groupRun,
		Short:   "Put a backup into a stopped node's home, and verify it",
		Long: `Restore puts back what the home lacks, and then checks it as 'barge verify' does.
It replaces nothing: a store, key or signing record that has survived is newer,
and stays. It brings back no signing record, and only the tokens that you name.
If it is cut short, repeat it. Make sure that the node's old machine stays off.

Of several backups it takes the newest home, and the newest store unless that
lacks an earlier one's blocks. To choose, name the folder of one backup.`,
		Example: "  barge restore --from backup-v000 --home devnet/v000\n  barge restore --from backup-v000 --home devnet/f000 --store-only",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.restore(cmd) },
	}
	addHomeFlag(cmd, &f.target.Dir)
	cmd.Flags().StringVar(&f.from, "from", "", "the `folder` that 'barge backup' wrote to, or one backup in it")
	cmd.Flags().BoolVar(&f.storeOnly, "store-only", false, "restore only the blocks, which may be any node's")
	cmd.Flags().BoolVar(&f.noStore, "no-store", false, "restore only the home")
	cmd.Flags().StringSliceVar(&f.target.Tokens, "token", nil, "the `name` of a token to bring back, which you know was neither revoked nor replaced")
	requireFlags(cmd, "from")
	cmd.MarkFlagsMutuallyExclusive("store-only", "no-store")
	cmd.MarkFlagsMutuallyExclusive("store-only", "token")
	return cmd
}

func (f *restoreFlags) restore(cmd *cobra.Command) error {
	dir, out := f.target.Dir, cmd.OutOrStdout()
	if f.from == "" || dir == "" {
		return usageErrorf("--from and --home each need a folder")
	} else if isInside(f.from, string(dir)) {
		return usageErrorf("%s is inside the backups, which a node would spoil: choose another --home", dir)
	}
	source, err := f.choose()
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(vfs.Default, string(dir)); err != nil {
		return err
	}
	unlock, err := dir.LockToRestore()
	if err != nil {
		return err
	}
	defer unlock()
	disk, err := backup.ForOwnerOf(string(dir))
	if err != nil {
		return err
	}
	var finish func()
	f.target.Progress, finish = showBytes("restoring")
	done, err := backup.Restore(cmd.Context(), disk, source, f.target)
	if finish(); done.Restored+done.Stayed > 0 {
		fmt.Fprintf(out, "%d files of the home are from %s, and %d were there and stay.\n", done.Restored, source.Home.Dir, done.Stayed)
	}
	switch {
	case err != nil:
		return explainInterrupt(err)
	case done.Survivor != nil:
		fmt.Fprintf(out, "A store is there with the blocks up to %d, and stays.\n", done.Survivor.Tip)
	case source.Store != nil:
		fmt.Fprintf(out, "The blocks up to %d are from %s.\n", source.Store.Store.Tip, source.Store.Dir)
	}
	if source.Home != nil && source.Home.HasTokens && len(f.target.Tokens) == 0 {
		fmt.Fprintln(out, "No token was restored. Add new ones, or repeat with --token NAME.")
	}
	if err = verifyRestored(cmd, dir); len(done.Damaged) > 0 {
		return errors.Join(fmt.Errorf("%d files of the backup are missing or damaged, such as %s: the rest has been restored", len(done.Damaged), done.Damaged[0]), err)
	}
	return err
}

// choose finds the backups, and the settings and the genesis that the node will have.
func (f *restoreFlags) choose() (backup.Source, error) {
	source, err := backup.Find(vfs.Default, f.from)
	switch {
	case err != nil:
		return source, err
	case f.storeOnly && source.Store == nil:
		return source, fmt.Errorf("%s has no blocks, since it was made with --no-store", f.from)
	case f.storeOnly:
		source.Home = nil
	case f.noStore:
		source.Store = nil
	}
	holderOf := func(file string) home.Dir {
		if _, err := os.Stat(f.target.Dir.Path(file)); errors.Is(err, fs.ErrNotExist) && source.Home != nil {
			return source.Home.HomeDir()
		}
		return f.target.Dir
	}
	if f.target.Config, err = home.ReadConfig(holderOf(home.ConfigFile)); errors.Is(err, fs.ErrNotExist) && f.storeOnly {
		return source, fmt.Errorf("%s is not a node's home yet: run 'barge join' first, or leave out --store-only", f.target.Dir)
	} else if err != nil {
		return source, err
	}
	f.target.Genesis, err = home.ReadGenesis(holderOf(home.GenesisFile).Path(home.GenesisFile))
	return source, err
}

// verifyRestored lets the home lack what its node fetches at its start, as a backup of a running node often does.
func verifyRestored(cmd *cobra.Command, dir home.Dir) error {
	h, err := home.Load(dir)
	if err == nil {
		err = verifyUntilInterrupted(cmd, h, false)
	}
	if exit, ok := errors.AsType[exitError](err); ok && exit.code == exitTryAgain {
		cmd.PrintErrln("Note:", err)
		return nil
	}
	return err
}
