package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

func charterConsentCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "consent",
		Short: "Show that you hold a key that is to become the operator's",
		Long: `Consent signs the latest block with a key, and prints the result. It is no secret, and
changes nothing. Whoever proposes the key as the operator's gives it to --set operator=.
It lasts for as many blocks as the retention has intervals.` + charterExitHelp,
		Example: "  barge charter consent --genesis genesis.json --operator-key new-operator.key",
		Args:    cobra.NoArgs,
	}
	flags.add(cmd)
	flags.addTimeout(cmd, 30*time.Second)
	file := cmd.Flags().String("operator-key", "", "the `file` of the new key")
	cmd.MarkFlagsOneRequired("operator-key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := home.ReadKey(*file)
		if err != nil {
			return usageErrorf("--operator-key: %w", err)
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			tip, err := c.LatestBrief(ctx)
			if err != nil {
				return err
			}
			consent := c.Genesis().SignConsent(key, tip.Header().Anchor())
			text, _ := consent.MarshalText() // It cannot fail.
			return flags.printLine(cmd, map[string]any{"key": consent.Key, "consent": consent}, string(text))
		})
	}
	return cmd
}
