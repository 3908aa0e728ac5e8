package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/barge-chain/barge/internal/node/home"
)

// Wipe gives a stopped node an empty data/.
func (p *Process) Wipe() error {
	if p.Running() {
		return fmt.Errorf("stop %s before changing its disk", p.Name)
	}
	return os.RemoveAll(p.Dir.Data())
}

// WipeHome also takes the second copy of its signing record.
func (p *Process) WipeHome() error {
	if err := p.Wipe(); err != nil {
		return err
	}
	return os.RemoveAll(p.Dir.Path(home.SigningCopyFile))
}

// Snapshot copies data/ and the second copy of the signing record of a stopped
// or paused node into the folder backup, replacing what was there.
func (p *Process) Snapshot(backup string) error {
	if err := os.RemoveAll(backup); err != nil {
		return err
	}
	if err := os.CopyFS(backup, os.DirFS(p.Dir.Data())); err != nil {
		return err
	}
	return copyRecord(string(p.Dir), backup)
}

// Restore gives a stopped node the old data/ that Snapshot copied.
func (p *Process) Restore(backup string) error {
	if err := p.Wipe(); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(p.Dir.Data(), os.DirFS(backup)), os.RemoveAll(filepath.Join(p.Dir.Data(), home.SigningCopyFile)))
}

// RestoreHome also puts the second copy of its signing record back.
func (p *Process) RestoreHome(backup string) error {
	if err := p.WipeHome(); err != nil {
		return err
	}
	return errors.Join(p.Restore(backup), copyRecord(backup, string(p.Dir)))
}

// copyRecord copies the second copy of a signing record from one folder to another, if there is one.
func copyRecord(from, to string) error {
	record, err := os.ReadFile(filepath.Join(from, home.SigningCopyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(to, home.SigningCopyFile), record, 0o600)
}

// Reboot takes a stopped validator's mark, as a restart of its machine would.
func (p *Process) Reboot() error {
	h, err := home.Load(p.Dir)
	if err != nil {
		return err
	}
	return os.RemoveAll(h.MarkPath())
}
