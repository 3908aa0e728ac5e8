package home

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// keyNeed is a key that the newest charter has for the home's node.
type keyNeed struct {
	use    KeyUse
	public chain.PublicKey
}

// keyNeeds leaves the voting key to a signer, and the network key to its node.
func (h *Home) keyNeeds() (needs []keyNeed) {
	ch := h.Charter()
	i := ch.IndexOfName(h.Config.Name)
	if i >= 0 && h.Config.Signer.Listen == "" {
		needs = append(needs, keyNeed{Network, ch.Validators[i].Key})
	}
	if i >= 0 && h.Config.Signer.Address == "" {
		needs = append(needs, keyNeed{Voting, ch.Validators[i].VotingKey})
	}
	return needs
}

// fileOf returns the file that has a key, or else the one that should.
func (d Dir) fileOf(use KeyUse, public chain.PublicKey) (path string, found bool) {
	for _, path := range []string{d.KeyPath(use, public), d.KeyPath(Network, public), d.Path(KeyFile)} {
		if key, err := ReadKey(path); err == nil && key.Public() == public {
			return path, true
		}
	}
	return d.KeyPath(use, public), false
}

// CheckKeys fails if the home lacks a key that its newest charter has for it. It also reports whether
// the home has a key for each such use that no charter has had, which one that it has yet to fetch may name.
func (h *Home) CheckKeys() (mayBeRetired bool, err error) {
	for _, need := range h.keyNeeds() {
		path, found := h.Dir.fileOf(need.use, need.public)
		if found {
			continue
		}
		err = fmt.Errorf("%s is missing or damaged, and charter %d names that %s key: mount its volume, or restore it from a backup that has it", path, h.Charter().Number, need.use)
		if !slices.ContainsFunc(h.Dir.keyFiles(need.use), h.isSpare) {
			return false, err
		}
	}
	return err != nil, err
}

func (h *Home) isSpare(path string) bool {
	key, err := ReadKey(path)
	return err == nil && h.lastUse(key.Public()) == nil
}

// HasOutlived reports whether a file has a key that the node would have erased by some block of its own.
func (h *Home) HasOutlived(path string, tip *chain.Brief) bool {
	if err := ReadJSON(h.findStateFile(readinessFile), new(map[chain.PublicKey]uint64)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false // Only the node may write those notes anew.
	}
	key, errKey := ReadKey(path)
	_, unknown := h.Genesis.CharterNamed(tip.Height, tip.Charter)
	isNeeded, err := h.needsKeyAt(tip)
	return errors.Join(errKey, unknown, err) == nil && !isNeeded(key.Public())
}

// CheckTicket is [Home.CheckAdmission] for a follower that has only ever had its one key, so that no charter can make up for a key or a ticket that is damaged.
// It also returns the name of the file that is likelier to be.
func (h *Home) CheckTicket() (suspect string, _ error) {
	if h.Ticket == nil || len(h.Dir.keyFiles(anyUse)) > 0 || HasLeft(h.Genesis, h.Config.Name) {
		return "", nil
	}
	switch err := h.CheckAdmission(); {
	case err == nil:
		return "", nil
	case h.Charter().VerifyTicket(*h.Ticket) == nil:
		return KeyFile, err
	default:
		return TicketFile, err
	}
}

// NeededFiles returns the names, relative to the home, of the files that its node cannot do without. Each is true unless it is known to be unusable.
func (h *Home) NeededFiles() map[string]bool {
	needed := map[string]bool{ConfigFile: true, GenesisFile: true}
	needs := h.keyNeeds()
	if len(needs) == 0 { // A follower's key is in no charter.
		needs = []keyNeed{{Network, h.Key.Public()}}
		if h.Ticket != nil {
			needed[TicketFile] = true
		}
	}
	for _, need := range needs {
		path, found := h.Dir.fileOf(need.use, need.public)
		if name, err := filepath.Rel(string(h.Dir), path); err == nil {
			needed[name] = found
		}
	}
	if suspect, err := h.CheckTicket(); err != nil {
		needed[suspect] = false
	}
	if h.Config.Signer != (Signer{}) {
		_, err := ReadKey(h.Dir.Path(LinkKeyFile))
		needed[LinkKeyFile] = err == nil
	}
	return needed
}

// NamedFiles returns the files that the settings name, as they do.
func (c Config) NamedFiles() (files []string) {
	if c.API.TLSCert != "" && c.Signer.Listen == "" { // A signer has its node's settings, and no API.
		files = append(files, c.API.TLSCert, c.API.TLSKey)
	}
	if c.Fork.NamesBlock() {
		files = append(files, c.Fork.ChosenBlock)
	}
	return files
}
