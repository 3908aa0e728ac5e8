// Barge runs and talks to a BFT chain that carries rollup blobs.
//
// Each file of this package holds one command, and adds it to the root itself.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/node/version"
)

// Exit codes that every command shares. A command picks another with [exitError].
const (
	exitFailure = 1 // the command ran and failed
	exitUsage   = 2 // the command line was wrong, and nothing was done
)

// Headings in the list of commands.
const (
	groupRun    = "run"
	groupClient = "client"
	groupTest   = "test"
	groupLaunch = "launch"
)

var commands []func() *cobra.Command

// register adds a command to the root. Call it from the init of the command's file.
func register(command func() *cobra.Command) { commands = append(commands, command) }

// exitError is an error that sets the exit code.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

// usageErrorf reports a wrong command line that cobra could not detect itself.
func usageErrorf(format string, args ...any) error {
	return exitError{exitUsage, fmt.Errorf(format, args...)}
}

func main() { os.Exit(run()) }

// run executes the command line. A command's context ends at the first SIGINT
// or SIGTERM, and a second one ends the process at once.
func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	cmd, err := newRoot().ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "barge:", err)
	exit := exitError{code: exitUsage} // what has no code came from cobra's parsing
	errors.As(err, &exit)
	if exit.code == exitUsage {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
	}
	return exit.code
}

// outliveTheLog keeps a server running after the reader of its log has ended. Go would end it at the next line.
func outliveTheLog() { signal.Ignore(syscall.SIGPIPE) }

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "barge",
		Short: "A BFT chain that carries rollup blobs",
		Long: `Barge is a BFT chain that carries rollup blobs. Post a blob to any node and
wait until it is saved; then any node returns the exact bytes.

Start with 'barge devnet', which runs a small network on this machine.

Every command exits with 0 if it succeeded, 1 if it failed, and 2 if its command
line was wrong or asked for a change that was refused. Those that use a network
have more codes, and most print JSON with --json.`,
		Example: `  barge devnet
  echo hello | barge post demo
  barge watch demo --from 1`,
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddGroup(
		&cobra.Group{ID: groupRun, Title: "Run a network:"},
		&cobra.Group{ID: groupClient, Title: "Use a network:"},
		&cobra.Group{ID: groupTest, Title: "Test a network:"},
		&cobra.Group{ID: groupLaunch, Title: "Launch a real network:"},
	)
	for _, command := range commands {
		cmd := command()
		if !cmd.Runnable() { // Cobra would answer a misspelt subcommand with help and success.
			cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		root.AddCommand(cmd)
	}
	markFailures(root)
	allowDays(root)
	tidyValues(root)
	addCompletions(root)
	return root
}

// markFailures gives every error from a command's own work an exit code, which
// tells it apart from an error in the command line.
func markFailures(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		markFailures(child)
	}
	work := cmd.RunE
	if work == nil {
		return
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := work(cmd, args)
		if err == nil || errors.As(err, new(exitError)) {
			return err
		}
		return exitError{exitFailure, err}
	}
}
