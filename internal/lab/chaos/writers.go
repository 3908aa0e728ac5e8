package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/node/home"
)

// signedNamespace gets a new writer each time that signPosts is played.
const signedNamespace chain.Namespace = "signed"

// signPosts is no fault, but a sequencer with its own key at work amid the faults. It posts at every node in turn.
// So do a key that is no writer, the sequencer with a signature that has expired, and each node with its own key.
func (f *fault) signPosts() {
	g, writer := f.Network.Genesis, home.NewKey()
	err := f.editRegistry(func(r chain.Registry) chain.Registry {
		registration, _ := r.Lookup(signedNamespace)
		kept := registration.Writers[:min(len(registration.Writers), 3)]
		return r.With(chain.Registration{Name: signedNamespace, Writers: append([]chain.PublicKey{writer.Public()}, kept...)})
	})
	if err != nil {
		return
	}
	f.announce("%s writes to %s", writer.Public(), signedNamespace)
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
	defer cancel()
	f.each(f.members, func(m *member) {
		node := client.Node{URL: m.API}
		latest, err := node.Latest(ctx)
		if err != nil {
			return
		}
		now := time.Duration(latest.Elapsed) * time.Millisecond
		post := func(key chain.PrivateKey, at time.Duration) error {
			data := fmt.Appendf(nil, "%s at %s, %v", key.Public(), m.Name, at)
			signed := g.SignPost(key, nil, []chain.BlobRef{{Namespace: signedNamespace, Commitment: chain.Sum(data), Size: len(data)}}, at)
			f.Load.Observe(audit.Authored{Author: signed.Author, Blobs: signed.Refs, Time: signed.Time})
			_, err := node.PostSigned(ctx, signed, data)
			return err
		}
		if err := post(writer, now); errors.Is(err, client.ErrUnauthorized) {
			f.incident(fmt.Errorf("%s does not believe a signature: %w", m.Name, err))
		}
		// The checker finds out whether any of these is committed.
		_ = post(home.NewKey(), now)
		_ = post(writer, max(0, now-2*g.PostLifetime()))
		_, _ = node.Post(ctx, signedNamespace, []byte(m.Name))
	})
}
