package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/bench/suite"
	"github.com/barge-chain/barge/internal/lab/wan"
)

// memoryFolder holds the nodes' homes unless $TMPDIR names another, since 65 nodes write 500 MB a second.
const memoryFolder = "/dev/shm"

type suiteFlags struct {
	binary, out string
	json        bool
}

func benchSuiteCommand() *cobra.Command {
	var f suiteFlags
	var list strings.Builder
	for _, s := range suite.Scenarios(suite.Quarter) {
		fmt.Fprintf(&list, "\n  %-16s %s", s.Name, s.About)
	}
	cmd := &cobra.Command{
		Use:   "suite [SCENARIO...] [-- FLAGS OF BENCH]",
		Short: "Play a quarter of Harbor through every fault, and give each figure beside its target",
		Long: `Suite runs 'barge bench --tcp' for each scenario, or for the named ones, on 15
validators and 50 followers at 7.5 MB/s. Each takes about a minute. It needs Linux
and root, 16 cores, and 25 GB in $TMPDIR, or else in ` + memoryFolder + `. Flags after --
go to each run. A wrong answer fails the suite, but a missed target does not.

Scenarios:` + list.String(),
		Example: `  barge bench suite --out run1
  barge bench suite healthy backlog --binary old/barge
  barge bench suite follower-disks -- --validators 5 --followers 5`,
		RunE: f.run,
	}
	cmd.Flags().StringVar(&f.binary, "binary", "", "the `program` that runs the nodes, such as an older barge (default this one)")
	cmd.Flags().StringVar(&f.out, "out", "", "`folder` for suite.txt, suite.json and each scenario's results")
	cmd.Flags().BoolVar(&f.json, "json", false, "print the results as JSON")
	return cmd
}

// sizeAfter returns the size of the network once some further flags of bench apply.
func sizeAfter(further []string) (suite.Size, error) {
	var f benchFlags
	cmd := &cobra.Command{}
	f.add(cmd)
	allowDays(cmd)
	f.Validators, f.Followers, f.plan.Harbor.Load = suite.Quarter.Validators, suite.Quarter.Followers, suite.Quarter.Load
	err := cmd.ParseFlags(further)
	return suite.Size{Validators: f.Validators, Followers: f.Followers, Load: f.plan.Harbor.Load}, cmp.Or(err, cobra.NoArgs(cmd, cmd.Flags().Args()))
}

func (f *suiteFlags) run(cmd *cobra.Command, names []string) error {
	var further []string
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		names, further = names[:dash], names[dash:]
	}
	size, err := sizeAfter(further)
	if err != nil {
		return exitError{exitUsage, err}
	}
	scenarios, err := suite.Choose(size, names)
	if err != nil {
		return exitError{exitUsage, err}
	}
	program, err := os.Executable()
	if err := cmp.Or(err, wan.CanRoute()); err != nil {
		return err
	}
	if f.binary != "" {
		further = append(further, "--binary="+f.binary)
	}
	folder, live := cmp.Or(os.Getenv("TMPDIR"), memoryFolder), cmd.OutOrStdout()
	if f.json {
		live = cmd.ErrOrStderr()
	}
	var text strings.Builder
	out := io.MultiWriter(live, &text)
	fmt.Fprintf(out, "The nodes run %s, with their homes in %s. Times are in seconds.\n", cmp.Or(f.binary, program), folder)

	var results []suite.Result
	var missed, failed []string
	for _, s := range scenarios {
		args := s.Args(size, further)
		if f.out != "" {
			args = append(args, "--out="+filepath.Join(f.out, s.Name))
		}
		fmt.Fprintf(out, "\n%s: %s\nbarge %s\n", s.Name, s.About, strings.Join(args, " "))
		result := suite.Play(cmd.Context(), program, s.Name, args, folder)
		if err := cmd.Context().Err(); err != nil {
			return err
		}
		fmt.Fprint(out, result.Text())
		if results = append(results, result); result.Error != "" {
			failed = append(failed, s.Name)
		} else if !result.IsMet {
			missed = append(missed, s.Name)
		}
	}
	fmt.Fprintf(out, "\n%d of %d scenarios met every target. Missed: %v. Failed: %v.\n", len(results)-len(slices.Concat(missed, failed)), len(results), missed, failed)
	return errors.Join(f.write(cmd, results, text.String()), failure(failed))
}

func (f *suiteFlags) write(cmd *cobra.Command, results []suite.Result, text string) error {
	data, err := json.MarshalIndent(results, "", "  ")
	if f.json && err == nil {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", data)
	}
	if f.out == "" || err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(f.out, 0o755),
		os.WriteFile(filepath.Join(f.out, "suite.json"), data, 0o644), os.WriteFile(filepath.Join(f.out, "suite.txt"), []byte(text), 0o644))
}
