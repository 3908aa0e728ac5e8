package backup

import (
	"fmt"
	"iter"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// This file says which of a node's files a backup has, and which of those a restore puts back.
// A file that it does not know is copied and restored, unless that is in a folder of data/.

// The parts of a backup.
const homePart, statePart, storePart = "home", "state", "store"

const (
	dataFolder   = homePart + "/data"
	attestations = dataFolder + "/attestations"
	abandoned    = dataFolder + "/abandoned"
	tokens       = homePart + "/tokens"
	configFile   = homePart + "/" + home.ConfigFile
)

// dataFolders are those in data/ that are a part of the home. Any other may be a store that the operator has moved aside.
var dataFolders = []string{attestations, abandoned, dataFolder + "/" + home.ChartersDir, dataFolder + "/" + home.EndorsementsDir}

// foldersOf yields the parts of a backup but the store, each with its folder at a node.
func foldersOf(dir home.Dir, c home.Config) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		if yield(homePart, string(dir)) && hasStateApart(dir, c) {
			yield(statePart, dir.Path(c.Storage.StateDir))
		}
	}
}

func hasStateApart(dir home.Dir, c home.Config) bool {
	state := dir.Path(c.Storage.StateDir)
	return !isSame(state, string(dir)) && !isSame(state, dir.Data())
}

// isLeftOut reports whether a file or folder of a node, which would have some name in a backup, stays out of it.
func isLeftOut(h *home.Home, file, name string, isFolder bool) bool {
	if isFolder {
		return path.Dir(name) == dataFolder && !slices.Contains(dataFolders, name) ||
			hasStateApart(h.Dir, h.Config) && isSame(file, h.Dir.Path(h.Config.Storage.StateDir)) ||
			slices.ContainsFunc(h.Config.Storage.ColdPaths(), func(disk string) bool { return isSame(file, disk) })
	}
	return isOfOneMoment(name)
}

// isOfOneMoment holds for the files that would do harm at any later time, and for their drafts.
// An old signing record lacks the latest votes, an order to recover is about one stall, and the note of a restore about one restore.
func isOfOneMoment(name string) bool {
	hasStem := func(file string) bool { return strings.HasPrefix(path.Base(name), filepath.Base(file)) }
	return hasStem(home.Dir("").SigningLog()) || hasStem(home.SigningCopyFile) || hasStem(restorenote.Name) || path.Dir(name) == dataFolder && hasStem("recover")
}

func isIn(folder, name string) bool { return name == folder || strings.HasPrefix(name, folder+"/") }

// goesWithStore holds for what is as large as the store, and as public.
func goesWithStore(name string) bool {
	return isIn(storePart, name) || isIn(attestations, name) || isIn(abandoned, name)
}

// isEvidence holds for what is kept for people to read, and stays in the backup. A fork's file would stop the node.
func isEvidence(name string) bool {
	base := path.Base(name)
	return isIn(abandoned, name) || path.Dir(name) == dataFolder && (strings.HasPrefix(base, "fork-") || base == filepath.Base(home.Dir("").Evidence()))
}

func isVotingKey(name string) bool {
	return strings.HasPrefix(name, path.Join(homePart, home.KeysFolder, string(home.Voting)))
}

// checkApart refuses a folder of backups that would become a part of the next one.
func checkApart(h *home.Home, to string) error {
	folders := []string{h.Dir.Data(), h.Dir.Store()}
	for _, folder := range foldersOf(h.Dir, h.Config) {
		folders = append(folders, folder)
	}
	for _, folder := range folders {
		if inside, err := filepath.Rel(resolve(folder), resolve(to)); err == nil && filepath.IsLocal(inside) {
			return fmt.Errorf("%s is inside %s, which is to be copied: choose a folder on another disk", to, folder)
		}
	}
	return nil
}

func isSame(a, b string) bool { return resolve(a) == resolve(b) }

// resolve returns an absolute path, without symbolic links in as much of it as exists.
func resolve(file string) string {
	if whole, err := filepath.Abs(file); err == nil {
		file = whole
	}
	if real, err := filepath.EvalSymlinks(file); err == nil {
		return real
	} else if parent := filepath.Dir(file); parent != file {
		return filepath.Join(resolve(parent), filepath.Base(file))
	}
	return file
}
