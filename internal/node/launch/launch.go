// Package launch sets up a real network, in which nobody sees another's key:
//
//  1. Each validator runs [Enrol], and sends the operator its contact.json.
//  2. The operator assembles a [Charter] from those, and publishes it.
//  3. Each validator completes its home with [Charter.Join].
//
// At any later time the operator can [Charter.AddFollower].
package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
)

const (
	// ContactFile is the public half of a validator's home before the launch.
	ContactFile = "contact.json"
	// ContactsFile lies beside genesis.json, and says where the validators listen.
	ContactsFile = "contacts.json"
)

// Rules are the operator's choices in a genesis.
type Rules struct {
	BlockInterval time.Duration
	MaxBlobs      int
	Retention     time.Duration
	Pace          chain.Pace
	ClockBound    time.Duration
	// GenesisTime is the present if it is zero.
	GenesisTime time.Time
}

// DefaultRules are a block of up to 6 blobs each second, kept for 18 days.
func DefaultRules() Rules {
	return Rules{
		BlockInterval: time.Second, MaxBlobs: 6, Retention: 432 * time.Hour,
		Pace: chain.Steady, ClockBound: 500 * time.Millisecond,
	}
}

// Charter is all that is public about a network.
type Charter struct {
	Genesis  *chain.Genesis
	Contacts []home.Contact // of the validators
}

// Enrol makes a validator's key in dir, and writes its public contact beside it.
func Enrol(dir home.Dir, self home.Contact) (home.Contact, error) {
	key := home.NewKey()
	self.Key = key.Public()
	if err := self.Validate(); err != nil {
		return home.Contact{}, err
	}
	if err := os.MkdirAll(string(dir), 0o755); err != nil {
		return home.Contact{}, err
	}
	if err := home.WriteKey(dir.Path(home.KeyFile), key); err != nil {
		return home.Contact{}, err
	}
	return self, home.WriteJSON(dir.Path(ContactFile), self)
}

// Assemble makes the charter of a chain whose validators have equal power.
func Assemble(chainID string, r Rules, operator chain.PublicKey, validators []home.Contact) (Charter, error) {
	if r.GenesisTime.IsZero() {
		r.GenesisTime = time.Now()
	}
	params := chain.Params{
		ChainID: chainID, Time: chain.TimeOf(r.GenesisTime), Pace: r.Pace, MaxBlobs: r.MaxBlobs, Operator: operator,
		BlockInterval: chain.Duration{Duration: r.BlockInterval},
		Retention:     chain.Duration{Duration: r.Retention},
		ClockBound:    chain.Duration{Duration: r.ClockBound},
	}
	for _, v := range validators {
		if err := v.Validate(); err != nil {
			return Charter{}, err
		}
		params.Validators = append(params.Validators, chain.Validator{Name: v.Name, Key: v.Key, Power: 1})
	}
	g, err := chain.NewGenesis(params)
	return Charter{g, validators}, err
}

// Write puts genesis.json and contacts.json into a folder that has no genesis yet.
func (c Charter) Write(dir string) error {
	genesis := filepath.Join(dir, home.GenesisFile)
	if _, err := os.Stat(genesis); err == nil {
		return fmt.Errorf("%s already exists: choose another folder", genesis)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(home.WriteJSON(genesis, c.Genesis), home.WriteJSON(filepath.Join(dir, ContactsFile), c.Contacts))
}

// Read is the inverse of [Charter.Write].
func Read(dir string) (c Charter, err error) {
	if c.Genesis, err = home.ReadGenesis(filepath.Join(dir, home.GenesisFile)); err == nil {
		err = home.ReadJSON(filepath.Join(dir, ContactsFile), &c.Contacts)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: name the folder that 'barge genesis' or 'barge init' wrote", err)
	}
	return c, err
}

// Join completes the home of a validator that has enrolled. api is where it will serve HTTP.
func (c Charter) Join(dir home.Dir, api string) (*home.Home, error) {
	key, err := home.ReadKey(dir.Path(home.KeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no key: name the folder that 'barge keygen' wrote", dir)
	} else if err != nil {
		return nil, err
	}
	for _, self := range c.Contacts {
		if self.Key == key.Public() {
			h := c.home(dir, key, self, api)
			return h, h.Create()
		}
	}
	return nil, fmt.Errorf("the key in %s is not a validator of %s: ask the operator whether your %s arrived", dir, c.Genesis.ChainID, ContactFile)
}

// AddFollower writes the whole home of a new follower. Its ticket is all that
// other nodes need to admit it, so none of them has to be told.
func (c Charter) AddFollower(dir home.Dir, operator chain.PrivateKey, self home.Contact, api string) (*home.Home, error) {
	if operator.Public() != c.Genesis.Operator {
		return nil, fmt.Errorf("that is not the operator key of %s: use the one that the genesis was made with", c.Genesis.ChainID)
	}
	key := home.NewKey()
	self.Key = key.Public()
	if err := self.Validate(); err != nil {
		return nil, err
	}
	h := c.home(dir, key, self, api)
	h.Ticket = new(c.Genesis.IssueTicket(operator, self.Name, self.Key))
	return h, h.Create()
}

func (c Charter) home(dir home.Dir, key chain.PrivateKey, self home.Contact, api string) *home.Home {
	config := home.DefaultConfig()
	config.Name, config.Region, config.Contacts = self.Name, self.Region, c.Contacts
	config.P2P.Listen, config.P2P.Advertise = home.ListenAddress(self.Address), self.Address
	config.API.Listen = api
	return &home.Home{Dir: dir, Config: config, Genesis: c.Genesis, Key: key}
}
