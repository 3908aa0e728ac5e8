package signerlink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/version"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/wal"
)

var (
	network = chaintest.New(4)
	secret  = chaintest.Key("link")
	quiet   = slog.New(slog.DiscardHandler)
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKeeper(t testing.TB) *signer.Keeper {
	dir := t.TempDir()
	log, frames, err := wal.OpenMirror(wal.MirrorConfig{
		FS: vfs.Default, Paths: [2]string{filepath.Join(dir, "a"), filepath.Join(dir, "b")}, Choose: signer.Newer(network.Genesis, network.Validators[0].Name),
	})
	t.Cleanup(func() { log.Close() })
	return signer.Keep(must(log, err), frames, network.Keys[0])
}

// serve runs the signer of validator 0, and returns its address.
func serve(t testing.TB) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := signer.NewServer(signer.ServerConfig{Genesis: network.Genesis, Name: network.Validators[0].Name, Keeper: newKeeper(t)})
	ended := make(chan error)
	go func() { ended <- Serve(t.Context(), listener, secret, server, nil, quiet) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String()
}

func dialSigner(t testing.TB, address string, key chain.PrivateKey) *Client {
	c := must(Dial(t.Context(), address, key, quiet))
	t.Cleanup(func() { c.Close() })
	return c
}

func expectTrouble(t *testing.T, c *Client, want string) {
	t.Helper()
	if _, err := c.Call(&signer.Request{}); !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("the error is %v, and should say %q", err, want)
	}
}

func TestASignerServesOneNodeAtATimeAndNoStranger(t *testing.T) {
	address := serve(t)
	expectTrouble(t, dialSigner(t, address, chaintest.Key("stranger")), "another signer.key")
	for range 2 * maxCallers {
		silent := must(net.Dial("tcp", address))
		defer silent.Close()
	}
	first, second := dialSigner(t, address, secret), dialSigner(t, address, secret)
	expectTrouble(t, first, "<nil>")
	expectTrouble(t, second, "serving another node")

	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	defer stop()
	first.Close()
	second.Run(ctx, stop)
	expectTrouble(t, second, "<nil>")
}

func TestANodeThatIsFrozenLosesItsPlace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	address := serve(t)
	frozen, next := dialSigner(t, address, secret), dialSigner(t, address, secret)
	ctx, stop := context.WithTimeout(t.Context(), 4*silence)
	defer stop()
	next.Run(ctx, stop)
	expectTrouble(t, next, "<nil>")
	expectTrouble(t, frozen, "the connection has ended")
}

// A stranger's own TLS would accept any signer.
func TestASignerAnswersNoCallerWithAnotherKey(t *testing.T) {
	c := &Client{address: serve(t), config: must(tlsConfig(chaintest.Key("stranger"))), log: quiet}
	if c.config.VerifyConnection = nil; c.connect(t.Context()) {
		t.Error("it is served")
	}
}

func TestANodeNamesTheReleaseOfAnOldSignerForAsLongAsThatRuns(t *testing.T) {
	config := must(tlsConfig(secret))
	config.NextProtos = []string{"barge-signer/1", "barge-attester/1"}
	listener := must(tls.Listen("tcp", "127.0.0.1:0", config))
	defer listener.Close()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			_ = newStream(socket.(*tls.Conn)).encoder.Encode(&signer.Reply{})
			socket.Close()
		}
	}()
	c := dialSigner(t, listener.Addr().String(), secret)
	for range 3 {
		expectTrouble(t, c, "the signer runs release 5fd37a32 or an earlier one")
		if c.connect(t.Context()) {
			t.Fatal("it has a session")
		}
	}
}

func TestAMuteValidatorGivesTheLatestReason(t *testing.T) {
	c := dialSigner(t, serve(t), secret)
	c.Reset(errors.New("it was stopped"))
	s, _, err := signer.NewRemote(c, nil).Open(network.Charter, 0, chain.Order{})
	c.note(errors.New("it is back with another release"))
	if mute := must(s, err).Mute(); !errors.Is(mute, signer.ErrMute) || !strings.Contains(mute.Error(), "another release") {
		t.Errorf("it says %v", mute)
	}
}

func TestASignerNamesItsReleaseToANodeOfAnother(t *testing.T) {
	address := serve(t)
	for _, number := range []int{1, Number + 1} {
		c := &Client{address: address, config: must(tlsConfig(secret)), log: quiet}
		if c.config.NextProtos = []string{fmt.Sprint("barge-signer/", number)}; c.connect(t.Context()) {
			t.Fatalf("a node with the number %d is served", number)
		}
		expectTrouble(t, c, "the signer runs release "+version.String())
	}
	expectTrouble(t, dialSigner(t, address, secret), "<nil>")
}

func BenchmarkASignature(b *testing.B) {
	for _, where := range []string{"node", "signer"} {
		open := func(b *testing.B) *signer.Signer {
			var vault signer.Vault = newKeeper(b)
			if where == "signer" {
				vault = signer.NewRemote(dialSigner(b, serve(b), secret), nil)
			}
			s, _, err := vault.Open(network.Charter, 0, chain.Order{})
			return must(s, err)
		}
		b.Run("vote-in-"+where, func(b *testing.B) {
			for s, round := open(b), 0; b.Loop(); round++ {
				must(s.Vote(chain.Position{Height: 1, Round: round, Step: chain.Prevote}, chain.Hash{1}))
			}
		})
		for _, count := range []int{1, 119} {
			b.Run(fmt.Sprint(count, "-heads-in-", where), func(b *testing.B) {
				for s, digests := open(b), make([]chain.Hash, count); b.Loop(); {
					if len(s.SignHeads(chain.Head{}, digests...)) != count {
						b.Fatal(s.Mute())
					}
				}
			})
		}
	}
}
