package rollups

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"strconv"

	altda "github.com/ethereum-optimism/optimism/op-alt-da"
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
