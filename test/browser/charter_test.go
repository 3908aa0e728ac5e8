package browser

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestItSaysWhoHasYetToApproveAndWhatIsPending(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(2, 0), secondBlocks)
	charter := func(args ...string) string {
		out, err := harness.Barge(t, append([]string{"charter", args[0], "--genesis", n.GenesisFile(), "--node", n.All[0].API}, args[1:]...)...)
		n.Must(err)
		return out
	}
	id := regexp.MustCompile(`(?m)^[0-9a-f]{64}$`).FindString(charter("propose", "--operator-key", filepath.Join(n.Dir, devnet.OperatorKeyFile), "--set", "max_blobs=12"))
	charter("approve", id, "--yes", "--home", string(n.All[0].Dir))
	b := open(t, n.All[0])
	b.sees("#charter", `Proposal %s would change max_blobs from 6 to 12.* Yet to approve: v001\.`, id[:8])
	b.search("v001")
	b.sees("#page", "^Validator v001 .* Yet to approve Proposal %s", id[:8])
	b.click(`#page a[href="#/charter"]`)
	b.sees("#page", `%s It would change max_blobs .* 1 of 2, with 50%% of the power Yet to approve v001 Approved v000 .*Charter 0 is in force .* 6 blobs`, id)
	b.screenshot("charter")
	b.click(".brand")
	charter("approve", id, "--yes", "--home", string(n.All[1].Dir))
	b.sees("#charter", `^Charter 1 is pending, and governs from block \d+\.$`)
	b.click("#charter a")
	b.sees("#page", `Charter 1 is pending Governs from block \d+ .* 12 blobs .* Charter 0 is in force`)
}
