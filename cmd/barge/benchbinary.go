package main

import (
	"fmt"
	"os"
	"os/exec"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
)

// createNetwork writes the network that the flags describe. The further arguments are for the init of --binary.
func (f *benchFlags) createNetwork(cmd *cobra.Command, further ...string) (*devnet.Network, error) {
	if f.binary == "" {
		return f.create()
	}
	return f.createWithBinary(cmd, further)
}

// createWithBinary has the init of --binary write the network, since another release may refuse this one's homes.
func (f *benchFlags) createWithBinary(cmd *cobra.Command, further []string) (*devnet.Network, error) {
	// These are passed even if they were not given, so that a comparison does not depend on either release's defaults.
	args := append([]string{"init", "--dir=" + f.dir}, further...)
	for _, name := range []string{"base-port", "pace", "max-blobs", "block-interval", "retention", "mbit"} {
		args = append(args, fmt.Sprintf("--%s=%s", name, cmd.Flags().Lookup(name).Value))
	}
	// Only this is left to the default where it can be, since an older release does not know the flag.
	if f.BlockBytes != 0 && f.BlockBytes != f.MaxBlobs*chain.MaxBlobSize {
		args = append(args, fmt.Sprint("--block-bytes=", f.BlockBytes))
	}
	ofInit := initCommand().Flags()
	if err := cmd.Flags().ParseAll(os.Args[1:], func(flag *pflag.Flag, value string) error {
		if ofInit.Lookup(flag.Name) != nil && flag.Name != "retention" { // An older release may not know days.
			args = append(args, fmt.Sprintf("--%s=%s", flag.Name, value))
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if output, err := exec.CommandContext(cmd.Context(), f.binary, args...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("--binary: %s init: %w\n%s", f.binary, err, output)
	}
	return devnet.Load(f.dir)
}
