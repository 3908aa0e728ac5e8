package attestdir

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// Handovers is the folders that have a node's charters. Each holds every hand-over, and either is enough.
type Handovers struct {
	FS      vfs.FS
	Folders []string
}

func handoverFile(to *chain.Charter) string { return fmt.Sprint(to.Number, ".handover") }

// Get returns the hand-over to a charter. One to a charter that an order has voided does not count for its replacement.
func (h Handovers) Get(to *chain.Charter) (_ chain.Attestation, found bool) {
	header := to.Link().Header
	for _, folder := range h.Folders {
		data, _ := durable.ReadFile(h.FS, h.FS.PathJoin(folder, handoverFile(to)))
		if e, ok := decode(data, header.Height); ok && e.Hash == header.Hash() {
			return e.Attestation, true
		}
	}
	return chain.Attestation{}, false
}

// Keep durably stores one that has been verified.
func (h Handovers) Keep(to *chain.Charter, a chain.Attestation) error {
	for _, folder := range h.Folders {
		if err := durable.MkdirAll(h.FS, folder); err != nil {
			return err
		}
		file, err := durable.Replace(h.FS, h.FS.PathJoin(folder, handoverFile(to)), Entry{a, true}.encode())
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Lacks reports whether a hand-over to a charter is due and is not stored. The keys of the charter before it must then be kept.
func (h Handovers) Lacks(to *chain.Charter) bool {
	if !to.HasHandover() {
		return false
	}
	_, found := h.Get(to)
	return !found
}

// Damaged returns the copies of a charter's hand-over that are there, and cannot be read or fail their checksum.
func (h Handovers) Damaged(to *chain.Charter) (paths []string) {
	for _, folder := range h.Folders {
		path := h.FS.PathJoin(folder, handoverFile(to))
		if data, err := durable.ReadFile(h.FS, path); !errors.Is(err, os.ErrNotExist) && !isIntact(data) {
			paths = append(paths, path)
		}
	}
	return paths
}

// Mend replaces each damaged copy of which there is a sound one.
func (h Handovers) Mend(g *chain.Genesis) (err error) {
	for to := g.CharterNumbered(1); to != nil; to = to.Successor() {
		if a, found := h.Get(to); found && len(h.Damaged(to)) > 0 {
			err = errors.Join(err, h.Keep(to, a))
		}
	}
	return err
}
