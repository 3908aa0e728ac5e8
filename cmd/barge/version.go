package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() { register(versionCommand) }

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print this binary's version",
		Long:    "Version prints this binary's version. 'barge status' shows that of a running node, and 'barge peers' those of its peers.",
		Example: "  barge version",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "barge version", cmd.Root().Version)
			return err
		},
	}
}
