package backup

import (
	"iter"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// This file says which of a node's files a backup has, and which of those a restore puts back.
// A file that it does not know is copied and restored, unless that is in a folder of data/ and no setting names it.

// The parts of a backup.
const homePart, statePart, storePart = "home", "state", "store"

const (
	dataFolder   = homePart + "/data"
	attestations = dataFolder + "/attestations"
	abandoned    = dataFolder + "/abandoned"
	tokens       = homePart + "/tokens"
	keysFolder   = homePart + "/" + home.KeysFolder
	configFile   = homePart + "/" + home.ConfigFile
)

// spareFolder has second copies of the list of files, and of sparedFiles under their own names.
const spareFolder = "spare"

var sparedFiles = []string{configFile, homePart + "/" + home.GenesisFile}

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

// namedFiles returns the files that the settings name: those in the home by their names there, and the paths of the others.
func namedFiles(dir home.Dir, c home.Config) (inside, outside []string) {
	whole, _ := filepath.Abs(string(dir)) // It fails only without a working folder.
	for _, file := range c.NamedFiles() {
		name := filepath.Clean(file)
		for _, folder := range []string{whole, home.Resolve(whole)} {
			if within, err := filepath.Rel(folder, file); err == nil && filepath.IsLocal(within) {
				name = within
			}
		}
		if filepath.IsLocal(name) {
			inside = append(inside, name)
		} else {
			outside = append(outside, dir.Path(file))
		}
	}
	return inside, outside
}

// isOfOneMachine holds for the list of mount points, which the next machine need not have.
func isOfOneMachine(name string) bool { return name == path.Join(homePart, home.MountsFile) }

// isOfOneMoment holds for the files that would do harm at any later time, and for their drafts.
// An old signing record lacks the latest votes, an order to recover is about one stall, and the note of a restore about one restore.
func isOfOneMoment(name string) bool {
	hasStem := func(file string) bool { return strings.HasPrefix(path.Base(name), filepath.Base(file)) }
	return hasStem(home.Dir("").SigningLog()) || hasStem(home.SigningCopyFile) || hasStem(restorenote.Name) || path.Dir(name) == dataFolder && (hasStem("recover") || hasStem(home.SignerLocksFile))
}

func isIn(folder, name string) bool { return name == folder || strings.HasPrefix(name, folder+"/") }

func isInAny(folders []string, name string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return isIn(folder, name) })
}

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
	return strings.HasPrefix(name, path.Join(keysFolder, string(home.Voting)))
}

// isKey holds for the files that may have a key which has since been retired, and which the operator has then deleted from the backups.
func isKey(name string) bool {
	return isIn(keysFolder, name) || name == path.Join(homePart, home.KeyFile)
}
