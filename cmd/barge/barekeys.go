package main

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/launch"
)

// errBareKey does not show the value.
var errBareKey = errors.New("a new key is in bare hex, and may be a private one: give the key that begins with bargepub_, as 'barge namespace key FILE' and 'barge status' print it")

// keyReader reads the keys on a command line, and notes those that are in bare hex.
type keyReader struct{ bare []chain.PublicKey }

func (r *keyReader) read(text string) (chain.PublicKey, error) {
	key, isBare, err := chain.ParsePublicKey([]byte(text))
	if isBare {
		r.bare = append(r.bare, key)
	}
	return key, err
}

// checkBare refuses keys that were given in bare hex, unless they are public already. What a registry names is public for good.
// It asks the nodes only for their lists, so no value leaves this machine.
func (f *clientFlags) checkBare(ctx context.Context, c *client.Client, current *chain.Registry, bare []chain.PublicKey) error {
	bare = slices.Clone(bare)
	for _, known := range []func() []chain.PublicKey{
		func() []chain.PublicKey { return c.Genesis().KeysNamed(current) },
		f.ticketedKeys,
		func() []chain.PublicKey {
			_ = c.SyncCharters(ctx) // A pending charter may name the key. If no node answers, it stays unknown.
			return c.Genesis().KeysNamed(current)
		},
		func() []chain.PublicKey {
			keys, _ := askEach(ctx, f, keysKnownTo)
			return slices.Concat(keys...)
		},
	} {
		if len(bare) > 0 {
			keys := known()
			bare = slices.DeleteFunc(bare, func(key chain.PublicKey) bool { return slices.Contains(keys, key) })
		}
	}
	if len(bare) > 0 && ctx.Err() != nil {
		return ctx.Err()
	} else if len(bare) > 0 {
		return exitError{exitUsage, errBareKey}
	}
	return nil
}

func (f *clientFlags) ticketedKeys() []chain.PublicKey {
	if f.genesis == "" {
		return nil
	}
	return launch.TicketedKeys(filepath.Dir(f.genesis))
}

// keysKnownTo returns a node's own key, and those of its followers.
func keysKnownTo(n client.Node, ctx context.Context) ([]chain.PublicKey, error) {
	status, err := n.Status(ctx)
	if err != nil {
		return nil, err
	}
	keys := []chain.PublicKey{status.Key}
	peers, err := n.Peers(ctx)
	for _, follower := range peers.Followers {
		keys = append(keys, follower.Key)
	}
	return keys, err
}
