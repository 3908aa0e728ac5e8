package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

// startSigners gives each validator among some nodes a signer on loopback, unless it has one from an earlier run, and starts those.
func startSigners(network *devnet.Network, binary string, nodes []devnet.Node) (stop func() error, _ error) {
	port, release, err := devnet.ReservePorts(len(network.Validators())/devnet.PortsPerNode + 1)
	if err != nil {
		return nil, err
	}
	var signers []devnet.Node
	for _, node := range nodes {
		if node.Role != home.Validator {
			continue
		}
		signer := devnet.Node{Name: node.Name + "-signer", Home: node.Home + "-signer"}
		err = cmp.Or(err, splitOffSigner(network.Home(node), network.Home(signer), port+len(signers)))
		signers = append(signers, signer)
	}
	fleet := network.Fleet(binary, signers)
	for _, p := range fleet {
		p.Command[slices.Index(p.Command, "node")] = "signer"
	}
	stop = func() error {
		defer release()
		return fleet.Stop()
	}
	if err == nil {
		err = fleet.Start()
	}
	if err != nil {
		return nil, errors.Join(err, stop())
	}
	return stop, nil
}

func splitOffSigner(node, signer home.Dir, port int) error {
	h, err := home.Load(node)
	if err != nil || h.Config.Signer.Address != "" {
		return err
	}
	return h.SplitOffSigner(signer, fmt.Sprint("127.0.0.1:", port))
}
