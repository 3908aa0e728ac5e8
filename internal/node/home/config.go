package home

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
	"github.com/barge-chain/barge/internal/text"
)

// Config is the content of config.toml. docs/configuration.md explains each setting.
type Config struct {
	Name     string    `toml:"name" comment:"As in the genesis, or in a follower's ticket."`
	Region   string    `toml:"region" comment:"Nodes prefer peers of the same region."`
	P2P      P2P       `toml:"p2p"`
	API      API       `toml:"api"`
	Admin    Admin     `toml:"admin"`
	Storage  Storage   `toml:"storage"`
	Signer   Signer    `toml:"signer,omitempty"`
	Fork     Fork      `toml:"fork,omitempty"`
	Log      Log       `toml:"log"`
	Contacts []Contact `toml:"contacts" comment:"For a validator, every other validator, and any archive to sync from. For a follower, nodes to start from."`
}

// P2P configures the links to other nodes.
type P2P struct {
	Listen    string `toml:"listen"`
	Advertise string `toml:"advertise" comment:"The address at which other nodes reach this one."`
	// Proxy lets a node reach its peers where it cannot dial them itself, and lets a test network emulate distance. Its cost was not
	// measured. It is off because it adds a hop that can fail. Set it if the machine's only way out is a proxy. See journal/transport.md.
	Proxy      string `toml:"proxy,omitempty" comment:"Every connection to a peer is made through this SOCKS5 proxy."`
	UplinkMbit int    `toml:"uplink_mbit" comment:"The least speed at which this machine can send. The node measures whether its link is faster. Blobs wait inside the node for the link, so that votes pass them. 0 is no limit."`
}

// API configures the HTTP server.
type API struct {
	Listen string `toml:"listen"`
	// OpenPosts spares sequencers their tokens. It gains no speed, and nothing was measured. It is off because any stranger could then
	// post under this node's key. Turn it on for a test network, or behind a proxy that checks who posts. See journal/api-limits.md.
	OpenPosts bool `toml:"open_posts" comment:"Sign the posts of anybody who reaches the API, until a token is added."`
	// TLSCert and TLSKey keep tokens from being read on the way. What TLS alone costs was not measured; with it, the p99 wait stayed at 2.0 s amid
	// strangers (journal/past-runs.md). It is off because it needs a certificate. Turn it on if tokens cross a network that you do not trust. See journal/api-limits.md.
	TLSCert string `toml:"tls_cert" comment:"With tls_key, serve HTTPS. PEM files, relative to the home; a renewed pair needs no restart."`
	TLSKey  string `toml:"tls_key"`
	// PlainTokens spares a node its certificate; it gains no speed. It is off because whoever sees one post could then post as that
	// sequencer. Turn it on if a proxy ends TLS, or on a network that you trust. See journal/inputs.md.
	PlainTokens    bool `toml:"plain_tokens" comment:"Take tokens over plain HTTP even on a public address."`
	ReadsPerSecond int  `toml:"reads_per_second" comment:"For one address or token; a slow read counts as several. 0 is no limit, as needed behind a proxy or a CDN."`
}

// ExposesTokens reports whether tokens would cross a network unencrypted, and the operator has not allowed that.
func (a API) ExposesTokens() bool { return !IsLoopback(a.Listen) && a.TLSCert == "" && !a.PlainTokens }

// Admin configures the server for profiles and traces.
type Admin struct {
	// Listen shows where a node spends its time. Its cost was not measured. It is off because it has no authentication,
	// and a profile takes CPU. Turn it on to find out why a node is slow. See journal/cpu.md.
	Listen string `toml:"listen" comment:"Serves /debug/pprof and /debug/trace. Loopback only; empty turns it off."`
}

// Storage says how long blobs are kept, and where the rest is.
type Storage struct {
	// Keep and Archive let a node serve blobs, and refill its peers, after the chain's window. They gain no speed, and nothing was measured.
	// They are off because each further day of full blocks takes 66 GB. Turn one on where old blobs must stay readable, on two nodes
	// at least, since nobody else can then repair them. See journal/retention.md and journal/rebuild.md.
	Keep    chain.Duration `toml:"keep" comment:"Keep blobs this long, if that is longer than the chain's retention."`
	Archive bool           `toml:"archive" comment:"Keep blobs for good."`
	// Cold cuts the flash that a node needs at 30 MB/s from 47 TB to under 1. It is off because it takes more disks. Turn it on
	// if the window does not fit on the fast one. See journal/cold-folders.md.
	Cold []string       `toml:"cold,omitempty" comment:"Folders on slower disks, to which older blobs move."`
	Hot  chain.Duration `toml:"hot,omitempty" comment:"How long blobs stay on the fast disk first. The default is an hour."`
	// StateDir is for a read-only home. A validator waits for an fsync there at each signature. See journal/signing-copies.md.
	StateDir string `toml:"state_dir,omitempty" comment:"For signing-copy.log and revoked.bin, which must outlast data/. The default is the home."`
}

