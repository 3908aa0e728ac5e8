package home

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// freshKeyFile, in a signer's home, lists the keys that were made there, the last one last. Any other has been at the node.
const freshKeyFile = "next-network-key.json"

// freshFor is how long a new network key waits to be copied to the node and rotated in. An older one may have been there during a break-in.
const freshFor = time.Hour

type freshKey struct {
	Key  chain.PublicKey `json:"key"`
	Use  KeyUse          `json:"use"`
	Made chain.Time      `json:"made_at,omitzero"`
}

type freshKeys []freshKey

func (keys freshKeys) has(key chain.PublicKey) bool {
	return slices.ContainsFunc(keys, func(k freshKey) bool { return k.Key == key })
}

func (d Dir) freshKeys() (keys freshKeys, _ error) {
	err := ReadJSON(d.Path(freshKeyFile), &keys)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return keys, nil
	}
	var only chain.PublicKey // Release 5fd37a32 named the last network key alone.
	if ReadJSON(d.Path(freshKeyFile), &only) != nil {
		return nil, err
	}
	return freshKeys{{Key: only, Use: Network}}, nil
}

// makeFreshKey lists and announces a key before it stores it, so no interruption leaves one that is not listed, or of which the operator was not told.
func (d Dir) makeFreshKey(use KeyUse, announce func(path string)) (chain.PrivateKey, error) {
	key, path := NewKey(), d.Path(freshKeyFile)
	keys, err := d.freshKeys()
	if err == nil {
		err = WriteJSON(path, append(keys, freshKey{key.Public(), use, chain.TimeOf(time.Now().UTC())}))
	}
	if err == nil {
		err = d.giveToOwner(path)
	}
	if err != nil {
		return key, err
	}
	announce(d.KeyPath(use, key.Public()))
	return key, d.putKey(use, key)
}

// FreshNetworkKey returns one that was lately made in a signer's home and that no charter has had, and whether it has only now been made.
func (h *Home) FreshNetworkKey(announce func(path string)) (_ chain.PrivateKey, isNew bool, _ error) {
	keys, err := h.Dir.freshKeys()
	if err != nil {
		return chain.PrivateKey{}, false, err
	}
	if keys = slices.DeleteFunc(keys, func(k freshKey) bool { return k.Use != Network }); len(keys) > 0 {
		last := keys[len(keys)-1]
		isRecent := last.Made != 0 && chain.TimeOf(time.Now().UTC()).Sub(last.Made).Abs() <= freshFor
		if key, err := h.Dir.findKey(Network, last.Key); err == nil && isRecent && h.lastUse(last.Key) == nil {
			return key, false, nil
		} else if errors.Is(err, fs.ErrPermission) {
			return key, false, err
		}
	}
	key, err := h.Dir.makeFreshKey(Network, announce)
	return key, true, err
}

// AddVotingKey makes one in the [KeysFolder].
func (h *Home) AddVotingKey() (chain.PrivateKey, error) {
	if h.Config.Signer.Listen == "" {
		return h.Dir.AddKey(Voting)
	}
	return h.Dir.makeFreshKey(Voting, func(string) {})
}

// MayHaveBeenAtNode reports whether this is a signer's home, and a voting key is not known to have been made in it.
func (h *Home) MayHaveBeenAtNode(voting chain.PublicKey) bool {
	keys, _ := h.Dir.freshKeys() // Making the next key reports the error.
	return h.Config.Signer.Listen != "" && !keys.has(voting)
}
