// Package launch sets up a real network, in which nobody sees another's key:
//
//  1. Each validator runs [Enrol], and sends the operator its contact.json.
//  2. The operator assembles a [Kit] from those, and publishes it.
//  3. Each validator completes its home with [Kit.Join].
//
// A follower can come at any later time. It enrols in the same way, the operator
// signs its public key with [Kit.Admit], and it joins with that ticket.
package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
)

const (
	// ContactsFile lies beside genesis.json, and says where the validators listen.
	ContactsFile = "contacts.json"
	// ticketsDir lies there too, and has every ticket that was issued, under its name.
	ticketsDir = "tickets"
)

// Rules are the operator's choices in a genesis.
type Rules struct {
	BlockInterval time.Duration
	MaxBlobs      int
	BlockBytes    int // zero for MaxBlobs full blobs
	Retention     time.Duration
	Pace          chain.Pace
	ClockBound    time.Duration
	Registry      chain.Registry // the first one
	Version       chain.Version  // of the protocol. Zero stands for 1, and gives a genesis that earlier releases can read
	// GenesisTime is the present if it is zero.
	GenesisTime time.Time
}

// DefaultRules are the eager pace with up to 6 blobs a second, kept for 18 days, an open commons, and the current version.
func DefaultRules() Rules {
	return Rules{
		BlockInterval: time.Second, MaxBlobs: 6, Retention: 432 * time.Hour,
		Pace: chain.Eager, ClockBound: 500 * time.Millisecond, Registry: chain.Registry{Commons: chain.CommonsOpen}, Version: chain.CurrentVersion,
	}
}

// Kit is all that is public about a network.
type Kit struct {
	Genesis  *chain.Genesis
	Contacts []home.Contact // of the validators
}

// Enrol makes a node's key in dir, and writes its public contact beside it. A repeat returns the contact that is there, and finishes what was cut short.
func Enrol(dir home.Dir, self home.Contact) (home.Contact, error) {
	key := home.NewKey()
	if err := self.WithKey(key).Validate(); err != nil {
		return home.Contact{}, err
	}
	has := func(name string) bool {
		_, err := os.Lstat(dir.Path(name))
		return err == nil
	}
	if earlier := (home.Contact{}); home.ReadJSON(dir.Path(home.ContactFile), &earlier) == nil && (has(home.KeyFile) || has(home.KeysFolder)) { // A home that has rotated needs no key file.
		return earlier, checkRepeat(dir, earlier, self)
	}
	for _, name := range []string{home.KeysFolder, home.ConfigFile} {
		if has(name) {
			return home.Contact{}, fmt.Errorf("%s is already a node's home, for it has %s, and a key is never overwritten: choose another folder", dir, name)
		}
	}
	err := os.MkdirAll(string(dir), 0o755)
	if err == nil && has(home.KeyFile) && !has(home.ContactFile) { // Nobody knows that key yet.
		key, err = home.ReadKey(dir.Path(home.KeyFile))
	} else if err == nil {
		err = home.WriteKey(dir.Path(home.KeyFile), key)
	}
	if err != nil {
		return home.Contact{}, err
	}
	self = self.WithKey(key)
	return self, home.WriteJSON(dir.Path(home.ContactFile), self)
}

// checkRepeat fails unless a home's contact is the one that is asked for, with a key that the home has.
func checkRepeat(dir home.Dir, earlier, self home.Contact) error {
	if earlier.Name != self.Name || earlier.Region != self.Region || earlier.Address != self.Address {
		return fmt.Errorf("%s already has the key of %s, and a key is never overwritten: to correct its name, region or address before it joins, edit %s and send that again",
			dir, earlier.Name, dir.Path(home.ContactFile))
	}
	if _, err := os.Lstat(dir.Path(home.KeysFolder)); err == nil { // Its keys have changed since, as they may.
		return nil
	}
	key, err := home.ReadKey(dir.Path(home.KeyFile))
	if err == nil && key.Public() != earlier.Key {
		return fmt.Errorf("%s has another key than %s names, and a key is never overwritten: put the right one back, or choose another folder", dir.Path(home.KeyFile), home.ContactFile)
	}
	return err
}

// ReadContact reads the public file that [Enrol] wrote.
func ReadContact(path string) (home.Contact, error) {
	return readContact(path, func(home.Contact) []chain.PublicKey { return nil })
}

