package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/node"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

func init() { register(evidenceCommand) }

func evidenceCommand() *cobra.Command {
	var genesisFile string
	cmd := &cobra.Command{
		Use:     "evidence FILE",
		GroupID: groupRun,
		Short:   "Check a node's proofs of double signing or of a fork",
		Long: `Evidence checks each case in a node's data/evidence.jsonl against the genesis, so
that an accusation rests on the validator's own signatures and on no node's word.
It exits with 1 if a case proves nothing, or if there is none.

Given a data/fork-HEIGHT.json, it checks the certificates of both branches, and
names the validators that signed both.`,
		Example: "  barge evidence alice/data/evidence.jsonl --genesis charter/genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			g, err := home.ReadGenesis(genesisFile)
			if err != nil {
				return err
			}
			if fork, err := node.ReadFork(args[0]); err == nil {
				return checkFork(cmd.OutOrStdout(), g, fork)
			}
			statements, err := node.ReadEvidence(g, args[0])
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("there is no %s: a node writes that file only when it sees a validator sign twice", args[0])
			} else if err != nil || len(statements) == 0 {
				return cmp.Or(err, fmt.Errorf("%s holds no case of double signing", args[0]))
			}
			var failures []error
			for pair := range slices.Chunk(statements, 2) {
				if err := checkCase(g, pair[0], pair[1]); err != nil {
					failures = append(failures, fmt.Errorf("the case at %s proves nothing: %w", pair[0].Position, err))
				} else {
					fmt.Fprintf(cmd.OutOrStdout(), "Proven: %s signed twice at %s.\n", g.CharterAt(pair[0].Height).Validators[pair[0].Signer].Name, pair[0].Position)
				}
			}
			return errors.Join(failures...)
		},
	}
	cmd.Flags().StringVar(&genesisFile, "genesis", "", "the chain's genesis.json `file`")
	requireFlags(cmd, "genesis")
	return cmd
}

func checkCase(g *chain.Genesis, a, b chain.Statement) error {
	if !a.Conflicts(b) {
		return errors.New("its two statements do not conflict")
	}
	return cmp.Or(g.CharterAt(a.Height).VerifyStatement(a), g.CharterAt(b.Height).VerifyStatement(b))
}

func checkFork(out io.Writer, g *chain.Genesis, fork node.Fork) error {
	known, errKnown := fork.Known.Commit.Verify(g)
	other, errOther := fork.Other.Commit.Verify(g)
	if err := cmp.Or(errKnown, errOther); err != nil {
		return fmt.Errorf("the file proves nothing: %w", err)
	}
	for _, c := range []chain.Certified{known, other} {
		fmt.Fprintf(out, "A quorum committed %s at height %d.\n", c.Hash(), c.Header().Height)
	}
	if !forks.Conflict(known.Proof(), other.Proof()) {
		return fmt.Errorf("these two alone prove nothing: the node found that they have different ancestors at height %d, by headers in its store", fork.Height)
	}
	var both []string
	for i := range known.Certificate().Signers.All() {
		if other.Certificate().Signers.Has(i) {
			both = append(both, g.CharterAt(known.Header().Height).Validators[i].Name)
		}
	}
	fmt.Fprintf(out, "Proven: they cannot be in one chain. Both were signed by %s.\n", strings.Join(both, ", "))
	// The operator does not sign an order, so a quorum can make one up.
	if a, b := known.Certificate().Era, other.Certificate().Era; a != b {
		fmt.Fprintf(out, "One claims order %d. Unless you gave that order, they have signed twice.\n", max(a, b))
	}
	return nil
}
