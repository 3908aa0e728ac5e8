package main

import (
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/node"
)

func init() { register(nodeCommand) }

func nodeCommand() *cobra.Command {
	var dir home.Dir
	cmd := &cobra.Command{
		Use:     "node",
		GroupID: groupRun,
		Short:   "Run one node",
		Long: `Node runs a validator or a follower in the foreground, and logs to standard error.
SIGTERM or Ctrl-C stops it cleanly, and it is safe to kill. It exits with 1 if
it cannot start or its disk fails. Its settings are in config.toml in its home.`,
		Example: "  barge node --home devnet/v000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return node.Run(cmd.Context(), dir, cmd.ErrOrStderr())
		},
	}
	addHomeFlag(cmd, &dir)
	return cmd
}
