package home

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
)

// firstHome writes the home of a network's first validator.
func firstHome(t *testing.T, n *chaintest.Network, stateDir string) *Home {
	h := &Home{Dir: Dir(t.TempDir()), Config: DefaultConfig(), Genesis: n.Genesis, Key: n.Keys[0]}
	h.Config.Name, h.Config.P2P.Advertise, h.Config.Storage.StateDir = "v000", "node.example:7000", stateDir
	h.Config.Contacts = []Contact{{Key: n.Keys[1].Public(), Name: "v001", Region: "europe", Address: "other.example:7000"}}
	succeed(t, h.Create())
	return h
}

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// rotateOn replaces the home's first key on some network, and returns the new network key.
func rotateOn(t *testing.T, n *chaintest.Network, h *Home) chain.PublicKey {
	network, errNetwork := h.Dir.AddKey(Network)
	voting, errVoting := h.Dir.AddKey(Voting)
	succeed(t, errNetwork, errVoting)
	rotation := n.SignRotation(h.Key, n.SignReadiness("v000", network, voting, n.Anchor()))
	n.Announce(n.Anchor(), &chain.Change{Announces: true, Rotations: []chain.Rotation{rotation}}, voting)
	h.Genesis = n.Genesis
	return network.Public()
}

// passWindow does what a node has done a window after its last charter.
func passWindow(t *testing.T, h *Home) (erased []chain.PublicKey) {
	charters, err := h.OpenCharters(vfs.Default)
	succeed(t, err)
	succeed(t, charters.Keep(h.Genesis))
	erased, err = h.EraseRetiredKeys(tipAt(h.Genesis, 1<<30))
	succeed(t, err)
	return erased
}

func TestARotatedValidatorStartsWithoutItsStateFolder(t *testing.T) {
	n := chaintest.New(2)
	h := firstHome(t, n, t.TempDir())
	rotateOn(t, n, h)
	passWindow(t, h)
	_, err := Load(h.Dir)
	succeed(t, err, os.RemoveAll(h.StateDir()), os.RemoveAll(h.Dir.Data()))
	_, err = Load(h.Dir)
	succeed(t, err)
}

func TestForwardsLeadPastARotationThatAnOrderHasUndone(t *testing.T) {
	givenUp, kept := chaintest.New(2), chaintest.New(2)
	h := firstHome(t, givenUp, "")
	void := rotateOn(t, givenUp, h)
	_, errVoid := h.Forwards(void)
	present := rotateOn(t, kept, h)
	forwards, err := h.Forwards(present)
	succeed(t, errVoid, err)
	if found := kept.Follow(h.Key.Public(), forwards); found == void {
		t.Error("its forwards lead to the void key")
	} else if found != present {
		t.Errorf("its forwards lead to %s", found)
	}
}

func TestALinkedKeyIsNotCalledErasedWhileItStays(t *testing.T) {
	n := chaintest.New(2)
	h, target := firstHome(t, n, ""), filepath.Join(t.TempDir(), KeyFile)
	succeed(t, os.Rename(h.Dir.Path(KeyFile), target), os.Symlink(target, h.Dir.Path(KeyFile)))
	rotateOn(t, n, h)
	erased, _ := h.EraseRetiredKeys(tipAt(h.Genesis, 1<<30)) // It may refuse.
	if key, err := ReadKey(target); err == nil && slices.Contains(erased, key.Public()) {
		t.Errorf("the erased key is still in %s", target)
	}
}

func leaverAWindowLater(t *testing.T, n *chaintest.Network) *Home {
	h := firstHome(t, n, "")
	n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	passWindow(t, h)
	loaded, err := Load(h.Dir)
	succeed(t, err)
	return loaded
}

func TestARemovedValidatorStillStartsAWindowLater(t *testing.T) {
	n := chaintest.New(2)
	h := leaverAWindowLater(t, n)
	var contact Contact
	if succeed(t, ReadJSON(h.Dir.Path(FollowerContactFile), &contact)); contact.Key != h.Key.Public() || contact.Key == n.Keys[0].Public() {
		t.Errorf("it starts with key %s, and asks for a ticket for %s", h.Key.Public(), contact.Key)
	}
	succeed(t, WriteJSON(h.Dir.Path(TicketFile), n.IssueTicket(n.OperatorKey, contact.Name, contact.Key)))
	h, err := Load(h.Dir)
	succeed(t, err)
	succeed(t, h.CheckAdmission())
	if voting, err := h.VotingKey(contact.Key); err != nil || voting.BLS().Public() != contact.BLSKey {
		t.Errorf("its contact cannot make it a validator again: %v", err)
	}
}

