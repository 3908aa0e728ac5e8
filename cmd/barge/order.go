package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/store"
)

func init() { register(orderCommand) }

// maxAncestors bounds an order's file to 9 MB. It covers 36 hours at a block a second.
const maxAncestors = 1 << 17

type orderFlags struct {
	homes, drafts            []string
	genesis, keyFile, output string
	lastOrder                string
	lastCharter              int // negative if it is not given
	keepNothing, inForce     bool
	maxAge                   time.Duration
}

func orderCommand() *cobra.Command {
	var f orderFlags
	cmd := &cobra.Command{
		Use:     "order",
		GroupID: groupRun,
		Short:   "Write an order that settles a fork or gives up blocks",
		Long: `Order writes an order that keeps the blocks of some stopped nodes, through the
highest one, and GIVES UP EVERY OTHER BLOCK. It derives the heights and the era
from their stores, which it only reads.
Read "A fork" or "Giving up blocks" in docs/recovery.md first.

Copy the result to each validator's home as order.json, and start them. Nodes
pass a signed order on, and store it. Without --operator-key the result is a
draft: finish it on the operator's machine with --draft and --genesis. If the key
is lost, do that without the key, and copy the result to every node.

Each order is noted beside the key and the --genesis file. So the same drafts
give the same order again. A single draft keeps its era, so signing one that is
in force gives up nothing more. It is refused if an order for another block was
made since. To replace an order, write new drafts.

The new era waits for the validators of every order and charter that it undoes.
The command finds those in its notes and in the checkpoint beside the genesis. If
they cannot tell, it refuses until it is given --last-order and --last-charter.

A block that a validator has only locked may have receipts too. If a draft's node
has that lock and the blobs, the new era commits the same block again. So write
a draft on every validator that was not restored. The command names any locked
block that it gives up.`,
		Example: `  barge order --home devnet/v000 --home devnet/v001 --operator-key devnet/operator.key --output devnet/v000/order.json
  barge order --home /var/lib/barge --output draft.json
  barge order --draft draft.json --genesis genesis.json --operator-key operator.key --output order.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	cmd.Flags().StringArrayVar(&f.homes, "home", nil, "the `folder` of a stopped node whose blocks are kept; repeat it for more")
	cmd.Flags().StringArrayVar(&f.drafts, "draft", nil, "a `file` that this command wrote for such a node; repeat it for more")
	cmd.Flags().StringVar(&f.genesis, "genesis", os.Getenv("BARGE_GENESIS"), "the chain's genesis `file`, beside which the checkpoint lies; optional with --home ($BARGE_GENESIS)")
	cmd.Flags().StringVar(&f.keyFile, "operator-key", "", "the `file` of the operator's key")
	cmd.Flags().StringVarP(&f.output, "output", "o", "", "write the order to this `file`, and not to standard output")
	cmd.Flags().BoolVar(&f.keepNothing, "keep-nothing", false, "if none of those nodes has a block, give up all")
	cmd.Flags().BoolVar(&f.inForce, "in-force", false, "make no new order, but write the one that --home goes by, to sign it")
	cmd.Flags().DurationVar(&f.maxAge, "max-age", time.Hour, "refuse a draft that is older or dated further ahead, since the chain may have moved")
	cmd.Flags().StringVar(&f.lastOrder, "last-order", "", "without the notes: the `file` of the last order, or 'none' if the kept block is from after every order")
	cmd.Flags().IntVar(&f.lastCharter, "last-charter", -1, "the `number` of the last charter that was announced, if the notes cannot tell")
	cmd.Flags().Lookup("last-charter").DefValue = "0" // The help then shows no default.
	cmd.MarkFlagsOneRequired("home", "draft")
	cmd.MarkFlagsMutuallyExclusive("in-force", "draft")
	return cmd
}

func (f *orderFlags) run(cmd *cobra.Command) error {
	g, drafts, err := f.gather(cmd.PrintErrf)
	if err != nil {
		return err
	}
	order, err := mergeDrafts(drafts)
	if err != nil {
		return err
	}
	if order.MergeLocks(g, drafts); order.Height == 0 && order.Carried.IsZero() && !f.keepNothing && !f.inForce {
		return errors.New("none of these nodes has a block: name one that has or, to give up the whole chain, add --keep-nothing")
	}
	if order, err = f.finish(cmd, g, order); err != nil {
		return err
	}
	data, err := home.EncodeOrder(g, order)
	if err != nil {
		return err
	}
	if outlast(order.Era); f.output == "" {
		_, err = cmd.OutOrStdout().Write(data)
	} else {
		err = writeOutput(f.output, data)
	}
	remark := "It is not signed, so no node passes it on."
	if order.IsSigned() {
		remark = "It takes effect once a node starts with it as " + home.OrderFile + " in its home.\n" +
			"Give it to any Ethereum verifier first, with 'barge contract order': until then that accepts the blocks which it gives up."
	} else if order.IsDraft {
		remark += " It is only a draft, and knows nothing of later validators that its nodes have missed: finish it with --draft and --genesis, even without the key."
	}
	if err == nil {
		cmd.PrintErrf("Order %d keeps the blocks through %d (%s), and gives up all others.\n%s\n", order.Era, order.Height, order.Hash, remark)
		if !order.Carried.IsZero() {
			cmd.PrintErrf("It carries block %d (%s) over, which a validator had locked: the new era commits that first, so its receipts stay true.\n", order.Height+1, order.CarriedHash())
		}
		for _, block := range order.Locked {
			cmd.PrintErrf("It gives up %s, which a validator had locked, and which may have receipts. To keep it, add the draft of a validator that has its blobs, or use no order: see 'After many reboots' in docs/troubleshooting.md.\n", block)
		}
	}
	return err
}

// finish gives merged drafts their era, and any signature.
func (f *orderFlags) finish(cmd *cobra.Command, g *chain.Genesis, order forks.Order) (_ forks.Order, err error) {
	var key chain.PrivateKey
	if f.keyFile != "" {
		if key, err = f.operatorKey(g, order); err != nil {
			return order, err
		}
	}
	last, err := f.past(g, &order)
	if err != nil {
		return order, err
	}
	if order.Era, err = f.eraOf(order, last); err != nil {
		return order, err
	}
	for _, noted := range last.history() {
		order.Undone = append(order.Undone, noted.Order)
	}
	order.Undone = order.Undoing(order.Undone)
	if order.Later, err = order.LinksBeyond(g); err != nil {
		return order, err
	}
	order.IsDraft, order.IsPartial = len(f.notes()) == 0 && (!f.inForce || order.IsDraft || order.IsPartial), false
	if f.keyFile != "" {
		order.Sign(g, key)
	}
	if err := order.Check(g.NewestCharter()); err != nil {
		return order, err
	}
	if order.Drafted == 0 || order.Era <= last.Era {
		cmd.PrintErrln("This is no new order, and a node that has it gives up nothing more. For a new one, write new drafts with this release.")
	}
	if order.Era > last.Era || order.Era == last.Era && order.Drafted != 0 && order.IsSigned() && !last.IsSigned() {
		if err := (signing{order.Order, order.Drafted, order.CarriedHash(), g.Hash(), last.history()}).write(f.notes()); err != nil {
			cmd.PrintErrf("This order cannot be noted (%v). So do not repeat this command, and write new drafts for any other order.\n", err)
		}
	}
	return order, nil
}

// operatorKey returns the key, if nodes would take its signature both before and after an order.
func (f *orderFlags) operatorKey(g *chain.Genesis, order forks.Order) (chain.PrivateKey, error) {
	key, err := home.ReadKey(f.keyFile)
	if err != nil {
		return key, usageErrorf("--operator-key: %v", err)
	} else if key.Public() != g.NewestCharter().Operator {
		return key, usageErrorf("%s is not the key of this chain's operator", f.keyFile)
	}
	kept, err := order.Charters(g)
	if err == nil && kept.NewestCharter().Operator != key.Public() {
		err = usageErrorf("the order gives up the block that made this key the operator's, so nodes could not check its signature afterwards: give the unsigned order to every node")
	}
	return key, err
}

// gather returns the chain, and a draft for each home and file.
func (f *orderFlags) gather(warn func(string, ...any)) (g *chain.Genesis, drafts []forks.Order, err error) {
	if f.inForce && len(f.homes) > 1 {
		return nil, nil, usageErrorf("--in-force takes one --home")
	}
	for _, dir := range f.homes {
		h, err := home.Load(home.Dir(dir))
		if err != nil {
			return nil, nil, err
		}
		if g = cmp.Or(g, h.Genesis); g.Hash() != h.Genesis.Hash() {
			return nil, nil, usageErrorf("%s and %s are of different chains", f.homes[0], dir)
		}
		draft, err := f.draftOf(h, warn)
		if err == nil {
			err = learnChartersOf(draft, h.Genesis, g)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", dir, err)
		}
		drafts = append(drafts, draft)
	}
	if g == nil && f.genesis == "" {
		return nil, nil, usageErrorf("--draft needs --genesis")
	} else if g == nil {
		if g, err = home.ReadGenesis(f.genesis); err != nil {
			return nil, nil, err
		}
	}
	for _, path := range f.drafts {
		draft, err := home.ReadOrder(g, path)
		if err == nil {
			err = learnChartersOf(draft, g, g)
		}
		if err != nil {
			return nil, nil, err
		}
		drafts = append(drafts, draft)
	}
	return g, drafts, nil
}

// learnChartersOf has g know a draft's charters, which a source has. They count in g as far as they follow its own.
// The source's other charters are only remembered.
func learnChartersOf(draft forks.Order, source, g *chain.Genesis) error {
	branch, err := draft.Charters(source)
	if err != nil {
		return err
	}
	err = g.Recall(branch.Checkpoint())
	rememberAll(g, source.Checkpoint())
	return err
}

// draftOf returns an order that keeps all of a stopped node's blocks.
func (f *orderFlags) draftOf(h *home.Home, warn func(string, ...any)) (draft forks.Order, _ error) {
	earlier, err := h.ObeyLastOrder()
	switch {
	case err != nil:
		return draft, err
	case f.inForce && earlier.Era == 0:
		return draft, errors.New("this node has no order")
	case f.inForce:
		earlier.Drafted = 0
		return earlier, nil
	}
	// The date makes the era later than that of any order which this node has missed.
	era := max(earlier.Era+1, home.PresentEra())
	err = withStore(h, func(s *store.Store) error {
		if _, rebuilding := s.Rebuilding(); rebuilding {
			return errRebuilding
		}
		last, err := s.LastCommit()
		if err != nil {
			return err
		}
		if draft = forks.NewOrder(h.Charter(), era, chain.Certified{}, 0, nil); last != nil {
			chosen, err := h.Genesis.CertifyOnItsBranch(*last)
			if err != nil {
				return err
			}
			earliest := min(s.Bounds().Earliest, last.Header.Height)
			draft = forks.NewOrder(h.Charter(), max(era, last.Certificate.Era+1), chosen, earliest, ancestorsOf(s, chosen))
		}
		if err := s.FindStaged(); err != nil { // The order then names the locked blocks, and the disk's other blocks can still be kept.
			warn("%s: cannot read the blobs of a locked block: %v\n", h.Dir, err)
		}
		locks, err := locksOf(h)
		draft.NoteLocks(h.Genesis, locks, earlier, s)
		return err
	})
	draft.Drafted = now()
	return draft, err
}

// ancestorsOf returns the hashes below a block, its parent first, as far as the store's headers link to it.
func ancestorsOf(s *store.Store, block chain.Certified) (ancestors []chain.Hash) {
	for h := block.Header().Brief(); h.Height > 1 && len(ancestors) < maxAncestors; {
		ancestors = append(ancestors, h.Parent)
		parent, err := s.Brief(h.Height - 1)
		if err != nil || parent.Hash() != h.Parent {
			break
		}
		h = parent
	}
	return ancestors
}

// mergeDrafts returns an unsigned order that keeps the blocks of all drafts. It fails if they are seen to be of different branches.
func mergeDrafts(drafts []forks.Order) (forks.Order, error) {
	order := slices.MaxFunc(drafts, func(a, b forks.Order) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Drafted, b.Drafted))
	})
	for _, d := range drafts {
		if kept, known := order.KeptAt(d.Height); known && kept != d.Hash {
			return forks.Order{}, fmt.Errorf("these nodes have different blocks at height %d: name only nodes of the branch that you keep", d.Height)
		}
		order.Era = max(order.Era, d.Era)
	}
	order.Earliest = earliestOf(drafts)
	if len(drafts) == 1 && order.IsSigned() { // It is an order already, and keeps its era.
		order.Drafted = 0
	} else if len(drafts) > 1 && order.Drafted == 0 { // Earlier releases dated a draft only by its era.
		order.Drafted = chain.TimeOf(time.Unix(int64(order.Era)+1, 0))
	}
	order.Signature, order.Annex = chain.Signature{}, nil
	return order, nil
}

// earliestOf returns the lowest height from which the drafts' nodes have every block between them. That one of them lacks a block does not prove it expired.
func earliestOf(drafts []forks.Order) uint64 {
	drafts = slices.SortedFunc(slices.Values(drafts), func(a, b forks.Order) int { return cmp.Compare(b.Earliest, a.Earliest) })
	earliest := drafts[0].Earliest
	for _, d := range drafts {
		if !d.IsSigned() && d.Height > 0 && d.Height+1 >= earliest { // A signed order says nothing of what a node has now.
			earliest = d.Earliest
		}
	}
	return earliest
}
