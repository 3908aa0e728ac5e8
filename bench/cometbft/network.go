package main

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

// settingsFile is all that a home has beyond Barge's files.
const settingsFile = "cometbft.json"

// tuning is the settings whose best value depends on the network.
type tuning struct {
	Peers, Upstreams, MempoolPeers           int
	GossipSleep, TimeoutPropose, TimeoutVote time.Duration
	FlushThrottle                            time.Duration
	Database                                 string
	LibP2P                                   bool
}

var defaultTuning = tuning{
	Peers: 6, Upstreams: 1, MempoolPeers: 0,
	GossipSleep: 20 * time.Millisecond, TimeoutPropose: 3 * time.Second, TimeoutVote: 300 * time.Millisecond,
	FlushThrottle: 10 * time.Millisecond, Database: "goleveldb",
}

type settings struct {
	Tuning tuning
	Links  []int // the validators that this node keeps a connection to
}

func initNetwork(dir string, options devnet.Options, t tuning) error {
	if t.Peers < 2 || t.Upstreams < 1 {
		return errors.New("--peers must be at least 2, and --upstreams at least 1")
	}
	network, err := devnet.Init(dir, options)
	if err != nil {
		return err
	}
	links := slices.Concat(linkValidators(network.Validators(), t.Peers), linkFollowers(network, t.Upstreams))
	for i, node := range network.Nodes {
		if err := home.WriteJSON(network.Home(node).Path(settingsFile), settings{t, links[i]}); err != nil {
			return err
		}
	}
	return nil
}

// linkValidators lays rings over the validators: the first goes region by
// region, and the others are random, which keeps paths short.
func linkValidators(validators []devnet.Node, peers int) [][]int {
	random := rand.New(rand.NewPCG(1, 1))
	ring := random.Perm(len(validators))
	slices.SortStableFunc(ring, func(a, b int) int { return cmp.Compare(validators[a].Region, validators[b].Region) })
	links := make([][]int, len(validators))
	for range peers / 2 {
		for i, a := range ring {
			if b := ring[(i+1)%len(ring)]; a != b && !slices.Contains(links[a], b) {
				links[a], links[b] = append(links[a], b), append(links[b], a)
			}
		}
		ring = random.Perm(len(validators))
	}
	return links
}

// linkFollowers spreads the followers evenly over the validators of their region, if it has any.
func linkFollowers(network *devnet.Network, upstreams int) (links [][]int) {
	near := map[string][]int{}
	for i, v := range network.Validators() {
		near[v.Region], near[""] = append(near[v.Region], i), append(near[""], i)
	}
	turn := map[string]int{}
	for _, follower := range network.Followers() {
		region := follower.Region
		if near[region] == nil {
			region = ""
		}
		var own []int
		for range min(upstreams, len(near[region])) {
			own = append(own, near[region][turn[region]%len(near[region])])
			turn[region]++
		}
		links = append(links, own)
	}
	return links
}

func configure(h *home.Home, s settings) (*config.Config, error) {
	c := config.DefaultConfig().SetRoot(h.Dir.Data())
	c.Moniker = h.Config.Name
	c.RPC.ListenAddress = "" // The API calls the mempool directly, with no JSON or base64.
	c.DBBackend = s.Tuning.Database
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true

	var peers []string
	for _, i := range s.Links {
		contact := h.Config.Contacts[i]
		peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(ed25519.PubKey(contact.Key[:])), contact.Address))
		id, err := libp2pID(contact.Key)
		if err != nil {
			return nil, err
		}
		c.P2P.LibP2PConfig.BootstrapPeers = append(c.P2P.LibP2PConfig.BootstrapPeers, config.LibP2PBootstrapPeer{Host: contact.Address, ID: id, Persistent: true})
	}
	c.P2P.LibP2PConfig.Enabled, c.P2P.LibP2PConfig.Limits.Mode = s.Tuning.LibP2P, config.LibP2PLimitsModeDisabled
	c.P2P.FlushThrottleTimeout = s.Tuning.FlushThrottle
	c.P2P.PersistentPeers, c.P2P.PersistentPeersMaxDialPeriod = strings.Join(peers, ","), 2*time.Second
	c.P2P.ListenAddress, c.P2P.ExternalAddress = "tcp://"+h.Config.P2P.Listen, h.Config.P2P.Advertise
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.MaxNumInboundPeers = 1000
	c.P2P.SendRate, c.P2P.RecvRate = 200<<20, 200<<20
	c.P2P.MaxPacketMsgPayloadSize = int(types.BlockPartSizeBytes) + 1024 // a block part with its proof

	c.Mempool.Recheck = false
	c.Mempool.ExperimentalMaxGossipConnectionsToPersistentPeers = s.Tuning.MempoolPeers
	c.Mempool.ExperimentalMaxGossipConnectionsToNonPersistentPeers = 1 // Followers need none, but 0 means all.

	c.Consensus.PeerGossipSleepDuration = s.Tuning.GossipSleep
	c.Consensus.TimeoutPropose = s.Tuning.TimeoutPropose
	c.Consensus.TimeoutPrevote, c.Consensus.TimeoutPrecommit = s.Tuning.TimeoutVote, s.Tuning.TimeoutVote
	return c, nil
}

func libp2pID(key chain.PublicKey) (string, error) {
	public, err := crypto.UnmarshalEd25519PublicKey(key[:])
	if err != nil {
		return "", err
	}
	id, err := peer.IDFromPublicKey(public)
	return id.String(), err
}

// genesisDoc translates a genesis. A transaction costs one unit of gas, so that gas limits the blobs in a block.
func genesisDoc(g *chain.Genesis) (*types.GenesisDoc, error) {
	doc := &types.GenesisDoc{ChainID: g.ChainID, GenesisTime: g.Time.Std(), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block = types.BlockParams{MaxBytes: int64(g.NewestCharter().MaxBlockBytes()) + 2<<20, MaxGas: int64(g.MaxBlobs)}
	for _, v := range g.Validators {
		doc.Validators = append(doc.Validators, types.GenesisValidator{Name: v.Name, PubKey: ed25519.PubKey(v.Key[:]), Power: int64(v.Power)})
	}
	return doc, doc.ValidateAndComplete()
}
