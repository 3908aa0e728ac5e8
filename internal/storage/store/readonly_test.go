package store

import (
	"errors"
	"maps"
	"testing"

	"github.com/barge-chain/barge/internal/lab/oldhomes"
)

func TestReadingAnOldStoreDoesNotMigrateIt(t *testing.T) {
	for _, release := range oldhomes.Releases {
		o := loadOld(t, release, "f000")
		disk := func() map[string]string {
			all := map[string]string{}
			for path := range files(t, o.disk, testDir, "") {
				all[path] = string(contents(t, o.disk, path))
			}
			return all
		}
		before := disk()
		s, err := OpenToRead(o.disk, testDir, o.genesis, o.options)
		ok(t, err)
		last, errLast := s.LastCommit()
		_, errFirst := s.Brief(1)
		ok(t, errors.Join(errLast, errFirst, s.Close()))
		if _, err := o.genesis.CertifyCommit(*last); err != nil || last.Header.Height != o.LastHeight-1 {
			t.Errorf("the store of %s ends at block %d: %v", release, last.Header.Height, err)
		}
		if !maps.Equal(before, disk()) {
			t.Errorf("the store of %s has changed", release)
		}
	}
}