// ReadFollower is [ReadContact] for a ticket in the charter's folder. The keys that are named there are public already.
// A leaver's node writes its next key by itself, and with a signer has no BLS key to show for it.
func (c Kit) ReadFollower(folder, path string) (home.Contact, error) {
	return readContact(path, func(follower home.Contact) []chain.PublicKey {
		if home.HasLeft(c.Genesis, follower.Name) {
			return []chain.PublicKey{follower.Key}
		}
		return append(TicketedKeys(folder), c.Genesis.KeysNamed(&c.Genesis.FirstRegistry)...)
	})
}

func readContact(path string, public func(home.Contact) []chain.PublicKey) (home.Contact, error) {
	var c home.Candidate
	if err := home.ReadJSON(path, &c); err != nil {
		return home.Contact{}, fmt.Errorf("%w: name a copy of the %s that 'barge keygen' wrote", err, home.ContactFile)
	}
	if err := c.CheckNoSecret(public(c.Contact)...); err != nil {
		return home.Contact{}, fmt.Errorf("%s: %w", path, err)
	}
	return c.Contact, nil
}

// Assemble makes the charter of a chain whose validators have equal power.
func Assemble(chainID string, r Rules, operator chain.PublicKey, validators []home.Contact) (Kit, error) {
	if r.GenesisTime.IsZero() {
		r.GenesisTime = time.Now().UTC()
	}
	params := chain.Params{
		FirstVersion: r.Version,
		ChainID:      chainID, Time: chain.TimeOf(r.GenesisTime), Pace: r.Pace, MaxBlobs: r.MaxBlobs, BlockBytes: r.BlockBytes, Operator: operator,
		BlockInterval: chain.Duration{Duration: r.BlockInterval},
		Retention:     chain.Duration{Duration: r.Retention},
		ClockBound:    chain.Duration{Duration: r.ClockBound},
		FirstRegistry: r.Registry,
	}
	for _, v := range validators {
		if err := v.Validate(); err != nil {
			return Kit{}, err
		}
		params.Validators = append(params.Validators, chain.Validator{Name: v.Name, Key: v.Key, Power: 1, BLSKey: v.BLSKey, BLSProof: v.BLSProof})
	}
	g, err := chain.NewGenesis(params)
	if err != nil {
		return Kit{}, err
	}
	return Kit{g, validators}, cmp.Or(validateKeys(g), g.CheckNewKeys(&chain.Registry{}, &r.Registry))
}

func validateKeys(g *chain.Genesis) error {
	return cmp.Or(g.CharterAt(1).ValidateKeys(), g.CheckPossession())
}

