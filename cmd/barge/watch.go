package main

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

func init() { register(watchCommand) }

func watchCommand() *cobra.Command {
	var flags clientFlags
	var from uint64
	var count int
	var asRecords bool
	cmd := &cobra.Command{
		Use:     "watch [NAMESPACE]",
		GroupID: groupClient,
		Short:   "Follow the chain, or one namespace, with no gap",
		Long: `Watch prints a line for each block, or with a namespace for each of its blobs,
until Ctrl-C. It verifies every block, and moves to another node if one
fails. With --json, a blob's line has its bytes in base64 as "data".

With --records it prints a line for each record of an ordered namespace, and --from is
a record's number. In any other it prints one for each blob and each whole payload.` + clientExitHelp,
		Example: `  barge watch
  barge watch my-rollup --from 1 --json | jq -r .commitment
  barge watch my-log --records --from 120 --archive http://127.0.0.1:3100   # also from a proxy's archive
  barge watch --count 10 --timeout 30s   # fails unless the chain moves`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if from == 0 && cmd.Flags().Changed("from") {
				return usageErrorf("heights and numbers start at 1: give --from 1, or leave it out for the latest")
			} else if asRecords && len(args) == 0 {
				return usageErrorf("--records needs a namespace")
			}
			return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
				if asRecords {
					return printEach(cmd, recordsFrom(ctx, c, chain.Namespace(args[0]), from), count, func(r client.Record) error {
						return flags.printLine(cmd, r, describeRecord(r.RecordReceipt))
					})
				} else if len(args) == 1 {
					return printEach(cmd, c.Follow(ctx, chain.Namespace(args[0]), from), count, func(b client.Blob) error {
						return flags.printLine(cmd, b, describeReceipt(b.Receipt))
					})
				}
				return printEach(cmd, c.Blocks(ctx, from), count, func(certified chain.Certified) error {
					b := client.NewBlock(c.Genesis(), certified.Proof())
					return flags.printLine(cmd, b, fmt.Sprintf("%d  %s  %.12s  by %s in round %d, %d blobs",
						b.Height, b.Time, b.Hash, b.Proposer, b.Round, len(b.Blobs)))
				})
			})
		},
	}
	flags.add(cmd)
	flags.addArchives(cmd)
	flags.addTimeout(cmd, 0)
	cmd.Flags().Uint64Var(&from, "from", 0, "the first `height`, or with --records the first number (default the latest)")
	cmd.Flags().BoolVar(&asRecords, "records", false, "print records and whole payloads, and not their pieces")
	cmd.Flags().IntVar(&count, "count", 0, "stop after this many lines (default never)")
	return cmd
}

// recordsFrom takes from as a number in an ordered namespace, and otherwise as a height.
func recordsFrom(ctx context.Context, c *client.Client, ns chain.Namespace, from uint64) iter.Seq2[client.Record, error] {
	if from > 0 {
		if _, _, err := c.LocateRecord(ctx, ns, from); !errors.Is(err, client.ErrInvalid) {
			return c.Records(ctx, ns, from)
		}
	}
	return c.RecordsFromHeight(ctx, ns, from)
}

// printEach takes Ctrl-C as the normal way to end. Whatever else cancels the work is a failure.
func printEach[T any](cmd *cobra.Command, values iter.Seq2[T, error], count int, show func(T) error) error {
	for value, err := range values {
		if err == nil {
			err = show(value)
		}
		if count--; errors.Is(err, context.Canceled) && cmd.Context().Err() != nil {
			return nil
		} else if err != nil || count == 0 {
			return err
		}
	}
	return nil
}
