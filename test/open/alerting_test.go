//go:build long

package open

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// watchAlerts runs deploy/alerts.yml over all nodes. The function fails unless an expression yields something.
func (c *console) watchAlerts() (holds func(expr string) error) {
	var targets []string
	for _, p := range c.All {
		targets = append(targets, strings.TrimPrefix(p.API, "http://"))
	}
	dir, address := c.t.TempDir(), fmt.Sprint("127.0.0.1:", harness.Ports(c.t, 1))
	config := fmt.Appendf(nil, "global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: [%q]\nscrape_configs: [{job_name: barge, static_configs: [{targets: [%s]}]}]\n",
		filepath.Join(harness.Root(), "deploy", "alerts.yml"), strings.Join(targets, ", "))
	c.Must(os.WriteFile(dir+"/prometheus.yml", config, 0o644))
	c.Must(harness.Program(c.t, "prometheus", "prometheus", "--config.file="+dir+"/prometheus.yml", "--storage.tsdb.path="+dir+"/data", "--web.listen-address="+address).Start())
	return func(expr string) error {
		if _, answer, err := harness.Get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(expr)); !strings.Contains(answer, `"value":`) {
			return fmt.Errorf("%s gives %s, %v", expr, answer, err)
		}
		return nil
	}
}

func withUnhurriedBlocks(o *devnet.Options) { o.BlockInterval = 500 * time.Millisecond }

func TestASiteThatIsCutOffGetsNoHealthyValidatorAccused(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 4, withUnhurriedBlocks, func(o *devnet.Options) { o.Followers, o.Proxied = 3, true }).launch()
	holds := c.watchAlerts()
	c.Links.Partition([]string{"v000", "v001", "v002"}, []string{"v003", "f000", "f001", "f002"})
	const accused = `ALERTS{alertname="BargeValidatorDown",validator`
	c.Eventually("v003 is named, and nobody else, although its whole site sees the others as down", func() error {
		return holds(accused + `="v003"} and on () count(barge_validator_up{validator!="v003"} == 0) == 12 unless on () ` + accused + `!="v003"}`)
	})
}

func TestANodeThatFailsEveryPostRaisesAnAlert(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 1, withUnhurriedBlocks)
	node := harness.Client(c.All[0])
	node.Token = c.addToken()
	c.Must(os.Truncate(c.All[0].Dir.Path("tokens/acme.json"), 40))
	holds := c.launch().watchAlerts()
	const alert = `ALERTS{alertname="BargePostsFailing"}`
	c.Eventually("posts have failed for ten scrapes", func() error {
		if _, err := node.Post(c.Context(), "acme", []byte("x")); !errors.Is(err, client.ErrUnavailable) {
			return fmt.Errorf("a post got %v", err)
		}
		return holds(alert + ` or sum_over_time(up[5m]) >= 10`)
	})
	if holds(alert) != nil {
		t.Error("every post gets 503, and no alert is pending")
	}
}

func TestTheQuorumsAlertGoesByVotingPower(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 5, withUnhurriedBlocks)
	params := c.Genesis.Params
	params.Validators = slices.Clone(params.Validators)
	for i, power := range []uint64{2, 2, 2, 2, 3} {
		params.Validators[i].Power = power
	}
	genesis, err := json.Marshal(params)
	for _, p := range c.All {
		c.Must(errors.Join(err, os.WriteFile(p.Dir.Path(home.GenesisFile), genesis, 0o644)))
	}
	c.launch().Kill(c.All[4])
	holds := c.watchAlerts()
	const alert = `ALERTS{alertname="BargeQuorumAtRisk"}`
	const steady = `count(min_over_time(barge_voting[5s]) == 1 and on (instance) min_over_time(barge_state{state="live"}[5s]) == 1 and on (instance) up offset 5s) == 4`
	c.Eventually("the alert is raised while 8 of 11 votes are steady", func() error { return holds(steady + " and on () " + alert) })
}
