package opstack

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// namespace is the guide's.
const namespace = "my-rollup"

func TestAnOPChainOutlivesBargesNodesAndSyncsAfterPruning(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	n := harness.Start(t, harness.Size(4, 3), func(o *devnet.Options) { o.BlockInterval, o.Retention = time.Second, 30*time.Second })
	v, f := n.Validators, n.Followers
	writer := n.Proxy("writer's proxy", f, "--namespace", namespace, "--key", register(t, n))
	reader := n.Proxy("reader's proxy", devnet.Fleet{f[1], f[0], f[2]}, "--namespace", namespace)
	n.Start(writer, reader)
	n.WaitReady(writer, reader)

	c := startChain(t, n, writer)
	verifier, _ := c.startNode("verifier", reader)
	stopLoad := c.load()
	// Each step waits for a transaction that had not been sent when it began.
	step := func(when string) { t.Helper(); c.awaitDerived(verifier, c.sent.Load()+2, when) }
	step("With every node up")

	f[0].Pause()
	n.Kill(f[1], v[3])
	step("With the writer's node frozen, the reader's node killed and a validator killed")

	const outage = 15 * time.Second
	v[2].Pause()
	before, failed := c.head(c.sequencer).Number.Uint64(), failedPuts(c)
	time.Sleep(outage)
	made, failed := c.head(c.sequencer).Number.Uint64()-before, failedPuts(c)-failed
	t.Logf("In %v without a quorum: the sequencer has made %d blocks, and %d of the batcher's puts have failed", outage, made, failed)
	if made < uint64(outage.Seconds()/2) || failed > int(outage.Seconds()) {
		t.Error("the sequencer has stopped, or the batcher spins")
	}
	v[2].Resume()
	step("With the quorum back")

	n.Kill(append(harness.Without(n.All, f[1], v[3]), writer, reader)...)
	n.Start(append(harness.Without(n.All), writer, reader)...)
	step("After a kill of every node and both proxies")

	stopLoad()
	c.awaitDerived(verifier, c.sent.Load(), "With the load stopped")
	pointers, payloads := c.published(), 0
	for _, pointer := range pointers {
		if pointer[2] == 'P' {
			payloads++
		}
		for _, node := range f {
			c.await(node.Name+" has pruned a frame", func(context.Context) error {
				if status, body, err := harness.Get(fmt.Sprintf("%s/altda/%s/get/0x%x", node.API, namespace, pointer)); status != http.StatusGone {
					return fmt.Errorf("it answers %d %.200q, %v", status, body, err)
				}
				return nil
			})
		}
	}
	t.Logf("L1 has only %d pointers, %d of them to payloads, and the proxies' nodes have pruned what each points to", len(pointers), payloads)
	if payloads == 0 {
		t.Error("no frame was larger than a blob")
	}
	fresh, _ := c.startNode("new node", reader)
	c.awaitDerived(fresh, c.sent.Load(), "From the genesis, through the proxy's archive")
}

// register makes a writer's key and registers the namespace for it, as the guide says. It returns the key's file.
func register(t *testing.T, n *harness.Network) string {
	key := filepath.Join(t.TempDir(), "writer.key")
	public, err := harness.Barge(t, "namespace", "keygen", key)
	n.Must(err)
	_, err = harness.Barge(t, "namespace", "set", namespace, "--writer", strings.TrimSpace(public), "--share", "3", "--node", n.All[0].API,
		"--genesis", n.All[0].Dir.Path(home.GenesisFile), "--operator-key", filepath.Join(n.Dir, "operator.key"))
	n.Must(err)
	return key
}

func failedPuts(c *opChain) int {
	log, err := os.ReadFile(c.batcher.LogPath)
	c.Must(err)
	return bytes.Count(log, []byte("Failed to post input"))
}
