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
)

// restartPause is how long a service manager would wait to restart a node that ended by itself.
const restartPause = time.Second

// member is a node's process, and its operator.
type member struct {
	*run
	*devnet.Process

	turn  sync.Mutex // held by whatever acts on the process or its disk
	downs int        // how many faults keep it down
	lives int        // how often it was started
	disk  audit.Disk // what it will find at its next start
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

// attend is the service manager. No fault here is a reason for a node to stop by itself.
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
	if m.downs > 0 && (err == nil || exit.ExitCode() < 0) { // Ended by us.
		return
	}
	m.incident(fmt.Errorf("%s stopped by itself: %v", m.Name, err))
	time.Sleep(restartPause)
	if m.downs == 0 {
		m.start()
	}
}

// changeDisk alters the disk of a node that is down.
func (m *member) changeDisk(to audit.Disk, change func() error) {
	m.turn.Lock()
	defer m.turn.Unlock()
	m.collectEvidence()
	m.incident(change())
	m.disk = to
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
	m.incident(m.reviewLog())
}

// reviewLog counts the node's rebuilds, and finds a sign of a bug that the protocol would
// otherwise ride out: every node here is honest, so none may give another cause for a ban.
func (m *member) reviewLog() error {
	log, err := os.ReadFile(m.LogPath)
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, "rebuilt the index") {
			m.note(func(o *Outcome) { o.Rebuilds++ })
		}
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
