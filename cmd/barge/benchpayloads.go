package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/bench"
)

// notWithPayloads lists the flags of the ordinary load, which --payloads replaces.
var notWithPayloads = []string{
	"rate", "saturate", "posts", "duration", "flood", "reads", "clients", "proposer-fault", "entry-fault", "kill-validators", "kill-followers",
	"outage", "loss", "local-loss", "slow", "restarts", "strangers", "host", "start-at", "out",
}

func (f *benchFlags) measurePayloads(cmd *cobra.Command, site bench.Site) error {
	cmd.PrintErrf("Posting payloads to %d validators and %d followers, with seed %d.\n", len(site.Validators()), len(site.Followers()), f.plan.Seed)
	all, err := bench.Payloads(cmd.Context(), site, int(f.payloads), f.plan.Seed)
	if f.json {
		return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(all))
	}
	for _, series := range all {
		fmt.Fprintln(cmd.OutOrStdout(), series)
	}
	return err
}

func (f *benchFlags) measureAppender(cmd *cobra.Command, site bench.Site) error {
	cmd.PrintErrf("Appending to %d validators and %d followers for %.0f s.\n", len(site.Validators()), len(site.Followers()), f.plan.Duration)
	result, err := bench.Appender(cmd.Context(), site, f.plan.Duration.Duration())
	if err != nil {
		return err
	} else if f.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), result)
	return err
}
