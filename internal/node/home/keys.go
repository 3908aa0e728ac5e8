package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// KeysFolder holds the keys that a validator has made since its [KeyFile], each in a file that is named after its use and its public key.
const KeysFolder = "keys"

// KeyUse is what a key in the [KeysFolder] is for.
type KeyUse string

// The uses of a key.
const (
	Voting  KeyUse = "voting"
	Network KeyUse = "network"
	anyUse  KeyUse = "*"
)

// KeyPath returns the file of a key in the [KeysFolder].
func (d Dir) KeyPath(use KeyUse, public chain.PublicKey) string {
	return filepath.Join(d.Path(KeysFolder), fmt.Sprintf("%s-%.16s.key", use, public))
}

func (d Dir) keyFiles(use KeyUse) (paths []string) {
	names, _ := fs.Glob(os.DirFS(d.Path(KeysFolder)), string(use)+"-*.key") // The pattern is sound.
	for _, name := range names {
		paths = append(paths, filepath.Join(d.Path(KeysFolder), name))
	}
	return paths
}

// NetworkKeys returns those in the [KeysFolder] that can be read.
func (d Dir) NetworkKeys() (keys []chain.PrivateKey) {
	for _, path := range d.keyFiles(Network) {
		if key, err := ReadKey(path); err == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// AddKey makes a key in the [KeysFolder]. If root does that, the key belongs to the home's owner.
func (d Dir) AddKey(use KeyUse) (chain.PrivateKey, error) {
	key := NewKey()
	return key, d.putKey(use, key)
}

func (d Dir) putKey(use KeyUse, key chain.PrivateKey) error {
	path := d.KeyPath(use, key.Public())
	if err := durable.MkdirAll(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	if err := d.giveToOwner(filepath.Dir(path)); err != nil {
		return err
	}
	return writeKey(path, key, d.giveToOwner)
}

// findKey reads the files each time, since a key may be added while the node runs. The [KeyFile] may have any use.
func (d Dir) findKey(use KeyUse, public chain.PublicKey) (chain.PrivateKey, error) {
	for _, path := range []string{d.KeyPath(use, public), d.Path(KeyFile)} {
		if key, err := ReadKey(path); err == nil && key.Public() == public {
			return key, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return chain.PrivateKey{}, err
		}
	}
	return chain.PrivateKey{}, fmt.Errorf("the %s key %s is not in %s: put that file back and restart, or have a charter replace the key", use, public, d.KeyPath(use, public))
}

// VotingKey finds a voting key.
func (h *Home) VotingKey(public chain.PublicKey) (chain.PrivateKey, error) {
	key, err := h.Dir.findKey(Voting, public)
	if err != nil { // The second key of a validator that has left serves for all uses, like any follower's.
		if key, err := h.Dir.findKey(Network, public); err == nil {
			return key, nil
		}
	}
	return key, err
}

// NetworkKeyUnder returns the key by which a charter knows this node: the last that the home has of those that its name has had until then.
func (h *Home) NetworkKeyUnder(charter *chain.Charter) chain.PrivateKey {
	if key, found := h.memberKeyUnder(charter); found {
		return key
	}
	return h.Key
}

// chooseKey must follow each order, which can void the key that the node has gone by.
func (h *Home) chooseKey() {
	if h.ownKey != nil {
		h.Key = *h.ownKey
		h.Key = h.NetworkKeyUnder(h.Charter())
	}
}

func (h *Home) memberKeyUnder(charter *chain.Charter) (_ chain.PrivateKey, found bool) {
	var tried chain.PublicKey
	for number := charter.Number + 1; number > 0; number-- {
		ch := charter.CharterNumbered(number - 1)
		if ch == nil { // An order has voided it meanwhile.
			continue
		}
		if i := ch.IndexOfName(h.Config.Name); i >= 0 && ch.Validators[i].Key != tried {
			tried = ch.Validators[i].Key
			if key, err := h.Dir.findKey(Network, tried); err == nil {
				return key, true
			}
		}
	}
	return chain.PrivateKey{}, false
}

// readOwnKey reads the [KeyFile]. A validator that has rotated can do without, since that is the file to delete from its backups.
func (h *Home) readOwnKey() (chain.PrivateKey, error) {
	key, err := ReadKey(h.Dir.Path(KeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		if later, found := h.memberKeyUnder(h.Charter()); found {
			return later, nil
		} else if later, found := h.keyOfALaterCharter(); found {
			return later, nil
		}
	}
	return key, err
}

// keyOfALaterCharter is for a home whose keys are newer than its charters, as after a restore, and for a validator that has left: see leaver.go.
// A node with a signer has a spare key before any rotation, so there such a key shows no later charter.
func (h *Home) keyOfALaterCharter() (_ chain.PrivateKey, found bool) {
	if h.Config.Signer.Address != "" && !HasLeft(h.Genesis, h.Config.Name) {
		return chain.PrivateKey{}, false
	}
	return h.SpareNetworkKey()
}

// replaceKey durably puts a key in a file, in place of any other.
func replaceKey(path string, key chain.PrivateKey) error {
	draft := path + ".new"
	if err := removeAll([]string{draft}); err != nil {
		return err
	}
	if err := WriteKey(draft, key); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, path), durable.SyncDir(vfs.Default, filepath.Dir(path)))
}

// CheckNetworkKey fails if a charter lists this node's name with a network key that the home lacks,
// as after a backup from before a rotation was restored. The node can then only follow.
func (h *Home) CheckNetworkKey(ch *chain.Charter) error {
	i := ch.IndexOfName(h.Config.Name)
	if i < 0 || h.NetworkKeyUnder(ch).Public() == ch.Validators[i].Key {
		return nil
	}
	return fmt.Errorf("the validator %s now has a key that this home lacks: restore %s and the rest of that folder and restart, or have a charter replace the validator",
		h.Config.Name, Dir("").KeyPath(Network, ch.Validators[i].Key))
}

// lastUse returns the newest charter that has a key for either use, or nil.
func (h *Home) lastUse(key chain.PublicKey) *chain.Charter {
	for number := h.Charter().Number + 1; number > 0; number-- {
		if ch := h.Genesis.CharterNumbered(number - 1); ch != nil && (ch.IndexOf(key) >= 0 || ch.IndexOfVoter(key) >= 0) {
			return ch
		}
	}
	return nil
}

// SpareNetworkKey returns one that the home has, and no charter has had.
// One that was made at a signer comes last, since the node may lack it.
func (h *Home) SpareNetworkKey() (spare chain.PrivateKey, found bool) {
	fresh, _ := h.Dir.freshKeys() // Most homes have none.
	for _, key := range h.Dir.NetworkKeys() {
		if h.lastUse(key.Public()) == nil {
			if spare, found = key, true; !fresh.has(key.Public()) {
				break
			}
		}
	}
	return spare, found
}

// EraseRetiredKeys deletes the keys whose last charter had ended a window before some block, and returns them.
// Whoever stole a quorum of those could show another history to anybody who has been away since.
// It keeps one whose hand-over is not stored, and the node's network key unless that has voted and its validator has left.
// If the [KeyFile] is retired, a copy of the network key takes its place.
//
// It erases nothing unless the block names the charters that the home knows. Under any others a key that still votes could seem retired.
func (h *Home) EraseRetiredKeys(tip *chain.Brief) (erased []chain.PublicKey, _ error) {
	height := tip.Height
	inForce, unknown := h.Genesis.CharterNamed(height, tip.Charter)
	if unknown != nil || inForce.Number == 0 {
		return nil, nil
	}
	erasing.Lock()
	defer erasing.Unlock()
	isNeeded, err := h.needsKeyAt(tip)
	if err != nil {
		return nil, err
	}
	network := h.NetworkKeyUnder(inForce)
	current, hasLeft := network.Public(), inForce.IndexOfName(h.Config.Name) < 0
	var failures []error // One file that cannot be read or erased keeps no other key on the disk.
	var staying []chain.PublicKey
	hasRetired := hasLeft && h.HasRetired(current, height)
	erasesCurrent := hasRetired && !isNeeded(current) // It is asked once, since a hand-over may come meanwhile.
	// A signer makes its next key only once it cannot return with this one. Its node lacks that key, so no rotation may take it.
	if erasesCurrent || hasRetired && h.Config.Signer.Listen == "" {
		failures = append(failures, h.prepareToFollow())
	}
	for _, path := range append(h.Dir.keyFiles(anyUse), h.Dir.Path(KeyFile)) {
		key, err := ReadKey(path)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				failures = append(failures, err)
			}
			continue
		}
		isCurrent := key.Public() == current
		if isNeeded(key.Public()) || isCurrent && !erasesCurrent {
			continue
		}
		if err = eraseTarget(path); err == nil && path == h.Dir.Path(KeyFile) && !isCurrent {
			err = replaceKey(path, network)
		} else if err == nil {
			err = removeAll([]string{path})
		}
		if err != nil {
			failures, staying = append(failures, err), append(staying, key.Public())
		} else if !slices.Contains(erased, key.Public()) {
			erased = append(erased, key.Public())
		}
	}
	erased = slices.DeleteFunc(erased, func(key chain.PublicKey) bool { return slices.Contains(staying, key) })
	return erased, errors.Join(append(failures, h.completeKeysFolder(inForce, network))...)
}

