package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/wan"
)

const tcpUsage = "spread the nodes over five regions, in network namespaces with real TCP; it needs Linux and root"

// notWithTCP lists the flags that lay out a network in another way, or reach its nodes over plain loopback.
var notWithTCP = []string{"wan", "hosts", "host", "network", "public", "signers", "strangers", "syncers"}

// createRouted writes the network as one of several machines, which any release can do.
func (f *benchFlags) createRouted(cmd *cobra.Command) (*devnet.Network, error) {
	if err := wan.CanRoute(); err != nil {
		return nil, fmt.Errorf("--tcp: %w; --wan needs none of that", err)
	}
	var hosts strings.Builder
	for _, host := range devnet.RoutedHosts(f.Validators, f.Followers) {
		fmt.Fprintln(&hosts, host.Name, host.Region)
	}
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return nil, err
	}
	f.hosts, f.OpenPosts = filepath.Join(f.dir, "hosts.txt"), true
	if err := os.WriteFile(f.hosts, []byte(hosts.String()), 0o644); err != nil {
		return nil, err
	}
	network, err := f.createNetwork(cmd, "--hosts="+f.hosts, "--open-posts")
	if err != nil {
		return nil, err
	}
	return network, network.Route()
}
