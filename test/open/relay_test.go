//go:build long

package open

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/launch"
	"github.com/barge-chain/barge/test/harness"
)

// launchReal starts two validators as the launch guide says, with an open commons.
func launchReal(t *testing.T) *console {
	dir, base := t.TempDir(), harness.Ports(t, 2)
	c := &console{t: t, operator: filepath.Join(t.TempDir(), "operator.key")}
	run := func(args ...string) {
		if _, err := harness.Barge(t, args...); err != nil {
			t.Fatal(err)
		}
	}
	network := &devnet.Network{Dir: dir}
	for i, name := range []string{"alice", "bob"} {
		address := func(port int) string { return fmt.Sprint("127.0.0.1:", base+i*devnet.PortsPerNode+port) }
		network.Nodes = append(network.Nodes, devnet.Node{Name: name, Role: home.Validator, Home: name, P2P: address(0), API: "http://" + address(1)})
		run("keygen", "--home", filepath.Join(dir, name), "--name", name, "--address", address(0))
	}
	run("genesis", "--dir", dir, "--chain-id", "real", "--operator-key", c.operator, "--block-interval", "100ms", "--commons", "open",
		filepath.Join(dir, "alice", home.ContactFile), filepath.Join(dir, "bob", home.ContactFile))
	for _, node := range network.Nodes {
		run("join", "--home", string(network.Home(node)), "--dir", dir, "--api", strings.TrimPrefix(node.API, "http://"))
	}
	var err error
	if network.Kit, err = launch.Read(dir); err != nil {
		t.Fatal(err)
	}
	c.Network = harness.Adopt(t, network)
	return c.launch()
}

// relay returns the URL of an nginx that passes requests on as 1.29.7 and later do by default: by HTTP/1.1, and with no header of its own.
func (c *console) relay(to string) string {
	address := fmt.Sprint("127.0.0.1:", harness.Ports(c.t, 1))
	c.startNginx(c.t.TempDir(), fmt.Sprintf("server { listen %s; location / { proxy_http_version 1.1; proxy_pass %s; } }", address, to))
	c.Eventually("the relay answers", func() error {
		status, _, err := harness.Get("http://" + address + "/readyz")
		if err == nil && status != http.StatusOK {
			err = fmt.Errorf("status %d", status)
		}
		return err
	})
	return "http://" + address
}

func TestNoRelayLendsStrangersARealNetworksKey(t *testing.T) {
	t.Parallel()
	c := launchReal(t)
	put := func(want int, server, secret string) {
		t.Helper()
		if secret != "" {
			server = strings.Replace(server, "http://", "http://batcher:"+secret+"@", 1)
		}
		answer, err := http.Post(server+"/altda/acme/put", "", strings.NewReader(server))
		c.Must(err)
		defer answer.Body.Close()
		if said, _ := io.ReadAll(answer.Body); answer.StatusCode != want {
			t.Errorf("a put at %s got %d, want %d: %.200q", server, answer.StatusCode, want, said)
		}
	}
	node := c.relay(c.All[0].API)
	put(http.StatusUnauthorized, node, "")
	if _, peers, err := harness.Get(node + "/v1/peers"); err != nil || !strings.Contains(peers, "bob") || strings.Contains(peers, c.All[1].P2P) {
		t.Errorf("a stranger is shown %s, %v", peers, err)
	}
	if peers := c.run("peers", "--home", string(c.All[0].Dir)); !strings.Contains(peers, c.All[1].P2P) {
		t.Errorf("the owner is shown no address:\n%s", peers)
	}
	put(http.StatusOK, node, c.addToken())

	const secret = "0123456789abcdef"
	key, secretFile := filepath.Join(t.TempDir(), "writer.key"), filepath.Join(t.TempDir(), "post.secret")
	c.Must(os.WriteFile(secretFile, []byte(secret), 0o600))
	c.run(c.online("namespace", "set", "acme", "--share", "1", "--writer", c.output("namespace", "keygen", key), "--operator-key", c.operator)...)
	relayedProxy := func(flags ...string) string {
		p := c.Proxy("proxy", c.All, append(flags, "--namespace", "acme", "--key", key)...)
		c.Must(p.Start())
		return c.relay(p.API)
	}
	put(http.StatusForbidden, relayedProxy(), "")
	guarded := relayedProxy("--post-token-file", secretFile)
	put(http.StatusUnauthorized, guarded, "")
	put(http.StatusOK, guarded, secret)
}

func TestNoRelayLendsStrangersATestNetworksKey(t *testing.T) {
	t.Parallel()
	bug, c := known.Open(t, 13414, "signs"), newConsole(t, 1).launch()
	if _, err := (client.Node{URL: c.relay(c.All[0].API)}).Post(c.Context(), "acme", []byte("a stranger's")); !errors.Is(err, client.ErrUnauthorized) && !errors.Is(err, client.ErrForbidden) {
		bug.Errorf("the node signs a relayed post without a token: %v", err)
	}
}
