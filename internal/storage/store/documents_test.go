package store

import (
	"cmp"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

func TestADocumentIsDurableWithItsBlockAndVerified(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s, document := c.open(t, fs, Options{}), c.blob(100)
	block := c.Block(c.Anchor(), chain.RegistryNamespace, document)
	ok(t, s.Commit(block))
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

	ok(t, fs.Remove(fs.PathJoin(testDir, "blobs", "0000000001.seg"))) // Otherwise it is found in its block.
	s = c.open(t, fs, Options{})
	if _, found := s.Document(document.Commitment()); found {
		t.Fatal("a damaged document is returned")
	}
	ok(t, s.KeepDocument(document))
	ok(t, s.Repair(block))
	ok(t, s.Close())
	ok(t, verify())
}

// If every node loses the file, no peer can supply it, and no validator votes.
func TestALostDocumentIsFoundInItsBlock(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, document := c.open(t, fs, Options{}), c.blob(100)
	ok(t, s.Commit(c.Block(c.Anchor(), chain.RegistryNamespace, document)))
	ok(t, s.Close())
	ok(t, fs.RemoveAll(fs.PathJoin(testDir, documentsDir)))
	s = c.open(t, fs, Options{})
	if _, found := s.Document(document.Commitment()); !found {
		t.Error("the store holds the registry in a block, and does not find it")
	}
	c.blocks = append(c.blocks, c.Block(c.Anchor(), chain.RegistryNamespace, document))
	c.commitTo(t, s, 100)
	if _, found := s.Document(document.Commitment()); !found {
		t.Error("the registry has expired with its block")
	}
}

func TestADocumentThatIsLostWhileTheStoreIsOpenIsWrittenAgain(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, document := c.open(t, fs, Options{}), c.blob(100)
	c.blocks = append(c.blocks, c.Block(c.Anchor(), chain.RegistryNamespace, document))
	c.commitTo(t, s, 100) // Its block has expired.
	for range 3 {
		ok(t, s.RepairDocuments())
		ok(t, fs.RemoveAll(fs.PathJoin(testDir, documentsDir)))
	}
	ok(t, s.RepairDocuments())
	ok(t, s.Close())
	if _, found := c.open(t, fs, Options{}).Document(document.Commitment()); !found {
		t.Error("the registry is gone")
	}
}

func TestADocumentIsKeptFromABlockThatHasNoCertificate(t *testing.T) {
	c := newHistory(1)
	s, document := c.open(t, vfs.NewMem(), Options{}), c.blob(100)
	c.blocks = append(c.blocks, c.Block(c.Anchor(), chain.RegistryNamespace, document))
	c.shelve(t, s, 1, c.span(1, 1))
	ok(t, s.Bridge(1, c.span(2, 2)[0]))
	_, err := s.readDocument(document.Commitment())
	ok(t, err)
}

// Every node's block may have the same damage, as after the only copy was passed round.
func TestADocumentIsASpareForItsDamagedBlob(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, document := c.open(t, fs, Options{}), c.blob(100)
	ok(t, s.Commit(c.Block(c.Anchor(), chain.RegistryNamespace, document)))
	spares := func(want int) []chain.Blob {
		t.Helper()
		found, err := s.Spares(1, map[chain.Hash]bool{})
		if err != nil || len(found) != want {
			t.Fatalf("got %d spares and %v, want %d", len(found), err, want)
		}
		return found
	}
	spares(0)
	spoilBlob(t, s, fs, 1, 0)
	ok(t, errorOf(s.RepairBlobs(1, spares(1))))
	ok(t, errorOf(s.Blobs(1)))

	spoilBlob(t, s, fs, 1, 0)
	rewrite(t, fs, fs.PathJoin(testDir, documentsDir, document.Commitment().String()), []byte("rot"))
	spares(0)
}

// An order can bring it back.
func TestVerifyFindsADamagedRegistryThatHasBeenReplaced(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, documents := c.open(t, fs, archive), []chain.Blob{c.blob(100), c.blob(100), c.blob(100)}
	for _, document := range documents {
		c.blocks = append(c.blocks, c.Block(s.Bounds().Tip, chain.RegistryNamespace, document))
		for c.commitTo(t, s, uint64(len(c.blocks))); s.Bounds().Tip.Registry.Following().InForce != document.Commitment(); {
			ok(t, s.Commit(c.add(0)))
		}
	}
	ok(t, s.Close())
	verify := func() (found error) {
		ok(t, Verify(fs, testDir, c.Genesis, func(_ uint64, _ Bounds, damage error) { found = cmp.Or(found, damage) }))
		return found
	}
	for _, document := range documents[:2] {
		ok(t, verify())
		rewrite(t, fs, s.documentPath(document.Commitment()), []byte("rot"))
		fails(t, verify(), ErrDamaged)
		ok(t, fs.Remove(s.documentPath(document.Commitment()))) // As at a node that has jumped over it.
	}
}

func TestADocumentBelowABaseIsAwaitedAndNotDamaged(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	document := c.blob(100)
	c.blocks = append(c.blocks, c.Block(c.Anchor(), chain.RegistryNamespace, document))
	for len(c.blocks) <= 5 {
		c.add(0)
	}
	s := c.open(t, fs, Options{})
	for step, fill := range []func() error{func() error { return c.takeBase(s, 1, 5) }, func() error { return c.payDebt(s) }} {
		if ok(t, fill()); !s.AwaitsDocuments() {
			t.Errorf("after step %d it awaits no registry", step)
		}
		ok(t, s.Close())
		if damage, err := c.verify(fs); len(damage) > 0 || err != nil {
			t.Errorf("after step %d Verify finds %v, %v", step, damage, err)
		}
		s = c.open(t, fs, Options{})
	}
	if ok(t, s.KeepDocument(document)); s.AwaitsDocuments() {
		t.Error("it awaits a registry that it has")
	}
	ok(t, s.Close())
	rewrite(t, fs, s.documentPath(document.Commitment()), []byte("rot"))
	damage, err := c.verify(fs)
	ok(t, err)
	fails(t, damage[5], ErrDamaged)

	fs = vfs.NewMem() // One that has committed the block has had the file.
	s = c.open(t, fs, Options{})
	c.commitTo(t, s, 5)
	ok(t, cmp.Or(s.Close(), fs.Remove(s.documentPath(document.Commitment()))))
	damage, err = c.verify(fs)
	ok(t, err)
	fails(t, damage[5], ErrDamaged)
}
