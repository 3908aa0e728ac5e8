package test

import (
	"bufio"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestANodeThatIsToldToStopFirstSavesThePostsThatWait(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 1), func(o *devnet.Options) { o.BlockInterval = 2 * time.Second })
	for _, node := range []*devnet.Process{n.Followers[0], n.Validators[0]} {
		n.WaitBlocks(1, node) // The next block is now far off.
		conn := send(n, node, "HTTP/1.1", "waits at "+node.Name)
		defer conn.Close()
		n.WaitStatus(node, "the post waits", func(s client.Status) bool { return s.PendingBlobs > 0 })
		stopped := make(chan error)
		go func() { stopped <- node.Stop() }()
		n.Eventually("it is not ready", func() error {
			if code, _, _ := harness.Get(node.API + "/readyz"); code == http.StatusOK {
				return errors.New("it is")
			}
			return nil
		})
		if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || answer.StatusCode != http.StatusOK {
			t.Errorf("the client of %s got %+v, %v", node.Name, answer, err)
		}
		n.Must(<-stopped)
	}
}

func TestAProposerThatIsToldToStopFirstFinishesItsTurn(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1), func(o *devnet.Options) { o.BlockInterval = time.Second })
	witness := n.Followers[0]
	n.WaitBlocks(1, witness) // A round has just begun.
	at := n.Status(witness)
	n.Must(n.All.Get(at.Proposer).Stop())
	n.WaitBlocks(1, witness)
	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{witness.API}})
	n.Must(err)
	block, err := c.Block(n.Context(), at.Height+1)
	if n.Must(err); n.Validators[block.Header().Proposer].Name != at.Proposer {
		t.Errorf("%s was stopped in its turn, and the block is of round %d", at.Proposer, block.Header().Round)
	}
}
