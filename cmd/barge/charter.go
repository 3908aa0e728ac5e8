package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

func init() { register(charterCommand) }

func charterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "charter",
		GroupID: groupRun,
		Short:   "Change the validators, their keys and the limits while the chain runs",
		Long: `The charter names the validators and their power, the size of a block, the retention,
the protocol's version and the operator's key. The operator proposes a new one, and
validators with over two thirds of the power approve it, each on its own machine.
Once every newcomer's node follows the chain, a block announces the charter, and it
governs from 64 heights later. No node needs a restart.`,
		Example: "  barge charter show",
	}
	cmd.AddCommand(charterShowCommand(), charterProposeCommand(), charterApproveCommand(), charterRotateCommand(), charterConsentCommand())
	return cmd
}

const charterExitHelp = `

Exit codes: 0 done, 1 failed, 2 refused with no effect, 5 no answer in time (safe to try again).`

func charterShowCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "show",
		Short: "Print the charter in force, and what is pending or proposed",
		Long: `Show prints the charter in force, any that is pending, and each open proposal with the
validators that have yet to approve it.

With --checkpoint it also writes every charter into the folder charters/ beside the genesis
file. Each command reads that folder, and then takes no word of validators that had
retired by now. Renew it after later changes. Give it to new nodes together with the genesis.` + charterExitHelp,
		Example: "  barge charter show --node http://10.0.0.1:7001 --genesis genesis.json",
		Args:    cobra.NoArgs,
	}
	flags.add(cmd)
	flags.addTimeout(cmd, 30*time.Second)
	checkpoint := cmd.Flags().Bool("checkpoint", false, "keep the charters beside the file of --genesis")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *checkpoint && flags.genesis == "" {
			return usageErrorf("--checkpoint needs --genesis")
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			shown, err := c.Charters(ctx)
			if err == nil && *checkpoint {
				err = home.KeepCheckpoint(flags.genesis, c.Genesis())
			}
			if err != nil {
				return err
			}
			return flags.printLine(cmd, shown, describeCharters(c.Genesis(), shown))
		})
	}
	return cmd
}

func describeCharters(g *chain.Genesis, shown client.Charters) string {
	var b strings.Builder
	ch := shown.InForce
	fmt.Fprintf(&b, "Charter %d is in force at height %d, since height %d.\n", ch.Number, shown.Height, max(1, ch.FromHeight))
	fmt.Fprintf(&b, "  max_blobs    %d\n  block_bytes  %s\n  retention    %s\n  version      %d\n  operator     %s\n",
		ch.MaxBlobs, humanize.IBytes(uint64(ch.BlockBytes)), ch.Retention, ch.Version, ch.Operator.Printed())
	for _, v := range ch.Validators {
		fmt.Fprintf(&b, "  validator    %s, power %d, key %s", v.Name, v.Power, v.Key.Printed())
		if v.VotingKey != v.Key {
			fmt.Fprintf(&b, ", voting key %s", v.VotingKey.Printed())
		}
		b.WriteByte('\n')
	}
	if p := shown.Pending; p != nil {
		fmt.Fprintf(&b, "Charter %d is pending, and governs from height %d.\n%s", p.Number, p.FromHeight,
			listChanges(client.Differences(g.CharterNumbered(ch.Number), g.CharterNumbered(p.Number))))
	}
	for _, p := range shown.Proposals {
		fmt.Fprintf(&b, "Proposal %s is open.\n%s  approved: %s\n  yet to approve: %s\n", p.ID, listChanges(p.Changes), namesOrNobody(p.Approved), namesOrNobody(p.Lacking))
		if p.Waits != "" {
			fmt.Fprintf(&b, "  not announced: %q\n", p.Waits)
		}
	}
	if len(shown.Rotations) > 0 {
		fmt.Fprintf(&b, "New keys wait to be announced for %s.\n", strings.Join(shown.Rotations, ", "))
	}
	return strings.TrimSuffix(b.String(), "\n")
}

func listChanges(changes []string) string {
	if len(changes) == 0 {
		return "  - change nothing\n"
	}
	return "  - " + strings.Join(changes, "\n  - ") + "\n"
}

func namesOrNobody(names []string) string {
	if len(names) == 0 {
		return "nobody"
	}
	return strings.Join(names, ", ")
}

