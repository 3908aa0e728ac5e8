//go:build long

package open

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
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
	bug := known.Sometimes(t, 2006, "denies the proposal") // It must learn the charter before it has the proposal's block.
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
		bug.Errorf("it denies the proposal %s", id)
	}
}

func TestANodeThatIsSeededWithAStoreListsAnOpenProposal(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 4303, "with [store] it denies")
	c := newConsole(t, 1, harness.Size(1, 2))
	source := c.All[0]
	c.Start(source)
	c.WaitReady(source)
	id := c.openProposal()
	for i, folders := range [][]string{{"store", home.ChartersDir}, {"store"}} {
		seeded := c.Followers[i]
		c.Must(source.Stop())
		for _, folder := range folders {
			c.Must(os.CopyFS(filepath.Join(seeded.Dir.Data(), folder), os.DirFS(filepath.Join(source.Dir.Data(), folder))))
		}
		if c.Start(source, seeded); !c.listsAProposal(seeded) {
			bug.Errorf("with %v it denies the proposal %s", folders, id)
		}
	}
}
