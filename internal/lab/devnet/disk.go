package devnet

import (
	"fmt"
	"os"
)

// Wipe gives a stopped node an empty disk.
func (p *Process) Wipe() error {
	if p.Running() {
		return fmt.Errorf("stop %s before changing its disk", p.Name)
	}
	return os.RemoveAll(p.Dir.Data())
}

// Snapshot copies the disk of a stopped or paused node into the folder backup,
// replacing what was there.
func (p *Process) Snapshot(backup string) error {
	if err := os.RemoveAll(backup); err != nil {
		return err
	}
	return os.CopyFS(backup, os.DirFS(p.Dir.Data()))
}

// Restore gives a stopped node the old disk that Snapshot copied.
func (p *Process) Restore(backup string) error {
	if err := p.Wipe(); err != nil {
		return err
	}
	return os.CopyFS(p.Dir.Data(), os.DirFS(backup))
}
