package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// placeFlags say where in an ordered namespace 'barge post' appends.
type placeFlags struct {
	epoch, number uint64
	takeOver      bool
}

func (f *placeFlags) add(cmd *cobra.Command) {
	cmd.Flags().Uint64Var(&f.epoch, "epoch", 0, "in an ordered namespace, the `epoch` that you have opened")
	cmd.Flags().Uint64Var(&f.number, "number", 0, "the `number` of the first file's record")
	cmd.Flags().BoolVar(&f.takeOver, "take-over", false, "open a new epoch, which fences every other appender, and append after the last record")
	cmd.MarkFlagsRequiredTogether("epoch", "number")
	cmd.MarkFlagsMutuallyExclusive("epoch", "take-over")
}

// append prints each file's receipt as it comes.
func (f *placeFlags) append(ctx context.Context, cmd *cobra.Command, out *clientFlags, c *client.Client, ns chain.Namespace, files [][]byte) (err error) {
	for i, data := range files { // Before anybody is fenced.
		if len(data) == 0 || len(data) > chain.MaxPayloadSize {
			return usageErrorf("input %d is empty or too large: a record has 1 to %d bytes, and nothing was posted", i+1, chain.MaxPayloadSize)
		}
	}
	print := func(r client.RecordReceipt) error {
		return printEffect(func() error { return out.printLine(cmd, r, describeRecord(r)) })
	}
	at := client.Position{Epoch: chain.Epoch(f.epoch), Next: f.number}
	if f.takeOver {
		if at, err = step(ctx, out, func(ctx context.Context) (client.Position, error) { return c.OpenEpoch(ctx, ns) }); err != nil {
			return err
		} else if err := refuseRepeat(ctx, cmd, out, c, ns, at, files); err != nil {
			return err
		}
		advice := fmt.Sprintf("give --epoch %d --number %d in place of --take-over", at.Epoch, at.Next)
		cmd.PrintErrf("Took over. To repeat this post, %s.\n", advice)
		defer func() {
			if err != nil && !errors.Is(err, client.ErrFenced) {
				err = fmt.Errorf("%w\nTo try again, %s", err, advice)
			}
		}()
	} else if at, files, err = postUntilNew(ctx, out, c, ns, at, files, print); err != nil {
		return err
	}
	appender, acks := c.AppenderAt(ctx, ns, at), make(chan *client.Ack, len(files))
	defer appender.Close()
	go func() {
		for _, data := range files {
			acks <- appender.Append(ctx, data)
		}
	}()
	for range files {
		receipt, err := step(ctx, out, (<-acks).Wait)
		if err == nil {
			err = print(receipt)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// postUntilNew posts files one at a time, through the first whose number was not saved, and returns the rest.
// So none is appended after one that conflicts, and a gap is reported.
func postUntilNew(ctx context.Context, out *clientFlags, c *client.Client, ns chain.Namespace, at client.Position, files [][]byte, print func(client.RecordReceipt) error) (client.Position, [][]byte, error) {
	current, err := step(ctx, out, func(ctx context.Context) (client.Position, error) { return c.Position(ctx, ns) })
	for isNew := false; err == nil && !isNew && len(files) > 0; at.Next, files = at.Next+1, files[1:] {
		var receipt client.RecordReceipt
		post := func(ctx context.Context) (client.RecordReceipt, error) {
			return c.PostRecord(ctx, ns, at.Epoch, at.Next, files[0])
		}
		if receipt, err = step(ctx, out, post); err == nil {
			isNew, err = at.Next >= current.Next, print(receipt)
		}
	}
	return at, files, err
}

// explainOrdered names the flags that a plain post to an ordered namespace lacks.
func explainOrdered(ctx context.Context, c *client.Client, ns chain.Namespace, err error) error {
	if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrTooLarge) {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		if registry, err := c.Registry(ctx); err == nil && registry.IsOrdered(ns) {
			return usageErrorf("%s is ordered, and nothing was posted: give --epoch and --number, or --take-over", ns)
		}
	}
	return err
}

func describeRecord(r client.RecordReceipt) string {
	if !r.IsRecord() {
		return describeReceipt(chain.Receipt(r))
	}
	return fmt.Sprintf("record %d in epoch %d  %s", r.Number, r.Epoch, describeReceipt(chain.Receipt(r)))
}