func TestARemovedValidatorFollowsAWindowLaterWithoutTheOperator(t *testing.T) {
	known.Open(t, 3214, "has no ticket").Check(leaverAWindowLater(t, chaintest.New(2)).CheckAdmission())
}

func TestAHomeKeepsTheChartersThatItsStoreRecalls(t *testing.T) {
	n := chaintest.New(2)
	h := firstHome(t, n, "")
	rotateOn(t, n, h)
	succeed(t, h.StoreOptions(vfs.Default, nil).KeepCharters())
	loaded, err := Load(h.Dir)
	if succeed(t, err); loaded.Charter().Number != 1 {
		t.Error("the charter is lost")
	}
}

func TestAHomeWhoseKeysAreNewerThanItsChartersNeedsNoFirstKey(t *testing.T) {
	n := chaintest.New(2)
	h := firstHome(t, n, "")
	network := rotateOn(t, n, h)
	succeed(t, os.Remove(h.Dir.Path(KeyFile)))
	loaded, err := Load(h.Dir)
	if succeed(t, err); loaded.Key.Public() != network || loaded.Role() != Follower || !loaded.KeyIsAhead() {
		t.Errorf("it starts as a %s with key %s", loaded.Role(), loaded.Key.Public())
	}
}

func TestANodeWithASignerTakesNoSpareKeyForTheOneThatItHasLost(t *testing.T) {
	h := firstHome(t, chaintest.New(2), "")
	succeed(t, h.SplitOffSigner(Dir(t.TempDir()+"/signer"), "127.0.0.1:7100"))
	succeed(t, os.Remove(h.Dir.Path(KeyFile)))
	if _, err := Load(h.Dir); err == nil || !strings.Contains(err.Error(), KeyFile) {
		t.Errorf("it loads with: %v", err)
	}
}

func TestNoKeyIsErasedWhileAnOrderCanReturnToItsCharter(t *testing.T) {
	n := chaintest.New(2)
	h := firstHome(t, n, "")
	tip := n.Anchor()
	for _, edit := range []func(*chain.Motion){
		func(m *chain.Motion) { m.Retention.Duration = 2 * time.Hour },
		func(m *chain.Motion) { m.Validators = m.Validators[1:] },
	} {
		var blocks []chain.Block
		blocks, n = n.Amend(tip, edit)
		tip = blocks[len(blocks)-1].Header().Anchor()
	}
	if erased, err := h.EraseRetiredKeys(tipAt(h.Genesis, 24*3600)); len(erased) > 0 || err != nil {
		t.Errorf("after one day of the first charter's 18 it erases %v: %v", erased, err)
	} else if len(passWindow(t, h)) != 1 {
		t.Error("it never erases the key")
	}
}

func TestNoKeyIsErasedWhileItsReadinessCounts(t *testing.T) {
	n := chaintest.New(2)
	h := firstHome(t, n, "")
	n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	const height = 1 << 29
	succeed(t, h.NoteReadiness(n.SignReadiness("v000", h.Key, h.Key, chain.Anchor{Height: height})))
	if erased, err := h.EraseRetiredKeys(tipAt(h.Genesis, height+chain.CharterDelay+8)); len(erased) > 0 || err != nil {
		t.Errorf("it erases %v: %v", erased, err)
	} else if len(passWindow(t, h)) != 1 {
		t.Error("it never erases the key")
	}
}

func TestASignerTakesAVotingKeyFromBehindItsLink(t *testing.T) {
	n := chaintest.New(2)
	h := firstHome(t, n, "")
	rotateOn(t, n, h)
	link, target := h.Dir.keyFiles(Voting)[0], filepath.Join(t.TempDir(), "voting.key")
	succeed(t, errors.Join(os.Rename(link, target), os.Symlink(target, link)))
	signer := Dir(t.TempDir() + "/signer")
	succeed(t, h.SplitOffSigner(signer, "127.0.0.1:7100"))
	if _, err := os.Stat(target); err == nil {
		t.Error("the voting key is still on the node's machine")
	}
	_, err := os.ReadFile(signer.keyFiles(Voting)[0])
	succeed(t, err)
}

func TestALeaverWithoutAKeyIsNotToldToMoveItsSigningRecord(t *testing.T) {
	h := leaverAWindowLater(t, chaintest.New(2))
	succeed(t, os.RemoveAll(h.Dir.Path(KeysFolder))) // 1.0.0 made no second key.
	_, err := Load(h.Dir)
	if err == nil {
		t.Fatal("it loads")
	}
	_, advice, _ := strings.Cut(err.Error(), " move ")
	name, _, _ := strings.Cut(advice, " ")
	if moved := h.Dir.Path(name); !strings.HasPrefix(h.Dir.Store(), moved) || strings.HasPrefix(h.Dir.SigningLog(), moved) {
		t.Errorf("it says: %v", err)
	}
}
