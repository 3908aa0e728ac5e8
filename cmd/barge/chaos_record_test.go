package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/audit"
)

func TestARecorderOfOnlySomeNodesMustBeAShare(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Chdir(t.TempDir())
	barge := func(line string) error {
		root := newRoot()
		root.SetArgs(strings.Fields(line))
		root.SetOut(io.Discard)
		return root.Execute()
	}
	if err := os.WriteFile("hosts", []byte("127.0.0.2 europe\n127.0.0.3 tokyo\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	if err := barge("init --dir net --validators 2 --followers 0 --hosts hosts"); err != nil {
		t.Fatal(err)
	}
	// A command line that is accepted gets as far as --out, which is taken.
	record := "chaos record --out hosts --network net/network.json "
	for flags, accepted := range map[string]bool{
		"--host 127.0.0.2":                       false,
		"--host 127.0.0.2 --seed 1":              false,
		"--host 127.0.0.2 --seed 1 --start-at 1": true,
		"--host 127.0.0.2 --witness v001":        true,
		"":                                       true,
	} {
		err := barge(record + flags)
		exit, _ := errors.AsType[exitError](err)
		if refused := exit.code == exitUsage && strings.Contains(err.Error(), "--start-at"); refused == accepted || accepted != errors.Is(err, fs.ErrExist) {
			t.Errorf("with %q: %v", flags, err)
		}
	}
}

func TestOnlyARecorderWithoutTheOperatorsKeyMayLeaveSharesUnchecked(t *testing.T) {
	var held audit.Report
	for p := range held.Verdicts {
		held.Verdicts[p].Checked = 1
	}
	for _, noOperator := range []bool{false, true} {
		if err := verdictOn(held, noOperator); err != nil {
			t.Errorf("every promise held: %v", err)
		}
		for p := range held.Verdicts {
			unchecked, broken, promise := held, held, audit.Promise(p)
			unchecked.Verdicts[p].Checked, broken.Verdicts[p].Breaches = 0, 1
			if err := verdictOn(unchecked, noOperator); (err == nil) != (noOperator && promise == audit.Shares) {
				t.Errorf("with %q unchecked, and --no-operator-key=%t: %v", promise, noOperator, err)
			}
			if verdictOn(broken, noOperator) == nil {
				t.Errorf("with %q broken, and --no-operator-key=%t, the run passed", promise, noOperator)
			}
		}
	}
}
