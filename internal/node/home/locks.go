package home

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// SignerLocksFile is in data/. It has the locks that the node last knew its remote signer to hold, so that an order can keep or name their blocks.
const SignerLocksFile = "signer-locks.json"

// notedLock is an entry of that file.
type notedLock struct {
	signer.LockedBlock
	Polka *proofFile `json:"polka,omitempty"`
}

// proofFile is a [chain.Proof] in a file.
type proofFile struct {
	Header      []byte `json:"header"`
	Certificate []byte `json:"certificate"`
}

func fileOf(p chain.Proof) *proofFile {
	return &proofFile{p.Header.Append(nil), p.Certificate.Append(nil)}
}

func (f *proofFile) decode() (p chain.Proof, err error) {
	if p.Header, err = chain.DecodeHeader(f.Header); err == nil {
		p.Certificate, err = chain.DecodeCertificate(f.Certificate)
	}
	return p, err
}

func (d Dir) signerLocks() string { return filepath.Join(d.Data(), SignerLocksFile) }

// NoteSignerLocks overwrites that file, and does not sync it. After a power cut the signer tells the node again.
func (d Dir) NoteSignerLocks(locks []signer.Lock) error {
	noted := make([]notedLock, len(locks))
	for i, lock := range locks {
		if noted[i].LockedBlock = lock.Block(); lock.Polka != nil {
			noted[i].Polka = fileOf(*lock.Polka)
		}
	}
	data, err := json.Marshal(noted)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(d.signerLocks(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data) // A kill then leaves only a tail, which a reader ignores.
	return errors.Join(err, file.Truncate(int64(len(data))), file.Close())
}

// SignerLocks returns what was noted last. A power cut may have left nothing, or an earlier note.
func (d Dir) SignerLocks() (locks []signer.Lock, _ error) {
	file, err := os.Open(d.signerLocks())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	var noted []notedLock
	if json.NewDecoder(file).Decode(&noted) != nil {
		return nil, nil
	}
	for _, n := range noted {
		lock := signer.Lock{At: chain.Position{Height: n.Height}, Digest: n.Hash}
		if n.Polka != nil {
			if polka, err := n.Polka.decode(); err == nil {
				lock.Polka = &polka
			}
		}
		locks = append(locks, lock)
	}
	return locks, nil
}
