package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

func init() { register(resumeCommand) }

func resumeCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:     "resume",
		GroupID: groupRun,
		Short:   "Let rebooted validators go on without those that are missing",
		Long: `After nearly all validators' machines have restarted, none can tell that it was not
put back from a backup. They then wait until every validator has answered, and most
of the followers that they remember. 'barge status' names those that are missing.
Resume lets them go on without those.
Give it a validator as --node. The order is for the starts that wait now, so it
works once. A validator that is a quorum by itself needs it after each reboot.

After a mere reboot or power cut that is safe. If so many validators were restored
or have lost their signing records that the rest are no quorum, it refuses, since
a missing node may have later blocks. Only 'barge order' gives those up.

No node can see that its whole disk was put back from a snapshot. So give --height
and --hash the height and the block_hash of the last receipt that your sequencers
hold. Resume refuses unless the validators have that block or a later one, or are
locked on it. It also refuses if any --node has a later block than they do.

It returns once the chain has made a block. Exit codes: 0 done, 1 failed, 2 refused
with no effect, 5 no block in time (see barge status; running it again is safe).`,
		Example: "  barge resume --genesis genesis.json --operator-key operator.key --node http://10.0.0.1:7001 --height 86400 --hash $BLOCK_HASH",
		Args:    cobra.NoArgs,
	}
	flags.add(cmd)
	flags.addTimeout(cmd, time.Minute)
	keyFile := cmd.Flags().String("operator-key", "", "the operator's key `file`")
	var last lastReceipt
	cmd.Flags().Uint64Var(&last.height, "height", 0, "refuse unless the validators have the block of this `height`, such as the last receipt's")
	hash := cmd.Flags().String("hash", "", "that block's `hash`, which is needed if the validators have only locked it")
	requireFlags(cmd, "operator-key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *hash != "" && last.height == 0 {
			return usageErrorf("--hash needs --height")
		} else if *hash != "" {
			if err := last.hash.UnmarshalText([]byte(*hash)); err != nil {
				return usageErrorf("--hash: %w", err)
			}
		}
		operator, err := home.ReadKey(*keyFile)
		if err != nil {
			return usageErrorf("--operator-key: %w", err)
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			_ = c.SyncCharters(ctx) // If no node answers, the search for the wait says so.
			if !isOperator(ctx, c, operator) {
				return usageErrorf("--operator-key: %s is not the key of this chain's operator", *keyFile)
			}
			node, before, err := findWait(ctx, c.Genesis(), &flags, last)
			if err != nil {
				return err
			}
			if err := resume(ctx, c.Genesis(), operator, node, before); err != nil {
				return err
			}
			return printEffect(func() error {
				missing := slices.Concat(before.Wait.Missing, before.Wait.Followers)
				if len(missing) == 0 {
					return flags.printLine(cmd, before.Wait, "The chain goes on.")
				}
				return flags.printLine(cmd, before.Wait, fmt.Sprintf("The chain goes on without %s.", strings.Join(missing, ", ")))
			})
		})
	}
	return cmd
}

// findWait returns the first node that knows of validators that wait. It gives one that has just started the time to find out.
// It fails if that node lacks the block of a height, or one that another node has.
func findWait(ctx context.Context, g *chain.Genesis, f *clientFlags, last lastReceipt) (client.Node, client.Status, error) {
	for began := time.Now(); ; time.Sleep(resumePoll) {
		statuses, failures := askEach(ctx, f, client.Node.Status)
		if i := slices.IndexFunc(statuses, func(s client.Status) bool { return s.Wait != nil && s.GenesisHash == g.Hash() }); i >= 0 {
			return f.node(f.nodes[i]), statuses[i], checkNothingIsLost(statuses[i], statuses, last)
		}
		isStarting := func(s client.Status) bool { return s.Role == string(home.Validator) && s.State == client.Syncing }
		if time.Since(began) < 2*askTimeout && ctx.Err() == nil && slices.ContainsFunc(statuses, isStarting) {
			continue
		}
		if !slices.Contains(failures, nil) {
			return client.Node{}, client.Status{}, exitError{exitTryAgain, errors.Join(failures...)}
		}
		s := statuses[slices.Index(failures, nil)]
		if s.Role != string(home.Validator) && !s.State.IsAtTip() {
			return client.Node{}, s, usageErrorf("%s is a follower, and cannot tell who waits: name a validator with --node", s.Name)
		}
		return client.Node{}, s, usageErrorf("there is nothing to resume: %s", strings.TrimSuffix(fmt.Sprintf("%s is %s: %s", s.Name, s.State, s.Reason), ": "))
	}
}

