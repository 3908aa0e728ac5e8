package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/statesync"
	"github.com/cometbft/cometbft/types"
	"github.com/go-kit/kit/metrics"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/barge-chain/barge/internal/node/home"
)

// runNode serves until ctx ends.
func runNode(ctx context.Context, dir home.Dir) error {
	h, err := home.Load(dir)
	if err != nil {
		return err
	}
	var s settings
	if err := home.ReadJSON(dir.Path(settingsFile), &s); err != nil {
		return err
	}
	c, err := configure(h, s)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(c.PrivValidatorStateFile()), 0o755); err != nil {
		return err
	}
	seed := h.Key.Seed()
	key := cometkey.PrivKey(ed25519.NewKeyFromSeed(seed[:]))
	a := newApp(h.Genesis, c.Consensus)
	n, err := node.NewNodeWithContext(ctx, c, signer(c, key), &p2p.NodeKey{PrivKey: key}, proxy.NewConnSyncLocalClientCreator(a),
		func() (*types.GenesisDoc, error) { return genesisDoc(h.Genesis) }, config.DefaultDBProvider, meter,
		log.NewFilter(log.NewTMLogger(log.NewSyncWriter(os.Stderr)), log.AllowError()))
	if err != nil {
		return err
	}
	env, err := n.ConfigureRPC()
	if err != nil {
		return err
	}
	if err := n.Start(); err != nil {
		return err
	}
	failed := make(chan error, 2)
	go func() {
		failed <- http.ListenAndServe(h.Config.API.Listen, api{a, n, env.ConsensusState}.routes(promhttp.Handler()))
	}()
	go func() { failed <- http.ListenAndServe(h.Config.Admin.Listen, &a.trace) }()
	select {
	case <-ctx.Done():
	case err = <-failed:
	}
	return errors.Join(err, n.Stop())
}

// signer is CometBFT's own guard against signing twice, which syncs a file before each signature.
func signer(c *config.Config, key cometkey.PrivKey) types.PrivValidator {
	keyFile, stateFile := filepath.Join(c.RootDir, "validator_key.json"), c.PrivValidatorStateFile()
	if _, err := os.Stat(stateFile); err != nil {
		privval.NewFilePV(key, keyFile, stateFile).Save()
	}
	return privval.LoadFilePV(keyFile, stateFile)
}

// meter leaves CometBFT's metrics off, and exports only what the report reads, under Barge's names.
func meter(string) (*consensus.Metrics, *p2p.Metrics, *mempool.Metrics, *state.Metrics, *proxy.Metrics, *blocksync.Metrics, *statesync.Metrics) {
	peers := p2p.NopMetrics()
	peers.MessageReceiveBytesTotal = total{promauto.NewCounter(prometheus.CounterOpts{Name: "barge_p2p_received_bytes_total"})}
	peers.MessageSendBytesTotal = total{promauto.NewCounter(prometheus.CounterOpts{Name: "barge_p2p_sent_bytes_total"})}
	promauto.NewCounterFunc(prometheus.CounterOpts{Name: "barge_disk_written_bytes_total"}, func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
		return float64(usage.Oublock) * 512
	})
	return consensus.NopMetrics(), peers, mempool.NopMetrics(), state.NopMetrics(), proxy.NopMetrics(), blocksync.NopMetrics(), statesync.NopMetrics()
}

// total is a counter that ignores labels.
type total struct{ prometheus.Counter }

func (t total) With(...string) metrics.Counter { return t }
