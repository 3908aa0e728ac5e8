package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// assembly types the commands of docs/charter.md.
type assembly struct {
	*harness.Network
	t        *testing.T
	operator string // the file of its key
	binary   string
}

func convene(t *testing.T, n *harness.Network) *assembly {
	return &assembly{n, t, filepath.Join(n.Dir, "operator.key"), harness.Binary(t)}
}

func (a *assembly) try(at *devnet.Process, args ...string) (string, error) {
	return harness.Run(a.t, a.binary, append(args, "--node", at.API, "--genesis", filepath.Join(a.Dir, home.GenesisFile))...)
}

func (a *assembly) run(at *devnet.Process, args ...string) string {
	a.t.Helper()
	out, err := a.try(at, args...)
	a.Must(err)
	return out
}

func (a *assembly) propose(at *devnet.Process, args ...string) (id string) {
	a.t.Helper()
	if !slices.Contains(args, "--home") {
		args = append(args, "--operator-key", a.operator)
	}
	return regexp.MustCompile(`(?m)^[0-9a-f]{64}$`).FindString(a.run(at, append([]string{"charter", "propose"}, args...)...))
}

func (a *assembly) approve(id string, validators ...*devnet.Process) {
	a.t.Helper()
	for _, p := range validators {
		a.run(p, "charter", "approve", id, "--home", string(p.Dir), "--yes")
	}
}

// enrol makes a follower with a key of its own. It does not start it.
func (a *assembly) enrol(name string, contacts ...*devnet.Process) *devnet.Process {
	a.t.Helper()
	port := harness.Ports(a.t, 1)
	node := devnet.Node{Name: name, Home: name, P2P: fmt.Sprint("127.0.0.1:", port), API: fmt.Sprint("http://127.0.0.1:", port+1)}
	p := a.Fleet(harness.Binary(a.t), []devnet.Node{node})[0]
	for _, args := range [][]string{
		{"keygen", "--home", string(p.Dir), "--name", name, "--address", node.P2P},
		{"ticket", "--dir", a.Dir, "--operator-key", a.operator, contactOf(p)},
		{"join", "--home", string(p.Dir), "--dir", a.Dir, "--api", strings.TrimPrefix(node.API, "http://")},
	} {
		_, err := harness.Barge(a.t, args...)
		a.Must(err)
	}
	a.Configure(p, func(c *home.Config) {
		if c.Admin.Listen = ""; contacts != nil {
			c.Contacts = nil
		}
		for _, other := range contacts {
			var contact home.Contact
			a.Must(home.ReadJSON(contactOf(other), &contact))
			c.Contacts = append(c.Contacts, contact)
		}
	})
	a.All = append(a.All, p)
	return p
}

func contactOf(p *devnet.Process) string { return p.Dir.Path("contact.json") }

func (a *assembly) awaitCharter(number uint64, nodes ...*devnet.Process) (inForce client.Charter) {
	a.t.Helper()
	for _, p := range nodes {
		a.Eventually(fmt.Sprint(p.Name, " is under charter ", number), func() error {
			shown, err := harness.Client(p).Charters(a.Context())
			if inForce = shown.InForce; err == nil && (inForce.Number != number || shown.Height < inForce.FromHeight) {
				err = fmt.Errorf("it is at height %d under %d, with %+v", shown.Height, inForce.Number, shown.Proposals)
			}
			return err
		})
	}
	return inForce
}

// stranger returns a client that has nothing but the genesis.
func (a *assembly) stranger(nodes ...*devnet.Process) *client.Client {
	config := client.Config{Genesis: a.Genesis.Copy()}
	for _, p := range nodes {
		config.Nodes = append(config.Nodes, p.API)
	}
	c, err := client.New(config)
	a.Must(err)
	return c
}

func (a *assembly) gapAt(p *devnet.Process, height uint64) time.Duration {
	before, errBefore := harness.Client(p).Block(a.Context(), height-1)
	after, errAfter := harness.Client(p).Block(a.Context(), height)
	a.Must(errors.Join(errBefore, errAfter))
	return after.Time.Sub(before.Time)
}

func TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	n, _ := oldNetwork(t, "b930fe78", oldhomes.Locked)
	a, old, entry, sleeper := convene(t, n), n.Validators, n.Followers[0], n.Followers[1]
	n.Start(harness.Without(n.All, sleeper)...)
	n.WaitReady(harness.Without(n.All, sleeper)...)
	load := n.Load(entry, old[0])

	lost := old[3]
	n.Kill(lost)
	n.Must(os.RemoveAll(string(lost.Dir)))
	n.WaitBlocks(8, entry)
	if out, err := a.try(entry, "charter", "propose", "--operator-key", a.operator, "--remove", old[1].Name); err == nil || !strings.Contains(out, "would halt the chain") {
		t.Fatalf("a charter that needs the lost validator: %s", out)
	}

	var heirs devnet.Fleet
	var changes []string
	for i, p := range old {
		heirs = append(heirs, a.enrol(fmt.Sprint("heir-", os.Getpid(), "-", i))) // Every run has this genesis, and marks go by name.
		changes = append(changes, "--remove", p.Name, "--add", contactOf(heirs[i]))
	}
	n.Start(heirs[1:]...)
	id := a.propose(entry, changes...)
	a.approve(id, old[:3]...)
	n.Eventually("the proposal waits for the newcomer that is not running", func() error {
		if out := a.run(entry, "charter", "show"); !strings.Contains(out, heirs[0].Name+" has not shown") || !strings.Contains(out, "yet to approve: "+lost.Name) {
			return errors.New(out)
		}
		return nil
	})
	n.WaitReady(heirs[1]) // It has begun empty, and rightly refuses posts until it has caught up.
	stops := []func() []chain.Receipt{postWithoutRetries(t, old[0]), postWithoutRetries(t, heirs[1]), postWithoutRetries(t, entry)}
	n.Start(heirs[0])
	replaced := a.awaitCharter(1, slices.Concat(heirs, old[:3], devnet.Fleet{entry})...)
	for _, p := range heirs {
		n.WaitStatus(p, "votes", isVoting)
	}
	n.WaitStatus(old[0], "follows", func(s client.Status) bool { return s.Role == string(home.Follower) && s.State == client.Live })
	t.Logf("the first block of the new validators came %s after the last of the old", a.gapAt(entry, replaced.FromHeight))
	load.WaitSaved(5)
	var saved []chain.Receipt
	for _, stop := range stops {
		saved = append(saved, stop()...)
	}

	n.Kill(old[1:3]...)
	a.approve(a.propose(heirs[0], "--set", "max_blobs=4096", "--set", "block_bytes=64MiB", "--set", "retention=1h"), heirs...)
	grown := a.awaitCharter(2, append(heirs[:4:4], entry)...)
	t.Logf("the first large block came %s after the last small one", a.gapAt(entry, grown.FromHeight))
	load.WaitSaved(5)
	saved = append(saved, load.Stop()...)
	expectAttested(n, replaced.FromHeight, replaced.FromHeight, entry)
	if _, err := harness.Client(entry).Attestation(n.Context(), replaced.FromHeight-1); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the attestation of a block from before BLS keys: %v", err)
	}
	n.Kill(old[0], entry)
	n.Start(entry) // Its configuration names only the first validators.
	n.WaitBlocks(3, entry)

	// No first validator is left. One node has been away since before the migration, and one validator has lost its data.
	n.Kill(heirs[3])
	n.Must(heirs[3].Wipe())
	n.Configure(sleeper, func(c *home.Config) {
		var contact home.Contact
		n.Must(home.ReadJSON(contactOf(heirs[1]), &contact))
		c.Contacts = append(c.Contacts, contact)
	})
	n.Start(sleeper, heirs[3])
	n.WaitStatus(heirs[3], "votes again", isVoting)
	n.WaitReady(sleeper)
	c := a.stranger(sleeper)
	var batch [][]byte
	for range 100 {
		batch = append(batch, harness.RandomBytes(chain.MaxBlobSize))
	}
	receipts, err := c.PostBatch(n.Context(), "large", batch...)
	n.Must(err)
	for _, receipt := range append(saved, receipts...) {
		data, err := c.GetAt(n.Context(), receipt.Height, receipt.Index)
		if isLate := errors.Is(err, client.ErrExpired) && time.Now().After(receipt.ExpiresAt.Std()); !isLate && (err != nil || chain.Sum(data.Data) != receipt.Commitment) {
			t.Fatalf("%+v: %v", receipt, err)
		}
	}
	n.Kill(append(heirs, entry, sleeper)...)
	for _, p := range []*devnet.Process{heirs[3], entry, sleeper} {
		n.Must(verify(t, p))
	}
}

func quickly(o *devnet.Options) { o.BlockInterval = 50 * time.Millisecond }

