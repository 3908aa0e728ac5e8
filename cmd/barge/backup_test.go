package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/store"
)

// keptNode is a stopped validator with a folder of backups, and the blocks that its chain has had.
type keptNode struct {
	*home.Home
	t       *testing.T
	chain   *chaintest.Network
	blocks  []chain.Block
	backups string
}

func newKeptNode(t *testing.T) *keptNode {
	n, net := &keptNode{t: t, backups: t.TempDir()}, filepath.Join(t.TempDir(), "net")
	n.must(execute(t.Context(), "init", "--dir", net, "--validators", "1", "--followers", "1", "--retention", "20s"))
	var err error
	n.Home, err = home.Load(home.Dir(filepath.Join(net, "v000")))
	n.must(err)
	n.chain = &chaintest.Network{Charter: n.Genesis.CharterAt(1), Keys: []chain.PrivateKey{n.Key}}
	return n
}

func (n *keptNode) must(errs ...error) {
	n.t.Helper()
	if err := errors.Join(errs...); err != nil {
		n.t.Fatal(err)
	}
}

func (n *keptNode) write(path, text string) {
	n.must(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600))
}

// chainTo returns the blocks from 1 through a height. Each has a blob.
func (n *keptNode) chainTo(height int) []chain.Block {
	for parent := n.chain.Anchor(); len(n.blocks) < height; {
		if len(n.blocks) > 0 {
			parent = n.blocks[len(n.blocks)-1].Header().Anchor()
		}
		n.blocks = append(n.blocks, n.chain.Block(parent, "a", chaintest.Blob([]byte{byte(len(n.blocks))})))
	}
	return n.blocks[:height]
}

func (n *keptNode) withStore(work func(*store.Store) error) {
	n.t.Helper()
	options := n.StoreOptions(vfs.Default, nil)
	options.SegmentBytes = 20
	s, err := store.Open(vfs.Default, n.Dir.Store(), n.Genesis, options)
	n.must(err)
	n.must(work(s), s.Close())
}

func (n *keptNode) runTo(height int) {
	n.withStore(func(s *store.Store) error { return s.Commit(n.chainTo(height)[s.Bounds().Tip.Height:]...) })
}

// run wants a command on the home to end with some code, and to say some words.
func (n *keptNode) run(code int, words string, args ...string) {
	n.t.Helper()
	var said strings.Builder
	root := newRoot()
	root.SetArgs(append(args, "--home", string(n.Dir)))
	root.SetOut(&said)
	root.SetErr(&said)
	err := root.ExecuteContext(n.t.Context())
	exit, hasCode := errors.AsType[exitError](err)
	if err != nil {
		if said.WriteString(err.Error()); !hasCode {
			exit.code = exitUsage
		}
	}
	if exit.code != code || !strings.Contains(said.String(), words) {
		n.t.Fatalf("barge %s exits with %d, want %d and the words %q:\n%s", args[0], exit.code, code, words, said.String())
	}
}

func (n *keptNode) backUp(code int, words string, flags ...string) {
	n.t.Helper()
	n.run(code, words, append([]string{"backup", "--to", n.backups}, flags...)...)
}

func (n *keptNode) restore(code int, words string) {
	n.t.Helper()
	n.run(code, words, "restore", "--from", n.backups)
}

func (n *keptNode) lose() { n.must(os.RemoveAll(string(n.Dir))) }

func (n *keptNode) inBackups(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.backups, "0*", pattern))
	n.must(err)
	return paths
}

// rotate gives the validator new keys under a charter, and returns the file of the voting key.
func (n *keptNode) rotate() string {
	network, errNetwork := n.Dir.AddKey(home.Network)
	voting, errVoting := n.Dir.AddKey(home.Voting)
	rotation := n.chain.SignRotation(n.Key, n.chain.SignReadiness(n.Config.Name, network, voting, n.chain.Anchor()))
	announcing, next := n.chain.Announce(n.chain.Anchor(), &chain.Change{Announces: true, Rotations: []chain.Rotation{rotation}}, voting)
	n.blocks = []chain.Block{announcing}
	n.chainTo(chain.CharterDelay)
	n.chain = next
	n.must(errNetwork, errVoting, home.KeepCheckpoint(n.Dir.Path(home.GenesisFile), n.Genesis))
	return n.Dir.KeyPath(home.Voting, voting.Public())
}

