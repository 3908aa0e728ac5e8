package test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestAStalledNodeNamesWhoIsDown(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(7, 1))
	validator, follower := n.Validators[0], n.Followers[0]
	printed, err := harness.Barge(t, "version")
	n.Must(err)
	version := strings.TrimSpace(strings.TrimPrefix(printed, "barge version "))
	n.WaitBlocks(2, n.All...)

	n.Kill(n.Validators[4], n.Validators[5])
	n.Validators[6].Pause()
	defer n.Validators[6].Resume()
	for _, p := range []*devnet.Process{validator, follower} {
		n.WaitStatus(p, "names three validators", func(s client.Status) bool {
			return s.State == client.Stalled && s.Version == version && slices.Equal(s.Down, []string{"v004", "v005", "v006"})
		})
		n.WaitLog(p, "still stalled", "down=v004,v005,v006")
		n.Must(n.Logged(p, "msg=started", "version="+version))
		if up, down := n.Metric(p, "barge_validator_up"), n.Metric(p, `barge_validator_up{validator="v006"}`); up != 4 || down != 0 {
			t.Errorf("the metrics of %s have %v validators up, and %v for v006", p.Name, up, down)
		}
	}

	peers, err := harness.Barge(t, "peers", "--node", validator.API)
	n.Must(err)
	status, _ := harness.Barge(t, "status", "--node", validator.API) // It fails in a stall.
	_, metrics, err := harness.Get(validator.API + "/metrics")
	n.Must(err)
	t.Log(peers, status)
	quoted := regexp.QuoteMeta(version)
	for pattern, text := range map[string]string{
		`^v000 sees 4 of 7 validators up`: peers,
		`VERSION\nv004 +validator +down +\d+s +none +\S+ +127.0.0.1:\d+ +[1-9]\d* +` + quoted:                              peers,
		fmt.Sprintf(`v001 +validator +up +\S+ +(in|out)bound +\S+ +\S+ +%d +%s`, n.Status(n.Validators[1]).Height, quoted): peers,
		`down +v004, v005, v006\n`:         status,
		`version +` + quoted:               status,
		`barge_info\{.*version="` + quoted: metrics,
	} {
		if !regexp.MustCompile(pattern).MatchString(text) {
			t.Errorf("nothing matches %s in\n%s", pattern, text)
		}
	}

	n.Start(n.Validators[4], n.Validators[5])
	for _, p := range []*devnet.Process{validator, follower} {
		n.WaitStatus(p, "names one", func(s client.Status) bool { return s.State == client.Live && slices.Equal(s.Down, []string{"v006"}) })
	}
}

func TestANodeOutlivesSIGHUPAndExplainsTheRoundsOfALaunch(t *testing.T) {
	t.Parallel()
	// Validators that start right at the genesis time skip no rounds.
	n := harness.Start(t, harness.Size(4, 0), func(o *devnet.Options) { o.GenesisTime = time.Now().UTC().Add(-time.Second) })
	p := n.Validators[0]
	n.Must(syscall.Kill(p.PID(), syscall.SIGHUP))
	n.WaitLog(p, "ignoring SIGHUP")
	n.WaitBlocks(2, p)
	n.Must(n.Logged(p, "msg=committed height=1 ", "failed_rounds=", "normal"))
}