func TestValidatorsReplaceALostOperatorsKeyWhileAProxyServes(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1), quickly)
	a, v := convene(t, n), n.Validators
	proxy := n.Proxy("proxy", v, "--namespace", "rollup")
	n.Start(proxy)
	n.WaitReady(proxy)
	n.Must(errorOf(harness.Barge(t, "namespace", "set", "early", "--share", "1", "--writer", n.Genesis.Operator.String(), "--operator-key", a.operator, "--genesis", n.GenesisFile(), "--node", v[0].API)))

	lostKey, heir := a.operator, home.NewKey()
	a.operator = filepath.Join(t.TempDir(), "heir.key")
	n.Must(home.WriteKey(a.operator, heir))
	if out, err := a.try(v[0], "charter", "propose", "--home", string(v[0].Dir), "--remove", v[1].Name); err == nil || !strings.Contains(out, "only the operator's key") {
		t.Fatalf("validators alone remove one: %s", out)
	}
	if out, err := a.try(v[0], "charter", "propose", "--home", string(v[0].Dir), "--set", "operator="+heir.Public().String()); err == nil || !strings.Contains(out, "barge charter consent") {
		t.Fatalf("a key that has signed nothing: %s", out)
	}
	consent := strings.TrimSpace(a.run(v[0], "charter", "consent", "--operator-key", a.operator))
	a.approve(a.propose(v[0], "--home", string(v[0].Dir), "--set", "operator="+consent, "--set", "tickets=void"), v[1:]...)
	a.awaitCharter(1, v...)
	n.WaitStatus(n.Followers[0], "is dropped", func(s client.Status) bool { return s.Peers == 0 })
	if out, err := a.try(v[0], "charter", "propose", "--operator-key", lostKey, "--set", "max_blobs=7"); err == nil {
		t.Fatalf("the old key proposes: %s", out)
	}
	a.run(v[0], "namespace", "set", "late", "--share", "1", "--writer", heir.Public().String(), "--operator-key", a.operator)
	if kept, _ := filepath.Glob(filepath.Join(filepath.Dir(string(v[0].Dir)), "*.checkpoint")); len(kept) != 1 {
		t.Errorf("beside the genesis, the clients have kept %q", kept)
	}
	a.run(v[0], "charter", "show", "--checkpoint")
	newcomer := a.enrol("newcomer")
	n.Start(newcomer)
	n.WaitReady(newcomer)

	frame := harness.RandomBytes(1000)
	path, err := harness.Put(proxy, "rollup", frame)
	n.Must(err)
	n.WaitBlocks(40, v[0])
	n.Must(proxy.Stop())
	n.Kill(append(v[:4:4], newcomer)...)
	n.Start(proxy) // Its own copy of the genesis has the charters beside it, and so has its archive.
	if _, body, err := harness.Get(proxy.API + path); err != nil || !bytes.Equal([]byte(body), frame) {
		t.Errorf("without any node the proxy gives %.200q, %v", body, err)
	}
}

func errorOf(_ string, err error) error { return err }

func TestAnOrderVoidsTheChartersAboveItsLastBlock(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1), quickly)
	a, v, keeper := convene(t, n), n.Validators, n.Followers[0]
	reader := a.stranger(v[:3]...)
	n.WaitBlocks(3, keeper)
	n.Must(keeper.Stop())
	a.approve(a.propose(v[0], "--remove", v[3].Name), v...)
	a.awaitCharter(1, v...)
	_, err := reader.Post(n.Context(), "a", []byte("to be given up"))
	n.Must(err)
	n.Must(v.Stop())

	n.Must(errorOf(harness.Barge(t, "order", "--home", string(keeper.Dir), "--operator-key", a.operator, "--output", keeper.Dir.Path(home.OrderFile))))
	for _, p := range v {
		n.Must(os.RemoveAll(p.Dir.Store()))
	}
	n.Start(n.All...)
	a.awaitCharter(0, n.All...)
	for _, p := range v {
		n.WaitStatus(p, "votes under the first charter", isVoting)
	}
	a.approve(a.propose(v[0], "--remove", v[0].Name), v...)
	if second := a.awaitCharter(1, n.All...); second.Validators[2].Name != v[3].Name {
		t.Errorf("the charter is %+v", second)
	}
	_, err = reader.Post(n.Context(), "a", []byte("on the kept branch"))
	n.Must(err)
}

