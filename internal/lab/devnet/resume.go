package devnet

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

func (n Node) client() client.Node { return client.Node{URL: n.API, HTTP: prober} }

// Resume gives a validator on this machine the operator's order that its status calls for, as barge resume does.
func (n *Network) Resume(ctx context.Context, validator Node, status client.Status) error {
	operator, err := home.ReadKey(filepath.Join(n.Dir, OperatorKeyFile))
	if err != nil {
		return err
	}
	h, err := home.Load(n.Home(validator)) // It has the charters.
	if err != nil {
		return err
	}
	h.Genesis.Reach(status.Height)
	order, err := status.Wait.Order(h.Genesis)
	if err != nil {
		return err
	}
	return validator.client().Resume(ctx, h.Genesis.SignResume(operator, order))
}

// ResumeLoneValidator plays the operator, until ctx ends, for a validator that is a quorum by itself and
// waits after a reboot. Like a careful one, it first sees that no node of the network has a later block.
func (n *Network) ResumeLoneValidator(ctx context.Context, fleet Fleet) {
	h, err := home.Load(fleet[0].Dir)
	if err != nil {
		return // Its node says why.
	}
	var lone Fleet
	for ch := h.Genesis.CharterBegun(); ch != nil; ch = ch.Successor() {
		for _, v := range ch.Validators {
			if p := fleet.Get(v.Name); p != nil && ch.IsQuorum(v.Power) {
				lone = append(lone, p)
			}
		}
	}
	for ; lone != nil && ctx.Err() == nil; time.Sleep(pollInterval) {
		for _, p := range lone {
			if s, err := p.client().Status(ctx); err == nil && s.Wait != nil && len(s.Wait.Missing) == 0 && n.endsBy(ctx, s.Height) {
				_ = n.Resume(ctx, p.Node, s) // Without the operator's key, the status says what to do.
			}
		}
	}
}

// ResumeWithout plays the operator, until ctx ends, for a network that is launched with some nodes set aside.
func (n *Network) ResumeWithout(ctx context.Context, fleet Fleet, absent []Node) {
	i := slices.IndexFunc(fleet, func(p *Process) bool { return p.Role == home.Validator })
	isExpected := func(name string) bool {
		return !slices.ContainsFunc(absent, func(node Node) bool { return node.Name == name })
	}
	for ; i >= 0 && ctx.Err() == nil; time.Sleep(5 * pollInterval) {
		if s, err := fleet[i].client().Status(ctx); err == nil && s.Wait != nil && !slices.ContainsFunc(s.Wait.Missing, isExpected) {
			_ = n.Resume(ctx, fleet[i].Node, s) // If it keeps failing, the network does not get ready, and its status says why.
		}
	}
}

// endsBy reports whether every node answers, and none has a block above a height.
func (n *Network) endsBy(ctx context.Context, height uint64) bool {
	return !slices.ContainsFunc(n.Nodes, func(node Node) bool {
		s, err := node.client().Status(ctx)
		return err != nil || s.Height > height || s.Rebuild != nil
	})
}
