package test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/test/harness"
)

func TestMetricsAreTrueAndDocumented(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	p := n.Followers[0]
	receipts := n.Post(p, "demo", harness.RandomBytes(chain.MaxBlobSize), harness.RandomBytes(1000))
	for series, want := range map[string]float64{
		"barge_committed_blobs_total":                                    2,
		"barge_committed_bytes_total":                                    chain.MaxBlobSize + 1000,
		"barge_post_wait_seconds_count":                                  1,
		`barge_posts_total{outcome="saved"}`:                             1,
		`barge_namespace_bytes_total{namespace="(commons)"}`:             chain.MaxBlobSize + 1000,
		`barge_namespace_post_wait_seconds_count{namespace="(commons)"}`: 1,
		"barge_state{":              1,
		"barge_voting":              0,
		"barge_equivocations_total": 0,
	} {
		if got := n.Metric(p, series); got != want {
			t.Errorf("%s is %v, want %v", series, got, want)
		}
	}
	for series, least := range map[string]float64{
		"barge_height":                         float64(receipts[0].Height),
		"barge_peers":                          1,
		"barge_p2p_sent_bytes_total":           chain.MaxBlobSize,
		"barge_disk_free_bytes":                1,
		`barge_events_total{kind="committed"}`: 1,
	} {
		if got := n.Metric(p, series); got < least {
			t.Errorf("%s is %v, want at least %v", series, got, least)
		}
	}

	_, page, err := harness.Get(p.API + "/metrics")
	n.Must(err)
	doc, err := os.ReadFile(filepath.Join(harness.Root(), "docs", "metrics.md"))
	n.Must(err)
	if served, listed := matches(`# TYPE (barge_\w+)`, page), matches("`(barge_\\w+)", string(doc)); !slices.Equal(served, listed) {
		t.Errorf("the node serves\n%s\nbut docs/metrics.md lists\n%s", served, listed)
	}
}

func matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}
