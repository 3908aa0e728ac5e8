package charterdir

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
)

const orderSuffix = ".order"

// recall gives g all that the folders hold, and notes what of the result they have already.
// Only the home says which order is in force, so the folders add just those before the one that g obeys.
func (d *Dir) recall(g *chain.Genesis) error {
	files, names, err := d.readAll()
	if err != nil {
		return err
	}
	stored := chain.Checkpoint{Genesis: g.Hash()}
	inForce, _ := g.Obeyed()
	for _, name := range names {
		var number uint64
		if _, other := fmt.Sscanf(name, linkName, &number); other == nil {
			stored.Links = append(stored.Links, decodeLinks(files[name])...)
		} else if strings.HasSuffix(name, givenUpSuffix) {
			stored.Void = append(stored.Void, decodeLinks(files[name])...)
		} else if strings.HasSuffix(name, orderSuffix) {
			stored.Orders = append(stored.Orders, decodeAll(files[name], chain.DecodeOrder)...)
		}
	}
	stored.Orders = slices.DeleteFunc(stored.Orders, func(o chain.Order) bool { return o.Era >= inForce.Era })
	for _, file := range slices.Backward(commitFiles[:]) { // Any commit of a charter could pass for its beginning.
		stored.Commits = append(stored.Commits, decodeAll(files[file.name], chain.DecodeBriefProof)...)
	}
	_ = g.Recall(stored) // A part that is forged counts as missing.
	d.takeStock(g, files)
	return nil
}

// takeStock notes which files need not be written, and which may have to be set aside.
func (d *Dir) takeStock(g *chain.Genesis, files map[string][][]byte) {
	allHave := func(name string, data []byte) bool {
		return len(files[name]) > 0 && areAlike(files[name]) && slices.Equal(files[name][0], data)
	}
	for name, copies := range files {
		var number uint64
		if _, other := fmt.Sscanf(name, linkName, &number); other == nil && slices.ContainsFunc(decodeLinks(copies), func(l chain.Link) bool { return g.Remember(l) == nil }) {
			d.last = max(d.last, number)
		}
	}
	for ch := g.CharterNumbered(1); ch != nil; ch = ch.Successor() {
		copies := files[linkFile(ch.Number)]
		if !slices.ContainsFunc(decodeLinks(copies), func(l chain.Link) bool { return l.Header.Hash() == ch.Link().Header.Hash() }) {
			break
		}
		if d.found = ch.Number; areAlike(copies) && uint64(len(d.kept)) == ch.Number-1 {
			d.kept = append(d.kept, ch)
		}
	}
	for i, file := range commitFiles {
		wanted := file.wanted(g)
		if d.commits[i] = wanted.Certificate(); (!wanted.IsZero() || files[file.name] != nil) && !allHave(file.name, encodeCommit(wanted)) {
			d.commits[i] = new(chain.Certificate)
		}
	}
	for _, o := range g.Orders() {
		if allHave(orderFile(o), o.Append(nil)) {
			d.orders = append(d.orders, o)
		}
	}
}

// readAll returns each folder's copy of the links, orders and commits that any of them has, and their names, sorted.
func (d *Dir) readAll() (files map[string][][]byte, names []string, err error) {
	for _, folder := range d.folders {
		listed, err := d.fs.List(folder)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, nil, fmt.Errorf("cannot read the charters: %w", err)
		}
		names = append(names, listed...)
	}
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return !slices.Contains([]string{".link", givenUpSuffix, orderSuffix}, path.Ext(name)) &&
			!slices.ContainsFunc(commitFiles[:], func(f commitFile) bool { return f.name == name })
	})
	files = map[string][][]byte{}
	for i := 0; i < len(names) && err == nil; i++ {
		files[names[i]], err = d.read(names[i])
	}
	return files, names, err
}

// decodeAll leaves out the copies that are missing or damaged.
func decodeAll[T any](copies [][]byte, decode func([]byte) (T, error)) (values []T) {
	for _, data := range copies {
		if value, err := decode(data); err == nil {
			values = append(values, value)
		}
	}
	return values
}

func decodeLinks(copies [][]byte) []chain.Link { return decodeAll(copies, chain.DecodeLink) }

func orderFile(o chain.Order) string { return fmt.Sprint(o.Era, orderSuffix) }

func (d *Dir) keepOrders(g *chain.Genesis) error {
	for _, o := range g.Orders() {
		if o.IsSigned() && !slices.Contains(d.orders, o) {
			if err := d.write(orderFile(o), o.Append(nil)); err != nil {
				return err
			}
			d.orders = append(d.orders, o)
		}
	}
	return nil
}
