package chaos

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/node"
	"github.com/barge-chain/barge/internal/storage/store"
)

// restartPause is how long a service manager would wait to restart a node that ended by itself.
const restartPause = time.Second

// member is a node's process, and its operator.
type member struct {
	*run
	*devnet.Process

	turn      sync.Mutex // held by whatever acts on the process or its disk
	downs     int        // how many faults keep it down
	lives     int        // how often it was started
	disk      audit.Disk // what it will find at its next start
	corrupted bool       // ever, since a backup can bring damage back
}

// kill keeps the node down until a matching revive.
func (m *member) kill() {
	m.turn.Lock()
	defer m.turn.Unlock()
	m.downs++
	m.Kill()
}

func (m *member) revive() {
	m.turn.Lock()
	defer m.turn.Unlock()
	if m.downs--; m.downs == 0 {
		m.start()
	}
}

func (m *member) start() {
	m.collectEvidence()
	m.Load.Observe(audit.Started{At: time.Now(), Node: m.Name, Disk: m.disk})
	m.disk = audit.OwnDisk
	m.lives++
	if err := m.Start(); err != nil {
		m.incident(err)
		return
	}
	go m.attend(m.lives, m.Ended())
}

// attend is the operator. A node may stop by itself only for a corrupt index,
// and then gets what its last words ask for: its store is taken away.
func (m *member) attend(life int, ended <-chan struct{}) {
	<-ended
	m.turn.Lock()
	defer m.turn.Unlock()
	if m.lives != life {
		return
	}
	var exit *exec.ExitError
	err := m.Wait()
	errors.As(err, &exit)
	switch {
	case m.downs > 0 && (err == nil || exit.ExitCode() < 0): // Ended by us.
		return
	case m.corrupted && exit != nil && exit.ExitCode() == 1 && strings.Contains(m.lastWords(), store.ErrCorrupt.Error()):
		m.logf("%s stopped on a corrupt index, and its operator removes its store", m.Name)
		m.note(func(o *Outcome) { o.Rescues++ })
		m.incident(os.RemoveAll(m.Dir.Store()))
		m.disk = audit.EmptyDisk
	default:
		m.incident(fmt.Errorf("%s stopped by itself: %v", m.Name, err))
		time.Sleep(restartPause)
	}
	if m.downs == 0 {
		m.start()
	}
}

// lastWords returns the error with which the node exited, which may take many lines.
func (m *member) lastWords() string {
	tail := "\n" + m.LogTail(1000)
	if i := strings.LastIndex(tail, "\nbarge: "); i >= 0 {
		return tail[i:]
	}
	return ""
}

// changeDisk alters the disk of a node that is down.
func (m *member) changeDisk(to audit.Disk, change func() error) {
	m.turn.Lock()
	defer m.turn.Unlock()
	m.collectEvidence()
	m.incident(change())
	m.disk, m.corrupted = to, m.corrupted || to == audit.DamagedDisk
}

// backUp copies the disk as a snapshot of the volume would: at one instant, in the middle of anything.
func (m *member) backUp(to string) error {
	m.turn.Lock()
	defer m.turn.Unlock()
	m.Pause()
	defer m.Resume()
	time.Sleep(100 * time.Millisecond) // for the calls that were under way
	return m.Snapshot(to)
}

// retire stops the node for good, which it must do cleanly.
func (m *member) retire() {
	m.turn.Lock()
	defer m.turn.Unlock()
	m.downs++
	m.lives++ // Its operator has gone home.
	m.incident(m.Stop())
	m.collectEvidence()
	m.incident(m.firstBan())
}

// firstBan finds a sign of a bug that the protocol would otherwise ride out:
// every node here is honest, so none may give another cause for a ban.
func (m *member) firstBan() error {
	log, err := os.ReadFile(m.LogPath)
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, "banned a peer") {
			return fmt.Errorf("%s banned an honest node: %s", m.Name, strings.TrimSpace(line))
		}
	}
	return err
}

// collectEvidence records the conflicting signatures that the node has seen.
func (m *member) collectEvidence() {
	statements, err := node.ReadEvidence(m.Network.Genesis, m.Dir.Evidence())
	if !errors.Is(err, os.ErrNotExist) {
		m.incident(err)
	}
	for _, s := range statements {
		m.Load.Observe(audit.Signed{At: time.Now(), Statement: s})
	}
}
