package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/sectors"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/text"
)

// HomeDir returns where the backup has the node's settings and genesis.
func (b *Backup) HomeDir() home.Dir { return home.Dir(path.Join(b.Dir, homePart)) }

// Target is the node to restore. Its settings and genesis are its own if it still has them, and else the backup's.
type Target struct {
	Dir     home.Dir
	Config  home.Config
	Genesis *chain.Genesis
	// Tokens names those to bring back. Any other may have been revoked since.
	Tokens []string
	// HasOutlived, if not nil, is [home.Home.HasOutlived] for a home that has survived. No such key comes back.
	HasOutlived func(path string) bool
	// Progress is as in [Options].
	Progress func(bytes int64)
	// HotBytes, if not zero, replaces [usualHotBytes].
	HotBytes int64
}

// usualHotBytes is how much of the newest blobs goes to the fast disk of a node that has cold ones. It is more than a node stages.
const usualHotBytes = 4 << 30

// Outcome says what a restore has done.
type Outcome struct {
	Restored, Stayed int // files of the home
	// Survivor is the store that was there, and has stayed. It is nil if there was none.
	Survivor *store.Holdings
	// Damaged names the files of the store and the attestations that the backup has lost, or that failed their checksums.
	// The node can repair them, so the rest was restored all the same.
	Damaged []string
	// Keyless names the files of keys that have been deleted from the backup, as a retired key should be. Only the charters tell whether the node needs one.
	Keyless []string
	// Unlinked has the targets of the links that are now plain copies, by their paths.
	Unlinked map[string]string
}

// Restore puts back what a stopped node lacks, and replaces nothing. It can be repeated after a failure or a power cut.
// Until it has ended, no node starts on a store that it has begun, or on a home whose settings it has yet to restore.
func Restore(ctx context.Context, fs vfs.FS, from Source, to Target) (Outcome, error) {
	r := &restorer{copier: newCopier(ctx, fs, to.Progress), Target: to, earlier: from.earlier}
	homeFiles, storeFiles, err := r.plan(from)
	if err != nil {
		return r.Outcome, err
	}
	isOurs := false
	if from.Store != nil { // The mark comes first, or a node that starts at boot would make a store of its own.
		if isOurs, err = r.claimStore(); err != nil {
			return r.Outcome, err
		}
	}
	if err := r.leaveNote(cmp.Or(from.Home, from.Store)); err != nil {
		return r.Outcome, err
	}
	if from.Home != nil {
		if err := r.restoreHome(from.Home, homeFiles); err != nil {
			return r.Outcome, err
		}
	}
	if isOurs {
		err = r.restoreStore(from.Store, storeFiles)
	} else if from.Store != nil {
		err = r.keepSurvivor(from, storeFiles)
	}
	if len(r.lost) > 0 {
		err = errors.Join(fmt.Errorf("no backup has a copy of %s that passes its checksum: the rest of the home has been restored", strings.Join(r.lost, ", ")), err)
	}
	return r.Outcome, err
}

type restorer struct {
	copier
	Target
	Outcome
	cold    map[string]string // the paths of the store's files that go to cold disks
	earlier []*Backup         // than the one that the home is from, the oldest first
	lost    []string          // the home's files that could not be restored
}

// plan returns the files to put back, or refuses before anything is written.
func (r *restorer) plan(from Source) (homeFiles, storeFiles []file, err error) {
	if b := cmp.Or(from.Home, from.Store); b.Genesis != r.Genesis.Hash() {
		return nil, nil, fmt.Errorf("%s is a backup of another chain than that of %s", b.Dir, r.Dir)
	}
	if from.Store != nil {
		if storeFiles, err = from.Store.files(r.fs); err != nil {
			return nil, nil, err
		}
		storeFiles = slices.DeleteFunc(storeFiles, func(f file) bool { return !goesWithStore(f.Name) || isEvidence(f.Name) })
	}
	if from.Home == nil {
		return nil, storeFiles, nil
	}
	if homeFiles, err = r.filesOf(from.Home); err != nil {
		return nil, nil, err
	}
	var asked []string
	for _, name := range r.Tokens {
		asked = append(asked, path.Join(tokens, name+".json"))
		if !slices.ContainsFunc(homeFiles, func(f file) bool { return f.Name == asked[len(asked)-1] }) {
			return nil, nil, fmt.Errorf("%s has no token named %q", from.Home.Dir, name)
		}
	}
	places := placesOf(r.fs, r.Dir, r.Config, r.fs.PathDir(from.Home.Dir))
	named, _ := namedFiles(r.Dir, r.Config)
	homeFiles = slices.DeleteFunc(homeFiles, func(f file) bool {
		if slices.Contains(named, strings.TrimPrefix(f.Name, homePart+"/")) {
			return false
		}
		return goesWithStore(f.Name) || isEvidence(f.Name) || isOfOneMoment(f.Name) || isOfOneMachine(f.Name) || places.hasAlias(f.Name, r.place) ||
			isIn(tokens, f.Name) && !slices.Contains(asked, f.Name) ||
			isKey(f.Name) && r.HasOutlived != nil && r.HasOutlived(r.fs.PathJoin(from.Home.Dir, f.Name)) ||
			isVotingKey(f.Name) && r.Config.Signer.Address != "" // The node has had a signer since.
	})
	return homeFiles, storeFiles, r.checkOwner(from.Home)
}