// Write puts genesis.json and contacts.json into a folder that has no genesis yet.
func (c Kit) Write(dir string) error {
	genesis := filepath.Join(dir, home.GenesisFile)
	if _, err := os.Stat(genesis); err == nil {
		return fmt.Errorf("%s already exists: use it as it is, or if no validator has joined yet, delete it to make another", genesis)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := home.WriteJSON(filepath.Join(dir, ContactsFile), c.Contacts); err != nil {
		return err
	}
	return home.WriteJSON(genesis, c.Genesis) // Last, since it marks the folder as done.
}

// Read is the inverse of [Kit.Write].
func Read(dir string) (c Kit, err error) {
	if c.Genesis, err = home.ReadGenesis(filepath.Join(dir, home.GenesisFile)); err == nil {
		err = home.ReadJSON(filepath.Join(dir, ContactsFile), &c.Contacts)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		err = fmt.Errorf("%w: name the folder that 'barge genesis' or 'barge init' wrote", err)
	}
	return c, err
}

// longestLead is how far a genesis may be dated ahead of the clock of a node that joins.
const longestLead = time.Minute

// Join completes the home of a node that has enrolled. A follower's ticket must be
// in the charter's folder. api is where the node will serve HTTP. A home that has joined this chain is returned as it is.
func (c Kit) Join(dir home.Dir, folder, api string) (*home.Home, error) {
	if h, err := home.Load(dir); err == nil && h.Genesis.Hash() == c.Genesis.Hash() {
		return h, nil
	} else if err == nil {
		return nil, fmt.Errorf("%s has already joined %s, whose genesis has the hash %s, and that in %s is another: give each chain its own home", dir, h.Genesis.ChainID, h.Genesis.Hash(), folder)
	}
	if lead := c.Genesis.Time.Sub(chain.TimeOf(time.Now().UTC())); lead > longestLead {
		return nil, fmt.Errorf("the genesis is dated %s, which is %s ahead of this machine's clock, and the chain makes no block before then: "+
			"correct this clock or, if it is right, have the operator correct theirs and run 'barge genesis' again", c.Genesis.Time, lead.Round(time.Second))
	}
	key, err := home.ReadKey(dir.Path(home.KeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no key: name the folder that 'barge keygen' wrote", dir)
	} else if err != nil {
		return nil, err
	}
	for _, self := range c.Contacts {
		if self.Key == key.Public() {
			if err := cmp.Or(validateKeys(c.Genesis), checkOwnBLSKey(c.Genesis, key)); err != nil {
				return nil, fmt.Errorf("%w; ask the operator for another genesis", err)
			}
			h := c.home(dir, key, self, api)
			return h, h.Create()
		}
	}
	var self home.Contact
	var ticket chain.Ticket
	if err = home.ReadJSON(dir.Path(home.ContactFile), &self); err == nil {
		err = home.ReadJSON(ticketPath(folder, self.Name), &ticket)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the key in %s is not a validator of %s, and has no ticket (%w): ask the operator whether your %s arrived",
			dir, c.Genesis.ChainID, err, home.ContactFile)
	} else if err != nil {
		return nil, err
	}
	h := c.home(dir, key, self, api)
	h.Ticket = &ticket
	return h, h.Create()
}

// checkOwnBLSKey keeps anybody else from attesting in a validator's name.
func checkOwnBLSKey(g *chain.Genesis, key chain.PrivateKey) error {
	for _, v := range g.Validators {
		if v.Key == key.Public() && !v.BLSKey.IsZero() && v.BLSKey != key.BLS().Public() {
			return fmt.Errorf("the genesis gives %s a BLS key that is not its own", v.Name)
		}
	}
	return nil
}

// Admit signs a ticket for a follower that has enrolled, and returns its path in
// the charter's folder. A name that has a ticket there goes to no other key. The
// ticket is all that other nodes need, so none of them has to be told.
func (c Kit) Admit(folder string, operator chain.PrivateKey, follower home.Contact) (path string, err error) {
	g := c.Genesis
	if operator.Public() != g.NewestCharter().Operator {
		return "", fmt.Errorf("that is not the operator key of %s: use the one that the genesis was made with, or if that has been replaced, first run barge charter show --checkpoint", g.ChainID)
	}
	if err := follower.Validate(); err != nil {
		return "", err
	}
	if g.NewestCharter().IndexOf(follower.Key) >= 0 {
		return "", fmt.Errorf("the key of %s is a validator's, which needs no ticket", follower.Name)
	}
	ticket := g.IssueTicket(operator, follower.Name, follower.Key)
	if err := g.NewestCharter().VerifyTicket(ticket); err != nil {
		return "", fmt.Errorf("%w: have the follower choose another, or if that validator has left, first run barge charter show --checkpoint", err)
	}
	if !follower.Key.HasPrivateKey() { // Its revocation could be refused as the publishing of a secret.
		return "", fmt.Errorf("the key of %s is not one that 'barge keygen' makes", follower.Name)
	}
	path = ticketPath(folder, follower.Name)
	var earlier chain.Ticket
	err = home.ReadJSON(path, &earlier)
	switch _, hasValidated := g.NewestCharter().NameOf(earlier.Key); {
	case err == nil && earlier.Key != ticket.Key && !(hasValidated && home.HasLeft(g, follower.Name)):
		return "", fmt.Errorf("another key has a ticket with the name %s, in %s: have the follower choose another", follower.Name, path)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return "", err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	return path, home.WriteJSON(path, ticket)
}

// TicketedKeys returns the keys of the tickets in a charter's folder, and in the homes that 'barge init' has put there. It skips what it cannot read.
func TicketedKeys(folder string) (keys []chain.PublicKey) {
	for _, pattern := range []string{ticketsDir + "/*.json", "*/" + home.TicketFile} {
		names, _ := fs.Glob(os.DirFS(folder), pattern)
		for _, name := range names {
			var ticket chain.Ticket
			if home.ReadJSON(filepath.Join(folder, name), &ticket) == nil {
				keys = append(keys, ticket.Key)
			}
		}
	}
	return keys
}

func ticketPath(folder, name string) string { return filepath.Join(folder, ticketsDir, name+".json") }

func (c Kit) home(dir home.Dir, key chain.PrivateKey, self home.Contact, api string) *home.Home {
	config := home.DefaultConfig()
	config.Name, config.Region, config.Contacts = self.Name, self.Region, c.Contacts
	config.P2P.Listen, config.P2P.Advertise = home.ListenAddress(self.Address), self.Address
	config.API.Listen = api
	return &home.Home{Dir: dir, Config: config, Genesis: c.Genesis, Key: key}
}
