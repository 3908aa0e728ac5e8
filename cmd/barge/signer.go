package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/node"
)

func init() { register(signerCommand) }

func signerCommand() *cobra.Command {
	var dir home.Dir
	cmd := &cobra.Command{
		Use:     "signer",
		GroupID: groupRun,
		Short:   "Hold a validator's voting keys and signing record apart from its node",
		Long: `Signer runs in the foreground, and signs for one node at a time. It never signs
two different things for one step of a round, whatever that node asks. While it
is away, the node serves reads and takes posts, and does not vote.

Make its home with 'barge signer init'. It is safe to kill. It exits with 1 if it
cannot start or its disk fails.`,
		Example: "  barge signer --home alice-signer",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveTheLog()
			return node.RunSigner(cmd.Context(), dir, cmd.ErrOrStderr())
		},
	}
	addHomeFlag(cmd, &dir)
	cmd.Flag("home").Usage = "the signer's `folder`"
	cmd.AddCommand(signerInitCommand())
	return cmd
}

func signerInitCommand() *cobra.Command {
	var dir home.Dir
	var to, address string
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Move a stopped node's voting keys and signing record into a home for a signer",
		Long: `Init makes the signer's home, and sets signer.address in the node's config.toml.
Move the new folder to the signer's machine, leave no copy behind, and start both.
The keys in it have been on the node's machine, so then replace them: run
'barge charter rotate' on the signer's home.`,
		Example: "  barge signer init --home alice --to alice-signer --address 10.0.0.9:7002",
		Args:    cobra.NoArgs,
		RunE: onStoppedNode(&dir, func(cmd *cobra.Command, h *home.Home) error {
			if err := h.SplitOffSigner(home.Dir(to), address); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The voting keys and the signing record of %s are now in %s.\nMove that folder to %s, run 'barge signer' on it there, and start the node.\n"+
				"Then run 'barge charter rotate' there too. Until then, whoever has had the node's files can vote as %[1]s.\n", h.Config.Name, to, address)
			return nil
		}),
	}
	addHomeFlag(cmd, &dir)
	cmd.Flags().StringVar(&to, "to", "", "the `folder` to make for the signer")
	cmd.Flags().StringVar(&address, "address", "", "the `host:port` at which the node will reach the signer")
	requireFlags(cmd, "to", "address")
	return cmd
}
