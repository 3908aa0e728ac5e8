package main

import (
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
)

func init() { register(endPauseCommand) }

func endPauseCommand() *cobra.Command {
	return onRegistry(&cobra.Command{
		Use:     "end-pause",
		GroupID: groupLaunch,
		Short:   "Let blobs expire again after the validators' clocks were far ahead",
		Long: `Receipts that were given while the validators' clocks were ahead carry dates that are
too late. Once the clocks are right, no blob expires until those dates are no longer
ahead; the latest block's pause_ms says for how long. End-pause ends that wait, so that
the disks do not fill. Those blobs then last a whole window, but expire before the date
on their receipts. Tell their owners first. It is signed as a change to the registry.`,
		Example: "  barge end-pause --genesis genesis.json --operator-key operator.key",
		Args:    cobra.NoArgs,
	}, func([]string, *keyReader) (edit, error) {
		return func(r chain.Registry) (chain.Registry, error) {
			r.EndsPause = true
			return r, nil
		}, nil
	})
}
