package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/home"
)

func init() { register(recoverCommand) }

const recoveryRisk = `The risk: this validator no longer knows what it signed. It adopts what its peers
remember, and votes again at once. If none of them remembers its lock, or has the
block on which it was locked, it gives that lock up, and if many have lost their
disks it may sign a second time. Until the chain has moved on it then counts
as one of the faulty. The chain is safe while those hold less than a third of the
power. So name a validator as lost only if it cannot be started, make sure that
no other machine runs with this key, and recover no more than the quorum needs.`

func recoverCommand() *cobra.Command {
	var dir home.Dir
	var order home.Recovery
	cmd := &cobra.Command{
		Use:     "recover",
		GroupID: groupRun,
		Short:   "Let a validator that lost its signing record vote again",
		Long: `A validator that has lost both copies of its signing record sits out the next two
heights, and needs no help while the others hold a quorum. If they do not, the
chain stalls and 'barge status' says so. The safe way out is an order: see 'Lost
signing records' in docs/troubleshooting.md. Run recover where a status asks for
it, which it may after that order. Elsewhere it could fork the chain, and has no
effect without --force.

It waits for the answer of every other validator, except those that --lost names,
and refuses a record that is intact. Even with --force it refuses if too many
records were lost, and after 'barge restore' it leaves nobody out. If the
validator has a signer, run it on that one's home first.

It works on a running node, or on one that is started within ten minutes.
If the node runs and the order has
no effect, the command says why, and exits with 1. Exit code 5 means that the
node has not said, and that the order may still stand. Ctrl-C withdraws an
order that the node has not taken yet.

` + recoveryRisk,
		Example: "  barge recover --home devnet/v003\n  barge recover --home devnet/v003 --lost v001 --force",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			if !h.MayValidate() {
				return fmt.Errorf("%s is a follower, which signs nothing and needs no recovery: just start it", h.Config.Name)
			}
			if _, err := h.Others(h.Genesis.CharterBegun(), order.Lost); err != nil { // The node looks them up again, in the charter in force.
				return fmt.Errorf("--lost: %w", err)
			}
			if err := dir.OrderRecovery(time.Now(), order); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s\n\n", recoveryRisk)
			if locks, _ := locksOf(h); len(locks) > 0 { // A record that cannot be read is why the command is run.
				fmt.Fprintf(cmd.OutOrStdout(), "Its latest lock is on %s, which may have receipts. That is given up if no peer that answers has it.\n", locks[len(locks)-1].Block())
			}
			if h.Config.Signer.Listen != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "The signer of %s may sign at one height again, and give up its lock there, in the next %.0f minutes. Now run this on its node's home.\n", h.Config.Name, home.RecoveryLifetime.Minutes())
				return nil
			}
			result, err := awaitRecovery(cmd.Context(), dir)
			if errors.Is(err, errOrderStands) {
				return exitError{exitTryAgain, fmt.Errorf("%s %w", h.Config.Name, err)}
			} else if err != nil {
				return fmt.Errorf("%s has not been recovered: %w", h.Config.Name, err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n", h.Config.Name, result)
			return nil
		},
	}
	addHomeFlag(cmd, &dir)
	cmd.Flags().StringSliceVar(&order.Lost, "lost", nil, "the `names` of validators that are lost for good, whose answers are not awaited")
	cmd.Flags().BoolVar(&order.IsForced, "force", false, "trust the peers' word even where that could fork the chain")
	return cmd
}

// orderTakenWithin is how long a node that runs may take to find the order.
const orderTakenWithin = 3 * time.Second

// awaitRecovery says what has become of the order. If it is interrupted, it takes the order back unless the node has it already.
func awaitRecovery(ctx context.Context, dir home.Dir) (string, error) {
	for began := time.Now(); time.Since(began) < 2*orderTakenWithin+home.RecoveryPatience; time.Sleep(50 * time.Millisecond) {
		switch failure, reported := dir.RecoveryOutcome(); {
		case failure != "":
			return "", errors.New(failure)
		case reported:
			return "has recovered. If the chain does not move, see what the other statuses ask for", nil
		case ctx.Err() != nil:
			if withdrawn, err := dir.WithdrawRecovery(); err != nil {
				return "", fmt.Errorf("the order stands, since it cannot be withdrawn: %w", err)
			} else if withdrawn {
				return "", errors.New("the command was interrupted, and has withdrawn the order")
			}
			return "", errOrderStands
		case time.Since(began) > orderTakenWithin && dir.IsRecoveryWaiting():
			return fmt.Sprintf("does not seem to run. It will recover if you start it within %.0f minutes", home.RecoveryLifetime.Minutes()), nil
		}
	}
	return "", errOrderStands
}

// errOrderStands is neither a success nor a failure: a node that finds the order as it starts keeps it, and says nothing meanwhile.
var errOrderStands = fmt.Errorf("has taken the order, and has not said what came of it. If it has just started, the order stands for %.0f minutes: see barge status", home.RecoveryLifetime.Minutes())
