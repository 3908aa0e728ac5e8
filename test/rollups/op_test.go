package rollups

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	altda "github.com/ethereum-optimism/optimism/op-alt-da"

	"github.com/barge-chain/barge/test/harness"
)

var opStack = rollup{
	path: "/altda",
	put: func(ctx context.Context, url string, data []byte) ([]byte, error) {
		commitment, err := opClient(url).SetInput(ctx, data)
		if err != nil {
			return nil, opError(err)
		}
		return commitment.Encode(), nil
	},
	get: func(ctx context.Context, url string, encoded []byte) ([]byte, error) {
		commitment, err := altda.DecodeCommitmentData(encoded)
		if err != nil {
			return nil, err
		}
		data, err := opClient(url).GetInput(ctx, commitment)
		return data, opError(err)
	},
	givesUp: func(err error) bool { return errors.Is(err, altda.ErrNotFound) },
}

// opClient is what op-batcher and op-node make of --altda.da-server and --altda.da-service.
func opClient(url string) *altda.DAClient {
	return altda.CLIConfig{Enabled: true, DAServerURL: url, GenericDA: true, VerifyOnRead: true}.NewDAClient()
}

// maxFrameLen is derive.MaxFrameLen, whose package would bring in all of op-node.
const maxFrameLen = 1_000_000

func TestTheGuidesFrameSizeIsOneThatOPDerives(t *testing.T) {
	guide, err := os.ReadFile(filepath.Join(harness.Root(), "docs", "rollups.md"))
	sizes := regexp.MustCompile(`max-l1-tx-size-bytes\D{1,5}([\d,]+)`).FindAllSubmatch(guide, -1)
	if len(sizes) == 0 {
		t.Fatal("the guide names no size:", err)
	}
	for _, match := range sizes {
		if size, err := strconv.Atoi(strings.ReplaceAll(string(match[1]), ",", "")); err != nil || size > maxFrameLen {
			t.Errorf("the guide says %s, and OP's cap is %d", match[0], maxFrameLen)
		}
	}
}

var trailingStatus = regexp.MustCompile(`: (\d{3})$`)

func opError(err error) error {
	if errors.Is(err, altda.ErrNotFound) {
		return withStatus(err, http.StatusNotFound)
	}
	if err != nil {
		if match := trailingStatus.FindStringSubmatch(err.Error()); match != nil {
			status, _ := strconv.Atoi(match[1])
			return withStatus(err, status)
		}
	}
	return err
}
