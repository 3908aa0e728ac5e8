//go:build long

package test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// Nobody can sign an old block again once its validators have gone.
func TestANewcomerHasTheOldAttestationsBeforeItTakesOver(t *testing.T) {
	t.Parallel()
	const blocks = 3600
	n := harness.New(t, harness.Size(1, 1), func(o *devnet.Options) { o.BlockInterval = 10 * time.Millisecond })
	a, old, heir := convene(t, n), n.All[0], n.All[1]
	awaitAttestation := func(p *devnet.Process, height int, query string) {
		n.Eventually(fmt.Sprintf("%s has attestation %d", p.Name, height), func() error {
			if status, body, err := harness.Get(fmt.Sprint(p.API, "/v1/blocks/", height, "/attestation", query)); status != http.StatusOK {
				return fmt.Errorf("%s, %v", body, err)
			}
			return nil
		})
	}
	n.Start(old)
	for height := 200; height <= blocks; height += 200 {
		awaitAttestation(old, height, "")
	}
	a.approve(a.propose(old, "--add", contactOf(heir), "--remove", old.Name), old)
	n.Start(heir)
	n.Eventually("the charter is announced", func() error {
		shown, err := harness.Client(old).Charters(n.Context())
		if err == nil && shown.InForce.Number == 0 && shown.Pending == nil {
			err = errors.New("not yet")
		}
		return err
	})
	n.Kill(old)
	for height := 200; height <= blocks; height += 200 {
		awaitAttestation(heir, height, "?stale=true")
	}
}
