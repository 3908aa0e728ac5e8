package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
)

// addHomeFlag adds the --home of every command that works on one node's folder.
func addHomeFlag(cmd *cobra.Command, dir *home.Dir) {
	cmd.Flags().StringVar((*string)(dir), "home", "", "the node's `folder`")
	requireFlags(cmd, "home")
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// allowDays lets every flag that takes a duration take days too, as the files do.
func allowDays(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		allowDays(child)
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		flag.Value = withDays{flag.Value}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // The help leaves out a default of zero, and knows it only in this form.
		}
	})
}

// withDays reads a duration for a flag that knows only Go's syntax.
type withDays struct{ pflag.Value }

func (w withDays) Set(text string) error {
	d, err := chain.ParseDuration(text)
	if err != nil {
		return err
	}
	return w.Value.Set(d.String())
}

// choices are the values of the flags that have only a few.
var choices = map[string][]string{"pace": {"steady", "eager"}, "commons": {"open", "closed"}, "proposer-fault": {"kill", "freeze"}}

// addCompletions tells the shell what each flag takes, by the word that its help shows for the value.
func addCompletions(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		addCompletions(child)
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch takes, _ := pflag.UnquoteUsage(flag); takes {
		case "", "file", "program": // The shell offers files by itself.
		case "folder":
			cobra.CheckErr(cmd.MarkFlagDirname(flag.Name))
		default:
			cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag.Name, cobra.FixedCompletions(choices[flag.Name], cobra.ShellCompDirectiveNoFileComp)))
		}
	})
}
