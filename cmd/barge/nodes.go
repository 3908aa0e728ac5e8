package main

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/text"
)

// resolveNodes replaces each name in --node, such as f000, by that node's URL. Names are those
// of the test network that the genesis file lies in, or else of the one that 'barge devnet' makes by default.
func (f *clientFlags) resolveNodes() error {
	if len(f.nodes) == 0 {
		return usageErrorf("name a node with --node")
	}
	dir := defaultNetworkDir
	if f.genesis != "" {
		dir = filepath.Dir(f.genesis)
	}
	list := filepath.Join(dir, devnet.NetworkFile)
	for i, address := range f.archives {
		f.archives[i] = withScheme(address)
		if _, err := f.node(f.archives[i]).Address(); err != nil {
			return usageErrorf("an archive node: %w", err)
		}
	}
	for i, name := range f.nodes {
		if strings.ContainsAny(name, ":@") {
			f.nodes[i] = withScheme(name)
			address, err := f.node(f.nodes[i]).Address()
			if err != nil {
				return usageErrorf("--node %w", err)
			}
			if host, isPlain := strings.CutPrefix(address, "http://"); isPlain && f.nodes[i] != name && f.secret() != "" && !home.IsLoopback(host) {
				return usageErrorf("--node %q does not say whether the token is to be encrypted: begin it with https:// or http://", host)
			}
			continue
		}
		network, err := devnet.Load(dir)
		if errors.Is(err, devnet.ErrNoNetwork) {
			return usageErrorf("--node %q is not a URL such as http://127.0.0.1:7001, and there is no %s in which to look up a name: "+
				"for a test network elsewhere, give its --genesis ($BARGE_GENESIS)", name, list)
		} else if err != nil {
			return err
		}
		at := slices.IndexFunc(network.Nodes, func(n devnet.Node) bool { return n.Name == name })
		if at < 0 {
			return usageErrorf("--node %q is neither a URL such as http://127.0.0.1:7001 nor a name in %s", name, list)
		}
		f.nodes[i] = network.Nodes[at].API
	}
	for _, url := range slices.Concat(f.nodes, f.archives) { // A token in a URL goes with every request, also before there is a client.
		if err := f.node(url).CheckPrivate(); err != nil && !f.plainTokens {
			return explainPlainToken(err)
		}
	}
	return nil
}

func (f *clientFlags) node(url string) client.Node { return client.Node{URL: url, HTTP: f.http} }

// askHome has the command ask the node of a home, unless --node names another.
func (f *clientFlags) askHome(cmd *cobra.Command, dir home.Dir) error {
	if dir == "" || cmd.Flags().Changed("node") {
		return nil
	}
	config, err := home.ReadConfig(dir)
	if err != nil {
		return usageErrorf("--home: %w", err)
	}
	if config.Signer.Listen != "" {
		return usageErrorf("%s is a signer's home, which does not say where a node's API is: name any node with --node", dir)
	}
	if f.nodes = []string{localURL(config)}; config.API.TLSCert != "" {
		f.http, err = trustingOnly(dir.Path(config.API.TLSCert))
	}
	return err
}

// trustingOnly returns a client that takes the certificates in a file, whatever names they are for, and no other.
// A node's certificate is for its public name, and not for the address at which its own machine reaches it.
func trustingOnly(file string) (*http.Client, error) {
	certificates, err := text.ReadFile(file)
	if err != nil {
		return nil, usageErrorf("--home: api.tls_cert: %w", err)
	}
	verify := func(s tls.ConnectionState) error {
		for block, rest := pem.Decode(certificates); block != nil; block, rest = pem.Decode(rest) {
			if bytes.Equal(block.Bytes, s.PeerCertificates[0].Raw) {
				return nil
			}
		}
		return fmt.Errorf("the server's certificate is not the one in %s", file)
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true, VerifyConnection: verify}}}, nil
}

// actAs takes the genesis and the node from a validator's home, unless a flag or the environment names them.
func (f *clientFlags) actAs(cmd *cobra.Command, dir home.Dir) error {
	f.genesis = cmp.Or(f.genesis, dir.Path(home.GenesisFile))
	f.trustOrderOf(dir)
	if os.Getenv("BARGE_NODE") != "" {
		return nil
	}
	return f.askHome(cmd, dir)
}

// localURL returns where a node's API is reached from its own machine.
func localURL(config home.Config) string {
	host, port, _ := net.SplitHostPort(config.API.Listen) // The configuration has been validated.
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	if config.API.TLSCert != "" {
		return "https://" + net.JoinHostPort(host, port)
	}
	return "http://" + net.JoinHostPort(host, port)
}

// withScheme makes a URL of a bare host:port.
func withScheme(address string) string {
	switch {
	case strings.Contains(address, "://"):
		return address
	case strings.HasSuffix(address, ":443"):
		return "https://" + address
	}
	return "http://" + address
}
