// Package home reads and writes the folder that makes a node what it is:
//
//	config.toml    its settings
//	genesis.json   its chain
//	node.key       its private key
//	keys/          the keys that have replaced it
//	ticket.json    a follower's permission to join
//	tokens/        for whom it signs posts
//	data/          its blocks, and all else that it writes while running, except:
//
//	signing-copy.log  the second copy of a validator's signing record
//	charters/         the second copy of the charters that have followed the genesis
//	followers.json    the followers that a validator has lately heard from; data/ and the store have copies
//	revoked.bin       the last registry that has shown it a new revocation; revoked-HASH.bin has any that this lacks
//
// These are outside data/ too. Each is followed by what its loss costs:
//
//	endorsements/, addresses.json  endorsements and the peers' addresses; they are fetched again, as charters and revocations are
//	endorsed-*.json                the orders that the home's keys have endorsed; the node goes by order.json alone
//	follower-contact.json          a removed validator's next key; it is written again while the old key is in use
//	forwards.json                  links from old keys to the new one; peers that know only an old key need another contact
//	readiness.json                 when a retired key last offered to validate again; it may be erased while a proposal needs it
//	ages.json                      when blocks arrived; expired blobs are served for some hours longer
//
// A home names nothing outside itself, so it can be copied to another machine.
package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/token"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/text"
)

// The files of a home.
const (
	ConfigFile  = "config.toml"
	GenesisFile = "genesis.json"
	KeyFile     = "node.key"
	TicketFile  = "ticket.json"
	OrderFile   = "order.json" // One that a peer has passed on is in [Home.StateDir].

	// These two are in [Home.StateDir].
	SigningCopyFile = "signing-copy.log"
	RevokedFile     = "revoked.bin"
	AgesFile        = "ages.json"
)

// Role says whether a node votes.
type Role string

// The roles.
const (
	Validator Role = "validator"
	Follower  Role = "follower"
)

// Home is the content of a node's folder.
type Home struct {
	Dir     Dir
	Config  Config
	Genesis *chain.Genesis
	Key     chain.PrivateKey
	Ticket  *chain.Ticket // nil for a validator

	ownKey *chain.PrivateKey // by which it goes if no charter names it; nil until it has been read
}

// Dir is the path of a home.
type Dir string

// Path returns the path of a file, which unless absolute is relative to the home.
func (d Dir) Path(file string) string {
	if filepath.IsAbs(file) {
		return file
	}
	return filepath.Join(string(d), file)
}

// Data returns the folder of everything that a running node writes, except what is in [Home.StateDir].
func (d Dir) Data() string { return d.Path("data") }

// Tokens returns the folder of the sequencers' tokens.
func (d Dir) Tokens() token.Folder { return token.Folder(d.Path("tokens")) }

// Store returns the folder of the blocks and blobs.
func (d Dir) Store() string { return filepath.Join(d.Data(), "store") }

// SigningLog returns the file in which the node records what it and its peers signed.
func (d Dir) SigningLog() string { return filepath.Join(d.Data(), "signing.log") }

// Evidence returns the file in which the node keeps proofs of double signing.
func (d Dir) Evidence() string { return filepath.Join(d.Data(), "evidence.jsonl") }

// RestoringFile is in the store for as long as a restore copies into it.
const RestoringFile = "blobs/restoring"

// Lock claims the home until unlock is called or the process ends. The lock is
// on the folder itself, so emptying data/ under a running node does not let a
// second one start with the same key. It refuses a home whose store is half restored,
// since the next try overwrites whatever a node would add to that.
func (d Dir) Lock() (unlock func(), err error) {
	if _, err := os.Stat(filepath.Join(d.Store(), RestoringFile)); err == nil {
		return nil, fmt.Errorf("the copy of a store into %s is unfinished: repeat barge restore, or empty the folder to do without", d.Store())
	}
	return d.LockToRestore()
}

// LockToRestore is [Dir.Lock] whatever the state of the store.
func (d Dir) LockToRestore() (unlock func(), err error) {
	folder, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		folder.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("the home %s is in use by another barge process: stop that one first", d)
		}
		return nil, fmt.Errorf("lock %s: %w", d, err)
	}
	return func() { folder.Close() }, nil
}

// Load reads a home and checks that its files belong together. It does not judge whether the node
// belongs to the network, since a charter that the home lacks may say so: see [Home.CheckAdmission].
func Load(dir Dir) (*Home, error) {
	h := &Home{Dir: dir}
	var err error
	if h.Config, err = ReadConfig(dir); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(dir.Path(KeyFile)); err == nil {
			return nil, fmt.Errorf("%s is not a node's home yet, for it has a key but no %s: run 'barge join' on it, or restore that file", dir, ConfigFile)
		}
		return nil, fmt.Errorf("%s is not a node's home, for it has no %s: name a folder that 'barge init' or 'barge join' made", dir, ConfigFile)
	} else if err != nil {
		return nil, err
	}
	if h.Genesis, err = ReadGenesis(dir.Path(GenesisFile)); err != nil {
		return nil, err
	}
	if err := h.loadCharters(); err != nil {
		return nil, err
	}
	h.Key, err = h.readOwnKey()
	if errors.Is(err, fs.ErrNotExist) && h.Charter().Number > 0 && h.Charter().IndexOfName(h.Config.Name) < 0 {
		return nil, fmt.Errorf("%w: if it was the key of a validator that has left, it has been erased; %s", err, HowToRejoin)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: restore the key from your backup. Without one, start a new node, and if this was a validator have the operator replace it with 'barge charter propose'", err)
	} else if err != nil {
		return nil, err
	}
	h.ownKey = new(h.Key)
	h.chooseKey()
	if err := h.readTicket(); err != nil {
		return nil, err
	}
	if err := h.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return h, nil
}

