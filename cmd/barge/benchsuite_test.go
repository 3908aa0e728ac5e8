package main

import (
	"testing"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/bench/suite"
)

func TestEveryScenarioOfTheSuiteIsAValidPlan(t *testing.T) {
	for _, further := range [][]string{nil, {"--validators", "5", "--followers", "5", "--load", "3"}} {
		size, err := sizeAfter(further)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range suite.Scenarios(size) {
			var f benchFlags
			cmd := &cobra.Command{}
			f.add(cmd)
			if err := cmd.ParseFlags(s.Args(size, further)[1:]); err != nil {
				t.Errorf("%s: %v", s.Name, err)
			} else if err := f.complete(cmd); err != nil || f.plan.KillValidators*3 >= f.Validators {
				t.Errorf("%s kills %d of %d validators: %v", s.Name, f.plan.KillValidators, f.Validators, err)
			}
		}
	}
}