// checkOwner refuses to mix the files of two nodes. Only a rotation gives a node's key file another key, and that leaves a folder of keys.
func (r *restorer) checkOwner(b *Backup) error {
	own, errOwn := durable.ReadFile(r.fs, r.Dir.Path(home.KeyFile))
	theirs, errTheirs := durable.ReadFile(r.fs, b.HomeDir().Path(home.KeyFile))
	_, errKeys := r.fs.Stat(r.Dir.Path(home.KeysFolder))
	hasOtherKey := errOwn == nil && errTheirs == nil && errKeys != nil && !isSameKey(own, theirs)
	if hasOtherKey || r.Config.Name != b.Node || (r.Config.Signer.Listen != "") != b.IsSigner {
		return fmt.Errorf("%s is the home of another node than %s, whose backup this is: choose an empty folder, or take only the blocks with --store-only", r.Dir, b.Node)
	}
	return nil
}

// isSameKey allows for a file that an editor has saved again, as [home.ReadKey] does.
func isSameKey(a, b []byte) bool {
	return strings.EqualFold(text.Tidy(string(a)), text.Tidy(string(b)))
}

// place returns the path at the node of a backup's file.
func (r *restorer) place(name string) string {
	switch part, within, _ := strings.Cut(name, "/"); part {
	case storePart:
		return cmp.Or(r.cold[within], r.fs.PathJoin(r.Dir.Store(), within))
	case statePart:
		return r.fs.PathJoin(r.Dir.Path(r.Config.Storage.StateDir), within)
	default:
		return r.fs.PathJoin(string(r.Dir), within)
	}
}

// restoreHome ends with the settings, without which no node starts.
func (r *restorer) restoreHome(b *Backup, files []file) error {
	folders := []string{r.Dir.Data()}
	if b.HasTokens { // Without that folder, the node could sign anybody's posts.
		folders = append(folders, string(r.Dir.Tokens()))
	}
	for _, folder := range folders {
		if err := durable.MkdirAll(r.fs, folder); err != nil {
			return err
		}
	}
	stepOf := func(f file) int { // What was a link comes after the other files, which it may lead to.
		if f.Name == configFile {
			return 2
		}
		return min(len(b.linkOver(f.Name)), 1)
	}
	for step := range 3 {
		for _, f := range files {
			if stepOf(f) != step {
				continue
			}
			if err := r.addToHome(b, f); err != nil {
				return err
			}
		}
		if err := r.syncFolders(); err != nil {
			return err
		}
	}
	return nil
}

// errDamaged is about a file of the backup.
var errDamaged = errors.New("it is missing from the backup, or fails its checksum")

// add puts a file in place whole, unless one is there.
func (r *restorer) add(b *Backup, f file) (wasThere bool, _ error) {
	to := r.place(f.Name)
	draft := to + ".restoring"
	found, err := exists(r.fs, to)
	if err = cmp.Or(err, r.makeParent(to)); err != nil {
		return found, err
	}
	if !found {
		if err = r.fetch(b, f, draft); err == nil {
			err = r.fs.Rename(draft, to)
		}
	}
	if left, _ := exists(r.fs, draft); left { // It may be a copy of a key.
		if err := r.fs.Remove(draft); err != nil {
			return found, err
		}
	}
	return found, err
}

func (r *restorer) tolerate(f file, err error) error {
	if errors.Is(err, errDamaged) {
		r.Damaged = append(r.Damaged, f.Name)
		return nil
	}
	return err
}

// fetch copies a backup's file to a path, even if it turns out damaged. Bad sectors read as zeros, which fail the checksum.
func (r *restorer) fetch(b *Backup, f file, to string) error {
	name := r.fs.PathJoin(b.Dir, f.Name)
	from, err := sectors.Open(r.fs, name)
	if errors.Is(err, os.ErrNotExist) {
		hasSpare, _ := exists(r.fs, r.fs.PathJoin(b.spare().Dir, manifestFile))
		if _, err := r.fs.Stat(r.fs.PathJoin(b.Dir, manifestFile)); err != nil && !hasSpare { // Its disk has gone, which is no damage.
			return err
		}
		return fmt.Errorf("%s: %w: %w", name, errDamaged, os.ErrNotExist)
	} else if err != nil {
		return err
	}
	defer from.Close()
	info, err := from.Stat()
	if err != nil {
		return err
	}
	copied, err := r.fill(to, &patchy{file: from, size: info.Size()})
	if err == nil && !copied.matches(f) {
		err = errDamaged
	}
	if err != nil {
		return fmt.Errorf("cannot restore %s: %w", name, err)
	}
	return nil
}

