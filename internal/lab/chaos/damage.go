package chaos

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
)

// damage flips a bit in one of the files under dir, cuts it short or removes it,
// and says what it did. Each kind of file is as likely as the next, however few or small.
func damage(dir string, random *rand.Rand) (what string, err error) {
	kinds, err := filesByKind(dir)
	if err != nil || len(kinds) == 0 {
		return "no damage, for lack of files", err
	}
	files := kinds[slices.Sorted(maps.Keys(kinds))[random.IntN(len(kinds))]]
	name := files[random.IntN(len(files))]
	path := filepath.Join(dir, name)
	data, err := os.ReadFile(path)
	if err != nil {
		return "no damage", err
	}
	at := random.IntN(len(data))
	switch random.IntN(5) {
	case 0:
		return name + " removed", os.Remove(path)
	case 1:
		return fmt.Sprintf("%s cut from %d bytes to %d", name, len(data), at), os.Truncate(path, int64(at))
	}
	data[at] ^= 1 << random.IntN(8)
	return fmt.Sprintf("a bit flipped in %s, at byte %d of %d", name, at, len(data)), os.WriteFile(path, data, 0o644)
}

// filesByKind groups the files that are not empty by their paths without digits.
func filesByKind(dir string) (map[string][]string, error) {
	kinds := map[string][]string{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			kind := strings.Join(strings.FieldsFunc(name, unicode.IsDigit), "")
			if dir := filepath.Dir(name); filepath.Base(dir) == "documents" { // Their names are hashes.
				kind = dir
			}
			kinds[kind] = append(kinds[kind], name)
		}
		return err
	})
	return kinds, err
}
