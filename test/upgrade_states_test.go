package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestTheHomesOfTheLastReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	for _, state := range oldhomes.States {
		for _, release := range state.Releases() {
			t.Run(fmt.Sprint(release, "/", state), func(t *testing.T) {
				t.Parallel()
				oldHomesOpenWhole(t, release, state)
			})
		}
	}
}

func oldHomesOpenWhole(t *testing.T, release string, state oldhomes.State) {
	dir := t.TempDir()
	record, err := state.Unpack(release, dir, harness.Ports(t, oldhomes.Nodes))
	if err != nil {
		t.Fatal(err)
	}
	n := adoptUnpacked(t, dir)
	hasSigner := state == oldhomes.Signer || state == oldhomes.ProxyAndSigner
	var proxy *devnet.Process
	if state.HasProxy() {
		proxy = startOldProxy(t, n, record)
		restoreOldHome(t, n, n.Validators[1])
	}
	switch {
	case hasSigner:
		startOldSigner(t, n)
	case state == oldhomes.Overlooked:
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
		if (len(shown.Proposals) == 1) != hasSigner {
			t.Errorf("%s lists the proposals %+v", p.Name, shown.Proposals)
		}
	}
	if proxy != nil {
		expectAWholeArchive(n, proxy)
	}

	n.Must(n.All.Stop())
	for _, p := range n.All { // Its store now suffices.
		n.Must(os.RemoveAll(p.Dir.Path(home.ChartersDir)))
		n.Must(os.RemoveAll(filepath.Join(p.Dir.Data(), home.ChartersDir)))
		n.Must(verify(t, p))
	}
}

// startOldProxy comes before any node runs, so that only the archive and the checkpoint can bear the frames out.
func startOldProxy(t *testing.T, n *harness.Network, record oldhomes.Record) *devnet.Process {
	paths, _ := filepath.Glob(filepath.Join(n.Dir, "*.checkpoint"))
	if len(paths) != 1 || len(record.ProxyAnswers) == 0 {
		t.Fatalf("the network has the checkpoints %v, and %d frames", paths, len(record.ProxyAnswers))
	}
	data, err := os.ReadFile(paths[0])
	n.Must(err)
	if kept, err := chain.DecodeCheckpoint(data); err != nil || len(kept.Links)+len(kept.Orders) == 0 {
		t.Errorf("the checkpoint has no charter and no order: %v", err)
	}
	p := n.Proxy("proxy", n.Validators[1:], "--namespace", oldhomes.Namespace, "--archive", filepath.Join(n.Dir, oldhomes.ProxyArchive), "--genesis", filepath.Join(n.Dir, home.GenesisFile))
	n.Must(p.Start())
	answersAsBefore(t, p, record.ProxyAnswers)
	return p
}

func expectAWholeArchive(n *harness.Network, proxy *devnet.Process) {
	n.Eventually("the proxy takes a frame", func() error {
		_, err := harness.Put(proxy, oldhomes.Namespace, []byte("after the upgrade"))
		return err
	})
	n.Eventually("the proxy has read its archive back, and found no gap or damage", func() error {
		var report map[string]struct {
			Through, Unchecked, Damaged uint64
			Gaps                        []any
		}
		_, body, err := harness.Get(proxy.API + "/v1/archive")
		if err == nil {
			err = json.Unmarshal([]byte(body), &report)
		}
		if r := report[oldhomes.Namespace]; err != nil || r.Through == 0 || r.Unchecked+r.Damaged > 0 || len(r.Gaps) > 0 {
			return fmt.Errorf("%s, %v", body, err)
		}
		return nil
	})
}

// restoreOldHome backs a home up before this release has run on it, as the changelog advises, and takes its store from there.
func restoreOldHome(t *testing.T, n *harness.Network, p *devnet.Process) {
	backups := t.TempDir()
	_, errBackup := harness.Barge(t, "backup", "--home", string(p.Dir), "--to", backups)
	n.Must(errors.Join(errBackup, os.RemoveAll(p.Dir.Store())))
	_, err := harness.Barge(t, "restore", "--home", string(p.Dir), "--from", backups)
	n.Must(err)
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
