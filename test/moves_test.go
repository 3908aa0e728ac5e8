package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func isVoting(s client.Status) bool { return s.State == client.Live && s.Voting }

func TestValidatorsThatAllMoveOneAfterAnotherFindEachOther(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	port := harness.Ports(t, len(n.Validators))
	load := n.Load(n.Followers...)
	for i, p := range n.Validators {
		n.Must(p.Stop())
		address := fmt.Sprint("127.0.0.1:", port+i)
		n.Configure(p, func(c *home.Config) { c.P2P.Listen, c.P2P.Advertise = address, address })
		n.Start(p)
		n.WaitStatus(p, "votes again", isVoting)
		n.WaitBlocks(2, n.All...)
	}
	load.WaitSaved(5)
	saved := load.Stop()

	// No configuration names an address that is still in use.
	n.Kill(n.All...)
	n.Start(n.All...)
	n.WaitBlocks(3, n.All...)
	n.Check(saved, n.All...)
}

func TestTheNewerOfTwoCopiesOfAValidatorStopsAndSaysWhy(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	original, dir, port := n.Validators[0], home.Dir(t.TempDir()), harness.Ports(t, 1)
	for _, file := range []string{home.ConfigFile, home.GenesisFile, home.KeyFile} {
		data, err := os.ReadFile(original.Dir.Path(file))
		n.Must(err)
		n.Must(os.WriteFile(filepath.Join(string(dir), file), data, 0o600))
	}
	config, err := home.ReadConfig(dir)
	n.Must(err)
	config.P2P.Listen, config.API.Listen, config.Admin.Listen = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1), ""
	config.P2P.Advertise = config.P2P.Listen
	n.Must(config.Write(dir))

	out, err := harness.Barge(t, "node", "--home", string(dir))
	if said := fmt.Sprint(out, err); !strings.Contains(said, "exit status 8") || !strings.Contains(said, "key is already running elsewhere") || !strings.Contains(said, original.P2P) {
		t.Fatalf("the copy has ended with: %s", said)
	}
	n.Kill(n.Validators[1]) // The chain now needs the original.
	n.WaitBlocks(3, original)
}
