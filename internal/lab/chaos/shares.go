package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/home"
)

const (
	reservedNamespace chain.Namespace = "reserved"
	// The flood is four times the chain's rate. In all it lasts floodBlocks intervals, and the sequencer begins after the first few.
	floodLoad, floodBlocks, floodLead = 4, 10, 3
)

// testShares is called in a calm. It registers a namespace, floods every
// node with posts in new names, and has the namespace post within its share meanwhile.
func (r *run) testShares(ctx context.Context, random *rand.Rand) {
	g, writer := r.Network.Genesis, home.NewKey()
	operator := &fault{run: r, ctx: ctx, raging: ctx, random: random}
	if operator.editRegistry(func(registry chain.Registry) chain.Registry {
		registry.Commons = chain.Commons(g.Rate() / 12)
		return registry.With(chain.Registration{Name: reservedNamespace, Writers: []chain.PublicKey{writer.Public()}, Share: g.Rate() / 3})
	}) != nil {
		return
	}
	r.recorder.Settle(ctx) // Every node now has that registry.
	r.logf("a flood in new names begins, beside %s", reservedNamespace)
	timely, perBlock := audit.Timely{At: time.Now()}, floodLoad*g.MaxBlobs
	flooding, stop := context.WithCancel(ctx)
	var junk, modest sync.WaitGroup
	for i := 0; i < floodBlocks*perBlock && monotonic.Sleep(ctx, g.BlockInterval.Duration/time.Duration(perBlock)); i++ {
		m, data := r.members[random.IntN(len(r.members))], fmt.Append(nil, writer.Public(), i)
		junk.Go(func() { _, _ = client.Node{URL: m.API}.Post(flooding, chain.Namespace(fmt.Sprint("junk-", i)), data) })
		if i >= floodLead*perBlock && i%(4*floodLoad) == 0 { // That is a quarter of the chain's rate.
			modest.Go(func() { r.postReserved(ctx, m, writer, data) })
		}
	}
	modest.Wait()
	stop()
	junk.Wait()
	if timely.Until = time.Now(); ctx.Err() == nil {
		r.Load.Observe(timely)
	}
}

func (r *run) postReserved(ctx context.Context, m *member, writer chain.PrivateKey, data []byte) {
	ctx, cancel := context.WithTimeout(ctx, rejoinTimeout)
	defer cancel()
	node, data := client.Node{URL: m.API}, append([]byte(reservedNamespace), data...)
	latest, err := node.Latest(ctx)
	if err != nil {
		return
	}
	post := audit.Post{Began: time.Now(), Node: m.Name, Answer: audit.Silent, Once: true}
	post.Blobs = []chain.BlobRef{{Namespace: reservedNamespace, Commitment: chain.Sum(data), Size: len(data)}}
	signed := r.Network.Genesis.SignPost(writer, nil, post.Blobs, time.Duration(latest.Elapsed)*time.Millisecond)
	switch post.Receipts, err = node.PostSigned(ctx, signed, data); {
	case err == nil:
		post.Answer = audit.OK
	case errors.Is(err, client.ErrOverloaded):
		post.Answer = audit.Refused
	}
	post.Ended = time.Now()
	r.Load.Observe(post)
}
