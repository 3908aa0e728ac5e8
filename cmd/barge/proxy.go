package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/net/express"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/node"
	"github.com/barge-chain/barge/internal/proxy"
	"github.com/barge-chain/barge/internal/proxy/objects"
	"github.com/barge-chain/barge/internal/text"
)

func init() { register(proxyCommand) }

// minPostToken is the length of the shortest token that guards a proxy.
const minPostToken = 16

type proxyFlags struct {
	clientFlags
	namespaces      []string
	listen, archive string
	postTokenFile   string
	tlsCert, tlsKey string
}

func proxyCommand() *cobra.Command {
	f := proxyFlags{clientFlags: clientFlags{posts: true}}
	cmd := &cobra.Command{
		Use:     "proxy",
		GroupID: groupClient,
		Short:   "Serve a rollup from several nodes, and keep its blobs for good",
		Long: `Proxy serves the protocols of the OP Stack, Nitro and Celestia for some namespaces.
It trusts only the genesis, moves among the nodes that it is given, and keeps the
namespaces' blobs in an archive after the chain has pruned them.

It runs in the foreground, logs to standard error, and is safe to kill.
It keeps the chain's charters in a file beside the genesis, or in $BARGE_CHECKPOINT,
and does not start unless it can write there.
Without --key it posts with the nodes' token in $BARGE_TOKEN, if that is set.
With either, it takes only posts that show the secret of --post-token-file. On a
test network, programs on its own machine need none.
A bucket's keys are $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, or are in the
file that $AWS_SHARED_CREDENTIALS_FILE names.`,
		Example: `  barge proxy --genesis devnet/genesis.json --node f000 --node f001 --node v000 --namespace my-rollup
  barge proxy --genesis genesis.json --node https://a.example --node https://b.example --node https://c.example \
      --namespace my-rollup --key writer.key --post-token-file post.secret \
      --archive 's3://blobs/barge?endpoint=https://s3.example'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.serve(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.genesis, "genesis", os.Getenv("BARGE_GENESIS"), "the `file` to check every answer against ($BARGE_GENESIS)")
	flags.StringSliceVar(&f.nodes, "node", text.List(os.Getenv("BARGE_NODE")), "a node's `URL`, or its name in the test network of --genesis; give several, nearest first ($BARGE_NODE)")
	flags.StringSliceVar(&f.archives, "archive-node", nil, "the `URL` of a node that keeps blobs past the window; it fills gaps, and gets no post and no token")
	flags.Uint64Var(&f.era, "settled-through", 0, "the `number` of the operator's last order to give up blocks, if that is not signed")
	flags.StringSliceVar(&f.namespaces, "namespace", nil, "a `namespace` to serve and to keep; repeat it for more")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:3100", "the `address` to serve at")
	flags.StringVar(&f.keyFile, "key", "", "sign posts with the writer's key in this `file`")
	flags.StringVar(&f.archive, "archive", "barge-archive", "a `folder`, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME; each proxy needs its own")
	flags.StringVar(&f.postTokenFile, "post-token-file", "", "a `file` with the secret that posts must show; needed with a key or a token, except on a test network")
	flags.StringVar(&f.tlsCert, "tls-cert", "", "serve TLS with the certificate in this PEM `file`")
	flags.StringVar(&f.tlsKey, "tls-key", "", "the `file` with that certificate's key")
	flags.BoolVar(&f.plainTokens, "plain-tokens", false, "take the secret, and send the nodes' token, over plain HTTP at any address, as in a private network or behind a server that ends TLS")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return cmd
}

func (f *proxyFlags) serve(cmd *cobra.Command) error {
	outliveTheLog()
	slog.SetDefault(slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))) // The client has no other log.
	cfg, err := f.config(slog.Default())
	if err != nil {
		return exitError{exitUsage, err}
	}
	for _, ns := range slices.Compact(slices.Sorted(slices.Values(cfg.Namespaces))) {
		release, err := claimArchive(cmd.Context(), f.archive, ns, cfg.Client.Checkpoint)
		if errors.Is(err, context.Canceled) { // It was told to stop while it waited.
			return nil
		} else if err != nil {
			return exitError{exitUsage, err}
		}
		defer release()
	}
	p, err := proxy.New(cfg)
	if err != nil {
		return exitError{exitUsage, explainPlainToken(err)}
	}
	node.TuneCollector(home.Follower, 0)
	l, err := express.Listen(f.listen)
	if err != nil {
		return err
	}
	cfg.Logger.Info("serving", "address", l.Addr(), "chain", cfg.Client.Genesis.ChainID, "namespaces", strings.Join(f.namespaces, ","), "archive", f.archive, "version", cmd.Root().Version)
	if len(f.nodes) == 1 {
		cfg.Logger.Warn("with one --node, the rollup stops whenever that node does")
	}
	return p.Serve(cmd.Context(), l)
}

// config opens the archive last, so that a mistake in another flag creates no folder.
func (f *proxyFlags) config(log *slog.Logger) (cfg proxy.Config, err error) {
	if f.genesis == "" || len(f.namespaces) == 0 {
		return cfg, errors.New("give the chain's --genesis, and at least one --namespace")
	}
	for _, name := range f.namespaces {
		if err := chain.Namespace(name).Validate(); err != nil {
			return cfg, fmt.Errorf("--namespace %q: %w", name, err)
		}
		cfg.Namespaces = append(cfg.Namespaces, chain.Namespace(name))
	}
	if _, _, err := net.SplitHostPort(f.listen); err != nil {
		return cfg, fmt.Errorf("--listen takes HOST:PORT, such as 127.0.0.1:3100: %w", err)
	}
	if err := f.resolveNodes(); err != nil {
		return cfg, err
	}
	cfg.Logger, cfg.Client = log, client.Config{Nodes: f.nodes, Archives: f.archives, Token: f.secret(), PlainTokens: f.plainTokens, Era: chain.Era(f.era)}
	if cfg.Client.Genesis, err = home.ReadGenesis(f.genesis); err != nil {
		return cfg, err
	}
	cfg.Client.Checkpoint, cfg.TestNetwork = f.checkpoint(cfg.Client.Genesis), home.IsTestNetwork(cfg.Client.Genesis, filepath.Dir(f.genesis))
	if err := checkWritable(cfg.Client.Checkpoint); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) { // That passes, and the rollup must go on.
		log.Warn("cannot write the checkpoint until its disk has room", "checkpoint", cfg.Client.Checkpoint, "error", err)
	} else if err != nil {
		return cfg, fmt.Errorf("cannot write the checkpoint %s, without which retired validators could mislead the next run: name a file in a writable folder in $BARGE_CHECKPOINT: %w", cfg.Client.Checkpoint, err)
	}
	if cfg.Client.Key, err = f.loadKey(); err != nil {
		return cfg, err
	}
	if cfg.PostToken, err = f.postToken(); err != nil {
		return cfg, fmt.Errorf("--post-token-file: %w", err)
	}
	if f.tlsCert != "" {
		if cfg.TLS, err = api.LoadTLS(f.tlsCert, f.tlsKey, log); err != nil {
			return cfg, err
		}
	}
	if cfg.Archive, err = objects.Open(f.archive); err != nil {
		return cfg, fmt.Errorf("--archive: %w", err)
	}
	return cfg, nil
}

// checkWritable fails unless a file can be replaced, which takes a draft beside it. Months may pass before a charter shows that.
func checkWritable(path string) error {
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	return errors.Join(draft.Close(), os.Remove(draft.Name()))
}

func (f *proxyFlags) postToken() (string, error) {
	if f.postTokenFile == "" {
		return "", nil
	}
	if !home.IsLoopback(f.listen) && f.tlsCert == "" && !f.plainTokens {
		return "", errors.New("the secret would cross the network unencrypted: give --tls-cert and --tls-key, or --plain-tokens")
	}
	data, err := text.ReadFile(f.postTokenFile)
	token := text.Tidy(string(data))
	if err == nil && len(token) < minPostToken {
		err = fmt.Errorf("the secret needs at least %d characters", minPostToken)
	}
	return token, err
}
