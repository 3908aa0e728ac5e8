//go:build long

package open

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// openProposal puts one on record that nobody has approved, and returns its id.
func (c *console) openProposal() string {
	out, err := c.propose("--set", "max_blobs=12")
	c.Must(err)
	if !c.listsAProposal(c.All[0]) {
		c.t.Fatalf("the proposal is not open: %s", out)
	}
	return regexp.MustCompile(`(?m)^[0-9a-f]{64}$`).FindString(out)
}

// listsAProposal asks a node once it has caught up.
func (c *console) listsAProposal(p *devnet.Process) bool {
	c.WaitBlocks(2, c.All[0], p)
	var shown client.Charters
	c.Eventually("the charters are shown", func() (err error) { shown, err = harness.Client(p).Charters(c.Context()); return err })
	return len(shown.Proposals) > 0
}

func TestANodeThatWasDownDuringARotationListsAnOpenProposal(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1, harness.Size(1, 1)).launch()
	away := c.Followers[0]
	c.Must(away.Stop())
	c.WaitBlocks(100, c.All[0])
	id := c.openProposal()
	c.run("charter", "rotate", "--home", string(c.All[0].Dir))
	if !c.listsAProposal(c.All[0]) {
		t.Fatal("the rotation has cancelled the proposal")
	}
	if c.Start(away); !c.listsAProposal(away) {
		t.Errorf("it denies the proposal %s", id)
	}
}

func TestANodeThatIsSeededWithAStoreListsAnOpenProposal(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1, harness.Size(1, 2))
	source := c.All[0]
	c.Start(source)
	c.WaitReady(source)
	id := c.openProposal()
	for i, isOld := range []bool{true, false} {
		seeded := c.Followers[i]
		c.Must(source.Stop())
		c.Must(os.CopyFS(seeded.Dir.Store(), os.DirFS(source.Dir.Store())))
		if isOld { // Earlier releases kept the charters beside the store.
			c.Must(os.Rename(filepath.Join(seeded.Dir.Store(), home.ChartersDir), filepath.Join(seeded.Dir.Data(), home.ChartersDir)))
		}
		if c.Start(source, seeded); !c.listsAProposal(seeded) {
			t.Errorf("%s denies the proposal %s", seeded.Name, id)
		}
		source = seeded
	}
}

func TestANodeThatHasMissedTheBlockOfAProposalListsIt(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1, harness.Size(1, 2), func(o *devnet.Options) { o.Retention = 2 * time.Second })
	source, empty, seeded := c.All[0], c.Followers[0], c.Followers[1]
	c.Start(source)
	c.WaitReady(source)
	id, height := c.openProposal(), c.charters().Height
	c.WaitStatus(source, "has let that block expire", func(s client.Status) bool { return s.EarliestHeight > height+100 })
	c.Must(source.Stop())
	c.Must(os.CopyFS(seeded.Dir.Store(), os.DirFS(source.Dir.Store())))
	c.Must(os.RemoveAll(filepath.Join(seeded.Dir.Store(), home.ChartersDir))) // A store of an earlier release has none.
	c.Start(c.All...)
	for _, p := range []*devnet.Process{empty, seeded} {
		if !c.listsAProposal(p) {
			t.Errorf("%s denies the proposal %s", p.Name, id)
		}
	}
}
