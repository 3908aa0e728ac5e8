package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
)

func TestADocumentIsDurableWithItsBlockAndVerified(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s, document := c.open(t, fs, Options{}), c.blob(100)
	ok(t, s.Commit(c.Block(c.Anchor(), chain.RegistryNamespace, document)))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	verify := func() (found error) {
		ok(t, Verify(fs, testDir, c.Genesis, func(_ uint64, _ Bounds, damage error) { found = damage }))
		return found
	}
	ok(t, verify())

	file, err := fs.Create(fs.PathJoin(testDir, documentsDir, document.Commitment().String()), vfs.WriteCategoryUnspecified)
	ok(t, err)
	_, err = file.Write([]byte("rot"))
	ok(t, err)
	ok(t, file.Close())
	fails(t, verify(), ErrDamaged)

	s = c.open(t, fs, Options{})
	if _, found := s.Document(document.Commitment()); found {
		t.Fatal("a damaged document is returned")
	}
	ok(t, s.KeepDocument(document))
	ok(t, s.Close())
	ok(t, verify())
}

// If every node loses the file, no peer can supply it, and no validator votes.
func TestALostDocumentIsFoundInItsBlock(t *testing.T) {
	if known.Open(t, 133, "does not find it") {
		return
	}
	c, fs := newHistory(1), vfs.NewMem()
	s, document := c.open(t, fs, Options{}), c.blob(100)
	ok(t, s.Commit(c.Block(c.Anchor(), chain.RegistryNamespace, document)))
	ok(t, s.Close())
	ok(t, fs.RemoveAll(fs.PathJoin(testDir, documentsDir)))
	if _, found := c.open(t, fs, Options{}).Document(document.Commitment()); !found {
		t.Error("the store holds the registry in a block, and does not find it")
	}
}
