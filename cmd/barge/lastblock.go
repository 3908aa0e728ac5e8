package main

import (
	"cmp"
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

func init() { register(lastBlockCommand) }

func lastBlockCommand() *cobra.Command {
	var dir home.Dir
	cmd := &cobra.Command{
		Use:     "last-block",
		GroupID: groupRun,
		Short:   "Print a stopped node's last block, for fork.chosen_block",
		Long: `Last-block prints the highest block that a stopped node has committed, with its
certificate. An order that settles a fork names the last block to keep that way.`,
		Example: "  barge last-block --home devnet/f000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			unlock, err := dir.Lock()
			if err != nil {
				return err
			}
			defer unlock()
			s, err := store.Open(vfs.Default, dir.Store(), h.Genesis, store.Options{Keep: h.Config.Storage.Keep.Duration, Archive: h.Config.Storage.Archive})
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, s.Close()) }()
			last, err := s.LastCommit()
			if last == nil {
				return cmp.Or(err, errors.New(`this node has no block: if no node has one, set fork.chosen_block = "genesis.json"`))
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(client.NewBlock(h.Genesis, *last))
		},
	}
	addHomeFlag(cmd, &dir)
	return cmd
}
