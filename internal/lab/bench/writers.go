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
func RegisterWriters(ctx context.Context, site Site, senders []traffic.Sender) (Writers, error) {
	operator, err := home.ReadKey(filepath.Join(site.Dir, devnet.OperatorKeyFile))
	if err != nil {
		return nil, err
	}
	writers, seed := Writers{}, operator.Seed()
	// A blob counts as its size, and at least as its part of a full block.
	cost := func(s traffic.Sender) float64 {
		return s.Posts * float64(max(s.Size, site.Genesis.NewestCharter().MaxBlockBytes()/site.Genesis.MaxBlobs))
	}
	var total float64
	for _, sender := range senders {
		total += cost(sender)
	}
	var wanted []chain.Registration
	var ordered []chain.Namespace
	for _, sender := range senders {
		name := sender.Namespace
		writers[name] = chain.NewPrivateKey(chain.Sum(append(seed[:], name...)))
		share := chain.Rate(reservedPart * float64(site.Genesis.Rate()) * cost(sender) / total)
		wanted = append(wanted, chain.Registration{Name: name, Writers: []chain.PublicKey{writers[name].Public()}, Share: share})
		if sender.Ordered {
			ordered = append(ordered, name)
		}
	}
	if site.Local()[0] == site.Nodes[0] {
		if err := register(ctx, site.Network, operator, wanted, ordered); err != nil {
			return nil, err
		}
	}
	for _, node := range site.Local() {
		// All come into force in one change, so one of them tells.
		if err := awaitRegistration(ctx, node, wanted[0], ordered); err != nil {
			return nil, err
		}
	}
	return writers, nil
}

// register takes the first node's word, since this release's client may not be able to verify that of another.
func register(ctx context.Context, network *devnet.Network, operator chain.PrivateKey, wanted []chain.Registration, ordered []chain.Namespace) error {
	node := client.Node{URL: network.Nodes[0].API}
	inForce, err := untilAvailable(ctx, new(int), func() (client.Namespaces, error) { return node.Namespaces(ctx) })
	if err != nil {
		return err
	}
	current, err := inForce.Registry()
	if err != nil {
		return err
	}
	edited := *current
	for _, registration := range wanted {
		edited = edited.With(registration)
	}
	for _, name := range ordered {
		edited = edited.Ordering(name)
	}
	latest, err := untilAvailable(ctx, new(int), func() (client.Block, error) { return node.Latest(ctx) })
	if err != nil {
		return err
	}
	edited.Era, edited.EndsPause = latest.Certificate.Era, false
	next := network.Genesis.SignRegistry(operator, edited)
	_, err = untilAvailable(ctx, new(int), func() (chain.Receipt, error) { return node.PostRegistry(ctx, next) })
	return err
}

func awaitRegistration(ctx context.Context, node devnet.Node, wanted chain.Registration, ordered []chain.Namespace) error {
	for {
		inForce, err := untilAvailable(ctx, new(int), func() (client.Namespaces, error) { return client.Node{URL: node.API}.Namespaces(ctx) })
		if err != nil {
			return fmt.Errorf("waiting for the registry at %s: %w", node.Name, err)
		}
		if slices.ContainsFunc(inForce.Namespaces, func(r chain.Registration) bool {
			return r.Name == wanted.Name && slices.Equal(r.Writers, wanted.Writers)
		}) && (len(ordered) == 0 || slices.Contains(inForce.Ordered, ordered[0])) {
			return nil
		}
		sleep(ctx, retryPause)
	}
}

// send makes one attempt at a post. A sequencer that has a key signs it, with
// the time of the latest block. Any other has its node sign, and shows the token.
func (r *run) send(ctx context.Context, node *local, name chain.Namespace, blobs ...chain.Blob) ([]chain.Receipt, error) {
	key, ok := r.Writers[name]
	if !ok {
		return postBlobs(ctx, node, name, blobs)
	}
	for r.ledger.last().Height == 0 && sleep(ctx, retryPause) {
	}
	refs := make([]chain.BlobRef, len(blobs))
	for i, blob := range blobs {
		refs[i] = blob.Ref(name)
	}
	sendAt := func(chainTime time.Duration) ([]chain.Receipt, error) {
		return node.PostSigned(ctx, r.Genesis.SignPost(key, nil, refs, chainTime), bytesOf(blobs)...)
	}
	chainTime := time.Duration(r.ledger.last().Elapsed) * time.Millisecond
	receipts, err := sendAt(chainTime)
	// The first block after a long outage ends every signature, and may reach the node before it reaches the ledger.
	if p, ok := errors.AsType[*client.Problem](err); ok && p.ChainTime != nil {
		if nodeTime := time.Duration(*p.ChainTime) * time.Millisecond; nodeTime >= chainTime+r.Genesis.PostLifetime() {
			return sendAt(nodeTime)
		}
	}
	return receipts, err
}

// poster is a node or a client.
type poster interface {
	Post(context.Context, chain.Namespace, []byte) (chain.Receipt, error)
	PostBatch(context.Context, chain.Namespace, ...[]byte) ([]chain.Receipt, error)
}

// postBlobs takes the route of single blobs if it can.
func postBlobs(ctx context.Context, to poster, name chain.Namespace, blobs []chain.Blob) ([]chain.Receipt, error) {
	if len(blobs) > 1 {
		return to.PostBatch(ctx, name, bytesOf(blobs)...)
	}
	receipt, err := to.Post(ctx, name, blobs[0].Bytes())
	return []chain.Receipt{receipt}, err
}

func bytesOf(blobs []chain.Blob) (all [][]byte) {
	for _, blob := range blobs {
		all = append(all, blob.Bytes())
	}
	return all
}
