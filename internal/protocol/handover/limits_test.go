package handover_test

import (
	"errors"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

func TestABatchThatHasOutgrownTheLimitsDoesNotBlameItsWriter(t *testing.T) {
	first := chaintest.New(4)
	batch := []chain.Blob{chaintest.Blob([]byte("x")), chaintest.Blob([]byte("y"))}
	signed := first.Post(0, batch[0].Ref("a"), batch[1].Ref("a"))
	blocks, _ := first.Amend(first.Anchor(), func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = 1, chain.MaxBlobSize })
	var got error
	start(t, first, blocks...).Submit(pool.SignedRequest(signed, batch), func(_ []chain.Receipt, err error) { got = err })
	if !errors.Is(got, replica.ErrUnavailable) || errors.Is(got, replica.ErrForbidden) {
		t.Errorf("it gets %v", got)
	}
}
