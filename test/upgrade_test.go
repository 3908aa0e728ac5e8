package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/test/harness"
)

func TestAChainOfAnEarlierReleaseGoesOn(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, release := range oldhomes.Releases {
		for _, stop := range []oldhomes.Stop{oldhomes.Locked, oldhomes.Alone} {
			t.Run(fmt.Sprint(release, "/", stop), func(t *testing.T) {
				t.Parallel()
				n, r := oldNetwork(t, release, stop)
				old, archive, empty := harness.Without(n.All, n.Followers[1]), n.Followers[0], n.Followers[1]
				for _, p := range old[1:] {
					cutItsMigration(t, n, p, p == archive)
				}
				n.Start(old...)
				n.WaitLog(old[0], "migrated the store")
				n.WaitReady(old...)
				n.Start(empty)
				n.WaitReady(empty)
				var readers sync.WaitGroup
				for _, p := range harness.Without(n.All, archive) {
					readers.Go(func() { answersAsBefore(t, p, r.Answers) })
				}
				answersAsBefore(t, archive, r.ArchiveAnswers)
				readers.Wait()
				theClientGoesOn(t, n, empty, release, r)

				n.Kill(n.All...)
				for _, p := range n.All {
					n.Must(verify(t, p))
				}
			})
		}
	}
}

// oldNetwork unpacks a network, and moves it to free ports.
func oldNetwork(t *testing.T, release string, stop oldhomes.Stop) (*harness.Network, oldhomes.Record) {
	dir := t.TempDir()
	record, err := oldhomes.Unpack(release, stop, dir, harness.Ports(t, oldhomes.Nodes))
	if err != nil {
		t.Fatal(err)
	}
	return adoptUnpacked(t, dir), record
}

func adoptUnpacked(t *testing.T, dir string) *harness.Network {
	network, err := devnet.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	// Every run unpacks the same homes. To one that found another's marks, its homes would look put back.
	memory, err := os.MkdirTemp("/dev/shm", "barge-upgrade-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(memory) })
	network.Env = []string{"RUNTIME_DIRECTORY=" + memory}
	return harness.Adopt(t, network)
}

// cutItsMigration leaves a node's store as two power cuts during its first starts would.
func cutItsMigration(t *testing.T, n *harness.Network, p *devnet.Process, isArchive bool) {
	dir := p.Dir.Store()
	disk, err := oldhomes.Load(dir, dir)
	n.Must(err)
	seed := rand.Uint64()
	t.Logf("the power cuts of %s have the seed %d", p.Name, seed)
	for cut := range uint64(2) {
		disk, err = oldhomes.AnyPowerCut(disk, rand.New(rand.NewPCG(seed, cut)), func(fs vfs.FS) error {
			s, err := store.Open(fs, dir, n.Genesis, store.Options{Archive: isArchive})
			if err != nil {
				return err
			}
			return s.Close()
		})
		n.Must(err)
	}
	n.Must(os.RemoveAll(dir))
	_, err = vfs.Clone(disk, vfs.Default, dir, dir)
	n.Must(err)
}

// answersAsBefore lets a node be busy for a while, and lets its JSON have more fields.
func answersAsBefore(t *testing.T, p *devnet.Process, answers []oldhomes.Answer) {
	for _, want := range answers {
		var got oldhomes.Answer
		err := harness.Retry(func() (err error) {
			if got, err = want.Ask(p.API); err == nil && got.Status == http.StatusServiceUnavailable {
				err = errors.New(string(got.Body))
			}
			return err
		})
		if err != nil || got.Status != want.Status || got.Status == http.StatusOK && !saysTheSame(got.Body, want.Body) {
			t.Errorf("%s answers %s with %d %.900q, not %d %.900q: %v", p.Name, want.Path, got.Status, got.Body, want.Status, want.Body, err)
		}
	}
}

func saysTheSame(got, want []byte) bool {
	var gotFields, wantFields map[string]any
	if json.Unmarshal(want, &wantFields) != nil || json.Unmarshal(got, &gotFields) != nil {
		return bytes.Equal(got, want)
	}
	delete(wantFields, "certificate") // Nodes hold those of different quorums. The client verifies them.
	for name, value := range wantFields {
		if !reflect.DeepEqual(gotFields[name], value) {
			return false
		}
	}
	return true
}

// theClientGoesOn reads the old blocks and the new ones from one node, and posts with the old registration.
func theClientGoesOn(t *testing.T, n *harness.Network, p *devnet.Process, release string, r oldhomes.Record) {
	ctx := n.Context()
	writer, err := home.ReadKey(filepath.Join(n.Dir, "writer.key"))
	n.Must(err)
	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{p.API}, Key: &writer})
	n.Must(err)
	for _, want := range [][]byte{r.Blob, r.LastBlob} {
		if got, err := c.Get(ctx, chain.Sum(want)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the blob %q is %q, %v", want, got, err)
		}
	}
	if got, err := c.GetPayload(ctx, r.PayloadCommitment); err != nil || !bytes.Equal(got.Data, r.Payload) {
		t.Errorf("the payload has %d bytes: %v", len(got.Data), err)
	}
	if registry, err := c.Registry(ctx); err != nil || registry.Sequence != 1 {
		t.Errorf("the registry is %+v, %v", registry, err)
	}
	fresh, err := c.Post(ctx, oldhomes.Registered, []byte("after the upgrade"))
	n.Must(err)
	first, err := c.Receipt(ctx, chain.Sum(r.Blob))
	n.Must(err)
	// The releases that are left out wrote headers of version 0, and their chains go on at 1.
	written := map[string]chain.Version{oldhomes.LastRelease: chain.Version3, "b8d36700": 1}[release]
	for block, err := range c.Blocks(ctx, first.Height) {
		n.Must(err)
		h := block.Header()
		if h.Height <= r.LastHeight && h.Version != written || h.Height > r.LastHeight && h.Version != max(written, 1) {
			t.Errorf("block %d has version %d, and block %d was under way", h.Height, h.Version, r.LastHeight)
		}
		if isLocked := slices.Contains(h.Blobs, chain.BlobRef{Namespace: oldhomes.Namespace, Commitment: chain.Sum(r.LastBlob), Size: len(r.LastBlob)}); isLocked != (h.Height == r.LastHeight) {
			t.Errorf("block %d has the blobs %v, and block %d was locked", h.Height, h.Blobs, r.LastHeight)
		}
		if h.Height == fresh.Height {
			break
		}
	}
	for _, other := range n.All {
		n.WaitStatus(other, fmt.Sprint("reaches height ", fresh.Height), func(s client.Status) bool { return s.Height >= fresh.Height })
		n.Read(other, fresh.Commitment)
	}
}
