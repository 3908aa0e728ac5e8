package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

func init() { register(postCommand) }

func postCommand() *cobra.Command {
	flags := clientFlags{posts: true}
	var place placeFlags
	cmd := &cobra.Command{
		Use:     "post NAMESPACE [FILE...]",
		GroupID: groupClient,
		Short:   "Post blobs or a payload, and wait until they are saved",
		Long: `Post sends each file, or standard input, as a blob, and prints its receipt once a
quorum has committed it. Several files share one block, in order, except for any
that was saved within the retry window and so keeps its place. A single input
of more than 128 KiB, and up to 16 MiB, is sent as a payload. Posting the same
bytes again is safe: within the retry window it gives the same receipt.
A payload gets half a second more than the default timeout for each 128 KiB.
After exit code 5 the post may still be committed; after 2 or 6 it will not be.

In an ordered namespace each file is a record of up to 16 MiB, and they are appended
in order. Give --epoch and the first one's --number, which is safe to repeat. Or give
--take-over, which fences every other appender and goes on after the last record.
That refuses files which an earlier take-over has left at the end of the log, and prints
the --epoch and --number to go on with. The default timeout begins anew with each receipt.
Exit code 7 means that the epoch is over, or that a number has other bytes.` + clientExitHelp,
		Example: `  echo hello | barge post demo
  barge post my-rollup frame-1.bin frame-2.bin --json
  barge post my-rollup frame.bin --key writer.key --node https://any.example
  barge post my-log block-1.bin block-2.bin --take-over --key writer.key
  barge post my-log block-3.bin --epoch 1 --number 3 --key writer.key
  BARGE_TOKEN=... barge post my-rollup frame.bin --genesis genesis.json --node https://a.example,https://b.example,https://c.example`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			// Before reading, or a file's name in its place would wait on the terminal.
			namespace := chain.Namespace(args[0])
			if err := namespace.Validate(); err != nil {
				return usageErrorf("the first argument, %q, must be the namespace: %v", args[0], err)
			}
			blobs, err := awaitBlobs(cmd.Context(), cmd.InOrStdin(), args[1:])
			if err != nil {
				return err
			}
			appends := place.takeOver || cmd.Flags().Changed("epoch")
			if !cmd.Flags().Changed("timeout") {
				flags.timesEachStep = appends
				for _, data := range blobs {
					flags.timeout += time.Duration(len(data)/chain.MaxBlobSize) * time.Second / 2
				}
			}
			return flags.run(cmd, func(ctx context.Context, c *client.Client) (err error) {
				if appends {
					return place.append(ctx, cmd, &flags, c, namespace, blobs)
				}
				defer func() { err = explainOrdered(ctx, c, namespace, err) }()
				if len(blobs) == 1 && len(blobs[0]) > chain.MaxBlobSize {
					receipt, err := c.PostPayload(ctx, namespace, blobs[0])
					if err != nil {
						return err
					}
					return printEffect(func() error { return flags.printPayloadReceipt(cmd, receipt) })
				}
				receipts, err := c.PostBatch(ctx, namespace, blobs...)
				if !slices.IsSortedFunc(receipts, func(a, b chain.Receipt) int { return cmp.Or(cmp.Compare(a.Height, b.Height), a.Index-b.Index) }) {
					cmd.PrintErrln("The files are not in this order on the chain: one had been saved before, and keeps its place.")
				}
				for i := 0; err == nil && i < len(receipts); i++ {
					err = printEffect(func() error { return flags.printReceipt(cmd, receipts[i]) })
				}
				return err
			})
		},
	}
	flags.add(cmd)
	flags.addTimeout(cmd, time.Minute)
	cmd.Flags().StringVar(&flags.token, "token", "", "the sequencer's token; $BARGE_TOKEN keeps it out of the process list")
	cmd.Flags().StringVar(&flags.keyFile, "key", "", "sign with the writer's key in this `file`, so that any node takes the post with no token")
	cmd.MarkFlagsMutuallyExclusive("token", "key")
	place.add(cmd)
	return cmd
}

// awaitBlobs is readBlobs, but a signal ends it. A read from a pipe or a terminal cannot be interrupted.
func awaitBlobs(ctx context.Context, stdin io.Reader, paths []string) ([][]byte, error) {
	var blobs [][]byte
	done := make(chan error, 1)
	go func() {
		var err error
		blobs, err = readBlobs(stdin, paths)
		done <- err
	}()
	select {
	case err := <-done:
		return blobs, err
	case <-ctx.Done():
		return nil, fmt.Errorf("nothing was posted: %w", context.Cause(ctx))
	}
}

func readBlobs(stdin io.Reader, paths []string) ([][]byte, error) {
	if len(paths) == 0 {
		paths = []string{"-"}
	}
	blobs := make([][]byte, len(paths))
	for i, path := range paths {
		var err error
		if blobs[i], err = readBlob(stdin, path); err != nil {
			return nil, err
		}
	}
	return blobs, nil
}

// readBlob stops one byte past the limit, which is enough to have the input refused.
func readBlob(in io.Reader, path string) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		in = file
	}
	return io.ReadAll(io.LimitReader(in, chain.MaxPayloadSize+1))
}
