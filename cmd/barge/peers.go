package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/client"
)

func init() { register(peersCommand) }

func peersCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:     "peers",
		GroupID: groupClient,
		Short:   "Show who is up and who is down, as a node sees it",
		Long: `Peers lists every validator, and every follower that has a session with the node:
whether it is up, since when, where, and at what height and version. Those that
are down come first. A follower knows the heights and versions only of its own
peers, and addresses are shown only with --home, or on a test network's machine.

A validator that is up may still not vote, as when its signer is down. If the chain
stalls while enough are up, ask each of them with 'barge status'.

It exits with 0 if every node that was asked has answered, and otherwise with 5.`,
		Example: `  barge peers
  barge peers --node v001
  barge peers --json | jq -r '.validators[] | select(.state == "down") | .name'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := flags.resolveNodes(); err != nil {
				return err
			}
			views, failures := askEach(cmd.Context(), &flags, client.Node.Peers)
			for i, peers := range views {
				if failures[i] != nil {
					failures[i] = fmt.Errorf("no list of peers; %s: %w", checkTheNode, failures[i])
				} else if err := flags.printLine(cmd, peers, describePeers(peers, time.Now())); err != nil {
					return err
				}
			}
			if err := errors.Join(failures...); err != nil {
				return exitError{exitTryAgain, err}
			}
			return nil
		},
	}
	flags.addUnverified(cmd)
	return cmd
}

func describePeers(peers client.Peers, now time.Time) string {
	var up int
	var upPower, power uint64
	for _, v := range peers.Validators {
		if power += v.Power; v.State == client.Up {
			up, upPower = up+1, upPower+v.Power
		}
	}
	var b strings.Builder
	fmt.Fprintf(&b, "%s sees %d of %d validators up, with %d of %d of the power", peers.Name, up, len(peers.Validators), upPower, power)
	if peers.ReportedBy != "" {
		fmt.Fprintf(&b, ", by the report of %s", peers.ReportedBy)
	}
	b.WriteString(". A block needs more than two thirds.\n")

	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "NAME\tROLE\tSTATE\tFOR\tSESSION\tREGION\tADDRESS\tHEIGHT\tVERSION")
	rows := func(role string, list []client.Peer) {
		for _, p := range slices.SortedStableFunc(slices.Values(list), func(a, b client.Peer) int { return cmp.Compare(a.State, b.State) }) { // down, unknown, up
			height := "-"
			if p.Version != "" {
				height = fmt.Sprint(p.Height)
			}
			fmt.Fprintf(table, "\n%s\t%s\t%s\t%v\t%s\t%s\t%s\t%s\t%s", p.Name, role, p.State, max(0, now.Sub(p.Since.Std())).Round(time.Second),
				p.Session, cmp.Or(p.Region, "-"), cmp.Or(p.Address, "-"), height, cmp.Or(p.Version, "-"))
		}
	}
	rows("validator", peers.Validators)
	rows("follower", peers.Followers)
	_ = table.Flush() // A strings.Builder does not fail.
	return b.String()
}
