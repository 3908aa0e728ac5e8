package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// checkpoint is the file of [Config.Checkpoint], or else the default files of the client's nodes, which all get the same contents.
type checkpoint struct {
	paths   []string
	genesis *chain.Genesis
	told    chain.Era // by [Config.Era]

	earlier atomic.Pointer[chain.Checkpoint] // has the file's orders, if they are from before that era

	mu       sync.Mutex
	saved    knowledge // at the last try
	failedAt time.Time // if that has failed
	writing  *writing  // nil unless the file is being written
}

// DefaultCheckpoints returns the files of a client that names no checkpoint: one for each node, in the folder "barge" of [os.UserCacheDir], which it creates.
// They go by the node's address, since a rehearsal on a copy of the chain has the same genesis, and other orders and charters.
//
// A node on this machine has none, since it remembers for the client. Nor has any if that folder cannot be used,
// or if the chain's ID is "test" or begins with "devnet-", since tests make many histories at one address.
func DefaultCheckpoints(g *chain.Genesis, nodes []string) (paths []string) {
	if g.ChainID == "test" || strings.HasPrefix(g.ChainID, "devnet-") || !slices.ContainsFunc(nodes, isElsewhere) {
		return nil
	}
	cache, err := os.UserCacheDir()
	folder := filepath.Join(cache, "barge")
	if err != nil || os.MkdirAll(folder, 0o700) != nil {
		return nil
	}
	for _, node := range nodes {
		address, err := Node{URL: node}.Address()
		if err != nil || !isElsewhere(node) {
			continue
		}
		path := filepath.Join(folder, fmt.Sprintf("%.16s.%.16s.checkpoint", g.Hash().String(), chain.Sum([]byte(address)).String()))
		if _, err := os.Stat(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // The folder is another user's, as under sudo.
			return nil
		} else if !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return paths
}

func (cfg Config) checkpointFiles() []string {
	switch cfg.Checkpoint {
	case "":
		return DefaultCheckpoints(cfg.Genesis, slices.Concat(cfg.Nodes, cfg.Archives))
	case os.DevNull:
		return nil
	}
	return []string{cfg.Checkpoint}
}

// writing is the goroutine that writes the file, for as long as there is news.
type writing struct {
	done  chan struct{}
	began time.Time
}

// knowledge changes whenever a [chain.Checkpoint] would.
type knowledge struct {
	newest, begun *chain.Charter
	expiry        chain.Proof
	orders        int
	kept          *chain.Header
}

func knowledgeOf(g *chain.Genesis) knowledge {
	_, kept := g.Obeyed()
	return knowledge{g.NewestCharter(), g.CharterBegun(), g.LastExpiry().Proof(), len(g.Orders()), kept}
}

// open has the genesis learn what the files hold, if there are any.
func (c *checkpoint) open(paths []string, g *chain.Genesis, told chain.Era) error {
	c.paths, c.genesis, c.told = paths, g, told
	for _, path := range paths {
		if err := c.recall(path); errors.Is(err, chain.ErrNewerVersion) {
			return fmt.Errorf("the checkpoint %s is a later release's: %w", path, err)
		} else if err != nil {
			return fmt.Errorf("cannot use the checkpoint %s; get a copy from somebody you trust, or remove it: %w", path, err)
		}
	}
	if len(paths) == 1 || len(paths) > 1 && areAlike(paths) { // Otherwise a node's file is behind the others, and is written at the first chance.
		c.saved = knowledgeOf(g)
	}
	return nil
}

// areAlike reports whether files have the same contents. A missing one counts as empty.
func areAlike(paths []string) bool {
	first, _ := os.ReadFile(paths[0])
	return !slices.ContainsFunc(paths[1:], func(path string) bool {
		data, _ := os.ReadFile(path)
		return !bytes.Equal(data, first)
	})
}

func (c *checkpoint) recall(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	kept, err := chain.DecodeCheckpoint(data)
	if errors.Is(err, chain.ErrNewerVersion) {
		return cmp.Or(c.genesis.Recall(kept), c.genesis.NewestCharter().CheckVersion(), err)
	} else if err != nil {
		return err
	}
	if areAllBefore(kept.Orders, c.told) { // The later order may bring back what they have voided.
		if len(kept.Orders) > 0 && kept.Genesis == c.genesis.Hash() {
			c.earlier.Store(&chain.Checkpoint{Orders: kept.Orders, Kept: kept.Kept})
		}
		kept.Orders = nil
	}
	return c.genesis.Recall(kept)
}

// wasVoided reports whether one of the earlier orders has given up a link's block.
func (c *checkpoint) wasVoided(l chain.Link) bool {
	earlier := c.earlier.Load()
	return earlier != nil && earlier.Orders.Fate(l.Certificate.Era, l.Header.Height) == chain.GivenUp
}

// contents keeps the earlier orders until there is a later one, or a charter has come back.
func (c *checkpoint) contents() []byte {
	now := c.genesis.Checkpoint()
	if earlier := c.earlier.Load(); earlier != nil && len(now.Orders) == 0 && !slices.ContainsFunc(now.Links, c.wasVoided) {
		now.Orders, now.Kept = earlier.Orders, earlier.Kept
	}
	return now.Append(nil)
}

// keepWithin is how long callers wait for the file to be written. A disk that hangs thus holds the client up only once.
const keepWithin = 2 * time.Second

// keep has the file written if the genesis has learned something. A failure makes no answer of this run wrong, so it is logged once, and later calls try again.
func (c *checkpoint) keep() {
	if w := c.beginWriting(); w != nil {
		select {
		case <-w.done:
		case <-time.After(keepWithin - time.Since(w.began)):
		}
	}
}

// beginWriting returns nil if there is nothing to write.
func (c *checkpoint) beginWriting() *writing {
	if len(c.paths) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	const pause = time.Second
	isRetry := knowledgeOf(c.genesis) == c.saved
	if c.writing == nil && (!isRetry || !c.failedAt.IsZero() && time.Since(c.failedAt) >= pause) {
		c.writing = &writing{make(chan struct{}), time.Now()}
		go c.writeUntilCurrent(isRetry)
	}
	return c.writing
}

func (c *checkpoint) writeUntilCurrent(isRetry bool) {
	for hasNews := true; hasNews; isRetry = false {
		tried, err := c.write()
		if err != nil && !isRetry {
			slog.Warn("cannot keep the newest charter, so retired validators could mislead the next run", "checkpoint", strings.Join(c.paths, ","), "error", err)
		}
		c.mu.Lock()
		if c.saved, c.failedAt = tried, (time.Time{}); err != nil {
			c.failedAt = time.Now()
		}
		if hasNews = knowledgeOf(c.genesis) != tried; !hasNews {
			close(c.writing.done)
			c.writing = nil
		}
		c.mu.Unlock()
	}
}

// write leaves a later release's file alone.
func (c *checkpoint) write() (tried knowledge, failure error) {
	var replaceable []string
	for _, path := range c.paths {
		err := c.recall(path)                   // Another process may know more. A damaged file is replaced.
		if errors.As(err, new(*fs.PathError)) { // A file that cannot be read is not known to be damaged.
			failure = cmp.Or(failure, err)
		} else if !errors.Is(err, chain.ErrNewerVersion) {
			replaceable = append(replaceable, path)
		}
	}
	tried = knowledgeOf(c.genesis)
	contents := c.contents()
	for _, path := range replaceable {
		failure = cmp.Or(failure, replaceFile(path, contents))
	}
	return tried, failure
}

// replaceFile leaves the old contents or the new ones after a crash, and beside other writers.
func replaceFile(path string, data []byte) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	draft, err := os.CreateTemp(folder.Name(), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(data)
	if err := cmp.Or(err, draft.Chmod(0o644), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return cmp.Or(os.Rename(draft.Name(), path), folder.Sync())
}
