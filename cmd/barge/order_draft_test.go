package main

import (
	"context"
	"net"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// giveDraft puts an unfinished draft of the first block in some homes.
func (d *signingDesk) giveDraft(age time.Duration, dirs ...home.Dir) {
	o, err := home.ReadOrder(d.Genesis, d.draft(d.first, age))
	d.check(err)
	o.IsDraft = true
	data, err := home.EncodeOrder(d.Genesis, o)
	d.check(err)
	for _, dir := range dirs {
		d.check(writeOutput(dir.Path(home.OrderFile), data))
	}
}

// refusalOf starts a node, and returns the error with which it exits.
func (d *signingDesk) refusalOf(dir home.Dir, want string) string {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), 30*time.Second)
	defer cancel()
	err := execute(ctx, "node", "--home", string(dir))
	if err == nil || !strings.Contains(err.Error(), want) {
		d.t.Fatalf("want %q: %v", want, err)
	}
	return err.Error()
}

func TestTheNodeOfARestoredSignerTakesNoDraftForAnOrder(t *testing.T) {
	d := newSigningDesk(t)
	h := &home.Home{Dir: home.Dir(t.TempDir()), Config: home.DefaultConfig(), Genesis: d.Genesis, Key: d.Keys[0]}
	var addresses [3]string
	var listeners [3]net.Listener
	for i := range listeners {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		d.check(err)
		listeners[i], addresses[i] = l, l.Addr().String()
	}
	h.Config.Name, h.Config.P2P.Listen, h.Config.P2P.Advertise, h.Config.API.Listen = "v000", addresses[0], addresses[0], addresses[1]
	dir := home.Dir(filepath.Join(t.TempDir(), "signer"))
	d.check(h.Create(), execute(t.Context(), "signer", "init", "--home", string(h.Dir), "--to", string(dir), "--address", addresses[2]))
	restored, err := home.Load(dir)
	d.check(err)
	d.check(restored.RestoreNote().Write(restorenote.Note{Since: 1}), h.RestoreNote().Write(restorenote.Note{Since: 1, StoreOnly: true}))
	d.giveDraft(time.Minute, h.Dir, dir)
	d.check(listeners[0].Close(), listeners[1].Close(), listeners[2].Close())

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	ended := make(chan error, 1)
	go func() { ended <- execute(ctx, "signer", "--home", string(dir)) }()
	defer func() { cancel(); d.check(<-ended) }()
	d.refusalOf(h.Dir, "only a draft")
}

func TestTheCommandsThatARestoredValidatorPrintsFinishADraftInForce(t *testing.T) {
	d := newSigningDeskAfter(t, 3*time.Hour)
	h := d.homeWith()
	d.giveDraft(2*time.Hour, h.Dir)
	d.check(h.RestoreNote().Write(restorenote.Note{Since: 1}))
	before, err := home.ReadOrder(d.Genesis, h.Dir.Path(home.OrderFile))
	d.check(err, home.KeepCheckpoint(d.genesis, d.Genesis))
	t.Chdir(filepath.Dir(d.genesis))
	for _, command := range regexp.MustCompile(`'barge (order [^']*)'`).FindAllStringSubmatch(d.refusalOf(h.Dir, "only a draft"), -1) {
		d.check(execute(t.Context(), strings.Fields(command[1])...))
	}
	after, err := home.ReadOrder(d.Genesis, home.OrderFile)
	if d.check(err); after.Order != before.Order {
		t.Fatalf("%+v has become %+v", before.Order, after.Order)
	}
	data, err := home.EncodeOrder(d.Genesis, after)
	d.check(err, writeOutput(h.Dir.Path(home.OrderFile), data))
	d.refusalOf(h.Dir, home.LinkKeyFile)
}