func charterApproveCommand() *cobra.Command {
	var flags clientFlags
	var dir home.Dir
	cmd := &cobra.Command{
		Use:   "approve ID",
		Short: "Approve a proposal as one validator",
		Long: `Approve shows what a proposal would change, asks, and signs it with the voting key of
the validator in --home. The node may be running. It returns once the approval is on
record. An approval cannot be taken back, but it ends when any other proposal is announced.` + charterExitHelp,
		Example: "  barge charter approve 5f3a… --home /var/lib/barge --node http://127.0.0.1:7001",
		Args:    cobra.ExactArgs(1),
	}
	flags.add(cmd)
	flags.addTimeout(cmd, 10*time.Minute)
	addHomeFlag(cmd, &dir)
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var id chain.Hash
		if err := id.UnmarshalText([]byte(args[0])); err != nil {
			return usageErrorf("ID is what 'barge charter propose' has printed: %w", err)
		}
		h, err := home.Load(dir)
		if err != nil {
			return usageErrorf("--home: %w", err)
		}
		if err := flags.actAs(cmd, dir); err != nil {
			return err
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			proposal, note, err := findProposal(ctx, c, id)
			if err != nil {
				return err
			} else if note == nil {
				return flags.sayAnnounced(cmd, c.Genesis(), id)
			}
			approval, err := approveAs(h, c.Genesis(), note.Proposal)
			if err != nil {
				return err
			}
			cmd.PrintErrf("Proposal %s would:\n%s", id, listChanges(proposal.Changes))
			if !*yes && !confirms(cmd, fmt.Sprintf("Approve it as %s?", h.Config.Name)) {
				return usageErrorf("not approved")
			}
			if err := c.SubmitChange(ctx, &chain.Change{Era: note.Era, Proposal: note.Proposal, Approvals: []chain.Approval{approval}}); errors.Is(err, client.ErrStale) && c.SyncCharters(ctx) == nil {
				return flags.sayAnnounced(cmd, c.Genesis(), id)
			} else if err != nil {
				return refusedChange(err)
			}
			return printEffect(func() error {
				return flags.printLine(cmd, map[string]any{"id": id, "validator": h.Config.Name}, fmt.Sprintf("The approval of %s is on record.", h.Config.Name))
			})
		})
	}
	return cmd
}

// findProposal returns no note unless the proposal is open.
func findProposal(ctx context.Context, c *client.Client, id chain.Hash) (client.Proposal, *chain.Change, error) {
	shown, err := c.Charters(ctx)
	if err != nil {
		return client.Proposal{}, nil, err
	}
	if i := slices.IndexFunc(shown.Proposals, func(p client.Proposal) bool { return p.ID == id }); i >= 0 {
		note, err := chain.DecodeChange(shown.Proposals[i].Note)
		return shown.Proposals[i], note, err
	}
	return client.Proposal{}, nil, nil
}

// sayAnnounced answers for a proposal that is not open. It is no failure if the others' approvals have been enough.
func (f *clientFlags) sayAnnounced(cmd *cobra.Command, g *chain.Genesis, id chain.Hash) error {
	for ch := g.CharterNumbered(1); ch != nil; ch = ch.Successor() {
		if c, err := chain.DecodeChange(ch.Link().Change.Bytes()); err == nil && c.Proposal != nil && c.Proposal.ID() == id {
			return f.printLine(cmd, map[string]any{"id": id, "charter": ch.Number},
				fmt.Sprintf("The proposal needs no more approvals: it is charter %d, which governs from height %d.", ch.Number, ch.From))
		}
	}
	return usageErrorf("no open proposal has the id %s, and it may have gone stale: see 'barge charter show'", id)
}

func approveAs(h *home.Home, g *chain.Genesis, m *chain.Motion) (chain.Approval, error) {
	ch := g.NewestCharter()
	index := ch.IndexOfName(h.Config.Name)
	switch {
	case g.Hash() != h.Genesis.Hash():
		return chain.Approval{}, usageErrorf("%s is a home of another chain than that of --genesis", h.Dir)
	case index < 0:
		return chain.Approval{}, usageErrorf("%s is not a validator under charter %d", h.Config.Name, ch.Number)
	case m.Version > chain.CurrentVersion:
		return chain.Approval{}, usageErrorf("the proposal needs Barge %s or later: upgrade this validator first, or it would stop at that charter", m.Release)
	}
	key, err := h.VotingKey(ch.Validators[index].VotingKey)
	if err != nil {
		return chain.Approval{}, usageErrorf("%w: if barge signer holds it, approve with that one's home", err)
	}
	return ch.Approve(key, m), nil
}

func confirms(cmd *cobra.Command, question string) bool {
	cmd.PrintErrf("%s [y/N] ", question)
	answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // No answer is a no.
	return slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer)))
}

// isOperator reports whether a key is the operator's under the charter in force or a pending one. It asks the nodes only if it must.
func isOperator(ctx context.Context, c *client.Client, key chain.PrivateKey) bool {
	is := func() bool {
		return key.Public() == c.Genesis().NewestCharter().Operator || key.Public() == c.Genesis().CharterInForce().Operator
	}
	return is() || c.SyncCharters(ctx) == nil && is()
}
