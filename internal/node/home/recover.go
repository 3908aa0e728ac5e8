package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
)

// RecoveryLifetime is how long an operator's order to recover stands. It is
// short so that an order that got into a backup cannot act at a later restore.
const RecoveryLifetime = 10 * time.Minute

// RecoveryPatience is how long a node gives a recovery before it reports that there is no effect yet.
const RecoveryPatience = 10 * time.Second

// ErrStaleRecovery is wrapped by the error about an order that was discarded.
var ErrStaleRecovery = errors.New("discarded an order to recover")

func (d Dir) recovery() string { return filepath.Join(d.Data(), "recover") }

func (d Dir) recoveryOutcome() string { return d.recovery() + ".outcome" }

// Recovery is the operator's order to recover.
type Recovery struct {
	Lost     []string // the names of the validators that are lost for good
	IsForced bool     // It is to be carried out even where it could fork the chain.
}

const forcedSuffix = " forced"

// OrderRecovery leaves the operator's order for the node, running or next started.
// The time is in the file because copying a file may change its modification time.
// The names of the lost validators follow it, a line for each.
func (d Dir) OrderRecovery(now time.Time, r Recovery) error {
	if err := os.MkdirAll(d.Data(), 0o755); err != nil {
		return err
	}
	if err := os.Remove(d.recoveryOutcome()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	first := now.UTC().Format(time.RFC3339)
	if r.IsForced {
		first += forcedSuffix
	}
	return leave(d.recovery(), strings.Join(append([]string{first}, r.Lost...), "\n"))
}

// leave writes a file for another process, which must not see half of it.
func leave(path, text string) error {
	draft := path + ".tmp"
	if err := os.WriteFile(draft, []byte(text), 0o644); err != nil {
		return err
	}
	if err := os.Chmod(draft, 0o644); err != nil { // The reader may be another user, and the umask strict.
		return err
	}
	return os.Rename(draft, path)
}

// IsRecoveryWaiting reports whether the order has yet to be taken.
func (d Dir) IsRecoveryWaiting() bool {
	_, err := os.Stat(d.recovery())
	return err == nil
}

// ReportRecovery tells the operator's command why the order had no effect, or with "" that it had.
func (d Dir) ReportRecovery(failure string) error { return leave(d.recoveryOutcome(), failure) }

// RecoveryOutcome returns what the node has reported of the last order, if it has.
func (d Dir) RecoveryOutcome() (failure string, reported bool) {
	text, err := os.ReadFile(d.recoveryOutcome())
	return string(text), err == nil
}

// WithdrawRecovery removes the order, and reports whether it was still there. If the node and the operator both try, only one does.
func (d Dir) WithdrawRecovery() (bool, error) {
	err := os.Remove(d.recovery())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// TakeRecovery removes the order, if there is one, and reports whether it stands.
func (d Dir) TakeRecovery(now time.Time) (stands bool, r Recovery, err error) {
	text, err := os.ReadFile(d.recovery())
	if errors.Is(err, fs.ErrNotExist) {
		return false, r, nil
	} else if err != nil {
		return false, r, err
	}
	if ours, err := d.WithdrawRecovery(); !ours {
		return false, r, err
	}
	lines := strings.Split(string(text), "\n")
	date, isForced := strings.CutSuffix(lines[0], forcedSuffix)
	if given, err := time.Parse(time.RFC3339, date); err != nil || now.Sub(given).Abs() > RecoveryLifetime {
		return false, r, fmt.Errorf("%w that is dated %.40q: run 'barge recover' again if you mean it", ErrStaleRecovery, lines[0])
	}
	return true, Recovery{lines[1:], isForced}, nil
}

// Others returns the validators of a charter that have some names. None may be this node's own.
// It passes over a name for which only a later charter has an index.
func (h *Home) Others(ch *chain.Charter, names []string) (validators chain.Set, err error) {
	if slices.Contains(names, h.Config.Name) {
		return nil, fmt.Errorf("%s is this validator itself", h.Config.Name)
	}
	names = slices.Clone(names)
	for later := ch.Successor(); later != nil; later = later.Successor() {
		names = slices.DeleteFunc(names, func(name string) bool {
			_, unknown := ch.Named(name)
			return unknown != nil && later.IndexOfName(name) >= 0
		})
	}
	return ch.Named(names...)
}

// MayValidate reports whether the node is a validator of any charter that may be in force. Only its replica knows which one is.
func (h *Home) MayValidate() bool {
	for ch := h.Genesis.CharterBegun(); ch != nil; ch = ch.Successor() {
		if RoleUnder(ch, h.NetworkKeyUnder(ch).Public()) == Validator {
			return true
		}
	}
	return false
}
