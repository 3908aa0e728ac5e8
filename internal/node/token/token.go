// Package token says who may post to a node.
//
// Each token is one file in a folder, so adding and revoking need no lock and
// no restart, and copying the file gives another node the same token. The file
// holds a hash of the secret. The secret is 130 random bits, so a fast hash is enough.
package token

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/text"
)

// ErrUnknown means that a secret or a name belongs to no token.
var ErrUnknown = errors.New("no such token")

const extension = ".json"

// Grant is what one sequencer may do.
type Grant struct {
	Name       string            `json:"name"`
	Namespaces []chain.Namespace `json:"namespaces"`
	// Share is how many of its blobs may wait at one node at a time.
	Share int `json:"share"`
	// Grows says that the share is the default, which follows the size of the blocks. Nodes of 1.0.0 go by Share alone.
	Grows bool `json:"grows,omitempty"`
}

// defaultBlocks is how many blocks' worth may wait by default.
const defaultBlocks = 4

// ShareUnder returns how many blobs may wait while a charter is in force.
func (g Grant) ShareUnder(ch *chain.Charter) int {
	if g.Grows {
		return defaultBlocks * ch.MaxBlobs
	}
	return g.Share
}

// Allows reports whether g covers a namespace.
func (g Grant) Allows(ns chain.Namespace) bool { return slices.Contains(g.Namespaces, ns) }

func (g Grant) validate() error {
	switch {
	case !isName(g.Name):
		return fmt.Errorf("the name %q is not 1 to 32 characters of a-z, 0-9 and -", g.Name)
	case len(g.Namespaces) == 0:
		return errors.New("a token needs at least one namespace")
	case g.Share < 1:
		return errors.New("a token's share is at least one blob")
	}
	for _, ns := range g.Namespaces {
		if err := ns.Validate(); err != nil {
			return fmt.Errorf("%q: %w", ns, err)
		}
	}
	return nil
}

// isName also keeps a name from being a path.
func isName(s string) bool { return chain.Namespace(s).Validate() == nil }

type record struct {
	Grant
	SHA256 chain.Hash `json:"sha256"`
}

// Folder is the path of a node's tokens.
type Folder string

// InUse reports whether posts need a token. They do from the first [Folder.Add]
// on, so revoking the last token does not open the node to all.
func (f Folder) InUse() (bool, error) {
	_, err := os.Lstat(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, diskerr.Explain(err)
}

// Add makes a token and returns its secret, which cannot be had again.
func (f Folder) Add(g Grant) (secret string, err error) {
	if err := g.validate(); err != nil {
		return "", err
	}
	secret = g.Name + "." + rand.Text()
	data, err := json.MarshalIndent(record{g, chain.Sum([]byte(secret))}, "", "  ")
	if err != nil {
		return "", err
	}
	if err := durable.MkdirAll(vfs.Default, string(f)); err != nil {
		return "", err
	}
	err = durable.Create(f.path(g.Name), func(file *os.File) error {
		_, err := file.Write(append(data, '\n'))
		return errors.Join(err, f.handOver(file))
	})
	if errors.Is(err, fs.ErrExist) {
		return "", fmt.Errorf("there is already a token named %s: revoke it or choose another name", g.Name)
	} else if err != nil {
		return "", diskerr.Explain(err)
	}
	return secret, nil
}

// handOver gives what root has made to the owner of the home, as whom the node runs.
func (f Folder) handOver(file *os.File) error {
	home, err := os.Stat(filepath.Dir(string(f)))
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := home.Sys().(*syscall.Stat_t)
	return errors.Join(os.Lchown(string(f), int(owner.Uid), int(owner.Gid)), file.Chown(int(owner.Uid), int(owner.Gid)))
}

// Revoke removes a token. It stays removed after a power cut.
func (f Folder) Revoke(name string) error {
	if !isName(name) {
		return ErrUnknown
	}
	if err := os.Remove(f.path(name)); errors.Is(err, fs.ErrNotExist) {
		return ErrUnknown
	} else if err != nil {
		return err
	}
	return f.sync()
}

// List returns every token's grant.
func (f Folder) List() ([]Grant, error) {
	entries, err := os.ReadDir(string(f))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	grants := []Grant{}
	for _, entry := range entries {
		if name, ok := strings.CutSuffix(entry.Name(), extension); ok && isName(name) {
			r, err := f.read(name)
			if err != nil {
				return nil, err
			}
			grants = append(grants, r.Grant)
		}
	}
	return grants, nil
}

// Check returns what a secret grants at this moment.
func (f Folder) Check(secret string) (Grant, error) {
	name, _, _ := strings.Cut(secret, ".")
	r, err := f.read(name)
	if err != nil {
		return Grant{}, err
	}
	if sum := chain.Sum([]byte(secret)); subtle.ConstantTimeCompare(sum[:], r.SHA256[:]) != 1 {
		return Grant{}, ErrUnknown
	}
	return r.Grant, nil
}

func (f Folder) read(name string) (record, error) {
	if !isName(name) {
		return record{}, ErrUnknown
	}
	data, err := text.ReadFile(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return record{}, ErrUnknown
	} else if err != nil {
		return record{}, diskerr.Explain(err)
	}
	var r record
	if err = json.Unmarshal(data, &r); err == nil {
		err = r.validate()
	}
	if err != nil {
		return record{}, fmt.Errorf("%s is damaged; revoke the token and add it again: %w", f.path(name), err)
	}
	return r, nil
}

func (f Folder) path(name string) string { return filepath.Join(string(f), name+extension) }

func (f Folder) sync() error { return durable.SyncDir(vfs.Default, string(f)) }