// Signer is set by 'barge signer init', in the two homes that it leaves.
type Signer struct {
	// Address keeps the voting keys off the node's machine. It gains no speed, and costs a round trip for each signature. It is off because
	// it takes a second machine. Turn it on if the node's may be broken into, or put back from a snapshot. See journal/remote-signer.md.
	Address string `toml:"address,omitempty" comment:"Where this node's signer listens. It has the voting keys and the signing record."`
	Listen  string `toml:"listen,omitempty" comment:"This is the home of a signer, which listens here."`
}

// Fork holds an unsigned order, for this node alone. 'barge order' derives these values, and writes them to the [OrderFile] instead.
type Fork struct {
	// SettledThrough lets a node run on after a fork; there is no gain to measure. It is off because it makes the node ignore
	// proof of one. Set it only on a chain whose last order was given this way. See journal/orders.md.
	SettledThrough uint64 `toml:"settled_through" comment:"Numbers the order that settles a fork: the highest known height of the abandoned branch."`
	// ChosenBlock lets a node tell which blocks from before the order are kept; there is no gain to measure. It is off because
	// only a fork gives it a value. Set it with SettledThrough. See journal/orders.md.
	ChosenBlock string `toml:"chosen_block,omitempty" comment:"A file with the last block that is kept, relative to the home, or genesis.json."`
	// EarliestHeight lets a node join a chain that has given up the blocks which proved the older ones expired; there is no gain to measure.
	// It is off because it makes the node skip blocks without that proof. Set it only as the other nodes have it. See journal/orders.md.
	EarliestHeight uint64 `toml:"earliest_height,omitempty" comment:"After blocks were given up: the first block that the node with the chosen block had."`
}

// IsOrder is false for SettledThrough alone, which is from before the eras and gives up no block of the chain.
func (f Fork) IsOrder() bool { return f.ChosenBlock != "" }

// NamesBlock reports whether there is an order, and it keeps more than the genesis.
func (f Fork) NamesBlock() bool { return f.ChosenBlock != "" && f.ChosenBlock != GenesisFile }

// Log configures what goes to standard error.
type Log struct {
	Level  slog.Level `toml:"level" comment:"debug, info, warn or error"`
	Format string     `toml:"format" comment:"text or json"`
}

// Contact says who another node is and where it listens.
type Contact struct {
	Key     chain.PublicKey `toml:"key" json:"key"`
	Name    string          `toml:"name" json:"name"`
	Region  string          `toml:"region" json:"region"`
	Address string          `toml:"address" json:"address"`
	// Twin says that it keeps the old blobs that this node is to keep. Only this node's operator can say so.
	Twin bool `toml:"twin,omitempty" json:"-"`
	// BLSKey and its proof of possession are for the genesis or a charter. No node's settings have them.
	BLSKey   bls.PublicKey `toml:"-" json:"bls_key,omitzero"`
	BLSProof bls.Signature `toml:"-" json:"bls_proof,omitzero"`
}

// WithKey returns the contact of the node whose one key serves for all uses.
func (c Contact) WithKey(key chain.PrivateKey) Contact {
	c.Key, c.BLSKey, c.BLSProof = key.Public(), key.BLS().Public(), key.BLS().Prove(nil)
	return c
}

// DefaultConfig holds the value of every setting that config.toml may leave out.
func DefaultConfig() Config {
	return Config{
		Region: "local",
		P2P:    P2P{Listen: "0.0.0.0:7000", UplinkMbit: 100},
		API:    API{Listen: "127.0.0.1:7001", ReadsPerSecond: 1000},
		Log:    Log{Level: slog.LevelInfo, Format: "text"},
	}
}

// ReadConfig reads a home's settings. One that it does not know is an error,
// since a node must not quietly run without what its operator asked for.
func ReadConfig(dir Dir) (Config, error) {
	path := dir.Path(ConfigFile)
	data, err := text.ReadFile(path)
	if err != nil {
		return Config{}, err
	}
	c := DefaultConfig()
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&c); err != nil {
		return Config{}, explain(path, err)
	}
	tidy(&c.Name, &c.Region, &c.P2P.Listen, &c.P2P.Advertise, &c.P2P.Proxy, &c.API.Listen, &c.Admin.Listen, &c.Signer.Address, &c.Signer.Listen)
	for i := range c.Contacts {
		c.Contacts[i].tidy()
	}
	if err := c.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func tidy(values ...*string) {
	for _, value := range values {
		*value = text.Tidy(*value)
	}
}

func (c *Contact) tidy() { tidy(&c.Name, &c.Region, &c.Address) }

