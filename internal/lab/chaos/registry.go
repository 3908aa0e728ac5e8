package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/home"
)

// changeRegistry is no fault, but the operator at work amid the faults. It revokes a key that
// no node has, which leaves a mark that every later registry must keep, and registers a name.
func (f *fault) changeRegistry() {
	mark, name := home.NewKey().Public(), chain.Namespace(fmt.Sprint("rollup-", f.random.IntN(4)))
	err := f.editRegistry(func(r chain.Registry) chain.Registry {
		return r.Revoking(mark).With(chain.Registration{Name: name, Writers: []chain.PublicKey{f.Network.Genesis.Operator}, Share: f.Network.Genesis.Rate() / 64})
	})
	if err == nil {
		f.announce("%s is revoked", mark)
		f.note(func(o *Outcome) { o.revoked = append(o.revoked, mark) })
	}
}

// editRegistry returns once a change is in force. If it fails while the run goes on, that is an incident.
func (f *fault) editRegistry(edit func(chain.Registry) chain.Registry) error {
	config := client.Config{Genesis: f.Network.Genesis, HTTP: &http.Client{Transport: registryTap{f.run}}}
	for _, i := range f.random.Perm(len(f.members)) {
		config.Nodes = append(config.Nodes, f.members[i].API)
	}
	c, errClient := client.New(config)
	operator, errKey := home.ReadKey(filepath.Join(f.Network.Dir, devnet.OperatorKeyFile))
	if err := errors.Join(errClient, errKey); err != nil {
		f.incident(err)
		return err
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	defer context.AfterFunc(f.raging, func() { time.AfterFunc(rejoinTimeout, cancel) })()
	_, err := c.ChangeRegistry(ctx, operator, func(r chain.Registry) (chain.Registry, error) { return edit(r), nil })
	if err != nil && f.ctx.Err() == nil {
		f.incident(fmt.Errorf("a change to the registry failed: %w", err))
	}
	return err
}

// registryTap records each registry that a client sends, since only the client knows its signature.
type registryTap struct{ run *run }

func (t registryTap) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		body, err := r.GetBody()
		if err != nil {
			return nil, err
		}
		data, errRead := io.ReadAll(body)
		registry, errDecode := chain.DecodeRegistry(data)
		if err := errors.Join(errRead, errDecode); err != nil {
			return nil, err
		}
		t.run.Load.Observe(audit.Registry{Registry: *registry})
	}
	return http.DefaultTransport.RoundTrip(r)
}

// checkRegistries records which registry each node goes by, and checks that no change was lost.
// It is called in the calm, when every change has long been in force.
func (r *run) checkRegistries(ctx context.Context) {
	r.each(r.members, func(m *member) {
		ctx, cancel := context.WithTimeout(ctx, rejoinTimeout)
		defer cancel()
		described, err := client.Node{URL: m.API}.Namespaces(ctx)
		for err != nil && monotonic.Sleep(ctx, pollInterval) {
			described, err = client.Node{URL: m.API}.Namespaces(ctx)
		}
		if errors.Is(ctx.Err(), context.Canceled) {
			return
		} else if err != nil {
			r.incident(fmt.Errorf("%s serves no registry: %w", m.Name, err))
			return
		}
		held, err := described.Registry()
		if r.incident(err); err != nil {
			return
		}
		r.Load.Observe(audit.Governed{Node: m.Name, Height: r.recorder.Height(), Registry: held.Hash()})
		for _, mark := range r.outcome.revoked {
			if !held.IsRevoked(mark) {
				r.incident(fmt.Errorf("registry %d of %s lacks a change that had come into force", held.Sequence, m.Name))
			}
		}
	})
}
