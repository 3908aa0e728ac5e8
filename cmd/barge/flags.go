package main

import (
	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/home"
)

// addHomeFlag adds the --home of every command that works on one node's folder.
func addHomeFlag(cmd *cobra.Command, dir *home.Dir) {
	cmd.Flags().StringVar((*string)(dir), "home", "", "the node's `folder`")
	cobra.CheckErr(cmd.MarkFlagDirname("home"))
	requireFlags(cmd, "home")
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
