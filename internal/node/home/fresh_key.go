package home

import (
	"errors"
	"io/fs"

	"github.com/barge-chain/barge/chain"
)

// freshKeyFile, in a signer's home, names the last network key that was made there. Any other has been at the node since the home was split.
const freshKeyFile = "next-network-key.json"

// FreshNetworkKey returns one that was made in a signer's home and that no charter has had, and whether it has only now been made.
// A new key is named and announced before it is stored, so no interruption leaves one of which the operator was not told.
func (h *Home) FreshNetworkKey(announce func(path string)) (_ chain.PrivateKey, isNew bool, _ error) {
	var named chain.PublicKey
	path := h.Dir.Path(freshKeyFile)
	if err := ReadJSON(path, &named); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return chain.PrivateKey{}, false, err
	}
	if key, err := h.Dir.findKey(Network, named); err == nil && h.lastUse(named) == nil {
		return key, false, nil
	} else if errors.Is(err, fs.ErrPermission) {
		return key, false, err
	}
	key := NewKey()
	if err := WriteJSON(path, key.Public()); err != nil {
		return key, false, err
	}
	if err := h.Dir.giveToOwner(path); err != nil {
		return key, false, err
	}
	announce(h.Dir.KeyPath(Network, key.Public()))
	return key, true, h.Dir.putKey(Network, key)
}
