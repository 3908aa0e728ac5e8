package node

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/attest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/signerlink"
	"github.com/barge-chain/barge/internal/node/version"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// RunSigner runs the signer of a home until ctx ends, and logs to out. An error means that it could not start, or that its disk failed.
func RunSigner(ctx context.Context, dir home.Dir, out io.Writer) (err error) {
	h, err := home.Load(dir)
	if err != nil {
		return err
	}
	if h.Config.Signer.Listen == "" {
		return fmt.Errorf("%s is a node's home: name the folder that 'barge signer init' has made of it", dir)
	}
	unlock, err := dir.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	log := newLogger(out, h.Config.Log)
	defer ignoreHangups(log)()
	if !awaitMonotonicClock(ctx, log) {
		return nil
	}
	key, err := home.ReadKey(dir.Path(home.LinkKeyFile))
	if err != nil {
		return err
	}
	order, err := LastOrder(h)
	if err != nil {
		return err
	}
	if err := checkRecordFormat(h, vfs.Default); err != nil {
		return err
	}
	keepHistory, err := h.OpenSignerHistory(log)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", h.Config.Signer.Listen)
	if err != nil {
		return fmt.Errorf("cannot listen for the node: %w", err)
	}
	vault := newLocalVault(h, vfs.Default, log)
	defer closeInto(&err, vault)
	eraser := keyEraser{home: h, log: log}
	server := signer.NewServer(signer.ServerConfig{
		Genesis: h.Genesis, Name: h.Config.Name, Keeper: vault.Keeper, Order: order.Order, Note: openRestoreNote(h, order.Era, log),
		TakeRecovery: func() bool {
			ordered, _, err := dir.TakeRecovery(time.Now().UTC())
			if err != nil {
				log.Warn(err.Error())
			} else if ordered {
				log.Warn("the operator lets this signer give up its lock or its floor")
			}
			return ordered
		},
		KeepHistory: keepHistory,
		Certified:   func(tip *chain.Header) { eraser.erase(tip.Brief()) },
	})
	log.Info("started the signer", "name", h.Config.Name, "version", version.String(), "chain", h.Genesis.ChainID, "listen", h.Config.Signer.Listen)
	attester := &attest.Server{Genesis: h.Genesis, Name: h.Config.Name, Keys: h.VotingKey, Handovers: h.Handovers(vfs.Default)}
	leaver := keyEraser{home: h, log: log}
	attester.Outlived = leaver.erase
	attester.Leave = func(o chain.Order) error {
		if o.Era != order.Era { // It has come from the node, and keepHistory has stored it.
			return nil
		}
		return keepEndorsedOrder(h, order)
	}
	return signerlink.Serve(ctx, listener, key, server, attester, log)
}

// vault is a [signer.Vault] that holds files or a connection.
type vault interface {
	signer.Vault
	io.Closer
}

// remoteVault is the signer that a node's settings name.
type remoteVault struct {
	*signer.Remote
	*signerlink.Client
	voidMarks func() error
	home      *home.Home
	locks     *lockNoter
	// checkRestored returns an error if the node must not go on with a signer that was restored.
	checkRestored func() error
}

func (v remoteVault) Close() error {
	defer v.locks.close()
	return v.Client.Close()
}

// SignReadiness has the node keep its network key, as the signer keeps the voting key.
func (v remoteVault) SignReadiness(g *chain.Genesis, r chain.Readiness) (chain.Readiness, error) {
	if err := v.home.NoteReadiness(r); err != nil {
		return r, err
	}
	return v.Remote.SignReadiness(g, r)
}

// Open voids the node's own marks before anything can be signed, and no sooner. A signer
// on this machine has by then taken over the one that an earlier release kept under the node's name.
func (v remoteVault) Open(charter *chain.Charter, member int, order chain.Order) (*signer.Signer, signer.Start, error) {
	s, start, err := v.Remote.Open(charter, member, order)
	if err == nil && start.RestoredSince > 0 {
		err = v.checkRestored()
	}
	if err == nil && s.Mute() == nil {
		err = v.voidMarks()
	}
	return s, start, err
}

// openVault returns where the node's voting keys and signing record are.
func (n *node) openVault(ctx context.Context, disk vfs.FS) (vault, error) {
	h := n.home
	if h.Config.Signer.Address == "" {
		return newLocalVault(h, disk, n.log), nil
	}
	key, err := home.ReadKey(h.Dir.Path(home.LinkKeyFile))
	if err != nil {
		return nil, fmt.Errorf("signer.address is set, so the node needs the %s of its signer: %w", home.LinkKeyFile, err)
	}
	if n.signer, err = signerlink.Dial(ctx, h.Config.Signer.Address, key, n.log); err != nil {
		return nil, err
	}
	locks := newLockNoter(n.signer, h.Dir, n.log)
	checkRestored := func() error { return refuseDraft(h, n.order, n.store, true) }
	return remoteVault{signer.NewRemote(locks, n.lastCommit), n.signer, sync.OnceValue(h.VoidNodeMarks), h, locks, checkRestored}, nil
}

func (n *node) lastCommit() *chain.Proof {
	proof, err := n.store.BriefProof(n.store.Bounds().Tip.Height)
	if err != nil {
		return nil
	}
	return &proof
}

// nameSignersRefusal adds that to the reason of a stalled node.
func (n *node) nameSignersRefusal(status *replica.Status) {
	if n.signer == nil || status.State != replica.Stalled {
		return
	}
	if refusal := n.signer.RecentRefusal(); refusal != nil && !strings.Contains(status.Reason, refusal.Error()) {
		status.Reason += "; " + refusal.Error()
	}
}

// watchSigner has a new replica take over whenever the signer has come or gone. So the node votes only by a record that it has just been handed.
func (n *node) watchSigner(ctx context.Context) error {
	if n.signer != nil {
		n.signer.Progress = func() signerlink.Progress {
			status := n.view.status()
			return signerlink.Progress{Height: status.Height, Target: status.Sync.Target, BlockInterval: n.home.Genesis.BlockInterval.Duration}
		}
		n.signer.Run(ctx, func() { n.call(n.replica.Rebuild) })
	}
	return nil
}