// lastReceipt names the block of the operator's last receipt. Either part may be zero.
type lastReceipt struct {
	height uint64
	hash   chain.Hash
}

const seeGivingUp = "start a node that has it, or if none has, see 'Giving up blocks' in docs/recovery.md"

// check fails unless a waiting validator has the block, or is locked on it. The height alone does not show that, since a restored one can be locked on another.
// Below the tip the height must do, since a stalled node shows no block.
func (r lastReceipt) check(waiting client.Status) error {
	isNext := r.height == waiting.Height+1 && !waiting.Wait.Locked.IsZero()
	switch {
	case isNext && r.hash.IsZero():
		return usageErrorf("%s ends at block %d, and is locked on %s as block %d, which it will commit next: add the block_hash of the receipt as --hash, to check that it is that block",
			waiting.Name, waiting.Height, waiting.Wait.Locked, r.height)
	case isNext:
		return r.checkHash(waiting.Name, waiting.Wait.Locked)
	case r.height > waiting.Height:
		return usageErrorf("%s ends at block %d and lacks block %d of --height, so to go on could fork the chain: "+seeGivingUp, waiting.Name, waiting.Height, r.height)
	case r.height == waiting.Height:
		return r.checkHash(waiting.Name, waiting.Hash)
	}
	return nil
}

func (r lastReceipt) checkHash(node string, theirs chain.Hash) error {
	if !r.hash.IsZero() && r.hash != theirs {
		return usageErrorf("block %d is %s at %s, and not the block of --hash, so to go on could fork the chain: "+seeGivingUp, r.height, theirs, node)
	}
	return nil
}

// checkNothingIsLost refuses to resume a validator below a block that is known to be committed, or that an absent node may have.
// Blocks of an earlier era do not count, since an order may have given them up.
func checkNothingIsLost(waiting client.Status, all []client.Status, last lastReceipt) error {
	if waiting.Wait.Restored {
		return usageErrorf("too many validators were restored, so to go on could fork the chain, whatever the last receipt's height: "+
			"start the missing nodes, or if they are lost, see 'Giving up blocks' in docs/recovery.md. %s says: %s", waiting.Name, waiting.Reason)
	}
	if err := last.check(waiting); err != nil {
		if order := waiting.Order; order.Era > 0 && last.height > order.Height {
			return usageErrorf("order %d has given up the blocks above %d, so leave out --height and --hash if the receipt is from before it. If it is later: %w", order.Era, order.Height, err)
		}
		return err
	}
	for _, s := range all {
		height := s.Height
		if s.CertifiedHeight != waiting.Height+1 || waiting.Wait.Locked.IsZero() { // A lagging follower gives receipts. The locked block will be committed.
			height = max(height, s.CertifiedHeight)
		}
		if s.GenesisHash == waiting.GenesisHash && height > waiting.Height && s.Order.Era >= waiting.Order.Era {
			return usageErrorf("%s ends at block %d and %s has block %d, so to go on could fork the chain: let it fetch that first", waiting.Name, waiting.Height, s.Name, height)
		}
	}
	return nil
}

const resumePoll = 100 * time.Millisecond

// orderToResume looks a wait's names up in the charter that its node goes by. The checkpoint may have
// later ones that the node's order has voided, since a client obeys an order only once its era has a block.
func orderToResume(g *chain.Genesis, s client.Status) (chain.Resume, error) {
	if s.Order.Era > g.NewestEra() && g.VerifyOrder(s.Order) == nil {
		obeying := g.Copy()
		for _, link := range g.Links() {
			if _, err := obeying.Learn(link); err != nil {
				return chain.Resume{}, err
			}
		}
		obeying.Obey(s.Order)
		g = obeying
	}
	g.Reach(s.Height)
	return s.Wait.Order(g)
}

// resume sends the order for a node's wait, and returns once that node has a new block.
func resume(ctx context.Context, g *chain.Genesis, operator chain.PrivateKey, node client.Node, before client.Status) error {
	order, err := orderToResume(g, before)
	if err != nil {
		return err
	}
	if err := node.Resume(ctx, g.SignResume(operator, order)); err != nil {
		return err
	}
	for last := before; last.Height == before.Height || !last.State.IsAtTip(); time.Sleep(resumePoll) {
		if s, err := node.Status(ctx); err == nil {
			last = s
		} else if ctx.Err() != nil {
			return fmt.Errorf("%s has the order, but no new block (%w): %s", last.Name, ctx.Err(), last.Reason)
		}
	}
	return nil
}
