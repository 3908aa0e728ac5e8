package backup

import (
	"maps"
	"os"
	"path"
	"slices"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/filetree"
)

// homeCopy copies all parts of a backup but the store, and notes what it could not copy, or has left out.
type homeCopy struct {
	*draft
	home    *home.Home
	places  places
	options Options
	last    *Backup // nil for the first

	links   map[string]string // as in a [manifest]
	leftOut []string          // as in a [Result]
}

func (c *homeCopy) copyAll() error {
	named, outside := namedFiles(c.home.Dir, c.home.Config)
	c.links, c.leftOut = map[string]string{}, outside
	for name, dir := range foldersOf(c.home.Dir, c.home.Config) {
		files, err := filetree.List(c.fs, dir, func(file string, isFolder bool) bool {
			return c.skips(path.Join(name, file), c.fs.PathJoin(dir, file), isFolder)
		})
		if err != nil {
			return err
		}
		if name == statePart && c.hasLostState(dir) {
			c.missing[statePart] = true
		}
		if name == homePart { // Those may lie in a folder that is left out.
			files = slices.Compact(slices.Sorted(slices.Values(append(files, named...))))
		}
		if err := (part{c.draft, name}).mirror(dir, files); err != nil {
			return err
		}
	}
	needed := map[string]bool{}
	for _, file := range named {
		needed[file] = true
		for ; file != "."; file = path.Dir(file) {
			c.noteLink(path.Join(homePart, file), c.home.Dir.Path(file))
		}
	}
	maps.Copy(needed, c.options.Needed)
	for file, isUsable := range needed {
		name := path.Join(homePart, file)
		if _, isCopied := c.files[name]; !isCopied || !isUsable {
			c.missing[name] = true
		}
	}
	if c.options.IsUnmounted {
		c.missing[dataFolder], c.missing[statePart] = true, true
	}
	return nil
}

// skips reports whether a file or folder of the node, which would have some name in a backup, stays out of it.
func (c *homeCopy) skips(name, at string, isFolder bool) bool {
	switch {
	case name == dataFolder+"/store", c.options.NoStore && goesWithStore(name), !isFolder && isOfOneMachine(name), c.places.isAlias(name, at, isFolder):
		return true
	case isFolder && path.Dir(name) == dataFolder && !slices.Contains(dataFolders, name):
		c.leftOut = append(c.leftOut, at)
		return true
	case !isFolder && isOfOneMoment(name):
		return true
	}
	if c.noteLink(name, at) && leadsNowhere(c.fs, at) { // Its volume may be away.
		c.missing[name] = true
		return true
	}
	return false
}

// hasLostState tells a state folder that has gone from one that the node has yet to make.
func (c *homeCopy) hasLostState(dir string) bool {
	if found, _ := exists(c.fs, dir); found {
		return false
	}
	hadFiles := slices.ContainsFunc(slices.Collect(maps.Keys(c.earlier)), func(name string) bool { return isIn(statePart, name) })
	return hadFiles || leadsNowhere(c.fs, dir) || c.last != nil && slices.Contains(c.last.Missing, statePart)
}

func (c *homeCopy) noteLink(name, at string) (isLink bool) {
	target, err := os.Readlink(at)
	if err == nil {
		c.links[name] = target
	}
	return err == nil
}