func TestABackupWithoutTheKeysSaysSoAndARestoreFindsThem(t *testing.T) {
	for name, unmount := range map[string]func(vault string) error{
		"a link that leads nowhere": os.RemoveAll,
		"an empty mount point":      func(vault string) error { return errors.Join(os.RemoveAll(vault), os.Mkdir(vault, 0o700)) },
	} {
		t.Run(name, func(t *testing.T) {
			n, vault := newKeptNode(t), t.TempDir()
			n.must(os.Symlink(vault, n.Dir.Path(home.KeysFolder)))
			voting := n.rotate()
			n.backUp(0, "")
			n.must(unmount(vault))
			n.run(exitFailure, "names that network key", "verify")
			n.backUp(exitTryAgain, "home/keys")
			n.lose()
			n.restore(0, "was made without home/keys")
			_, err := home.ReadKey(voting)
			n.must(err)
		})
	}
}

func TestARestoreDoesWithoutARetiredKeyButNotWithoutOneInUse(t *testing.T) {
	n := newKeptNode(t)
	voting := n.rotate()
	n.backUp(0, "")
	n.lose()
	n.must(os.Remove(n.inBackups("home/node.key")[0]))
	n.restore(0, "home/node.key has been deleted")
	n.lose()
	n.must(os.Remove(n.inBackups("home/keys/" + filepath.Base(voting))[0]))
	n.restore(exitFailure, "names that voting key")
}

func TestALinkGivesTheStoreAndTheTokensNoSecondName(t *testing.T) {
	n := newKeptNode(t)
	n.write(n.Dir.Path("secrets/acme.json"), "a token")
	n.must(os.MkdirAll(n.Dir.Store(), 0o700), os.Mkdir(n.Dir.Path("nvme"), 0o700), os.Symlink("../../nvme", n.Dir.Path("data/store/blobs")), os.Symlink("secrets", n.Dir.Path("tokens")))
	n.runTo(3)
	n.backUp(0, "")
	if twice := append(n.inBackups("home/nvme"), n.inBackups("home/secrets")...); len(twice) > 0 {
		t.Errorf("the backup has %v", twice)
	}
}

// The folder was a plain one at the backup, as every such folder is in the backups of earlier programs.
func TestARestoreWritesNothingIntoAStoreThroughALink(t *testing.T) {
	n := newKeptNode(t)
	n.runTo(3)
	n.write(n.Dir.Path("nvme/0000000099.seg"), "half a segment")
	n.backUp(0, "")
	blobs := n.Dir.Path("data/store/blobs")
	n.must(os.RemoveAll(n.Dir.Path("nvme")), os.Rename(blobs, n.Dir.Path("nvme")), os.Symlink("../../nvme", blobs))
	n.restore(0, "A store is there")
	if _, err := os.Stat(blobs + "/0000000099.seg"); err == nil {
		t.Error("the store has a file of the backup")
	}

	n.must(os.RemoveAll(n.Dir.Path("nvme")))
	n.restore(exitFailure, "mount its volume")
	n.backUp(exitFailure, "mount its volume")
}

func TestALinkToTheBackupsIsNotCopied(t *testing.T) {
	n := newKeptNode(t)
	n.must(os.Symlink(n.backups, n.Dir.Path("backup")))
	n.backUp(0, "")
	n.must(os.Symlink(n.inBackups("")[0], n.Dir.Path("latest")))
	n.run(0, "", "backup", "--to", n.Dir.Path("backup"))
	if keys, _ := filetree.List(vfs.Default, n.backups, func(name string, isFolder bool) bool { return !isFolder && filepath.Base(name) != home.KeyFile }); len(keys) != 2 {
		t.Errorf("two backups have the keys %v", keys)
	}
	n.Dir = home.Dir(n.Dir.Path("backup/node"))
	n.restore(exitUsage, "inside the backups")
}

