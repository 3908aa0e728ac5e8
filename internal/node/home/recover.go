package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// RecoveryLifetime is how long an operator's order to recover stands. It is
// short so that an order that got into a backup cannot act at a later restore.
const RecoveryLifetime = 10 * time.Minute

// ErrStaleRecovery is wrapped by the error about an order that was discarded.
var ErrStaleRecovery = errors.New("discarded an order to recover")

func (d Dir) recovery() string { return filepath.Join(d.Data(), "recover") }

// OrderRecovery leaves the operator's order for the node, running or next started.
// The time is in the file because copying a file may change its modification time.
func (d Dir) OrderRecovery(now time.Time) error {
	if err := os.MkdirAll(d.Data(), 0o755); err != nil {
		return err
	}
	draft := d.recovery() + ".tmp" // A running node must not see half an order.
	if err := os.WriteFile(draft, []byte(now.UTC().Format(time.RFC3339)), 0o644); err != nil {
		return err
	}
	if err := os.Chmod(draft, 0o644); err != nil { // The node may be another user, and the umask strict.
		return err
	}
	return os.Rename(draft, d.recovery())
}

// TakeRecovery removes the order, if there is one, and reports whether it stands.
func (d Dir) TakeRecovery(now time.Time) (bool, error) {
	text, err := os.ReadFile(d.recovery())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := os.Remove(d.recovery()); err != nil {
		return false, err
	}
	if given, err := time.Parse(time.RFC3339, string(text)); err != nil || now.Sub(given).Abs() > RecoveryLifetime {
		return false, fmt.Errorf("%w that is dated %.40q: run 'barge recover' again if you mean it", ErrStaleRecovery, text)
	}
	return true, nil
}
