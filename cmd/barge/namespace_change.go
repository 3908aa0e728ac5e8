package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

// inUseFor is how long after its last blob a namespace counts as a running rollup's.
const inUseFor = time.Hour

func addYesFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("yes", false, "make the change even if it would stop a rollup that has been posting")
}

// checkUse refuses a change that may stop a rollup by mistake, if the command has --yes and that is not given.
// A name that is removed can be registered again, so only a recent blob counts. One that becomes ordered stays so, and any blob counts.
func (f *clientFlags) checkUse(ctx context.Context, cmd *cobra.Command, c *client.Client, current, next *chain.Registry) error {
	if yes, err := cmd.Flags().GetBool("yes"); yes || err != nil {
		return nil
	}
	nodes := slices.Clone(f.nodes)
	var harms []string
	for _, n := range current.Namespaces {
		if _, stays := next.Lookup(n.Name); !stays {
			if age, err := f.sinceLastBlob(ctx, c, nodes, n.Name); err != nil {
				return err
			} else if age < inUseFor {
				harms = append(harms, fmt.Sprintf("%s would be removed, and it saved a blob %s ago.", n.Name, age.Round(time.Second)))
			}
		}
	}
	for _, name := range next.Ordered {
		if !current.IsOrdered(name) {
			if age, err := f.sinceLastBlob(ctx, c, nodes, name); err != nil {
				return err
			} else if age != never {
				harms = append(harms, fmt.Sprintf("%s would refuse plain blobs and rollups' frames for good, and it saved one %s ago.", name, age.Round(time.Second)))
			}
		}
	}
	if harms != nil {
		return usageErrorf("nothing has changed; if you mean the following, add --yes:\n%s", strings.Join(harms, "\n"))
	}
	return nil
}

// never is the age of the last blob of a namespace that has none.
const never = time.Duration(math.MaxInt64)

// sinceLastBlob goes by the word of the first node that answers, and moves that node to the front.
func (f *clientFlags) sinceLastBlob(ctx context.Context, c *client.Client, nodes []string, name chain.Namespace) (time.Duration, error) {
	var latest client.Latest
	for {
		brief, cancel := context.WithTimeout(ctx, askTimeout)
		data, err := f.node(nodes[0]).Fetch(brief, "/v1/namespaces/"+string(name)+"/blobs/latest")
		if cancel(); err == nil && json.Unmarshal(data, &latest) == nil {
			break
		}
		copy(nodes, append(slices.Clone(nodes[1:]), nodes[0]))
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("no node says whether %s is in use, so nothing has changed; --yes goes on without that (%v): %w", name, err, ctx.Err())
		case <-time.After(othersWithin):
		}
	}
	if len(latest.Receipts) == 0 {
		return never, nil
	}
	last, err := c.Block(ctx, latest.Receipts[0].Height)
	if errors.Is(err, client.ErrExpired) {
		return never, nil
	} else if err != nil {
		return 0, err
	}
	tip, err := c.LatestBrief(ctx)
	if err != nil {
		return 0, err
	}
	return max(0, tip.Header().Elapsed-last.Header().Elapsed), nil
}

// keepRegistries saves registries that have been in force beside the operator's key, for 'barge namespace restore'. Signing again would give other bytes.
// Each has its own file, since an order can bring an earlier one back into force.
func keepRegistries(cmd *cobra.Command, keyFile string, g *chain.Genesis, registries ...*chain.Registry) {
	for _, r := range registries {
		if g.VerifyPastRegistry(r) != nil { // It is the genesis's, or a copy without its EndsPause.
			continue
		}
		path := fmt.Sprintf("%s.%.16s.%d-%.8s.registry", keyFile, g.Hash().String(), r.Sequence, r.Hash().String())
		if err := home.WriteJSON(path, client.NewNamespaces(g, r)); err != nil {
			cmd.PrintErrf("The registry cannot be kept beside the key (%v), so save the output of 'barge namespace list --json'.\n", err)
			return
		}
	}
}