func (f file) matches(other file) bool { return f.Size == other.Size && f.Checksum == other.Checksum }

// claimStore marks the store as being restored, and reports false if it has any file that no restore has put there.
func (r *restorer) claimStore() (isOurs bool, _ error) {
	names, err := filetree.List(r.fs, r.Dir.Store(), nil)
	if err != nil || len(names) > 0 && !slices.Contains(names, home.RestoringFile) {
		return false, err
	}
	mark := r.fs.PathJoin(r.Dir.Store(), home.RestoringFile)
	if err := r.makeParent(mark); err != nil {
		return false, err
	}
	if len(names) == 0 {
		if _, err := r.fill(mark, strings.NewReader("")); err != nil {
			return false, err
		}
	}
	return true, r.syncFolders()
}

// restoreStore makes a claimed store the backup's. An earlier try may have been from another.
func (r *restorer) restoreStore(b *Backup, files []file) error {
	sizes := map[string]int64{home.RestoringFile: 0}
	for _, f := range files {
		if name, found := strings.CutPrefix(f.Name, storePart+"/"); found {
			sizes[name] = f.Size
		}
	}
	var err error
	if r.cold, err = store.PrepareCold(r.fs, r.Dir.Store(), store.Spread{Paths: r.Config.Storage.ColdPaths(), Sizes: sizes, HotBytes: cmp.Or(r.HotBytes, usualHotBytes)}); err != nil {
		return err
	}
	strays, err := filetree.List(r.fs, r.Dir.Store(), func(name string, _ bool) bool {
		_, isWanted := sizes[name]
		return isWanted && r.cold[name] == "" || store.IsColdRecord(name)
	})
	if err != nil {
		return err
	}
	for _, name := range strays {
		stray := r.fs.PathJoin(r.Dir.Store(), name)
		if err := errors.Join(r.makeParent(stray), r.fs.Remove(stray)); err != nil {
			return err
		}
	}
	for _, f := range files {
		if !isIn(storePart, f.Name) {
			continue
		} else if err := r.tolerate(f, r.replace(b, f)); err != nil {
			return err
		}
	}
	if err := r.addAttestations(b, files); err != nil {
		return err
	}
	if err := r.syncFolders(); err != nil {
		return err
	}
	if err := attestdir.NewSlots(r.fs, r.Dir.Attestations()).Owe(1); err != nil { // Any block may have been attested since the backup.
		return err
	}
	mark := r.fs.PathJoin(r.Dir.Store(), home.RestoringFile)
	if err := r.fs.Remove(mark); err != nil {
		return err
	}
	return durable.SyncDir(r.fs, r.fs.PathDir(mark))
}

// replace writes a file of a claimed store, unless an earlier try has written all of it.
func (r *restorer) replace(b *Backup, f file) error {
	to := r.place(f.Name)
	if err := r.makeParent(to); err != nil {
		return err
	}
	if info, err := r.fs.Stat(to); err == nil && info.Size() == f.Size && r.confirm(to, f) {
		return nil
	}
	return r.fetch(b, f, to)
}

// confirm reports whether a path durably has a file's contents.
func (r *restorer) confirm(path string, f file) bool {
	there, err := r.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	found, err := r.pour(io.Discard, there)
	return errors.Join(err, there.Sync(), there.Close()) == nil && found.matches(f)
}

// keepSurvivor fails if the store that is there lacks blocks of the backup's. Only the operator can tell whether its disk is merely not mounted.
func (r *restorer) keepSurvivor(from Source, files []file) error {
	const advice = "If its volumes are mounted, move all its files and data/attestations aside, keep them, and repeat. Or start the node, which fetches what its peers still have"
	s, err := store.OpenToRead(r.fs, r.Dir.Store(), r.Genesis, store.Options{})
	var held store.Holdings
	if err == nil {
		if held, _, err = s.Audit(r.ctx, func(string) bool { return true }); err == nil { // It counts as a backup does, and trusts every file.
			held.Kept, err = firstKept(s, r.Config)
		}
		err = errors.Join(err, s.Close())
	}
	if err != nil {
		return fmt.Errorf("a store is there, and stays, but it cannot be read: %w. %s", err, advice)
	}
	b := from.Store
	r.Survivor = &held
	if lacks := from.wishes.lacks(held, *b.Store); lacks > 0 {
		return fmt.Errorf("a store is there, and stays, but it lacks %d blocks that the backup has. %s", lacks, advice)
	}
	if held.Era != b.Store.Era { // The backup's attestations may be of blocks that have been given up.
		return nil
	}
	if err := r.addAttestations(b, files); err != nil {
		return err
	}
	return r.syncFolders()
}
