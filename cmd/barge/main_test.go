package main

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/client"
)

func TestEveryCommandHasExamplesThatParse(t *testing.T) {
	// An example's command line ends at a comment, a pipe or the end of a substitution.
	invocation := regexp.MustCompile(`(?m)\bbarge ([^#|)\n]*)`)
	var check func(cmd *cobra.Command)
	check = func(cmd *cobra.Command) {
		text := strings.ReplaceAll(cmd.Example, "\\\n", "")
		examples := invocation.FindAllStringSubmatch(text, -1)
		if len(examples) == 0 {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for _, example := range examples {
			if err := parse(strings.Fields(example[1])); err != nil {
				t.Errorf("%s: %v", example[0], err)
			}
		}
		for _, child := range cmd.Commands() {
			check(child)
		}
	}
	check(newRoot())
}

// parse does all that cobra does before it runs a command.
func parse(args []string) error {
	cmd, rest, err := newRoot().Find(args)
	if err != nil {
		return err
	}
	if err := cmd.ParseFlags(rest); err != nil {
		return err
	}
	return errors.Join(cmd.ValidateArgs(cmd.Flags().Args()), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
}

func TestTheStatusOfANewNodeClaimsNoBlockAndNoProgress(t *testing.T) {
	text := describeStatus(client.Status{State: client.Syncing, Sync: new(client.Sync)})
	if strings.Contains(text, "sealed") || strings.Contains(text, "left") {
		t.Error(text)
	}
}

func TestEveryExampleWithTheOperatorsKeyNamesItsChain(t *testing.T) {
	for commands := []*cobra.Command{newRoot()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		for line := range strings.Lines(commands[0].Example) {
			if !strings.Contains(line, "--operator-key") || strings.Contains(line, "--genesis") {
				continue
			}
			if named, _, err := commands[0].Root().Find(strings.Fields(line)[1:]); err == nil && named.Flags().Lookup("node") != nil {
				t.Errorf("this is refused as printed: %s", line)
			}
		}
	}
}
