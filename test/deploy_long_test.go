//go:build long

package test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestPromtoolPassesTheAlerts(t *testing.T) {
	t.Parallel()
	for _, args := range []string{"check config prometheus.yml", "test rules alerts_test.yml"} {
		promtool := exec.Command("promtool", strings.Fields(args)...)
		promtool.Dir = filepath.Join(harness.Root(), "deploy")
		if out, err := promtool.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
}

func TestSystemdAcceptsTheUnit(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("this machine has no systemd")
	}
	t.Parallel()
	for _, name := range []string{"barge.service", "barge-proxy.service"} {
		unit := filepath.Join(t.TempDir(), name)
		text := strings.Replace(checkedIn(t, "deploy/"+name), "/usr/local/bin/barge", harness.Binary(t), 1)
		if err := os.WriteFile(unit, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		if !regexp.MustCompile(`(?m)^Wants=.*chrony-wait.service.*\nAfter=.*chrony-wait.service`).MatchString(text) {
			t.Errorf("%s does not wait for the clock", name)
		}
		// A misspelt setting is only a warning.
		if out, err := exec.Command("systemd-analyze", "verify", unit).CombinedOutput(); err != nil || strings.Contains(string(out), name) {
			t.Errorf("systemd-analyze verify: %v\n%s", err, out)
		}
	}
}

// A query can name real metrics and still match nothing, so a real Prometheus runs each.
func TestPrometheusFillsEveryPanelAndSeesAStall(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	proxy := startUnitsProxy(t, n)
	query := startPrometheus(t, n, n.All, "", proxy)
	load := n.Load(n.All...)

	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	n.Must(json.Unmarshal([]byte(checkedIn(t, "deploy/dashboard.json")), &dashboard))
	variables := strings.NewReplacer("$node", ".+", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			n.Eventually(panel.Title+" has data", func() error {
				if strings.Contains(target.Expr, "barge_proxy") {
					_, err := harness.Put(proxy, "acme", harness.RandomBytes(10))
					n.Must(err)
				}
				return query(variables.Replace(target.Expr))
			})
		}
	}
	load.Stop()

	n.Kill(n.Validators[:2]...)
	proxy.Kill()
	for _, alert := range []string{"BargeProxyDown", "BargeNodeDown", "BargeChainStalled", "BargeValidatorDown"} {
		n.Eventually(alert+" is raised", func() error { return query(fmt.Sprintf("ALERTS{alertname=%q}", alert)) })
	}
}

// startPrometheus runs deploy/prometheus.yml against some nodes and proxies, with more text at its end. The function
// that it returns fails unless an expression yields numbers.
func startPrometheus(t *testing.T, n *harness.Network, nodes devnet.Fleet, more string, proxies ...*devnet.Process) (query func(expr string) error) {
	targetsOf := func(all []*devnet.Process) string {
		var targets []string
		for _, p := range all {
			targets = append(targets, strings.TrimPrefix(p.API, "http://"))
		}
		return "targets: [" + strings.Join(targets, ", ") + "]"
	}
	config := regexp.MustCompile(`targets: \[.+\]`).ReplaceAllString(checkedIn(t, "deploy/prometheus.yml"), targetsOf(nodes))
	config = strings.Replace(config, targetsOf(nil), targetsOf(proxies), 1)
	config = strings.NewReplacer("15s", "1s", "alerts.yml", filepath.Join(harness.Root(), "deploy", "alerts.yml")).Replace(config)
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", harness.Ports(t, 1))
	n.Must(os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config+more), 0o644))

	prometheus := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	prometheus.Dir = dir
	n.Must(prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() }) // The test's end has killed it.
	return func(expr string) error {
		_, answer, err := harness.Get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(expr))
		if !strings.Contains(answer, `"value":`) || strings.Contains(answer, "NaN") {
			return fmt.Errorf("%s gives %s, %v", expr, answer, err)
		}
		return nil
	}
}
