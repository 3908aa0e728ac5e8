package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/text"
)

func namespaceRestoreCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "restore FILE...",
		Short: "Give the chain back a registry that all nodes have lost",
		Long: `Restore posts a signed registry again, from the files *.registry that the changes leave
beside the operator's key, or from the JSON that 'barge namespace list --json' has printed.
Of several files it takes the one that the chain names. A chain halts while its validators
lack the registry in force. One node is enough, since it passes the registry on.`,
		Example: "  barge namespace restore registry.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var saved []*chain.Registry
			for _, path := range args {
				r, err := readSavedRegistry(path)
				if err != nil {
					return usageErrorf("%s is not a registry as --json prints one: %v", path, err)
				}
				saved = append(saved, r)
			}
			return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
				r, err := restoreNamed(ctx, c, saved)
				if err != nil {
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

// restoreNamed tries registries from the newest on, and returns the one that is then in force.
// It tries two at a time, since the chain may lack both the one in force and a pending one.
func restoreNamed(ctx context.Context, c *client.Client, saved []*chain.Registry) (*chain.Registry, error) {
	slices.SortFunc(saved, func(a, b *chain.Registry) int {
		return cmp.Or(cmp.Compare(b.Era, a.Era), cmp.Compare(b.Sequence, a.Sequence))
	})
	results := make([]error, len(saved))
	var tries sync.WaitGroup
	var taken atomic.Int64
	var isRestored atomic.Bool
	for range 2 {
		tries.Go(func() {
			for !isRestored.Load() {
				i := int(taken.Add(1)) - 1
				if i >= len(saved) {
					return
				} else if results[i] = c.RestoreRegistry(ctx, saved[i]); results[i] == nil {
					isRestored.Store(true)
				}
			}
		})
	}
	tries.Wait()
	if isRestored.Load() {
		return saved[slices.Index(results, nil)], nil
	}
	isOpen := func(err error) bool { return !errors.Is(err, client.ErrStale) && !errors.Is(err, client.ErrInvalid) }
	return nil, results[max(0, slices.IndexFunc(results, isOpen))]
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
