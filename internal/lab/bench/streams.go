package bench

import (
	"context"
	"errors"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// streams has the position of each ordered namespace whose sequencer sits at this host.
type streams struct {
	mu sync.Mutex
	at map[chain.Namespace]*client.Position
}

// take returns the place of a namespace's next record, or zero if it is not ordered.
func (s *streams) take(ns chain.Namespace) chain.Mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.at[ns]
	if at == nil {
		return chain.Mark{}
	}
	at.Next++
	return chain.Mark{Epoch: at.Epoch, Number: at.Next - 1}
}

// openStreams opens an epoch for each, during the lead-in.
func (r *run) openStreams(ctx context.Context) {
	r.streams.at = map[chain.Namespace]*client.Position{}
	var all sync.WaitGroup
	for i, sender := range r.plan.Senders() {
		if !sender.Ordered || r.entryOf[i] < 0 {
			continue
		}
		at, entry, key := new(client.Position), r.entries[r.entryOf[i]], r.Writers[sender.Namespace]
		r.streams.at[sender.Namespace] = at
		all.Go(func() {
			c, err := client.New(client.Config{Genesis: r.Genesis, Nodes: []string{entry.URL}, Key: &key, HTTP: entry.HTTP})
			if err == nil {
				*at, err = c.OpenEpoch(ctx, sender.Namespace)
			}
			if err != nil {
				r.failf("cannot open an epoch of %s: %v", sender.Namespace, err)
			}
		})
	}
	all.Wait()
}

// prepareRecord returns the function that sends a record. Cutting and hashing it count toward its wait, as they do for a payload.
func (s *sending) prepareRecord(ctx context.Context, at chain.Mark, data []byte) func() ([]stored, error) {
	name := s.post.Namespace
	return func() (_ []stored, err error) {
		record, receipt := client.NewCutRecord(name, at.Epoch, at.Number, cut(data)), client.RecordReceipt{}
		if s.plan.Clients {
			err = s.throughClient(ctx, func(ctx context.Context, c *client.Client) (err error) {
				for err = client.ErrPending; errors.Is(err, client.ErrPending) && ctx.Err() == nil; {
					receipt, err = c.PostCutRecord(ctx, name, record)
				}
				return err
			})
		} else {
			for err = client.ErrPending; errors.Is(err, client.ErrPending) && ctx.Err() == nil; {
				receipt, _, err = client.Feeder{Genesis: s.Genesis, Namespace: name, Send: s.batch}.PostRecord(ctx, record)
			}
		}
		if err != nil {
			return nil, err
		} else if receipt.Mark != at || receipt.Size != len(data) || receipt.Commitment != record.Blob.Commitment() {
			return nil, s.wrongf("the answer to record %d of %s is about %v", at.Number, name, receipt)
		}
		return []stored{{commitment: receipt.Commitment, expires: receipt.ExpiresAt, height: receipt.Height, data: data, namespace: name, number: at.Number}}, nil
	}
}
