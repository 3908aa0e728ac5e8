package home

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// AddressesFile, in [Home.StateDir], has the addresses that the validators and the contacts have signed.
const AddressesFile = "addresses.json"

// Addresses returns those that were last kept, unverified.
func (h *Home) Addresses() (addresses []chain.Address, err error) {
	if err = ReadJSON(filepath.Join(h.StateDir(), AddressesFile), &addresses); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return addresses, err
}

// KeepAddresses durably replaces them.
func (h *Home) KeepAddresses(addresses []chain.Address) error {
	if err := durable.MkdirAll(vfs.Default, h.StateDir()); err != nil {
		return err
	}
	return WriteJSON(filepath.Join(h.StateDir(), AddressesFile), addresses)
}