// needsKeyAt returns the condition that a key may still be needed after a block.
func (h *Home) needsKeyAt(tip *chain.Brief) (func(chain.PublicKey) bool, error) {
	readyAt, err := h.readiness(tip.Height)
	return func(key chain.PublicKey) bool {
		at, last := max(readyAt[key], readyAt[everyKey]), h.lastUse(key)
		return at > 0 && tip.Height <= at+longestReadiness || last == nil || !last.IsBeyondOrdersBy(tip.Height, tip.Uptime) || h.owesHandover(key)
	}, err
}

// eraseTarget removes the file that holds a key, if its path is only a symbolic link to that.
func eraseTarget(path string) error {
	if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return err
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return removeAll([]string{target})
}

// completeKeysFolder puts back a network key that an earlier release has moved to the [KeyFile], so that a backup of the [KeysFolder] has both keys.
func (h *Home) completeKeysFolder(ch *chain.Charter, network chain.PrivateKey) error {
	path := h.Dir.KeyPath(Network, network.Public())
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) || ch.IndexOf(network.Public()) < 0 || ch.IndexOfVoter(network.Public()) >= 0 {
		return nil
	}
	return errors.Join(durable.MkdirAll(vfs.Default, filepath.Dir(path)), replaceKey(path, network))
}