func TestARestoredNodeHasTheCertificateThatItsSettingsName(t *testing.T) {
	n, renewed := newKeptNode(t), filepath.Join(t.TempDir(), "cert.pem")
	n.Config.API.TLSCert, n.Config.API.TLSKey = "tls/cert.pem", "data/tls/key.pem"
	n.must(n.Config.Write(n.Dir), os.Symlink(filepath.Dir(renewed), n.Dir.Path("tls")))
	n.write(renewed, "old")
	n.write(n.Dir.Path("data/aside/label"), "")
	n.backUp(exitTryAgain, "home/data/tls/key.pem")
	n.write(n.Dir.Path("data/tls/key.pem"), "key")
	n.backUp(0, "data/aside is not in the backup")
	expect := func(name, want string) {
		t.Helper()
		if text, err := os.ReadFile(n.Dir.Path(name)); string(text) != want {
			t.Errorf("%s has %q: %v", name, text, err)
		}
	}
	n.lose()
	n.restore(0, "")
	n.write(renewed, "new")
	expect("tls/cert.pem", "new")
	expect("data/tls/key.pem", "key")

	n.lose()
	n.must(os.Remove(renewed))
	n.restore(0, "tls was a link to "+filepath.Dir(renewed))
	expect("tls/cert.pem", "old")
}

func TestACertificateIsLinkedAgainToAFileOfTheHome(t *testing.T) {
	n := newKeptNode(t)
	n.Config.API.TLSCert, n.Config.API.TLSKey = "cert.pem", "renewed/both.pem"
	n.write(n.Dir.Path("renewed/both.pem"), "old")
	n.must(n.Config.Write(n.Dir), os.Symlink("renewed/both.pem", n.Dir.Path("cert.pem")))
	n.backUp(0, "")
	n.lose()
	n.restore(0, "")
	if target, err := os.Readlink(n.Dir.Path("cert.pem")); target != "renewed/both.pem" {
		t.Errorf("it leads to %q: %v", target, err)
	}
}

func TestAFolderIsNeitherAURLNorATilde(t *testing.T) {
	n := newKeptNode(t)
	t.Chdir(t.TempDir())
	for _, to := range []string{"s3://bucket/v000", "nas:/backups", "me@nas:backups", "~/backups"} {
		n.run(exitUsage, "./"+to, "backup", "--to", to)
	}
	for _, args := range [][]string{{"init", "--dir", "~/net"}, {"proxy", "--archive", "~/blobs"}} {
		if err := execute(t.Context(), args...); err == nil || !strings.Contains(err.Error(), "expanded") {
			t.Errorf("%v ends with %v", args, err)
		}
	}
	if made, _ := os.ReadDir("."); len(made) > 0 {
		t.Errorf("it has made %v", made)
	}
	here, err := os.Getwd()
	n.must(err)
	for _, to := range []string{"./~", "2027-01-10T06:45"} {
		n.run(0, filepath.Join(here, to, "000001-"), "backup", "--to", to)
	}
}

func TestTheBackupOfAFillingNodeSaysWhatItLacks(t *testing.T) {
	n := newKeptNode(t)
	var headers []*chain.Header
	for _, b := range n.chainTo(5)[:4] {
		headers = append(headers, b.Header())
	}
	n.withStore(func(s *store.Store) error {
		return errors.Join(s.Backfill(chaintest.Outlines(headers)), s.Base(n.blocks[4]))
	})
	n.backUp(0, "1 of its blocks up to 5")
	n.backUp(0, "still filling")
}

func TestARestoreCountsThePrunedBlocksThatTheSettingsKeep(t *testing.T) {
	for _, storage := range []home.Storage{{Archive: true}, {Keep: chain.Duration{Duration: time.Hour}}} {
		n := newKeptNode(t)
		n.Config.Storage = storage
		n.must(n.Config.Write(n.Dir))
		n.runTo(80)
		n.backUp(0, "from 1 up to 80")
		n.must(store.Shorten(vfs.Default, n.Dir.Store(), n.Genesis, store.Options{}))
		n.restore(exitFailure, "that the backup has")
		n.backUp(0, "Keep that backup")
		n.lose()
		n.restore(0, "The blocks up to 80 are from "+n.inBackups("")[0])
	}
}

