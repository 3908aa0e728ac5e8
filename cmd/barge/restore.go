package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/backup"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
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
		Long: `Restore puts back what the home lacks, and then checks it for damage, as 'barge verify' does.
It replaces nothing: a store, key or signing record that has survived is newer,
and stays. It brings back no signing record, and only the tokens that you name.
If it is cut short, repeat it. Make sure that the node's old machine stays off.

Of several backups it takes the newest home, and the newest store unless that
lacks more of an earlier one's blocks than it adds. To choose, name one backup's folder.
A damaged file costs only that file: it restores the rest, and exits with 1.
It exits with 5 if an order gives up some of the blocks that it has restored.`,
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
	} else if isInside(home.Resolve(f.from), home.Resolve(string(dir))) {
		return usageErrorf("%s is inside the backups, which a node would spoil: choose another --home", dir)
	}
	source, err := f.choose()
	if err != nil {
		return err
	}
	if err := (&home.Home{Dir: dir, Config: f.target.Config}).CheckMounts(); err != nil {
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
	f.target.HasOutlived = outlivedBy(dir)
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
	warnOfRestore(cmd, source, done)
	if source.Home != nil && source.Home.HasTokens && len(f.target.Tokens) == 0 {
		fmt.Fprintln(out, "No token was restored. Add new ones, or repeat with --token NAME.")
	} else if source.Home != nil && !source.Home.HasTokens && f.target.Config.API.OpenPosts {
		fmt.Fprintln(out, "The backup has api.open_posts and no token. If the node has had one since, add it before the start, or it signs anybody's posts.")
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
	var damage error // of the last file. It explains a failure, and does not stop a restore that can use the file.
	holderOf := func(file string) (holder home.Dir) {
		holder, damage = f.target.Dir, nil
		if _, err := os.Stat(f.target.Dir.Path(file)); errors.Is(err, fs.ErrNotExist) && source.Home != nil {
			holder, damage = source.HolderOf(vfs.Default, file)
		}
		return holder
	}
	if f.target.Config, err = home.ReadConfig(holderOf(home.ConfigFile)); errors.Is(err, fs.ErrNotExist) && f.storeOnly {
		return source, fmt.Errorf("%s is not a node's home yet: run 'barge join' first, or leave out --store-only", f.target.Dir)
	} else if err != nil {
		return source, errors.Join(damage, err)
	}
	f.target.Genesis, err = home.ReadGenesis(holderOf(home.GenesisFile).Path(home.GenesisFile))
	if damage != nil && (err != nil || f.target.Genesis.Hash() != source.Home.Genesis) {
		return source, errors.Join(damage, err)
	}
	var order chain.Order
	if h, err := home.Load(f.target.Dir); err == nil { // Otherwise the check after the restore finds what its order gives up.
		order, _ = h.Genesis.Obeyed()
	}
	return source.For(f.target.Config, order), err
}

// outlivedBy returns nil unless the home has a store that shows how far it has come.
func outlivedBy(dir home.Dir) func(path string) bool {
	h, err := home.Load(dir)
	if err != nil {
		return nil
	}
	var outlived func(path string) bool
	_ = withTip(h, func(_ *store.Store, last *chain.Proof) { // The restore itself says if the store cannot be read.
		if order, _ := h.Genesis.Obeyed(); last.Certificate.Era >= order.Era { // Otherwise that block may be given up.
			outlived = func(path string) bool { return h.HasOutlived(path, last.Header.Brief()) }
		}
	})
	return outlived
}

// warnOfRestore says how the home differs from what the backups have, and from what the node had.
func warnOfRestore(cmd *cobra.Command, source backup.Source, done backup.Outcome) {
	if source.Store != nil {
		if s := source.SurplusOver(*cmp.Or(done.Survivor, source.Store.Store)); s.Backup != nil {
			cmd.PrintErrf("Warning: the store lacks %d blocks of %s. Keep that backup.\n", s.Blocks, s.Dir)
		}
	}
	if b := source.Home; b != nil && len(b.Missing) > 0 {
		cmd.PrintErrf("Warning: %s was made without %s. Earlier backups have stood in for those of the home, as far as they could.\n", b.Dir, strings.Join(b.Missing, ", "))
	}
	for _, name := range done.Keyless {
		cmd.PrintErrf("Note: %s has been deleted from the backup, as a retired key should be.\n", name)
	}
	for _, path := range slices.Sorted(maps.Keys(done.Unlinked)) {
		cmd.PrintErrf("Note: %s was a link to %s, and is now a copy.\n", path, done.Unlinked[path])
	}
}

// verifyRestored lets the home lack what its node fetches at its start, as a backup of a running node often does.
func verifyRestored(cmd *cobra.Command, dir home.Dir) error {
	h, err := home.Load(dir)
	if err == nil {
		err = verifyUntilInterrupted(cmd, h, false)
	}
	if exit, ok := errors.AsType[exitError](err); ok && exit.code == exitTryAgain {
		cmd.PrintErrln("Note:", err)
		err = nil
	}
	if r := new(diskReport); err == nil && r.checkTip(h) == nil && r.GivenUp {
		return exitError{exitTryAgain, errors.New("all is restored, but the node cannot start on blocks that its order gives up: rewind it, or move its store away and keep that")}
	}
	return err
}
