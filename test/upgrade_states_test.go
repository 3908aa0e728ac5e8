package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestTheHomesOfTheLastReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	for _, state := range oldhomes.States {
		t.Run(string(state), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			record, err := state.Unpack(dir, harness.Ports(t, oldhomes.Nodes))
			if err != nil {
				t.Fatal(err)
			}
			n := adoptUnpacked(t, dir)
			switch state {
			case oldhomes.Signer:
				startOldSigner(t, n)
			case oldhomes.Overlooked:
				rewindOldArchive(t, n)
			}
			n.Start(n.All...)
			n.WaitReady(n.All...)
			for _, p := range n.Validators {
				n.WaitStatus(p, "votes", isVoting)
			}
			n.Post(n.All[0], oldhomes.Namespace, []byte("after the upgrade"))
			for _, p := range n.All {
				answersAsBefore(t, p, record.Answers)
				var shown client.Charters
				n.Eventually("the charters are shown", func() (err error) { shown, err = harness.Client(p).Charters(n.Context()); return err })
				if (len(shown.Proposals) == 1) != (state == oldhomes.Signer) {
					t.Errorf("%s lists the proposals %+v", p.Name, shown.Proposals)
				}
			}

			n.Must(n.All.Stop())
			for _, p := range n.All { // Its store now suffices.
				n.Must(os.RemoveAll(p.Dir.Path(home.ChartersDir)))
				n.Must(os.RemoveAll(filepath.Join(p.Dir.Data(), home.ChartersDir)))
				n.Must(verify(t, p))
			}
		})
	}
}

// startOldSigner also reads the checkpoint beside the genesis.
func startOldSigner(t *testing.T, n *harness.Network) {
	if g, err := home.ReadGenesis(filepath.Join(n.Dir, home.GenesisFile)); err != nil || g.NewestCharter().Number != 1 {
		t.Errorf("the checkpoint does not give the rotation: %v", err)
	}
	signer := harness.Program(t, "signer", harness.Binary(t), "signer", "--home", filepath.Join(n.Dir, oldhomes.SignerHome))
	signer.Env = append(signer.Env, n.Env...)
	n.Must(signer.Start())
}

// rewindOldArchive first starts it alone, for it must rebuild its index.
func rewindOldArchive(t *testing.T, n *harness.Network) {
	p := n.Followers[0]
	n.Start(p)
	n.WaitStatus(p, "has its index", func(s client.Status) bool { return s.Rebuild == nil && s.Height > 0 })
	n.Must(p.Stop())
	_, err := harness.Barge(t, "rewind", "--home", string(p.Dir))
	n.Must(err)
}
