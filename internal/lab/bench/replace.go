package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

// A change of validators is recorded among the faults: when it was proposed, and when the last block before it was committed.
const (
	Proposal FaultKind = "proposal"
	Boundary FaultKind = "boundary"
)

// BoundaryAftermath is how long after one change the next is proposed.
const BoundaryAftermath Seconds = 6

// replacements returns how many validators each change replaces. What is no number counts as zero.
func (p Plan) replacements() (counts []int) {
	for text := range strings.FieldsFuncSeq(p.Replace, func(r rune) bool { return r == ',' }) {
		count, _ := strconv.Atoi(text)
		counts = append(counts, count)
	}
	return counts
}

func (p Plan) validateReplace() error {
	switch counts := p.replacements(); {
	case p.Replace == "":
	case counts == nil || slices.Min(counts) < 1:
		return errors.New("--replace-validators takes positive numbers, such as 40,120")
	case p.HasFaults() || p.Harbor.Burst != "":
		return errors.New("--replace-validators goes neither with faults nor with --burst")
	}
	return nil
}

func (p Plan) replaceFits(network *devnet.Network) error {
	if most := min(len(network.Validators()), len(network.Followers())); p.Replace != "" && slices.Max(p.replacements()) > most {
		return fmt.Errorf("--replace-validators swaps validators for followers, and so can replace %d at most", most)
	}
	return nil
}

// replaceValidators has the first node's host make one change after another. It signs as the operator and
// as every validator, with the keys in the network's folder. The newcomers show by themselves that they are ready.
func (r *run) replaceValidators(ctx context.Context) {
	if r.Local()[0] != r.Nodes[0] {
		return
	}
	// The sequencers are seated from the other end.
	a := assembly{run: r, genesis: r.Genesis.Copy(), outsiders: r.plan.shuffled(r.Followers())}
	slices.Reverse(a.outsiders)
	var at Seconds
	for _, count := range r.plan.replacements() {
		r.sleepUntil(ctx, at)
		if err := a.replace(ctx, count); r.now() > r.length {
			r.failf("the load ended before %d validators were replaced, which takes %d blocks: raise --duration", count, count+chain.CharterDelay)
			return
		} else if err != nil {
			r.failf("replacing %d validators: %v", count, err)
			return
		}
		at = r.now() + BoundaryAftermath
	}
}

type assembly struct {
	run       *run
	genesis   *chain.Genesis
	outsiders []devnet.Node // in the order in which they are called on
}

func (a *assembly) replace(ctx context.Context, count int) error {
	r, what := a.run, fmt.Sprint(count, " validators")
	old, node := a.genesis.NewestCharter(), r.nodes[0]
	note, err := a.approved(old, count)
	if err != nil {
		return err
	}
	r.noteFault(Proposal, what)
	_, err = untilAvailable(ctx, new(int), func() (client.Charters, error) { return node.PostChange(ctx, note) })
	for err == nil && old.Successor() == nil && sleep(ctx, retryPause) {
		if links, _ := node.Links(ctx, old.Number); links != nil { // If that fails, it is asked again.
			_, err = a.genesis.Learn(links[0])
		}
	}
	for err == nil && sleep(ctx, retryPause/10) {
		if r.ledger.last().Height+1 >= old.Successor().From {
			r.noteFault(Boundary, what)
			return nil
		}
	}
	return errors.Join(err, ctx.Err())
}

// approved returns the proposal that replaces some of a charter's validators, each by an outsider of its region if there is one.
func (a *assembly) approved(ch *chain.Charter, count int) (_ *chain.Change, err error) {
	r := a.run
	read := func(path string) chain.PrivateKey {
		key, failure := home.ReadKey(path)
		if err = errors.Join(err, failure); failure != nil {
			return home.NewKey()
		}
		return key
	}
	keyOf := func(node devnet.Node) chain.PrivateKey { return read(r.Home(node).Path(home.KeyFile)) }
	members := slices.DeleteFunc(slices.Clone(r.Nodes), func(n devnet.Node) bool { return ch.IndexOfName(n.Name) < 0 })
	draft, leavers := ch.Propose(0), r.plan.shuffled(members)[:count]
	for _, leaver := range leavers {
		i := max(0, slices.IndexFunc(a.outsiders, func(n devnet.Node) bool { return n.Region == leaver.Region }))
		key := keyOf(a.outsiders[i])
		draft.Validators[ch.IndexOfName(leaver.Name)] = chain.Member{Name: a.outsiders[i].Name, Key: key.Public(), VotingKey: key.Public(), BLSKey: key.BLS().Public(), Power: 1}
		a.outsiders = slices.Delete(a.outsiders, i, i+1)
	}
	a.outsiders = append(a.outsiders, leavers...)
	note := &chain.Change{Proposal: ch.SignMotion(read(filepath.Join(r.Dir, devnet.OperatorKeyFile)), draft)}
	for _, member := range members {
		note.Approvals = append(note.Approvals, ch.Approve(keyOf(member), note.Proposal))
	}
	return note, err
}
