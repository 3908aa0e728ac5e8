package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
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

// RegisterWriters gives each sequencer a key, and registers its namespace with a share in
// proportion to its mean rate. It returns once the change is in force at every node of the site.
// The keys follow from the operator's, so all hosts agree on them, and only the first node's host sends the change.
func RegisterWriters(ctx context.Context, site Site) (Writers, error) {
	operator, err := home.ReadKey(filepath.Join(site.Dir, devnet.OperatorKeyFile))
	if err != nil {
		return nil, err
	}
	writers, seed := Writers{}, operator.Seed()
	var wanted []chain.Registration
	for sequencer, name := range traffic.Namespaces()[:traffic.Sequencers] {
		writers[name] = chain.NewPrivateKey(chain.Sum(append(seed[:], name...)))
		share := chain.Rate(reservedPart * float64(site.Genesis.Rate()) * traffic.PartOf(sequencer))
		wanted = append(wanted, chain.Registration{Name: name, Writers: []chain.PublicKey{writers[name].Public()}, Share: share})
	}
	if site.Local()[0] == site.Nodes[0] {
		if err := register(ctx, site.Network, operator, wanted); err != nil {
			return nil, err
		}
	}
	for _, node := range site.Local() {
		// All come into force in one change, so one of them tells.
		if err := awaitRegistration(ctx, node, wanted[0]); err != nil {
			return nil, err
		}
	}
	return writers, nil
}

func register(ctx context.Context, network *devnet.Network, operator chain.PrivateKey, wanted []chain.Registration) error {
	c, err := client.New(client.Config{Genesis: network.Genesis, Nodes: []string{network.Nodes[0].API}})
	if err != nil {
		return err
	}
	_, err = c.ChangeRegistry(ctx, operator, func(r chain.Registry) (chain.Registry, error) {
		for _, registration := range wanted {
			r = r.With(registration)
		}
		return r, nil
	})
	return err
}

func awaitRegistration(ctx context.Context, node devnet.Node, wanted chain.Registration) error {
	for {
		inForce, err := client.Node{URL: node.API}.Namespaces(ctx)
		if err != nil {
			return fmt.Errorf("waiting for the registry at %s: %w", node.Name, err)
		}
		if slices.ContainsFunc(inForce.Namespaces, func(r chain.Registration) bool {
			return r.Name == wanted.Name && slices.Equal(r.Writers, wanted.Writers)
		}) {
			return nil
		}
		sleep(ctx, retryPause)
	}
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
	// The first block after a long outage ends every signature, and may reach the node before it reaches the ledger.
	if p, ok := errors.AsType[*client.Problem](err); ok && p.ChainTime != nil {
		if nodeTime := time.Duration(*p.ChainTime) * time.Millisecond; nodeTime >= chainTime+r.Genesis.PostLifetime() {
			receipts, err = node.PostSigned(ctx, r.Genesis.SignPost(key, nil, []chain.BlobRef{blob.Ref(name)}, nodeTime), blob.Bytes())
		}
	}
	if err != nil || len(receipts) != 1 {
		return chain.Receipt{}, err // The check of the receipt reports an empty one.
	}
	return receipts[0], nil
}
