//go:build long

package open

import (
	"regexp"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestARevocationDoesNotGoToAnUnnamedChainInSilence(t *testing.T) {
	t.Parallel()
	rehearsal := newConsole(t, 1).launch()
	follower := chaintest.Key("a follower of the real chain").Public().Printed()
	for _, args := range [][]string{{"ticket", "revoke", follower, "--operator-key", rehearsal.operator}, {"contract", "start"}} {
		out, err := harness.Barge(t, append(args, "--node", rehearsal.All[0].API)...)
		if err == nil && !strings.Contains(out, rehearsal.Genesis.ChainID) {
			t.Errorf("without --genesis, %s succeeds and names no chain: %.80s", args[:2], out)
		}
	}
}

func TestAReplacedOperatorsKeyMakesNoNewTicketsByDefault(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1).launch()
	public, thief := c.publicFolder(), c.applicant()
	_, setting := c.successor()
	proposed, err := c.propose("--set", setting)
	if err != nil && strings.Contains(proposed, "tickets=") {
		return // The operator is made to choose.
	}
	c.enact(proposed, err)
	c.run("ticket", "--dir", public, "--operator-key", c.operator, thief.Dir.Path("contact.json"))
	c.run("join", "--home", string(thief.Dir), "--dir", public, "--api", strings.TrimPrefix(thief.API, "http://"))
	c.Configure(thief, func(config *home.Config) { config.Admin.Listen = "" })
	if c.Must(thief.Start()); thief.WaitReady(c.Context()) == nil {
		t.Error("a follower was admitted by a ticket that the old key signed after its replacement")
	}
}

func TestAVoidTicketCanBeRenewed(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1).launch()
	contact := c.applicant().Dir.Path("contact.json")
	c.run("ticket", "--dir", c.Dir, "--operator-key", c.operator, contact)
	key, setting := c.successor()
	c.enact(c.propose("--set", setting, "--set", "tickets=void"))
	c.run(c.online("charter", "show", "--checkpoint")...)
	_, err := harness.Barge(t, "ticket", "--dir", c.Dir, "--operator-key", key, contact)
	c.Must(err)
}

func TestThePrintedRevocationShutsOutALeaverThatHasRotatedSince(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 2).launch()
	thief := c.All[1]
	proposed, err := c.propose("--remove", thief.Name)
	c.Must(err)
	c.run(c.online("charter", "rotate", "--home", string(thief.Dir))...)
	c.enact(proposed, nil)
	printed := regexp.MustCompile(`ticket revoke \S+`).FindString(proposed)
	c.run(c.online(append(strings.Fields(printed), "--operator-key", c.operator)...)...)
	c.WaitBlocks(25, c.All[0])
	status, err := harness.Client(thief).Status(c.Context())
	if c.Must(err); !strings.Contains(c.run(c.online("namespace", "list")...), status.Key.String()) {
		t.Errorf("after %s, the thief's key %s is not revoked", printed, status.Key)
	}
	if _, err := harness.Client(thief).Post(c.Context(), "demo", []byte("x")); err == nil {
		t.Errorf("after %s, the thief's node still saves posts", printed)
	}
}

func TestALeaverIsNotProposedAgainWithTheKeyThatItRetired(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 2).launch()
	leaver, retired := c.All[1], c.Genesis.Validators[1].Key.String()
	c.run(c.online("charter", "rotate", "--home", string(leaver.Dir))...)
	c.enact(c.propose("--remove", leaver.Name))
	proposed, err := c.propose("--add", leaver.Dir.Path("contact.json"))
	if c.Must(err); strings.Contains(proposed, retired) {
		t.Errorf("it is proposed with its retired key: %s", proposed)
		return
	}
	c.enact(proposed, nil)
	c.WaitStatus(leaver, "votes", func(s client.Status) bool { return s.Voting })
}

func TestARetiredKeyIsRevokedWhileItsValidatorStays(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 2).launch()
	rotated, retired := c.All[1], c.Genesis.Validators[1].Key.String()
	c.run(c.online("charter", "rotate", "--home", string(rotated.Dir))...)
	if said := c.run(c.online("ticket", "revoke", retired, "--operator-key", c.operator)...); !strings.Contains(said, rotated.Name+" stays a validator") {
		t.Errorf("the command does not say that the validator stays: %s", said)
	}
	if listed := c.run(c.online("namespace", "list")...); !strings.Contains(listed, "revoked: bargepub_"+retired) || strings.Count(listed, "revoked: ") != 1 {
		t.Errorf("want only %s revoked: %s", retired, listed)
	}
	c.Post(rotated, "demo", []byte("x")) // The block needs both votes.
}
