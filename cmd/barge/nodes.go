package main

import (
	"cmp"
	"errors"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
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
	}
	for i, name := range f.nodes {
		if strings.Contains(name, ":") {
			f.nodes[i] = withScheme(name)
			u, err := url.Parse(f.nodes[i])
			if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
				return usageErrorf("--node %q is not a URL such as http://127.0.0.1:7001", name)
			}
			if f.nodes[i] != name && f.secret() != "" && u.Scheme == "http" && !home.IsLoopback(u.Host) {
				return usageErrorf("--node %q does not say whether the token is to be encrypted: begin it with https:// or http://", name)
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
	return nil
}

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
	f.nodes = []string{localURL(config)}
	return nil
}

// actAs takes the genesis and the node from a validator's home, unless a flag or the environment names them.
func (f *clientFlags) actAs(cmd *cobra.Command, dir home.Dir) error {
	f.genesis = cmp.Or(f.genesis, dir.Path(home.GenesisFile))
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
