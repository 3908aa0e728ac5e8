package bench

import (
	"context"
	"path/filepath"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/node/home"
)

// reservedPart is how much of the chain's rate the sequencers reserve together: 5.5 of 6 blobs a second.
const reservedPart = 11.0 / 12

// Writers holds the key of each namespace whose sequencer signs its own posts.
type Writers map[chain.Namespace]chain.PrivateKey

// RegisterWriters gives each sequencer a new key, and registers its namespace with a share in
// proportion to its mean rate. It returns once the change is in force at every node.
func RegisterWriters(ctx context.Context, network *devnet.Network) (Writers, error) {
	operator, err := home.ReadKey(filepath.Join(network.Dir, devnet.OperatorKeyFile))
	if err != nil {
		return nil, err
	}
	c, err := client.New(client.Config{Genesis: network.Genesis, Nodes: []string{network.Nodes[0].API}})
	if err != nil {
		return nil, err
	}
	writers, reserved := Writers{}, reservedPart*float64(network.Genesis.Rate())
	_, err = c.ChangeRegistry(ctx, operator, func(r chain.Registry) (chain.Registry, error) {
		for sequencer, name := range traffic.Namespaces()[:traffic.Sequencers] {
			writers[name] = home.NewKey()
			r = r.With(chain.Registration{
				Name: name, Writers: []chain.PublicKey{writers[name].Public()}, Share: chain.Rate(reserved * traffic.PartOf(sequencer)),
			})
		}
		return r, nil
	})
	if err != nil {
		return nil, err
	}
	return writers, awaitHeightOf(ctx, network.Nodes[0], network.Nodes)
}

// awaitHeightOf waits until some nodes have every block that the first has now.
func awaitHeightOf(ctx context.Context, first devnet.Node, nodes []devnet.Node) error {
	target, err := client.Node{URL: first.API}.Status(ctx)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		for {
			status, err := client.Node{URL: node.API}.Status(ctx)
			if err != nil {
				return err
			}
			if status.Height >= target.Height {
				break
			}
			sleep(ctx, retryPause)
		}
	}
	return nil
}

// send makes one attempt at a post. A sequencer that has a key signs it, with
// the time of the latest block. Any other has its node sign, and shows the token.
func (r *run) send(ctx context.Context, node *local, name chain.Namespace, blob chain.Blob) (chain.Receipt, error) {
	key, ok := r.Writers[name]
	if !ok {
		return node.Post(ctx, name, blob.Bytes())
	}
	for r.ledger.last().Height == 0 && sleep(ctx, retryPause) {
	}
	chainTime := time.Duration(r.ledger.last().Elapsed) * time.Millisecond
	receipts, err := node.PostSigned(ctx, r.Genesis.SignPost(key, nil, []chain.BlobRef{blob.Ref(name)}, chainTime), blob.Bytes())
	if err != nil || len(receipts) != 1 {
		return chain.Receipt{}, err // The check of the receipt reports an empty one.
	}
	return receipts[0], nil
}