// UnmarshalJSON tidies what was pasted into a contact's file.
func (c *Contact) UnmarshalJSON(data []byte) error {
	type fields Contact
	defer c.tidy()
	return json.Unmarshal(data, (*fields)(c))
}

// explain turns the decoder's error into one that points at the line.
func explain(path string, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("%s:%d: there is no setting %q: check its spelling and section in docs/configuration.md", path, line, strings.Join(first.Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("%s:%d: correct this line:\n%s", path, line, malformed.String())
	}
	return fmt.Errorf("%s: %w", path, err)
}

// Write replaces a home's config.toml.
func (c Config) Write(dir Dir) error {
	data, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return writeWhole(dir.Path(ConfigFile), data)
}

// Validate checks each setting by itself.
func (c Config) Validate() error {
	problems := []error{
		checkName("region", c.Region),
		checkAddress("p2p.listen", c.P2P.Listen),
		checkReachable("p2p.advertise", c.P2P.Advertise),
		checkAddress("api.listen", c.API.Listen),
	}
	if c.P2P.Proxy != "" {
		problems = append(problems, checkReachable("p2p.proxy", c.P2P.Proxy))
	}
	switch s := c.Signer; {
	case s.Address != "" && s.Listen != "":
		problems = append(problems, errors.New("signer.address is for a node's home, and signer.listen for a signer's: set only one"))
	case s.Address != "":
		problems = append(problems, checkReachable("signer.address", s.Address))
	case s.Listen != "":
		problems = append(problems, checkAddress("signer.listen", s.Listen))
	}
	if c.P2P.UplinkMbit < 0 || c.P2P.UplinkMbit > 1e6 {
		problems = append(problems, fmt.Errorf("p2p.uplink_mbit is %d: use the link's speed in Mbit/s, such as 100, or 0 for no limit", c.P2P.UplinkMbit))
	}
	if c.Admin.Listen != "" && (checkAddress("", c.Admin.Listen) != nil || !IsLoopback(c.Admin.Listen)) {
		problems = append(problems, fmt.Errorf("admin.listen is %q, but profiling is never public: use a loopback address such as 127.0.0.1:7003", c.Admin.Listen))
	}
	if (c.API.TLSCert == "") != (c.API.TLSKey == "") {
		problems = append(problems, errors.New("api.tls_cert and api.tls_key go together: set both or neither"))
	}
	if c.API.ReadsPerSecond < 0 {
		problems = append(problems, errors.New("api.reads_per_second is negative: use 0 for no limit"))
	}
	if c.Fork.EarliestHeight > 0 && !c.Fork.NamesBlock() {
		problems = append(problems, errors.New("fork.earliest_height needs a block in fork.chosen_block: set both, or use barge order"))
	}
	if c.Storage.Keep.Duration < 0 {
		problems = append(problems, errors.New("storage.keep is negative: use a duration such as \"720h\""))
	}
	problems = append(problems, c.Storage.checkCold())
	if c.Fork.SettledThrough == 0 && c.Fork.IsOrder() {
		problems = append(problems, errors.New("fork.chosen_block needs fork.settled_through: set both, or use barge order"))
	}
	if c.Log.Format != "text" && c.Log.Format != "json" {
		problems = append(problems, fmt.Errorf("log.format is %q: use \"text\" or \"json\"", c.Log.Format))
	}
	for _, contact := range c.Contacts {
		problems = append(problems, contact.Validate())
	}
	return errors.Join(problems...)
}

func (s Storage) checkCold() error {
	if s.Hot.Duration < 0 {
		return errors.New("storage.hot is negative: use a duration such as \"1h\"")
	}
	paths := s.ColdPaths()
	for i, path := range paths {
		if !filepath.IsAbs(path) || strings.ContainsAny(path, "\n\x00") {
			return fmt.Errorf("storage.cold has %q: use the whole path of a folder on a slower disk, such as \"/hdd1\"", s.Cold[i])
		} else if slices.Contains(paths[:i], path) {
			return fmt.Errorf("storage.cold has %q twice", path)
		}
	}
	return nil
}

// ColdPaths returns those of Cold, each in its shortest form.
func (s Storage) ColdPaths() (paths []string) {
	for _, path := range s.Cold {
		paths = append(paths, filepath.Clean(strings.TrimSpace(path)))
	}
	return paths
}

// Validate checks that c has enough to dial it.
func (c Contact) Validate() error {
	if c.Key == (chain.PublicKey{}) {
		return fmt.Errorf("the contact %q has no key: add its public key", c.Name)
	}
	return cmp.Or(
		checkName("the name of a contact", c.Name),
		checkName("the region of "+c.Name, c.Region),
		checkReachable("the address of "+c.Name, c.Address),
	)
}

func checkName(setting, name string) error {
	if chain.Namespace(name).Validate() != nil {
		return fmt.Errorf("%s is %q: use 1 to 32 characters of a-z, 0-9 and -", setting, name)
	}
	return nil
}
