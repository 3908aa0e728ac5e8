package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

func contractEndorsementCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "endorsement FILE NUMBER",
		Short: "Print a charter's signature on an order",
		Long: `Endorsement prints the argument of the contract's endorse: the word of a quorum of the
charter with that number that it goes by the order in the file. Nodes collect these
by themselves, from the charter to which the order returns and each that it undoes.
It leaves the signature for the contract to check. If nodes have several, as after
a fork with two charters of that number, it prints each on a line.

It does not wait. It exits with 5 and names the validators that are missing, if any are.`,
		Example: "  barge contract endorsement order.json 1",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			order, err := readOrderForContract(args[0])
			if err != nil {
				return err
			}
			number, err := strconv.ParseUint(args[1], 10, 64)
			if err != nil {
				return usageErrorf("%q is not the number of a charter", args[1])
			}
			if err := flags.resolveNodes(); err != nil {
				return err
			}
			answers, failures := askEach(cmd.Context(), &flags, client.Node.Endorsements)
			if !slices.Contains(failures, nil) {
				return exitError{exitTryAgain, errors.Join(failures...)}
			}
			lines, err := endorsementsIn(answers, order, number)
			if err != nil {
				return err
			}
			found := argument{Hex: strings.Join(lines, "\n")}
			return flags.printLine(cmd, found, found.Hex)
		},
	}
	flags.addUnverified(cmd)
	return cmd
}

// endorsementsIn returns those of an order by the charters with a number, each once, or says why there is none.
func endorsementsIn(answers []client.Endorsements, order chain.Order, number uint64) (lines []string, _ error) {
	var others []uint64
	var missing []string
	for _, answer := range answers {
		for _, e := range answer.Complete {
			switch claimed, err := e.Claimed(); {
			case err != nil || e.Order != order.ID():
			case e.Charter != number:
				others = append(others, e.Charter)
			default:
				lines = append(lines, hexArgument(claimed.ForContract()).Hex)
			}
		}
		for _, a := range answer.Awaited {
			if a.Era == order.Era && a.Charter == number {
				missing = a.Missing
			}
		}
	}
	switch {
	case lines != nil:
		return slices.Compact(slices.Sorted(slices.Values(lines))), nil
	case missing != nil:
		return nil, exitError{exitTryAgain, fmt.Errorf("no quorum of charter %d has endorsed order %d yet: start %s with that order, and their signers too",
			number, order.Era, strings.Join(missing, ","))}
	case others != nil:
		return nil, fmt.Errorf("%w: only the charters %v have endorsed order %d", client.ErrNotFound, slices.Compact(slices.Sorted(slices.Values(others))), order.Era)
	}
	return nil, fmt.Errorf("%w: these nodes have no endorsement of order %d: ask one that has gone by it", client.ErrNotFound, order.Era)
}
