package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

func init() { register(getCommand) }

type getFlags struct {
	clientFlags
	output                         string
	receiptOnly, asBlob, asPayload bool
}

func getCommand() *cobra.Command {
	var f getFlags
	cmd := &cobra.Command{
		Use:     "get COMMITMENT | HEIGHT/INDEX",
		GroupID: groupClient,
		Short:   "Read a blob or a payload, checked against its commitment",
		Long: `Get writes the bytes of a blob or a payload to standard output, all or none of
them. With --json it prints their receipt, with the bytes in base64 as "data".

A read by place waits while the chain has no quorum, unless --allow-stale is given.
A place always names a blob. A commitment names a payload if it was saved as one's
manifest, and otherwise a blob. Anybody can save a manifest as a plain blob too,
so a script should say which it expects, with --blob or --payload.

A blob's commitment is the SHA-256 of its bytes. A payload's is not, and only its
receipt has it. To learn whether a post of either kind landed, post the same
bytes again: within the retry window that prints the same receipt. While the
chain stands still, it waits.` + clientExitHelp,
		Example: `  barge get 5891b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03
  barge get 42/0 --output frame.bin
  barge get --receipt 5891b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03
  barge post my-rollup frame.bin   # did that post land? If so, this prints its receipt`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if commitment, err := chain.ParseHash(args[0]); err == nil {
				return f.run(cmd, func(ctx context.Context, c *client.Client) error { return f.get(ctx, cmd, c, commitment) })
			}
			height, index, err := parsePlace(args[0])
			if err != nil {
				return err
			} else if f.asPayload {
				return usageErrorf("name a payload by its commitment, not by a place")
			}
			return f.run(cmd, func(ctx context.Context, c *client.Client) error {
				blob, err := c.GetAt(ctx, height, index)
				if err != nil {
					return err
				}
				return f.printBlob(cmd, blob)
			})
		},
	}
	f.add(cmd)
	f.addArchives(cmd)
	f.addTimeout(cmd, 30*time.Second)
	cmd.Flags().StringVarP(&f.output, "output", "o", "", "write the bytes to this `file`")
	cmd.Flags().BoolVar(&f.receiptOnly, "receipt", false, "print the newest receipt instead of the bytes")
	cmd.Flags().BoolVar(&f.asBlob, "blob", false, "read the blob with that commitment, even if it is a manifest")
	cmd.Flags().BoolVar(&f.asPayload, "payload", false, "read a payload, and fail if the commitment is not one's")
	cmd.MarkFlagsMutuallyExclusive("output", "receipt")
	cmd.MarkFlagsMutuallyExclusive("output", "json")
	cmd.MarkFlagsMutuallyExclusive("blob", "payload")
	return cmd
}

// parsePlace reads an argument that is no commitment.
func parsePlace(text string) (height uint64, index int, _ error) {
	before, after, _ := strings.Cut(text, "/")
	height, errHeight := strconv.ParseUint(before, 10, 63)
	index, errIndex := strconv.Atoi(after)
	if errHeight != nil || errIndex != nil {
		return 0, 0, usageErrorf("%q is neither a commitment of 64 hex digits nor a place such as 42/0", text)
	}
	return height, index, nil
}

// anyManifestTag also matches the formats of later releases.
var anyManifestTag = regexp.MustCompile(`^barge/\d+/manifest\x00`)

// get asks for a blob's receipt only if it must, since that takes a block or two.
func (f *getFlags) get(ctx context.Context, cmd *cobra.Command, c *client.Client, commitment chain.Hash) (err error) {
	ctx, done := c.AsOneCall(ctx)
	defer done()
	var blob client.Blob
	if blob.Data, err = c.Get(ctx, commitment); errors.Is(err, client.ErrNotFound) && !f.asBlob {
		return fmt.Errorf("%w\nA payload is found by the commitment in its receipt, not by the SHA-256 of its bytes", err)
	} else if err != nil {
		return err
	}
	if f.asPayload {
		return f.getPayload(ctx, cmd, c, commitment)
	} else if _, err := chain.DecodeManifest(blob.Data); err == nil && !f.asBlob {
		return f.getAsSaved(ctx, cmd, c, blob.Data)
	}
	if mayBeNewer := !f.asBlob && anyManifestTag.Match(blob.Data); f.receiptOnly || f.json || mayBeNewer {
		if blob.Receipt, err = c.Receipt(ctx, commitment); err != nil {
			return err
		} else if mayBeNewer && blob.Manifest {
			return errors.New("that payload's manifest needs a newer release of Barge")
		}
	}
	return f.printBlob(cmd, blob)
}

func (f *getFlags) getPayload(ctx context.Context, cmd *cobra.Command, c *client.Client, commitment chain.Hash) error {
	if f.receiptOnly {
		receipt, err := c.PayloadReceipt(ctx, commitment)
		if err != nil {
			return err
		}
		return f.printPayloadReceipt(cmd, receipt)
	}
	payload, err := c.GetPayload(ctx, commitment)
	if err != nil {
		return err
	}
	if f.json && (!f.stale || payload.Height == 0) { // Its place is printed too, and nobody has vouched for that yet.
		if payload.PayloadReceipt, err = c.PayloadReceipt(ctx, commitment); err != nil {
			return err
		}
	}
	return f.printBytes(cmd, payload, payload.Data)
}

func (f *getFlags) printBlob(cmd *cobra.Command, blob client.Blob) error {
	if f.receiptOnly {
		return f.printReceipt(cmd, blob.Receipt)
	}
	return f.printBytes(cmd, blob, blob.Data)
}

func (f *getFlags) printBytes(cmd *cobra.Command, withReceipt any, data []byte) (err error) {
	switch {
	case f.json:
		err = f.printLine(cmd, withReceipt, "")
	case f.output != "":
		err = writeOutput(f.output, data)
	default:
		_, err = stdout(cmd).Write(data)
	}
	return err
}
