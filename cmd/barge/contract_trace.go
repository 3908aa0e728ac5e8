package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/client"
)

// headersPerTrace keeps a call of trace within one transaction's gas.
const headersPerTrace = 128

func contractTraceCommand() *cobra.Command {
	return printsArgument(&cobra.Command{
		Use:   "trace HEIGHT",
		Short: "Print the headers that tell a fork's kept branch from the other",
		Long: `Trace prints arguments of the contract's trace, one a line, to be given in turn after obey.
They are the headers from the last order's block down to the height at which the chain forked.
The contract then refuses every other block at those heights.`,
		Example: "  barge contract trace 42",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, c *client.Client, args []string) (argument, error) {
		height, err := strconv.ParseUint(args[0], 10, 63)
		if err != nil || height == 0 {
			return argument{}, usageErrorf("%q is not the height of a block", args[0])
		}
		last, err := c.Testified(ctx)
		if err != nil {
			return argument{}, err
		}
		order, err := c.ClaimedOrder(ctx, last.Certificate().Era) // The contract refuses the headers below any other block.
		if err != nil {
			return argument{}, err
		}
		if height > order.Height {
			return argument{}, fmt.Errorf("%w: the last order keeps no block at that height", client.ErrNotFound)
		}
		path, err := c.Path(ctx, last, order.Height) // The block may have expired.
		if err != nil {
			return argument{}, err
		}
		kept := path[len(path)-1]
		blocks, err := c.Ancestors(ctx, kept, height+1)
		blocks = append(blocks, kept)
		slices.Reverse(blocks)
		var lines []string
		for some := range slices.Chunk(blocks, headersPerTrace) {
			data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(order.Era)), some[0].Header().Height)
			for _, block := range some {
				header := block.Header().Brief().Append(nil)
				data = append(binary.BigEndian.AppendUint32(data, uint32(len(header))), header...)
			}
			lines = append(lines, hexArgument(data).Hex)
		}
		return argument{Hex: strings.Join(lines, "\n")}, err
	})
}
