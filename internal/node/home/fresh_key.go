package home

import (
	"errors"
	"io/fs"

	"github.com/barge-chain/barge/chain"
)

// freshKeyFile, in a signer's home, names the last network key that was made there. Any other has been at the node since the home was split.
const freshKeyFile = "next-network-key.json"

// FreshNetworkKey returns one that was made in a signer's home and that no charter has had, and whether it has only now been made.
func (h *Home) FreshNetworkKey() (_ chain.PrivateKey, isNew bool, _ error) {
	var named chain.PublicKey
	path := h.Dir.Path(freshKeyFile)
	if err := ReadJSON(path, &named); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return chain.PrivateKey{}, false, err
	}
	if key, err := h.Dir.findKey(Network, named); err == nil && h.lastUse(named) == nil {
		return key, false, nil
	}
	key, err := h.Dir.AddKey(Network)
	if err == nil {
		err = WriteJSON(path, key.Public())
	}
	if err == nil {
		err = h.Dir.giveToOwner(path)
	}
	return key, true, err
}
