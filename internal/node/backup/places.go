package backup

import (
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

// places knows a node's folders by what they resolve to. A link gives a folder a second name, and
// under that the store, the tokens or the backups themselves would pass for plain files of the home.
type places struct {
	names   map[string]string // the one name that a backup has for a path, or none
	store   []string          // the folders of the store, on all its disks
	parts   []string          // the home, data/ and the state folder
	backups string
}

func placesOf(fs vfs.FS, dir home.Dir, c home.Config, backups string) places {
	p := places{names: map[string]string{}, backups: home.Resolve(backups), parts: []string{home.Resolve(dir.Data())}}
	logs := (&home.Home{Dir: dir, Config: c}).SigningLogs()
	for _, path := range slices.Concat(c.Storage.ColdPaths(), logs[:], []string{backups}) {
		p.names[home.Resolve(path)] = ""
	}
	for _, name := range slices.Concat([]string{dataFolder, tokens, keysFolder}, dataFolders) {
		p.names[home.Resolve(dir.Path(strings.TrimPrefix(name, homePart+"/")))] = name
	}
	for name, folder := range foldersOf(dir, c) {
		p.names[home.Resolve(folder)], p.parts = name, append(p.parts, home.Resolve(folder))
	}
	entries, _ := fs.List(dir.Store()) // Whoever reads the store meets these errors too.
	cold, _ := store.ColdFolders(fs, dir.Store())
	for _, entry := range append(entries, ".") {
		p.store = append(p.store, home.Resolve(fs.PathJoin(dir.Store(), entry)))
	}
	for _, f := range cold {
		if f.Dir != "" {
			p.store = append(p.store, home.Resolve(f.Dir))
		}
	}
	return p
}

// isAlias reports whether a name of a backup is a second one for the path that it has at the node, or for a part of the store.
func (p places) isAlias(name, path string, isFolder bool) bool {
	path = home.Resolve(path)
	if own, isKnown := p.names[path]; isKnown {
		return own != name
	}
	return isFolder && (p.isInStore(path) || p.isInBackup(path))
}

// isInStore is false for the files of a home or a state folder that lies in a folder of the store.
func (p places) isInStore(path string) bool {
	return slices.ContainsFunc(p.store, func(folder string) bool {
		return isIn(folder, path) && !slices.ContainsFunc(p.parts, func(part string) bool { return isIn(folder, part) && isIn(part, path) })
	})
}

func (p places) isInBackup(path string) bool {
	within, isInside := strings.CutPrefix(path, p.backups+"/")
	name, _, _ := strings.Cut(within, "/")
	return isInside && (numberOf(name) > 0 || strings.HasPrefix(name, draftFolder))
}

// hasAlias reports whether a file's name, or that of any folder above it, is an alias. place returns a name's path at the node.
func (p places) hasAlias(name string, place func(name string) string) bool {
	for at := name; strings.Contains(at, "/"); at = path.Dir(at) {
		if p.isAlias(at, place(at), at != name) {
			return true
		}
	}
	return false
}

// checkApart refuses a folder of backups that would become a part of the next one.
func (p places) checkApart(to string) error {
	for _, folder := range slices.Concat(p.parts, p.store) {
		if inside, err := filepath.Rel(folder, p.backups); err == nil && filepath.IsLocal(inside) {
			return fmt.Errorf("%s is inside %s, which is to be copied: choose a folder on another disk", to, folder)
		}
	}
	return nil
}

func isSame(a, b string) bool { return home.Resolve(a) == home.Resolve(b) }
