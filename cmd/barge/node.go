package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/addresses"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/node"
)

// exitFork is the exit code of a node that has seen a fork. Starting it again only shows its peers the evidence.
const exitFork = 7

// exitTwin is that of a node whose key runs in an older process too. Starting it again only disturbs that one.
const exitTwin = 8

func init() { register(nodeCommand) }

func nodeCommand() *cobra.Command {
	var dir home.Dir
	cmd := &cobra.Command{
		Use:     "node",
		GroupID: groupRun,
		Short:   "Run one node",
		Long: `Node runs a validator or a follower in the foreground, and logs to standard error.
After SIGTERM or Ctrl-C it finishes its turn and its waiting posts, for 5 s at most,
and stops. It is also safe to kill. It exits with 1 if it cannot start or its disk
fails, with 7 if it has seen a fork, and with 8 if its key is already running
elsewhere. Its settings are in config.toml in its home.`,
		Example: "  barge node --home devnet/v000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveTheLog()
			err := node.Run(cmd.Context(), dir, cmd.ErrOrStderr())
			if errors.Is(err, node.ErrFork) {
				return exitError{exitFork, err}
			}
			if errors.Is(err, addresses.ErrTwin) {
				return exitError{exitTwin, err}
			}
			return err
		},
	}
	addHomeFlag(cmd, &dir)
	return cmd
}
