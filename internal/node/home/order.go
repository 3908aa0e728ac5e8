package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/text"
)

// PresentEra returns the era that an order gets if it is drafted now, unless an earlier one has as late an era.
func PresentEra() chain.Era { return chain.Era(time.Now().UTC().Unix()) }

// OrderNoteSuffix names the file, beside the operator's key, in which barge order notes each order.
const OrderNoteSuffix = ".last-order"

// NoteLaunch notes beside the operator's key that a new chain has had no order. A missing note does not say that.
func NoteLaunch(keyFile string, g *chain.Genesis) error {
	var note struct {
		Genesis chain.Hash `json:"genesis"`
	}
	if ReadJSON(keyFile+OrderNoteSuffix, &note) == nil && note.Genesis == g.Hash() {
		return nil
	}
	note.Genesis = g.Hash()
	return WriteJSON(keyFile+OrderNoteSuffix, note)
}

// orderFile is the content of an [OrderFile].
type orderFile struct {
	chain.Order
	Drafted   chain.Time           `json:"drafted_at,omitzero"`
	Undone    []chain.Order        `json:"undone,omitempty"`
	Later     [][]byte             `json:"later_links,omitempty"`
	Annex     []byte               `json:"annex,omitempty"`
	IsPartial bool                 `json:"partial,omitempty"`
	IsDraft   bool                 `json:"draft,omitempty"`
	Locked    []signer.LockedBlock `json:"locked,omitempty"`
	Carried   *proofFile           `json:"carried,omitempty"`
	Block     *client.Block        `json:"block,omitempty"`
	Links     [][]byte             `json:"links,omitempty"` // of the charters that the block names, so that the genesis suffices to check it
	Ancestors []chain.Hash         `json:"ancestors,omitempty"`

	path string
}

// EncodeOrder returns the file of an order.
func EncodeOrder(g *chain.Genesis, o forks.Order) ([]byte, error) {
	branch, err := o.Charters(g)
	if err != nil {
		return nil, err
	}
	file := orderFile{Order: o.Order, Drafted: o.Drafted, Undone: o.Undone, IsPartial: o.IsPartial, IsDraft: o.IsDraft, Locked: o.Locked, Ancestors: o.Ancestors}
	if o.Annex != nil {
		file.Annex = o.Annex.Append(nil)
	}
	if !o.Carried.IsZero() {
		file.Carried = fileOf(o.Carried.Proof())
	}
	if !o.Chosen.IsZero() {
		file.Block = new(client.NewBlock(branch, o.Chosen.Proof()))
	}
	for _, link := range branch.Links() {
		file.Links = append(file.Links, link.Append(nil))
	}
	for _, link := range o.Later {
		file.Later = append(file.Later, link.Append(nil))
	}
	data, err := json.Marshal(file)
	return append(data, '\n'), err
}

// ReadOrder reads and checks the file of an order, signed or not. It has g remember the order's charters, but not obey it.
func ReadOrder(g *chain.Genesis, path string) (forks.Order, error) {
	file, err := readOrderFile(path)
	if err != nil {
		return forks.Order{}, err
	}
	return file.check(g)
}

func readOrderFile(path string) (orderFile, error) {
	file := orderFile{path: path}
	data, err := text.ReadFile(path)
	if err != nil {
		return file, err
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return file, file.refuse(err)
	} else if file.Era == 0 {
		return file, file.refuse(errors.New("the order has no era"))
	}
	return file, nil
}

func (f orderFile) refuse(why error) error {
	return fmt.Errorf("%s is not an order for this chain, as 'barge order' writes one: %w", f.path, why)
}

func (f orderFile) check(g *chain.Genesis) (_ forks.Order, err error) {
	o := forks.Order{Order: f.Order, Drafted: f.Drafted, Undone: f.Undone, IsPartial: f.IsPartial, IsDraft: f.IsDraft, Locked: f.Locked, Ancestors: f.Ancestors}
	if f.Annex != nil {
		annex, err := chain.DecodeAnnex(f.Annex)
		if err != nil {
			return forks.Order{}, f.refuse(err)
		}
		o.Annex = &annex
	}
	for _, data := range f.Links {
		if link, err := chain.DecodeLink(data); err == nil {
			_ = g.Remember(link) // If the block needs it, that is refused.
		}
	}
	for _, data := range f.Later {
		link, err := chain.DecodeLink(data)
		if err == nil {
			err = o.AddLater(g, link)
		}
		if err != nil {
			return forks.Order{}, f.refuse(err)
		}
	}
	if f.Block != nil {
		o.Chosen, err = VerifyOnItsBranch(g, *f.Block)
	}
	if err == nil && f.Carried != nil {
		var polka chain.Proof
		if polka, err = f.Carried.decode(); err == nil {
			err = o.Carry(g, polka)
		}
	}
	if err == nil {
		err = o.Check(g.NewestCharter())
	}
	if err != nil {
		return forks.Order{}, f.refuse(err)
	}
	return o, nil
}