// Charter returns the newest that the node knows. A running node goes by the one before it while it is pending.
func (h *Home) Charter() *chain.Charter { return h.Genesis.NewestCharter() }

// check compares the name and the contacts with the charters and the ticket, if one of those knows the key.
func (h *Home) check() error {
	name, isMember := h.Charter().NameOf(h.Key.Public())
	if !isMember {
		if h.Ticket == nil || h.Ticket.Key != h.Key.Public() {
			return nil
		}
		name = h.Ticket.Name
	}
	if h.Config.Name != name {
		return fmt.Errorf("%s says name = %q, but the network knows this key as %q: change the name", ConfigFile, h.Config.Name, name)
	}
	return h.checkContacts()
}

func (h *Home) checkContacts() error {
	listed := map[chain.PublicKey]bool{h.Key.Public(): true}
	for _, c := range h.Config.Contacts {
		listed[c.Key] = true
	}
	if h.Charter().Number > 0 && h.Genesis.CharterAt(1).IndexOf(h.Key.Public()) >= 0 {
		return nil // Its peers tell it where later members are.
	}
	if h.Role() == Follower || h.Charter().Number > 0 {
		if len(listed) == 1 {
			return fmt.Errorf("a follower needs a node to start from: add one to the contacts in %s", ConfigFile)
		}
		return nil
	}
	for _, v := range h.Charter().Validators {
		if !listed[v.Key] {
			return fmt.Errorf("a validator needs the address of every other: add %s, with key %s, to the contacts in %s", v.Name, v.Key, ConfigFile)
		}
	}
	return nil
}

// Create writes a new home. A key that is already there stays, if it is h's.
func (h *Home) Create() error {
	if err := errors.Join(h.Config.Validate(), h.CheckAdmission(), h.check()); err != nil {
		return fmt.Errorf("%s: %w", h.Dir, err)
	}
	if _, err := os.Stat(h.Dir.Path(ConfigFile)); err == nil {
		return fmt.Errorf("%s is already a node's home: choose another folder", h.Dir)
	}
	if err := os.MkdirAll(h.Dir.Data(), 0o755); err != nil {
		return err
	}
	if key, err := ReadKey(h.Dir.Path(KeyFile)); err != nil || key.Public() != h.Key.Public() {
		if err := WriteKey(h.Dir.Path(KeyFile), h.Key); err != nil {
			return err
		}
	}
	if h.Ticket != nil {
		if err := WriteJSON(h.Dir.Path(TicketFile), h.Ticket); err != nil {
			return err
		}
	}
	if err := WriteJSON(h.Dir.Path(GenesisFile), h.Genesis); err != nil {
		return err
	}
	if err := KeepCheckpoint(h.Dir.Path(GenesisFile), h.Genesis); err != nil {
		return err
	}
	return h.Config.Write(h.Dir)
}

// Role follows from whether the newest charter lists the node's key.
func (h *Home) Role() Role { return RoleUnder(h.Charter(), h.Key.Public()) }

// Self is what the node tells its peers about itself.
func (h *Home) Self() wire.Contact {
	return wire.Contact{Key: h.Key.Public(), Name: h.Config.Name, Region: h.Config.Region, Address: h.Config.P2P.Advertise}
}

// ContactOf returns the entry by which a configuration names a node.
func ContactOf(c wire.Contact) Contact {
	return Contact{Key: c.Key, Name: c.Name, Region: c.Region, Address: c.Address}
}

// Twins lists the contacts that are marked as keeping what this node keeps.
func (h *Home) Twins() (keys []chain.PublicKey) {
	for _, c := range h.Config.Contacts {
		if c.Twin {
			keys = append(keys, c.Key)
		}
	}
	return keys
}

// Contacts lists the nodes that the configuration names.
func (h *Home) Contacts() []wire.Contact {
	contacts := make([]wire.Contact, len(h.Config.Contacts))
	for i, c := range h.Config.Contacts {
		contacts[i] = wire.Contact{Key: c.Key, Name: c.Name, Region: c.Region, Address: c.Address}
	}
	return contacts
}

// ReadGenesis reads and checks a genesis file, and the charters in the folder beside it if there is one.
func ReadGenesis(path string) (*chain.Genesis, error) {
	data, err := text.ReadFile(path)
	if err != nil {
		return nil, err
	}
	g, err := chain.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	_, err = OpenCheckpoint(path, g)
	return g, err
}

// ReadJSON decodes a file into value.
func ReadJSON(path string, value any) error {
	data, err := text.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteJSON writes a public file that people can read.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeWhole(path, append(data, '\n'))
}

// writeWhole gives a public file all of its new contents or none, so that a command can be run again after a full disk.
func writeWhole(path string, data []byte) error {
	file, err := durable.Replace(vfs.Default, path, data)
	if err != nil {
		return err
	}
	return file.Close()
}
