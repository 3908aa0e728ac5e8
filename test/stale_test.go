package test

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/test/harness"
)

// A node that hears nobody sees the same whether the validators are down or have given its blocks up.
func TestNeitherAPauseNorARestartProlongsAQuorumsWord(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 1))
	follower := n.Followers[0]
	saved := n.Post(follower, "a", harness.RandomBytes(999))[0]
	serves := func() error { _, err := harness.Client(follower).Block(t.Context(), saved.Height); return err }
	n.Must(serves())
	onlyIfAsked := func(when string) {
		if err := serves(); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("%s a read by height gets %v", when, err)
		}
		_, err := harness.StaleClient(follower).BlobAt(t.Context(), saved.Height, saved.Index)
		n.Must(err)
		n.Read(follower, saved.Commitment)
	}

	follower.Pause()
	n.Kill(n.Validators...)
	time.Sleep(timing.OrderWait)
	follower.Resume()
	onlyIfAsked("after a pause")

	n.Start(n.Validators...)
	n.WaitReady(n.All...)
	n.Eventually("heights are served again", serves)
	n.Kill(n.All...)
	n.Start(follower)
	onlyIfAsked("after a restart")
}
