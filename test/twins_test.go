package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestTheNewerOfTwoCopiesOfAFollowerStops(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(10, 1))
	original, dir, port := n.Followers[0], home.Dir(t.TempDir()), harness.Ports(t, 1)
	for _, file := range []string{home.ConfigFile, home.GenesisFile, home.KeyFile, home.TicketFile} {
		data, err := os.ReadFile(original.Dir.Path(file))
		n.Must(err)
		n.Must(os.WriteFile(dir.Path(file), data, 0o600))
	}
	config, err := home.ReadConfig(dir)
	n.Must(err)
	config.P2P.Listen, config.API.Listen, config.Admin.Listen = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1), ""
	config.P2P.Advertise = config.P2P.Listen
	n.Must(config.Write(dir))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, harness.Binary(t), "node", "--home", string(dir)).CombinedOutput()
	if ctx.Err() != nil {
		t.Fatal("after a minute both copies still run")
	}
	if said := fmt.Sprint(string(out), err); !strings.Contains(said, "exit status 8") || !strings.Contains(said, original.P2P) {
		t.Fatalf("the copy has ended with: %s", said)
	}
	n.WaitBlocks(3, original)
}
