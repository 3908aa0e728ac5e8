package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// checkedIn returns the text of a file of the repository.
func checkedIn(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(harness.Root(), name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// startUnitsProxy runs the command line of deploy/barge-proxy.service in a folder of its own, and puts a frame.
func startUnitsProxy(t *testing.T, n *harness.Network) *devnet.Process {
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", harness.Ports(t, 1))
	line := strings.NewReplacer("/usr/local/bin/barge", harness.Binary(t), "$FLAGS", "--namespace acme --listen "+address+" --node "+n.All[0].API).
		Replace(matches(`(?m)^ExecStart=(.*)`, checkedIn(t, "deploy/barge-proxy.service"))[0])
	p := harness.Program(t, "proxy", "sh", "-c", fmt.Sprintf("cd '%s' && cp '%s' . && exec %s", dir, n.All[0].Dir.Path(home.GenesisFile), line))
	p.API = "http://" + address
	n.Must(p.Start())
	n.Eventually("the proxy takes a frame", func() error {
		_, err := harness.Put(p, "acme", []byte("a frame"))
		return err
	})
	return p
}

func TestAProxyThatCannotWriteItsCheckpointSaysSoAtItsStart(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 0))
	p := n.Proxy("proxy", n.All, "--namespace", "acme")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	proxy := exec.CommandContext(ctx, p.Command[0], p.Command[1:]...)
	proxy.Env = append(os.Environ(), "BARGE_CHECKPOINT="+filepath.Join(t.TempDir(), "unmounted", "checkpoint"))
	if out, err := proxy.CombinedOutput(); proxy.ProcessState.ExitCode() != 2 || !strings.Contains(string(out), "cannot write the checkpoint") {
		t.Errorf("it ends with %v:\n%s", err, out)
	}
}

func TestAlertsAndDashboardUseMetricsThatANodeServes(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	_, page, err := harness.Get(n.All[0].API + "/metrics")
	n.Must(err)
	_, proxyPage, err := harness.Get(startUnitsProxy(t, n).API + "/metrics")
	n.Must(err)
	served := matches(`(?m)^(\w+)`, page+proxyPage)
	for _, file := range []string{"deploy/alerts.yml", "deploy/dashboard.json"} {
		used := matches(`\b((?:barge|process|go)_\w+)`, checkedIn(t, file))
		if len(used) == 0 {
			t.Errorf("%s uses no metric", file)
		}
		for _, metric := range used {
			if !slices.Contains(served, metric) {
				t.Errorf("%s uses %s, which no node or proxy serves", file, metric)
			}
		}
	}
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	t.Parallel()
	alerts := matches(`- alert: (\w+)`, checkedIn(t, "deploy/alerts.yml"))
	for file, pattern := range map[string]string{
		"deploy/alerts_test.yml": `alertname: (\w+)\s+exp_alerts`,
		"docs/metrics.md":        "(?m)^\\| `(Barge\\w+)`",
	} {
		if covered := matches(pattern, checkedIn(t, file)); !slices.Equal(covered, alerts) {
			t.Errorf("the alerts are\n%s\nbut %s covers\n%s", alerts, file, covered)
		}
	}
}

func TestTheManualSaysWhichAlertsPage(t *testing.T) {
	t.Parallel()
	var paging []string
	for _, rule := range strings.Split(checkedIn(t, "deploy/alerts.yml"), "- alert: ")[1:] {
		if strings.Contains(rule, "severity: page") {
			paging = append(paging, strings.Fields(rule)[0])
		}
	}
	slices.Sort(paging)
	if listed := matches("(?m)^\\| `(Barge\\w+)` \\| page ", checkedIn(t, "docs/metrics.md")); !slices.Equal(listed, paging) {
		t.Errorf("these alerts page:\n%s\nbut the manual names\n%s", paging, listed)
	}
}

// A container engine's own policies restart a node after any failure, also one whose key is running elsewhere.
func TestNoRecipeRestartsANodeWhoseKeyRunsElsewhere(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"deploy/barge.service", "deploy/Dockerfile"} {
		text := checkedIn(t, file)
		if !strings.Contains(text, "RestartPreventExitStatus=8") || len(matches(`docker run .*(--restart)`, text)) > 0 {
			t.Errorf("%s restarts a node that has exited with 8", file)
		}
	}
}