func TestALowerRetentionCostsNoEarlierBlobItsWindow(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 2), quickly, func(o *devnet.Options) { o.Retention = 2 * time.Second })
	a, v, restarted, empty := convene(t, n), n.Validators[0], n.Followers[0], n.Followers[1]
	var saved []chain.Receipt
	for i, retention := range []string{"8s", "2s"} {
		a.approve(a.propose(v, "--set", "retention="+retention), v)
		a.awaitCharter(uint64(1+i), n.All...)
		saved = append(saved, n.Post(v, "a", []byte(retention))...)
	}
	if out, err := a.try(v, "charter", "propose", "--operator-key", a.operator, "--set", "retention=1s"); err == nil || !strings.Contains(out, "retry window") {
		t.Errorf("less than the retry window: %s", out)
	}
	n.Kill(restarted, empty)
	n.Must(empty.Wipe())
	n.Start(restarted, empty)
	n.WaitReady(restarted, empty)
	n.Eventually("both blobs have expired everywhere", func() (kept error) {
		for _, p := range n.All {
			for _, receipt := range saved {
				if _, err := harness.Client(p).Blob(n.Context(), receipt.Commitment); !errors.Is(err, client.ErrExpired) {
					kept = fmt.Errorf("%s answers for block %d with %v", p.Name, receipt.Height, err)
				} else if time.Now().Before(saved[0].ExpiresAt.Std()) {
					t.Fatalf("%s has given up block %d within the window of block %d", p.Name, receipt.Height, saved[0].Height)
				}
			}
		}
		return kept
	})
	for _, p := range n.All {
		n.WaitStatus(p, "keeps only the short window", func(s client.Status) bool { return s.Height-s.EarliestHeight < 100 })
	}
}

func TestAFollowerOfADevnetBecomesAValidator(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 1), quickly)
	a, v := convene(t, n), n.Validators[0]
	a.approve(a.propose(v, "--add", contactOf(n.Followers[0])), v)
	n.WaitStatus(n.Followers[0], "votes", isVoting)
}

func TestAStaleFollowerJoinsThroughAContactWithALaterOperatorsTicket(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), quickly)
	a, v := convene(t, n), n.Validators[0]
	stale, heir := a.enrol("stale"), filepath.Join(t.TempDir(), "heir.key")
	n.Must(home.WriteKey(heir, home.NewKey()))
	a.approve(a.propose(v, "--set", "operator="+strings.TrimSpace(a.run(v, "charter", "consent", "--operator-key", heir)), "--set", "tickets=keep"), v)
	a.awaitCharter(1, v)
	a.operator = heir
	a.run(v, "charter", "show", "--checkpoint")
	middle := a.enrol("middle")
	n.Configure(stale, func(c *home.Config) {
		c.Contacts = make([]home.Contact, 1)
		n.Must(home.ReadJSON(contactOf(middle), &c.Contacts[0]))
	})
	n.Start(middle, stale)
	n.WaitReady(middle, stale)
	a.awaitCharter(1, stale)
}

// The 64 heights between the announcement and the boundary take about a second here.
func TestNoPostIsRefusedWhenAFastChainReplacesAllItsValidators(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 2), func(o *devnet.Options) { o.BlockInterval = 10 * time.Millisecond })
	a, old, entry, away := convene(t, n), n.Validators, n.Followers[0], n.Followers[1]
	var heirs devnet.Fleet
	var changes []string
	for i, p := range old {
		heirs = append(heirs, a.enrol(fmt.Sprint("heir-", i)))
		changes = append(changes, "--remove", p.Name, "--add", contactOf(heirs[i]))
	}
	n.Must(away.Stop())
	n.Start(heirs...)
	n.WaitReady(heirs...)
	stop := postWithoutRetries(t, entry)
	a.approve(a.propose(entry, changes...), old[:3]...)
	a.awaitCharter(1, slices.Concat(heirs, old, devnet.Fleet{entry})...)
	n.Start(away) // It is under the new charter before it has any new address.
	a.awaitCharter(1, away)
	n.Eventually("the follower that was away has reached a new validator", func() error {
		peers, err := harness.Client(away).Peers(n.Context())
		if err == nil && !slices.ContainsFunc(peers.Validators, func(v client.Peer) bool { return v.Version != "" }) {
			err = fmt.Errorf("its peers are %+v", peers.Validators)
		}
		return err
	})
	n.Kill(old...)
	n.WaitBlocks(300, entry, away)
	stop()
}
