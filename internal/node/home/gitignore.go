package home

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// patternSyntax finds the characters of a name that a line of a .gitignore would not take literally.
var patternSyntax = regexp.MustCompile(`[\\*?[ ]`)

// hideFromGit lists a file in the .gitignore beside it, unless a line there covers it already.
// That holds in any repository, also in one that is made later or that the folder is copied into.
func hideFromGit(file string) error {
	list, name := filepath.Join(filepath.Dir(file), ".gitignore"), filepath.Base(file)
	text, err := os.ReadFile(list)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if ignores(string(text), name) {
		return nil
	}
	line := "/" + patternSyntax.ReplaceAllString(name, `\$0`) + "\n"
	if len(text) > 0 && text[len(text)-1] != '\n' {
		line = "\n" + line
	}
	out, err := os.OpenFile(list, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = out.WriteString(line)
	return errors.Join(err, out.Close())
}

// ignores reports whether a .gitignore surely covers a file in its own folder. It errs towards no,
// which costs only a needless line: it skips character classes, and any exception voids the lines above it.
func ignores(list, name string) (ignored bool) {
	for line := range strings.SplitSeq(list, "\n") {
		if strings.HasPrefix(line, "!") {
			ignored = false
		} else if matches, _ := path.Match(strings.TrimPrefix(line, "/"), name); matches && line[0] != '#' && !strings.Contains(line, "[") {
			ignored = true
		}
	}
	return ignored
}
