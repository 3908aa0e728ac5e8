//go:build long

package test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

var (
	operatorFirst  = flag.Uint64("operator.first", 1, "the first seed of the operator's actions")
	operatorSeeds  = flag.Uint64("operator.seeds", 3, "how many seeds to play")
	operatorRounds = flag.Int("operator.rounds", 1, "how often each seed plays every action")
	operatorBarge  = flag.String("operator.barge", "", "another build to play them on")
)

// The chain's charters take turns with these retentions.
const briefRetention, longRetention = 3 * time.Second, time.Hour

// A seed fixes the actions and their nodes, and not their timing.
func TestNoActionOfAnOperatorLosesABlobOrAKey(t *testing.T) {
	t.Parallel()
	for seed := *operatorFirst; seed < *operatorFirst+*operatorSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newShift(t, seed)
			deck := []func(*devnet.Process){s.amend, s.rotate, s.rollBack, s.backUpStores, s.restore, s.restore, s.loseAFolder, s.loseAFolder, s.crash, s.runTools}
			if hasColdFolders(seed) {
				deck = append(deck, s.unmountCold, s.loseCold)
			}
			deck = slices.Repeat(deck, *operatorRounds)
			joins := rand.New(rand.NewPCG(seed, 66)) // So that a seed's other actions stay the same.
			for _, i := range s.dice.Perm(len(deck)) {
				if deck[i](oneOf(s.dice, s.All)); joins.IntN(4) == 0 {
					s.joinAtTheTip(joins)
				}
				s.settle()
				s.backUpRunning(oneOf(s.backupDice, s.All))
			}
			s.restoreWhole(oneOf(s.backupDice, s.All))
			s.settle()
			s.Must(s.All.Stop())
			s.readAlone(oneOf(s.dice, s.All))
		})
	}
}

// shift is an operator's work on four validators and a follower, and what they owe their clients.
type shift struct {
	*assembly
	dice, backupDice *rand.Rand
	backups          string // has a folder for each node
	branch
	homes, stores map[*devnet.Process]string // the last backups
	states        map[*devnet.Process]string // for those that have a storage.state_dir
}

// branch is what an order takes back.
type branch struct {
	blobs     []promised
	retention time.Duration
	charters  uint64
	rotatedAt uint64 // a height, or zero
}

type promised struct {
	chain.Receipt
	data []byte
}

// isDueAt leaves room for the difference between the chain's clock and this one.
func (b promised) isDueAt(p *devnet.Process) bool {
	return isArchive(p) || b.ExpiresAt > chain.TimeOf(time.Now().Add(time.Second))
}

// isArchive holds for two validators. Every quorum has one of them, so each can get all that it lacks from the other.
func isArchive(p *devnet.Process) bool { return p.Name == "v002" || p.Name == "v003" }

func oneOf[T any](dice *rand.Rand, from []T) T { return from[dice.IntN(len(from))] }

func newShift(t *testing.T, seed uint64) *shift {
	s := &shift{dice: rand.New(rand.NewPCG(seed, 0)), homes: map[*devnet.Process]string{}, stores: map[*devnet.Process]string{}, states: map[*devnet.Process]string{}}
	s.backupDice, s.backups = rand.New(rand.NewPCG(seed, 0xbac)), t.TempDir()
	s.retention = briefRetention // No charter can go below that of the genesis.
	s.assembly = convene(t, harness.New(t, harness.Size(4, 1), quickly, func(o *devnet.Options) { o.Retention, o.Version = s.retention, 1 }))
	s.binary = cmp.Or(*operatorBarge, s.binary)
	for _, p := range s.All {
		if p.Command[0] = s.binary; s.dice.IntN(2) == 0 {
			s.states[p] = t.TempDir()
		}
		s.Configure(p, func(c *home.Config) { c.Storage.Archive, c.Storage.StateDir = isArchive(p), s.states[p] })
		if hasColdFolders(seed) {
			s.addColdFolders(p)
		}
		s.backUpHome(p)
	}
	if s.settle(); seed%2 == 0 {
		s.amend(s.All[0])
	}
	return s
}

// settle starts what is down. Every node must then catch up and serve what is due, and every validator vote.
func (s *shift) settle() {
	s.t.Helper()
	s.Start(slices.DeleteFunc(slices.Clone(s.All), (*devnet.Process).Running)...)
	s.WaitReady(s.All...)
	last := s.save(oneOf(s.dice, s.All))
	for _, p := range s.All {
		s.WaitStatus(p, "has caught up, and votes if it is a validator", func(status client.Status) bool {
			return status.Height >= last.Height && status.State == client.Live && status.Voting == (p != s.Followers[0])
		})
		s.expectWhole(p)
		for _, b := range s.blobs {
			s.expectServed(p, b)
		}
	}
}

