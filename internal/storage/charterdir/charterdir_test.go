package charterdir_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/charterdir"
	"github.com/barge-chain/barge/internal/storage/durable"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEitherFolderIsEnoughAndRepairsTheOther(t *testing.T) {
	n, disk := chaintest.New(4), vfs.NewCrashableMem()
	open := func() (*chain.Genesis, *charterdir.Dir) {
		g := n.Copy()
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		dir, err := charterdir.Open(disk, g, "data", "home")
		check(t, err)
		return g, dir
	}
	blocks, second := n.Amend(n.Anchor(), chaintest.ReplaceAll("a"))
	_, third := second.Amend(blocks[len(blocks)-1].Header().Anchor(), chaintest.ReplaceAll("b"))
	_, dir := open()
	check(t, dir.Keep(n.Genesis))
	check(t, dir.KeepNotes([]*chain.Change{{Era: 7}}))
	for _, damaged := range []string{"data/1.link", "home/1.link", "home/2.link", "data/2.link", "data/notes"} {
		file, err := durable.Replace(disk, damaged, []byte("rot"))
		check(t, err)
		check(t, file.Close())
		g, dir := open()
		if g.NewestCharter().ID != third.ID || len(dir.Notes()) == 0 || dir.Notes()[0].Era != 7 {
			t.Fatalf("without %s it has charter %d, and the notes %v", damaged, g.NewestCharter().Number, dir.Notes())
		}
		check(t, dir.Keep(g))
	}
	g, dir := open()
	g.Obey(chain.Order{Era: 1, Height: 1})
	check(t, dir.Keep(g))
	if g, _ = open(); g.NewestCharter().ID != second.ID {
		t.Errorf("after the order it has charter %d", g.NewestCharter().Number)
	}
}

func TestThatACharterHasExpiredOutlastsTheStore(t *testing.T) {
	fs, first := vfs.NewMem(), chaintest.New(1, func(p *chain.Params) { p.Retention = p.BlockInterval })
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	for tip := blocks[len(blocks)-1]; n.LastExpiry().IsZero(); {
		tip = n.Block(tip.Header().Anchor(), "")
	}
	dir, err := charterdir.Open(fs, n.Genesis, "data", "state")
	if err != nil || dir.Keep(n.Genesis) != nil || fs.RemoveAll("data") != nil {
		t.Fatal("it is not kept", err)
	}
	g := n.Copy()
	if _, err := charterdir.Open(fs, g, "data", "state"); err != nil || g.ValidateOrder(chain.Order{Era: 1, Hash: g.Hash()}) == nil {
		t.Error("an order takes the node back to the first charter", err)
	}
}

func TestACheckpointShowsThatItsCharterHasBegunUntilAnOrderTakesThatBack(t *testing.T) {
	n, disk := chaintest.New(4), vfs.NewCrashableMem()
	reopen := func(change func(*chain.Genesis)) (isRetired bool) {
		g := n.Copy()
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		dir, err := charterdir.Open(disk, g, "data", "home")
		check(t, err)
		isRetired = g.IsRetired(1)
		change(g)
		check(t, dir.Keep(g))
		return isRetired
	}
	blocks, second := n.Amend(n.Anchor(), chaintest.ReplaceAll("a"))
	reopen(func(g *chain.Genesis) {
		_, err := g.Learn(second.Link())
		check(t, err)
		_, err = g.CertifyCommit(second.Block(blocks[len(blocks)-1].Header().Anchor(), "").Proof())
		check(t, err)
	})
	for _, lost := range []string{"data/beginning", "home/beginning"} {
		if check(t, disk.Remove(lost)); !reopen(func(*chain.Genesis) {}) {
			t.Fatalf("without %s the first charter is back", lost)
		}
	}
	reopen(func(g *chain.Genesis) { g.Obey(chain.Order{Era: 1, Height: 5}) })
	if reopen(func(*chain.Genesis) {}) {
		t.Error("the order has not brought the first charter back")
	}
}

// A store's rebuild and the replica each keep a charter that has just been learned.
func TestTwoWritersKeepOneCharterAtOnce(t *testing.T) {
	n := chaintest.New(4)
	n.Amend(n.Anchor(), chaintest.ReplaceAll("a"))
	for range 20 {
		folder, failures := t.TempDir(), make(chan error)
		var dirs [4]*charterdir.Dir
		for i := range dirs {
			var err error
			dirs[i], err = charterdir.Open(vfs.Default, n.Genesis, folder)
			check(t, err)
		}
		for _, dir := range dirs {
			go func() { failures <- dir.Keep(n.Genesis) }()
		}
		for range dirs {
			if err := <-failures; err != nil {
				t.Error(err)
			}
		}
	}
}
