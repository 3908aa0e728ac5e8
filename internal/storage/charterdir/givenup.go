package charterdir

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
)

const givenUpSuffix = ".given-up"

// rememberAll has g remember the links of every branch. It returns the numbers whose files hold one.
func (d *Dir) rememberAll(g *chain.Genesis) (numbers []uint64, _ error) {
	type stored struct {
		chain.Link
		name string
	}
	names, err := d.listLinks()
	if err != nil {
		return nil, err
	}
	var links []stored
	for _, name := range names {
		copies, err := d.read(name)
		if err != nil {
			return nil, err
		}
		for _, link := range decodeLinks(copies) {
			links = append(links, stored{link, name})
		}
	}
	slices.SortStableFunc(links, func(a, b stored) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	for _, link := range links {
		var number uint64
		if _, other := fmt.Sscanf(link.name, linkName, &number); g.Remember(link.Link) == nil && other == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}

// listLinks returns the names that any folder has for links, sorted.
func (d *Dir) listLinks() (names []string, _ error) {
	for _, folder := range d.folders {
		listed, err := d.fs.List(folder)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("cannot read the charters: %w", err)
		}
		names = append(names, listed...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		return !strings.HasSuffix(name, ".link") && !strings.HasSuffix(name, givenUpSuffix)
	}), nil
}

// setAside copies the links in a number's files to names of their own, unless they are of the charter that now has that number.
func (d *Dir) setAside(g *chain.Genesis, number uint64) error {
	copies, err := d.read(linkFile(number))
	ch := g.CharterNumbered(number)
	for _, link := range decodeLinks(copies) {
		if hash := link.Header.Hash(); err == nil && (ch == nil || hash != ch.Link().Header.Hash()) {
			err = d.write(hash.String()+givenUpSuffix, link.Append(nil))
		}
	}
	return err
}
