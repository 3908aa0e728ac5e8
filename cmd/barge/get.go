package main

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

func init() { register(getCommand) }

func getCommand() *cobra.Command {
	var flags clientFlags
	var output string
	var receiptOnly bool
	cmd := &cobra.Command{
		Use:     "get COMMITMENT | HEIGHT/INDEX",
		GroupID: groupClient,
		Short:   "Read a blob, checked against its commitment",
		Long: `Get writes a blob's bytes to standard output. With --json it prints the blob's
receipt, with the bytes in base64 as "data".` + clientExitHelp,
		Example: `  barge get 5891b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03
  barge get 42/0 --output frame.bin
  barge get --receipt $(sha256sum < frame.bin | cut -c1-64)   # did that post land?`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			fetch, err := parseBlobName(args[0], receiptOnly || flags.json)
			if err != nil {
				return err
			}
			return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
				blob, err := fetch(ctx, c)
				switch {
				case err != nil:
				case receiptOnly:
					err = flags.printReceipt(cmd, blob.Receipt)
				case flags.json:
					err = flags.printLine(cmd, blob, "")
				case output != "":
					err = os.WriteFile(output, blob.Data, 0o644)
				default:
					_, err = cmd.OutOrStdout().Write(blob.Data)
				}
				return err
			})
		},
	}
	flags.add(cmd)
	flags.addTimeout(cmd, 30*time.Second)
	cmd.Flags().StringVarP(&output, "output", "o", "", "write the bytes to this `file`")
	cmd.Flags().BoolVar(&receiptOnly, "receipt", false, "print the newest receipt instead of the bytes")
	cmd.MarkFlagsMutuallyExclusive("output", "receipt")
	cmd.MarkFlagsMutuallyExclusive("output", "json")
	return cmd
}

type blobFetcher func(context.Context, *client.Client) (client.Blob, error)

// parseBlobName asks for a commitment's receipt only if it must, since that takes a block or two.
func parseBlobName(name string, withReceipt bool) (blobFetcher, error) {
	if commitment, err := chain.ParseHash(name); err == nil {
		return func(ctx context.Context, c *client.Client) (blob client.Blob, err error) {
			if blob.Data, err = c.Get(ctx, commitment); err == nil && withReceipt {
				blob.Receipt, err = c.Receipt(ctx, commitment)
			}
			return blob, err
		}, nil
	}
	before, after, _ := strings.Cut(name, "/")
	height, errHeight := strconv.ParseUint(before, 10, 63)
	index, errIndex := strconv.Atoi(after)
	if errHeight != nil || errIndex != nil {
		return nil, usageErrorf("%q is neither a commitment of 64 hex digits nor a place such as 42/0", name)
	}
	return func(ctx context.Context, c *client.Client) (client.Blob, error) { return c.GetAt(ctx, height, index) }, nil
}
