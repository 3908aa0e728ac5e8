package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/text"
)

// orderFile is the content of a [home.OrderFile].
type orderFile struct {
	chain.Order
	Block     *client.Block `json:"block,omitempty"`
	Ancestors []chain.Hash  `json:"ancestors,omitempty"`
}

// EncodeOrder returns the file of an order.
func EncodeOrder(g *chain.Genesis, o forks.Order) []byte {
	file := orderFile{Order: o.Order, Ancestors: o.Ancestors}
	if !o.Chosen.IsZero() {
		file.Block = new(client.NewBlock(g, o.Chosen.Proof()))
	}
	data, _ := json.Marshal(file) // Numbers and strings cannot fail.
	return append(data, '\n')
}

// ReadOrder reads and checks the file of an order, signed or not.
func ReadOrder(g *chain.Genesis, path string) (forks.Order, error) {
	data, err := text.ReadFile(path)
	if err != nil {
		return forks.Order{}, err
	}
	var file orderFile
	err = json.Unmarshal(data, &file)
	o := forks.Order{Order: file.Order, Ancestors: file.Ancestors}
	if err == nil && file.Block != nil {
		o.Chosen, err = file.Block.Verify(g)
	}
	if err == nil {
		err = o.Check(g.NewestCharter())
	}
	if err != nil {
		return forks.Order{}, fmt.Errorf("%s is not an order for this chain, as 'barge order' writes one: %w", path, err)
	}
	return o, nil
}

// LastOrder returns the order that a home goes by, or zero. It is the latest of those in its own folder, its state folder and its [fork] settings.
func LastOrder(h *home.Home) (filed forks.Order, _ error) {
	for _, path := range slices.Compact([]string{h.Dir.Path(home.OrderFile), filepath.Join(h.StateDir(), home.OrderFile)}) {
		if o, err := ReadOrder(h.Genesis, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return forks.Order{}, err
		} else if o.Era > filed.Era {
			filed = o
		}
	}
	settings := h.Config.Fork
	if chain.Era(settings.SettledThrough) <= filed.Era {
		return filed, nil
	}
	chosen, err := readChosen(h)
	return forks.NewOrder(h.Charter(), chain.Era(settings.SettledThrough), chosen, settings.EarliestHeight, nil), err
}

// keepOrder stores an order that a peer has passed on. It lies where it outlasts an empty or restored data/.
func keepOrder(h *home.Home, o forks.Order, log *slog.Logger) error {
	log.Warn("a peer has passed on an order of the operator", "era", o.Era, "last_kept_height", o.Height)
	if err := durable.MkdirAll(vfs.Default, h.StateDir()); err != nil {
		return err
	}
	file, err := durable.Replace(vfs.Default, filepath.Join(h.StateDir(), home.OrderFile), EncodeOrder(h.Genesis, o))
	if err != nil {
		return fmt.Errorf("cannot store the operator's order %d: %w", o.Era, err)
	}
	return file.Close()
}
