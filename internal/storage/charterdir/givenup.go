package charterdir

import "github.com/barge-chain/barge/chain"

const givenUpSuffix = ".given-up"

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