func TestARestoreCountsNoBlockThatAnOrderGivesUp(t *testing.T) {
	n := newKeptNode(t)
	n.runTo(9)
	n.backUp(0, "")
	kept, err := n.Genesis.CertifyCommit(n.blocks[3].Proof())
	n.must(err)
	order, err := home.EncodeOrder(n.Genesis, forks.NewOrder(n.Charter(), 1, kept, 1, nil))
	n.must(err, os.WriteFile(n.Dir.Path(home.OrderFile), order, 0o600))
	n.backUp(0, "", "--no-store")
	n.lose()
	n.restore(exitTryAgain, "barge rewind")
	n.run(0, "barge rewind", "verify")

	n.backUp(0, "")
	n.run(0, "", "rewind")
	n.backUp(0, "")
	n.lose()
	n.restore(0, "The blocks up to 4 ")
}

func TestARestoreBringsNoErasedKeyBackIntoAHomeThatHasSurvived(t *testing.T) {
	n := newKeptNode(t)
	retired := n.Dir.KeyPath(home.Voting, n.Key.Public())
	n.must(os.Mkdir(filepath.Dir(retired), 0o700), home.WriteKey(retired, n.Key))
	first := n.chain
	voting := n.rotate()
	n.backUp(0, "", "--no-store")
	for _, isErased := range []bool{false, true} {
		n.runTo(map[bool]int{false: 2, true: chain.CharterDelay + 100}[isErased])
		if tip := n.blocks[len(n.blocks)-1].Header().Brief(); isErased {
			n.must(n.Handovers(vfs.Default).Keep(n.Charter(), first.Attest(n.blocks[0].Header()).Attestation()))
			if erased, err := n.EraseRetiredKeys(tip); len(erased) != 1 {
				t.Fatalf("the node erases %v: %v", erased, err)
			}
		}
		n.must(os.RemoveAll(retired), os.Remove(voting))
		n.restore(0, "")
		if _, err := os.Stat(retired); (err != nil) != isErased {
			t.Errorf("the key was erased: %v, and after the restore: %v", isErased, err)
		}
	}
}

func TestAFollowersRottenKeyOrTicketIsFoundAndRestored(t *testing.T) {
	for file, code := range map[string]int{home.KeyFile: exitFailure, home.TicketFile: exitTryAgain} {
		n := newKeptNode(t)
		n.Dir = home.Dir(n.Dir.Path("../f000"))
		n.backUp(0, "")
		sound, err := os.ReadFile(n.Dir.Path(file))
		n.must(err)
		digits := regexp.MustCompile(`[0-9a-f]{64,}`).FindAllIndex(sound, -1) // The last are the ticket's signature.
		rotten, at := slices.Clone(sound), digits[len(digits)-1][0]
		rotten[at] = map[bool]byte{true: '1', false: '0'}[sound[at] == '0']
		n.write(n.Dir.Path(file), string(rotten))
		n.run(code, file, "verify")
		n.backUp(exitTryAgain, "home/"+file)
		n.lose()
		n.restore(0, "")
		n.run(0, "", "verify")
	}
}

func TestVerifyFindsALostListOfFollowers(t *testing.T) {
	n := newKeptNode(t)
	n.write(n.Dir.Path("followers.json"), "[")
	n.run(exitFailure, "followers.json", "verify")
}

func TestARottenGenesisOrConfigComesFromAnotherBackupOrIsNamed(t *testing.T) {
	for _, name := range []string{home.GenesisFile, home.ConfigFile} {
		n := newKeptNode(t)
		n.runTo(1)
		n.backUp(0, "")
		n.backUp(0, "")
		sound, err := os.ReadFile(n.Dir.Path(name))
		copies := n.inBackups("home/" + name)
		n.must(err, os.Remove(copies[1])) // It may be a hard link.
		n.write(copies[1], "rot")
		n.lose()
		n.restore(0, "The blocks up to 1")

		n.write(copies[0], "rot")
		n.lose()
		n.restore(0, "The blocks up to 1")

		n.write(n.inBackups("spare/home/" + name)[1], "rot")
		n.lose()
		n.restore(exitFailure, name+" is damaged or unreadable")
		n.write(n.Dir.Path(name), string(sound))
		n.restore(0, "The blocks up to 1")
	}
}

func TestABackupNamesRottenAttestations(t *testing.T) {
	n := newKeptNode(t)
	n.runTo(1)
	n.write(n.Dir.Attestations()+"/000000000000.att", strings.Repeat("rot", 4096))
	n.backUp(exitTryAgain, "home/data/attestations/000000000000.att")
}