// VerifyOnItsBranch checks a block by the charters that it names, whether or not those count.
func VerifyOnItsBranch(g *chain.Genesis, b client.Block) (chain.Certified, error) {
	branch, err := g.Branch(b.Height, b.Charter)
	if err != nil {
		return chain.Certified{}, err
	}
	return b.Verify(branch)
}

// ObeyLastOrder has the home's genesis go by the charters of its last order, and returns that.
func (h *Home) ObeyLastOrder() (forks.Order, error) {
	order, err := h.lastOrder()
	if err == nil {
		order.Impose(h.Genesis)
		h.chooseKey()
		order.Undone = order.Undoing(slices.Concat(order.Undone, h.unsignedOrdersUndoneBy(order.Order)))
	}
	if !h.Config.Fork.IsOrder() {
		order.SettledThrough = h.Config.Fork.SettledThrough
	}
	return order, err
}

// UnsignedOrderFile names the copy, in the state folder, of the unsigned order of some era.
const UnsignedOrderFile = "order-%d.json"

// unsignedOrdersUndoneBy returns those that the node has gone by since the era of an order's kept block.
func (h *Home) unsignedOrdersUndoneBy(o chain.Order) (undone []chain.Order) {
	if o.Era == 0 {
		return nil
	}
	entries, _ := os.ReadDir(h.StateDir()) // It need not exist.
	for _, entry := range entries {
		var era chain.Era
		if _, err := fmt.Sscanf(entry.Name(), UnsignedOrderFile, &era); err != nil || era <= o.Branch || era >= o.Era {
			continue
		}
		file, err := readOrderFile(filepath.Join(h.StateDir(), entry.Name()))
		if err != nil { // It may have gone back to any height.
			file.Order = chain.Order{Era: era}
		}
		undone = append(undone, file.Order)
	}
	return undone
}

// lastOrder returns the order that a home goes by, or zero. It is the latest of those in its own folder, its state folder and its [fork] settings,
// and of those that it has endorsed.
// The others are not checked, since the chain may have left them too far behind.
func (h *Home) lastOrder() (forks.Order, error) {
	var last orderFile
	for _, path := range append([]string{h.Dir.Path(OrderFile)}, h.stateFiles(OrderFile)...) {
		if file, err := readOrderFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return forks.Order{}, err
		} else if file.Replaces(last.Order) || file.Order == last.Order && last.IsPartial && !file.IsPartial {
			last = file
		}
	}
	settings, settled := h.Config.Fork, chain.Era(0)
	if settings.IsOrder() {
		settled = chain.Era(settings.SettledThrough)
	}
	if path, era := h.lastEndorsed(); era > max(last.Era, settled) {
		var err error
		if last, err = readOrderFile(path); err != nil {
			return forks.Order{}, err
		}
	}
	if settled > last.Era {
		chosen, err := h.readChosen()
		return forks.NewOrder(h.Charter(), settled, chosen, settings.EarliestHeight, nil), err
	} else if last.Era == 0 {
		return forks.Order{}, nil
	}
	return last.check(h.Genesis)
}

// EndorsedOrderFile names the copy, in the state folder, of an order that the home's keys have endorsed.
const EndorsedOrderFile = "endorsed-%d.json"

// lastEndorsed returns the latest such file, or zero.
func (h *Home) lastEndorsed() (path string, last chain.Era) {
	for _, folder := range h.stateFiles("") {
		entries, _ := os.ReadDir(folder) // It need not exist.
		for _, entry := range entries {
			var era chain.Era
			if _, err := fmt.Sscanf(entry.Name(), EndorsedOrderFile, &era); err == nil && era > last && entry.Name() == fmt.Sprintf(EndorsedOrderFile, era) {
				path, last = filepath.Join(folder, entry.Name()), era
			}
		}
	}
	return path, last
}

// readChosen returns the verified commit of fork.chosen_block, or zero if there is no order or it names the genesis.
func (h *Home) readChosen() (chosen chain.Certified, err error) {
	if !h.Config.Fork.NamesBlock() {
		return chosen, nil
	}
	path := h.Dir.Path(h.Config.Fork.ChosenBlock)
	data, err := text.ReadFile(path)
	if err != nil {
		return chosen, fmt.Errorf("fork.chosen_block: %w", err)
	}
	var block client.Block
	if err = json.Unmarshal(data, &block); err == nil {
		chosen, err = VerifyOnItsBranch(h.Genesis, block)
	}
	if err != nil {
		return chosen, fmt.Errorf("fork.chosen_block: %s is not a committed block of this chain: %w", path, err)
	}
	if earliest, last := h.Config.Fork.EarliestHeight, chosen.Header().Height; earliest > last {
		return chosen, fmt.Errorf("fork.earliest_height is %d, above the chosen block %d: use the earliest_height of the node that has that block", earliest, last)
	}
	return chosen, nil
}
