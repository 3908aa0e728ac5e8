package main

import (
	"errors"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/launch"
	"github.com/barge-chain/barge/internal/node/registryfile"
)

// addRuleFlags adds the flags of every command that makes a genesis.
func addRuleFlags(flags *pflag.FlagSet, r *launch.Rules) {
	flags.DurationVar(&r.BlockInterval, "block-interval", r.BlockInterval, "time between blocks")
	flags.IntVar(&r.MaxBlobs, "max-blobs", r.MaxBlobs, "most blobs in a block, up to 16384")
	flags.Func("block-bytes", "most `bytes` of blobs in a block, such as 32MiB, up to 512MiB (default: max-blobs full blobs)", func(text string) (err error) {
		r.BlockBytes, err = parseBlockBytes(text)
		return err
	})
	flags.DurationVar(&r.Retention, "retention", r.Retention, "how long blobs are served")
	flags.StringVar((*string)(&r.Pace), "pace", string(r.Pace), "eager (a block as soon as there are blobs, and at least one each interval) or steady (exactly one each interval)")
	flags.TextVar(&r.Registry.Commons, "commons", r.Registry.Commons, "the `rule` for names that are not registered: open, closed, or a share in blobs a second")
	flags.Func("registry", "start with the namespaces in this `file`, as 'barge namespace list --json' prints them, and with its commons unless --commons is given", func(path string) error {
		file, err := readRegistryFile(path)
		if err != nil {
			return err
		}
		if len(file.BareKeys()) > 0 {
			return errBareKey
		}
		commons := r.Registry.Commons
		if r.Registry = file.Apply(chain.Registry{Commons: commons}); flags.Changed("commons") {
			r.Registry.Commons = commons
		}
		return nil
	})
	flags.DurationVar(&r.ClockBound, "clock-bound", r.ClockBound, "how far apart the clocks of two nodes may be")
}

// parseBlockBytes refuses a comma, which the library would drop: 1,5MiB is not 15 MiB.
func parseBlockBytes(text string) (int, error) {
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes < chain.MaxBlobSize || bytes > chain.MaxBytesPerBlock || strings.Contains(text, ",") {
		return 0, errors.New("give a size from 128KiB to 512MiB, such as 1.5MiB, with no comma")
	}
	return int(bytes), nil
}

// readRegistryFile reads standard input if the path is "-".
func readRegistryFile(path string) (registryfile.File, error) {
	if path == "-" {
		return registryfile.Read(os.Stdin)
	}
	file, err := os.Open(path)
	if err != nil {
		return registryfile.File{}, err
	}
	defer file.Close()
	return registryfile.Read(file)
}