// expectWhole looks into the files of a node that has just said that it is live, before any read can make it fetch a blob.
func (s *shift) expectWhole(p *devnet.Process) {
	s.t.Helper()
	var all []byte
	gather := func(folder string) {
		names, _ := filepath.Glob(filepath.Join(folder, "*"))
		for _, name := range names {
			data, _ := os.ReadFile(name) // It may have just been pruned, or moved to a cold folder.
			all = append(all, data...)
		}
	}
	gather(filepath.Join(p.Dir.Store(), "blobs"))
	for _, folder := range s.coldFoldersOf(p) {
		gather(folder)
	}
	for _, b := range s.blobs {
		if b.ExpiresAt > chain.TimeOf(time.Now().Add(time.Second)) && !bytes.Contains(all, b.data) {
			s.t.Errorf("%s is live, and its disks lack the blob of block %d", p.Name, b.Height)
		}
	}
}

func (s *shift) save(p *devnet.Process) promised {
	data := harness.RandomBytes(200)
	s.blobs = append(s.blobs, promised{s.Post(p, "a", data)[0], data})
	return s.blobs[len(s.blobs)-1]
}

func blobURL(p *devnet.Process, b promised) string {
	return fmt.Sprint(p.API, "/v1/blobs/", b.Commitment)
}

// expectServed lets a node put a read off, but not deny the blob.
func (s *shift) expectServed(p *devnet.Process, b promised) {
	s.t.Helper()
	if !b.isDueAt(p) {
		return
	}
	s.Eventually(fmt.Sprint(p.Name, " serves the blob of block ", b.Height), func() error {
		status, body, err := harness.Get(blobURL(p, b))
		if body == string(b.data) || status != 200 && !b.isDueAt(p) {
			return nil
		} else if err == nil && status != 503 && status != 429 {
			s.t.Fatalf("%s answers %d %q for the blob of block %d", p.Name, status, body, b.Height)
		}
		return fmt.Errorf("%d %s: %v", status, body, err)
	})
}

// onDisk returns the blobs that are in a stopped node's files, since its peers would hide a loss once it runs.
func (s *shift) onDisk(p *devnet.Process) []promised {
	var all []byte
	for _, data := range s.filesIn(append(s.coldFoldersOf(p), filepath.Join(p.Dir.Store(), "blobs"))...) {
		all = append(all, data...)
	}
	return slices.DeleteFunc(slices.Clone(s.blobs), func(b promised) bool { return !bytes.Contains(all, b.data) })
}

// filesIn returns the time and the content of each file, except the notes of barge order.
func (s *shift) filesIn(folders ...string) map[string]string {
	files := map[string]string{}
	for _, folder := range folders {
		if _, err := os.Stat(folder); err != nil {
			continue
		}
		s.Must(filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() || strings.HasSuffix(path, ".last-order") {
				return err
			}
			data, err := os.ReadFile(path)
			files[path] = info.ModTime().String() + string(data)
			return err
		}))
	}
	return files
}

func (s *shift) offline(p *devnet.Process, args ...string) error {
	_, err := harness.Run(s.t, s.binary, append(args, "--home", string(p.Dir))...)
	return err
}

// read runs the commands that must change nothing on a stopped node. If its store is whole, those that only read must succeed.
func (s *shift) read(p *devnet.Process, isWhole bool) {
	s.t.Helper()
	before := s.filesIn(append(s.coldFoldersOf(p), string(p.Dir), s.states[p])...)
	for _, command := range []string{"verify", "last-block", "order"} {
		if err := s.offline(p, command); isWhole && !onlyLacksAttestations.MatchString(fmt.Sprint(err)) {
			s.Must(err)
		}
	}
	if s.offline(p, "keygen", "--name", "another", "--address", p.P2P) == nil {
		s.t.Fatalf("keygen succeeds for another name in the home of %s", p.Name)
	}
	_ = s.offline(p, "keygen", "--name", p.Name, "--address", p.P2P) // Only some homes of a test network have a contact.
	s.Must(s.offline(p, "join", "--dir", s.Dir))
	after := s.filesIn(append(s.coldFoldersOf(p), string(p.Dir), s.states[p])...)
	for _, files := range []map[string]string{before, after} {
		for path := range files {
			if before[path] != after[path] {
				s.t.Errorf("a command that reads has changed %s", path)
			}
		}
	}
}

// readAlone leaves a node nothing but its store to tell it of the charters.
func (s *shift) readAlone(p *devnet.Process) {
	for _, folder := range []string{string(p.Dir), p.Dir.Data(), s.stateOf(p)} {
		s.Must(os.RemoveAll(filepath.Join(folder, home.ChartersDir)))
	}
	s.read(p, true)
}

func (s *shift) stateOf(p *devnet.Process) string { return cmp.Or(s.states[p], string(p.Dir)) }
