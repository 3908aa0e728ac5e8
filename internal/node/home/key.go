package home

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/text"
)

// NewKey makes a random private key.
//
// A key's file looks just like a public key, and people send it in place of one. So the seed is drawn
// from the half of all values that are no public key, which a registry refuses before it is published.
func NewKey() chain.PrivateKey {
	for {
		var seed [32]byte
		rand.Read(seed[:])
		if chain.PublicKey(seed).Validate() != nil {
			return chain.NewPrivateKey(seed)
		}
	}
}

// WriteKey writes a key that only its owner can read, and that git ignores. It never
// replaces a file, because a lost validator key cannot be made again.
func WriteKey(path string, key chain.PrivateKey) error {
	return writeKey(path, key, func(...string) error { return nil })
}

// writeKey calls prepare on the file before that has its name.
func writeKey(path string, key chain.PrivateKey, prepare func(paths ...string) error) error {
	err := durable.Create(path, func(file *os.File) error {
		if err := hideFromGit(path); err != nil {
			return fmt.Errorf("no key was written, because git could not be told to ignore it: %w", err)
		}
		_, err := fmt.Fprintf(file, "%x\n", key.Seed())
		return errors.Join(err, prepare(file.Name()))
	})
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists, and a key is never overwritten: choose another path", path)
	}
	return err
}

// ReadKey reads what [WriteKey] wrote, and refuses a key that users outside its group can read.
func ReadKey(path string) (chain.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return chain.PrivateKey{}, err
	}
	if info.Mode().Perm()&0o007 != 0 {
		return chain.PrivateKey{}, fmt.Errorf("other users can read the key %s: run 'chmod 600 %[1]s', or 640 if it is read through its group", path)
	}
	data, err := text.ReadFile(path)
	if err != nil {
		return chain.PrivateKey{}, err
	}
	key, err := chain.ParsePrivateKey([]byte(text.Tidy(string(data))))
	if err != nil {
		return chain.PrivateKey{}, fmt.Errorf("%s is not a key, which is 64 hex digits: restore it from your backup", path)
	}
	return key, nil
}
