package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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

func TestAlertsAndDashboardUseMetricsThatANodeServes(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	_, page, err := harness.Get(n.All[0].API + "/metrics")
	n.Must(err)
	served := matches(`(?m)^(\w+)`, page)
	for _, file := range []string{"deploy/alerts.yml", "deploy/dashboard.json"} {
		used := matches(`\b((?:barge|process|go)_\w+)`, checkedIn(t, file))
		if len(used) == 0 {
			t.Errorf("%s uses no metric", file)
		}
		for _, metric := range used {
			if !slices.Contains(served, metric) {
				t.Errorf("%s uses %s, which the node does not serve", file, metric)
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
