package node

import (
	"log/slog"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// markedMachine runs the record of one validator in several ways, each of which has its own mark.
type markedMachine struct {
	*testing.T
	home   *home.Home
	folder string // that only some runs are told of
}

type wayToRun struct{ asSigner, inFolder bool }

func newMarkedMachine(t *testing.T) *markedMachine {
	folder, err := os.MkdirTemp("/dev/shm", "mark")
	m := &markedMachine{t, &home.Home{Dir: home.Dir(t.TempDir()), Genesis: chaintest.New(1).Genesis}, folder}
	m.check(err)
	t.Cleanup(func() { os.RemoveAll(folder) })
	m.home.Config.Name = home.NewKey().Public().String() // No other run has its marks.
	m.home.Genesis.CharterAt(1).Validators[0].Name = m.home.Config.Name
	m.check(os.Mkdir(m.home.Dir.Data(), 0o700))
	key := chaintest.New(1).Keys[0]
	m.check(os.Mkdir(m.home.Dir.Path("keys"), 0o700))
	m.check(home.WriteKey(m.home.Dir.Path("keys/voting-"+key.Public().String()[:16]+".key"), key))
	return m
}

func (m *markedMachine) check(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

func (m *markedMachine) backUp() (restore func()) {
	paths := m.home.SigningLogs()
	record, err := os.ReadFile(paths[0])
	m.check(err)
	return func() {
		for _, path := range paths {
			m.check(os.WriteFile(path, record, 0o600))
		}
	}
}

func (m *markedMachine) vault(way wayToRun) *localVault {
	h := &home.Home{Dir: m.home.Dir, Genesis: m.home.Genesis, Config: m.home.Config}
	if way.asSigner {
		h.Config.Signer.Listen = "127.0.0.1:0"
	}
	if m.Setenv("RUNTIME_DIRECTORY", ""); way.inFolder {
		m.Setenv("RUNTIME_DIRECTORY", m.folder)
	}
	path := h.MarkPath()
	m.Cleanup(func() { os.Remove(path) })
	return newLocalVault(h, vfs.Default, slog.New(slog.DiscardHandler))
}

// run returns what a start finds. Unless the height is zero, it then ends its wait and signs there.
func (m *markedMachine) run(way wayToRun, height uint64) signer.Start {
	v := m.vault(way)
	defer v.Close()
	s, start, err := v.Open(m.home.Genesis.CharterAt(1), 0, chain.Order{})
	if m.check(err); height > 0 {
		m.check(v.Prove(height))
		_, err = s.Vote(chain.Position{Height: height, Step: chain.Pass}, chain.Hash{})
		m.check(err)
	}
	return start
}

func TestAStartKnowsTheFurthestOfItsMachinesMarks(t *testing.T) {
	for name, ways := range map[string][2]wayToRun{
		"a signer between two runs of the node": {{}, {asSigner: true}},
		"the node between two runs of a signer": {{asSigner: true}, {}},
		"a run that cannot see the first mark":  {{inFolder: true}, {}},
	} {
		t.Run(name, func(t *testing.T) {
			m, usual, other := newMarkedMachine(t), ways[0], ways[1]
			m.run(usual, 10)
			restore := m.backUp()
			m.run(other, 40)
			restore()
			for range 2 {
				if start := m.run(usual, 0); start.Proved || !start.PutBack || !start.Reaches(40) {
					t.Fatalf("a home that was put back from height 40 starts with %+v", start)
				}
			}
			m.run(usual, 11)
			if !m.run(usual, 0).Proved || m.run(other, 0).Reaches(12) {
				t.Error("heights that the operator has given up still count")
			}
		})
	}
}

// A signer of 1.0.0 kept its mark under the node's name.
func TestANodeLeavesAnEarlierSignersMarkToThatSigner(t *testing.T) {
	m := newMarkedMachine(t)
	m.run(wayToRun{}, 10)
	m.openRemotely(nil)
	if start := m.openRemotely(m.vault(wayToRun{asSigner: true})); !start.Proved {
		t.Errorf("the upgraded signer starts with %+v", start)
	}
}

func TestANodeVoidsItsMarkBeforeItsSignerCanSign(t *testing.T) {
	m := newMarkedMachine(t)
	m.run(wayToRun{}, 10)
	m.openRemotely(newMarkedMachine(t).vault(wayToRun{asSigner: true}))
	if m.run(wayToRun{}, 0).Proved {
		t.Error("the old mark proves the record")
	}
}

// openRemotely starts a node whose signer has a vault, or is away if that is nil.
func (m *markedMachine) openRemotely(theirs *localVault) signer.Start {
	h := &home.Home{Dir: home.Dir(m.TempDir()), Genesis: m.home.Genesis, Config: m.home.Config}
	h.Config.Signer.Address = "127.0.0.1:0"
	m.check(home.WriteKey(h.Dir.Path(home.LinkKeyFile), home.NewKey()))
	v, err := (&node{home: h, log: slog.New(slog.DiscardHandler)}).openVault(m.Context(), vfs.Default)
	m.check(err)
	defer v.Close()
	if theirs != nil {
		defer theirs.Close()
		server := signer.NewServer(signer.ServerConfig{Genesis: h.Genesis, Name: h.Genesis.CharterAt(1).Validators[0].Name, Keeper: theirs.Keeper})
		*v.(remoteVault).Remote = *signer.NewRemote(directLink{server}, func() *chain.Proof { return nil })
	}
	s, start, err := v.Open(h.Genesis.CharterAt(1), 0, chain.Order{})
	if m.check(err); theirs != nil {
		m.check(s.Mute())
	}
	return start
}

func TestANodeNotesTheLocksOfItsSigner(t *testing.T) {
	n, m := chaintest.New(1), newMarkedMachine(t)
	theirs, charter := m.vault(wayToRun{asSigner: true}), m.home.Genesis.CharterAt(1)
	defer theirs.Close()
	server := signer.NewServer(signer.ServerConfig{Genesis: m.home.Genesis, Name: charter.Validators[0].Name, Keeper: theirs.Keeper})
	n.Genesis, n.Charter = m.home.Genesis, charter
	header := n.Header(charter.Anchor(), "a")
	polka, err := n.CertifyPolka(chain.Proof{Header: header, Certificate: n.Certificate(header, 0, chain.Prevote)})
	m.check(err)
	for _, locks := range []bool{true, false} { // The second node learns of it from the record.
		dir := home.Dir(t.TempDir())
		m.check(os.Mkdir(dir.Data(), 0o700))
		link := newLockNoter(directLink{server}, dir, slog.New(slog.DiscardHandler))
		s, _, err := signer.NewRemote(link, func() *chain.Proof { return nil }).Open(charter, 0, chain.Order{})
		if m.check(err); locks {
			_, err = s.Precommit(polka)
			m.check(err)
		}
		link.close()
		server.EndSession()
		if noted, err := dir.SignerLocks(); len(noted) != 1 || noted[0].Block() != (signer.LockedBlock{Height: 1, Hash: header.Hash()}) || noted[0].Polka.Header.Hash() != header.Hash() {
			t.Errorf("the node has noted %v: %v", noted, err)
		}
	}
}

type directLink struct{ *signer.Server }

func (l directLink) Call(r *signer.Request) (*signer.Reply, error) { return l.Serve(r) }
func (l directLink) Reset(error)                                   { l.EndSession() }
