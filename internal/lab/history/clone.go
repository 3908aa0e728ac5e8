package history

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// copyLimit is how many bytes are spent on giving each node files of its own.
// Beyond it they share, by hard links, the files that a node only reads,
// deletes or repairs. A test that damages one of those damages it for all.
const copyLimit = 2 << 30

// clone makes each of the folders in to a store like the closed one in from.
func clone(from string, to []string) error {
	var files []string
	var bytes int64
	err := fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			files, bytes = append(files, path), bytes+info.Size()
		}
		return err
	})
	if err != nil {
		return err
	}
	share, errs := bytes*int64(len(to)) > copyLimit, make([]error, len(to))
	inParallel(len(to), func(i int) {
		for _, file := range files {
			if errs[i] = place(filepath.Join(from, file), filepath.Join(to[i], file), share); errs[i] != nil {
				return
			}
		}
	})
	return errors.Join(errs...)
}

func place(from, to string, share bool) error {
	if err := os.MkdirAll(filepath.Dir(to), 0o755); err != nil {
		return err
	}
	if kind := filepath.Ext(from); share && (kind == ".seg" || kind == ".sst") && os.Link(from, to) == nil {
		return nil
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Sync(), target.Close())
}
