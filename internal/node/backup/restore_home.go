package backup

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/node/home"
)

// This file restores the single files of a home. Earlier backups stand in for one that the newest lacks.

// filesOf returns a backup's files. In place of those that the node could not give, it has the last that the node did give.
func (r *restorer) filesOf(b *Backup) ([]file, error) {
	files, err := b.files(r.fs)
	if err != nil {
		return nil, err
	}
	missing := b.Missing
	for _, older := range slices.Backward(r.earlier) {
		if len(missing) == 0 {
			break
		}
		theirs, _ := older.files(r.fs) // The next may have them.
		for _, f := range theirs {
			if !isInAny(missing, f.Name) || goesWithStore(f.Name) || slices.Contains(older.Missing, f.Name) {
				continue
			}
			if i := slices.IndexFunc(files, func(own file) bool { return own.Name == f.Name }); i < 0 {
				files = append(files, f)
			} else if slices.Contains(missing, f.Name) { // The node's was damaged.
				files[i] = f
			}
		}
		missing = slices.DeleteFunc(slices.Clone(missing), func(name string) bool { // What that one could look for and did not find was not there.
			return !slices.ContainsFunc(older.Missing, func(theirs string) bool { return isIn(theirs, name) || isIn(name, theirs) })
		})
	}
	return files, nil
}

// addToHome takes the first copy of a file that passes the checksum. If there is none, it notes that and does not fail.
func (r *restorer) addToHome(b *Backup, f file) error {
	if isLinked, err := r.linkAgain(b, f); isLinked || err != nil {
		return err
	}
	isDeleted := true
	for _, from := range slices.Backward(holdersOf(f.Name, append(slices.Clone(r.earlier), b)...)) {
		wasThere, err := r.add(from, f)
		switch {
		case errors.Is(err, errDamaged):
			isDeleted = isDeleted && (from != b || errors.Is(err, os.ErrNotExist))
			continue
		case err != nil:
		case wasThere:
			r.Stayed++
		default:
			r.Restored++
			r.noteUnlinked(b, f)
		}
		return err
	}
	if isDeleted && isKey(f.Name) {
		r.Keyless = append(r.Keyless, f.Name)
	} else {
		r.lost = append(r.lost, f.Name)
	}
	return nil
}

// linkOver returns the name of the outermost link that a file was reached by, or nothing.
func (b *Backup) linkOver(name string) (link string) {
	for ; name != "."; name = path.Dir(name) {
		if _, isLink := b.Links[name]; isLink {
			link = name
		}
	}
	return link
}

// linkAgain makes a TLS certificate or its key a link again, if that was one and its target is there. A tool renews the target, and would not renew a copy.
func (r *restorer) linkAgain(b *Backup, f file) (isLinked bool, _ error) {
	link, to := b.linkOver(f.Name), r.place(f.Name)
	named, _ := namedFiles(r.Dir, home.Config{API: r.Config.API})
	if _, err := os.Lstat(to); link == "" || err == nil || !slices.Contains(named, strings.TrimPrefix(f.Name, homePart+"/")) {
		return false, nil
	}
	target := home.Dir(home.Resolve(filepath.Dir(r.place(link)))).Path(b.Links[link] + strings.TrimPrefix(f.Name, link))
	if info, err := os.Stat(target); err != nil || !info.Mode().IsRegular() {
		return false, nil
	}
	if err := r.makeParent(to); err != nil {
		return false, err
	}
	if link == f.Name { // A relative link stays one, so that the home can be moved.
		target = b.Links[link]
	}
	r.Restored++
	return true, os.Symlink(target, to)
}

func (r *restorer) noteUnlinked(b *Backup, f file) {
	link := b.linkOver(f.Name)
	if link == "" {
		return
	}
	if _, err := os.Readlink(r.place(link)); err != nil {
		if r.Unlinked == nil {
			r.Unlinked = map[string]string{}
		}
		r.Unlinked[r.place(link)] = b.Links[link]
	}
}