// HowToRejoin is for a validator that has left, and whose only key an earlier release has erased.
const HowToRejoin = "to go on as a follower, make a new home with barge keygen, ticket and join, and move data/store there, but not the signing log"

// HasRetired reports whether a key voted under its last charter, and that had ended before some height.
func (h *Home) HasRetired(key chain.PublicKey, height uint64) bool {
	last := h.lastUse(key)
	return last != nil && last.IndexOfVoter(key) >= 0 && last.Number < h.Genesis.CharterAt(height).Number
}

// giveToOwner lets the node read what root has written into its home.
func (d Dir) giveToOwner(paths ...string) error {
	info, err := os.Stat(string(d))
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	for _, path := range paths {
		err = errors.Join(err, os.Chown(path, int(owner.Uid), int(owner.Gid)))
	}
	return err
}

// ForwardsFile, in [Home.StateDir], leads from the node's earlier network keys to its present one. It outlasts those keys.
const ForwardsFile = "forwards.json"

// Forwards returns those that lead to a key, after adding one from each earlier key that the home still has. It returns them even if they cannot be kept.
func (h *Home) Forwards(present chain.PublicKey) ([]chain.Forward, error) {
	all, err := h.extendForwards(present)
	return leadingTo(present, all), err
}

// leadingTo leaves out the forwards of rotations that an order has undone. They stay in the file, since another order may return to them.
func leadingTo(key chain.PublicKey, all []chain.Forward) (forwards []chain.Forward) {
	leads := map[chain.PublicKey]bool{key: true}
	for _, f := range slices.Backward(all) {
		if leads[f.New] && !leads[f.Old] {
			leads[f.Old], forwards = true, append(forwards, f)
		}
	}
	slices.Reverse(forwards)
	return forwards
}

func (h *Home) extendForwards(present chain.PublicKey) (forwards []chain.Forward, _ error) {
	if err := ReadJSON(h.findStateFile(ForwardsFile), &forwards); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	kept, current := len(forwards), h.lastUse(present)
	var unread error // It costs no other key its forward.
	for _, file := range append(h.Dir.keyFiles(Network), h.Dir.Path(KeyFile)) {
		old, err := ReadKey(file)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				unread = errors.Join(unread, err)
			}
			continue
		}
		if last := h.lastUse(old.Public()); last != nil && current != nil && last.Number < current.Number && h.Genesis.Follow(old.Public(), leadingTo(present, forwards)) != present {
			forwards = append(forwards, h.Genesis.SignForward(old, present))
		}
	}
	if len(forwards) == kept {
		return forwards, unread
	}
	if err := durable.MkdirAll(vfs.Default, h.StateDir()); err != nil {
		return forwards, err
	}
	return forwards, errors.Join(unread, WriteJSON(filepath.Join(h.StateDir(), ForwardsFile), forwards))
}
