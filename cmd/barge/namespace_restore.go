package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/text"
)

func namespaceRestoreCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Give the chain back a registry that all nodes have lost",
		Long: `Restore posts a signed registry again, from the file *.registry that each change leaves
beside the operator's key, or from the JSON that 'barge namespace list --json' has printed.
A chain halts while its validators lack the registry in force. One node is enough, since it
passes the registry on.`,
		Example: "  barge namespace restore registry.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := readSavedRegistry(args[0])
			if err != nil {
				return usageErrorf("%s is not a registry as --json prints one: %v", args[0], err)
			}
			return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
				if err := c.RestoreRegistry(ctx, r); err != nil {
					return err
				}
				return flags.printLine(cmd, client.NewNamespaces(c.Genesis(), r), fmt.Sprintf("Registry %d is in force.", r.Sequence))
			})
		},
	}
	flags.add(cmd)
	flags.addTimeout(cmd, 2*time.Minute)
	return cmd
}

func readSavedRegistry(path string) (*chain.Registry, error) {
	data, err := text.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var saved client.Namespaces
	if err := json.Unmarshal(data, &saved); err != nil {
		return nil, err
	}
	return saved.Registry()
}
