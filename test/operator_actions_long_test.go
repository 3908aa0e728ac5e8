//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// Each action begins with all nodes running, and may leave any of them stopped.

func (s *shift) running() devnet.Fleet {
	return slices.DeleteFunc(slices.Clone(s.All), func(p *devnet.Process) bool { return !p.Running() })
}

func (s *shift) amend(at *devnet.Process) {
	s.retention, s.charters = briefRetention+longRetention-s.retention, s.charters+1
	s.t.Log("a charter sets the retention to", s.retention)
	s.approve(s.propose(at, "--set", "version=1", "--set", fmt.Sprint("retention=", s.retention)), harness.Without(s.running(), s.Followers...)[:3]...)
	s.awaitCharter(s.charters, s.running()...)
}

// rotate amends the charter instead if a rotation would have to wait for the one before it.
func (s *shift) rotate(p *devnet.Process) {
	if p == s.Followers[0] {
		p = s.running()[0]
	}
	if s.rotatedAt > 0 && s.Status(p).Height < s.rotatedAt+900 {
		s.amend(p)
		return
	}
	s.t.Log(p.Name, "rotates its keys")
	s.run(p, "charter", "rotate", "--home", string(p.Dir))
	s.charters++
	s.rotatedAt = s.awaitCharter(s.charters, s.running()...).FromHeight
	s.backUpHome(p)
}

// rollBack gives up what the chain does while one node is down.
func (s *shift) rollBack(keeper *devnet.Process) {
	s.t.Log("an order is to keep the blocks of", keeper.Name)
	s.Must(keeper.Stop())
	kept, others := s.branch, s.running()
	if change := oneOf(s.dice, []func(*devnet.Process){s.amend, s.rotate}); s.retention == longRetention { // No order returns to a charter that has expired.
		change(oneOf(s.dice, others))
	}
	s.save(others[0])
	s.WaitBlocks(2, others...)
	s.Must(others.Stop())

	order := filepath.Join(s.t.TempDir(), home.OrderFile)
	s.Must(s.offline(keeper, "order", "--operator-key", s.operator, "--output", order))
	for _, p := range s.All {
		if s.dice.IntN(2) == 0 || p == keeper || isArchive(p) { // The others hear of it.
			s.t.Log(p.Name, "is given the order")
			s.copy(order, p.Dir.Path(home.OrderFile))
			s.read(p, p == keeper)
		}
		if p == keeper {
			continue
		} else if isArchive(p) {
			s.Must(s.offline(p, "rewind", "--expired"))
		} else {
			s.Must(os.RemoveAll(p.Dir.Store()))
		}
	}
	s.branch = kept
	clear(s.stores)
}

func (s *shift) copy(from, to string) {
	data, err := os.ReadFile(from)
	s.Must(errors.Join(err, os.WriteFile(to, data, 0o644)))
}

// repeat runs a command that must succeed. Every other time it is first killed at some moment.
func (s *shift) repeat(p *devnet.Process, args ...string) {
	s.t.Helper()
	if wait := time.Duration(s.backupDice.IntN(200)) * time.Millisecond; s.backupDice.IntN(2) == 0 {
		ctx, cancel := context.WithTimeout(s.t.Context(), wait)
		defer cancel()
		s.t.Log(args[0], "is killed after", wait, "and ends with", exec.CommandContext(ctx, s.binary, append(args, "--home", string(p.Dir))...).Run())
	}
	s.Must(s.offline(p, args...))
}

// backUpHome is called only for new keys, so a home's backup may lack charters and orders.
func (s *shift) backUpHome(p *devnet.Process) {
	s.homes[p] = s.t.TempDir()
	s.repeat(p, "backup", "--no-store", "--to", s.homes[p])
}

func (s *shift) backUpStores(*devnet.Process) {
	s.t.Log("all stores are backed up")
	s.Must(s.All.Stop())
	for _, p := range s.All {
		s.copyStore(p)
	}
}

// copyStore adds to the node's one folder of backups, which also has those from before any order.
func (s *shift) copyStore(p *devnet.Process) {
	s.stores[p] = filepath.Join(s.backups, p.Name)
	s.repeat(p, "backup", "--to", s.stores[p])
}

func (s *shift) backUpRunning(p *devnet.Process) {
	s.WaitStatus(p, "has repaired what it had lost", func(status client.Status) bool { return status.Repair == nil }) // Until then a backup exits with 5.
	s.t.Log(p.Name, "is backed up as it runs")
	s.copyStore(p)
}

// restoreWhole takes home and store from a backup of the running node, and from the earlier ones beside it.
func (s *shift) restoreWhole(p *devnet.Process) {
	held := slices.Clone(s.blobs)
	s.backUpRunning(p)
	s.save(p)
	s.Kill(p)
	s.t.Log(p.Name, "is restored from its backups")
	s.replaceMachine(p)
	s.repeat(p, "restore", "--from", s.stores[p])
	restored := s.onDisk(p)
	for _, b := range held {
		if b.isDueAt(p) && !slices.ContainsFunc(restored, func(other promised) bool { return other.Commitment == b.Commitment }) {
			s.t.Fatalf("the backup of %s lacks the blob of block %d", p.Name, b.Height)
		}
	}
	s.tend(p, true, false)
}

func (s *shift) replaceMachine(p *devnet.Process) {
	s.Must(errors.Join(p.Reboot(), os.RemoveAll(string(p.Dir)), os.RemoveAll(s.stateOf(p)), os.MkdirAll(p.Dir.Data(), 0o700)))
}

// restore puts a node on a new machine. It may get the store of another.
func (s *shift) restore(p *devnet.Process) {
	s.Kill(p)
	source := oneOf(s.dice, s.All)
	if isArchive(p) && !isArchive(source) || s.stores[source] == "" {
		source = p
		s.copyStore(p)
	}
	s.t.Log(p.Name, "is restored with a store of", source.Name)
	s.replaceMachine(p)
	s.repeat(p, "restore", "--from", s.homes[p])
	s.repeat(p, "restore", "--from", s.stores[source], "--store-only")
	s.tend(p, true, isArchive(source))
}

func (s *shift) loseAFolder(p *devnet.Process) {
	s.Kill(p)
	inStore, inState := filepath.Join(p.Dir.Store(), home.ChartersDir), filepath.Join(s.stateOf(p), home.ChartersDir)
	losses := [][]string{{p.Dir.Data()}, {p.Dir.Store()}, {filepath.Join(p.Dir.Store(), "index")}, {p.Dir.Attestations()}, {inStore}, {inState}, {inStore, inState}}
	if s.states[p] != "" {
		losses = append(losses, []string{s.states[p]}, []string{s.states[p], p.Dir.Data()})
	}
	lost := oneOf(s.dice, losses)
	s.t.Log(p.Name, "loses", lost)
	for _, folder := range lost {
		s.Must(os.RemoveAll(folder))
	}
	s.tend(p, false, false)
}

// joinAtTheTip gives a node an empty store once the chain is long enough for a base. It is killed as it joins, and denies no blob meanwhile.
func (s *shift) joinAtTheTip(dice *rand.Rand) {
	p := oneOf(dice, slices.DeleteFunc(slices.Clone(s.All), isArchive))
	s.Start(slices.DeleteFunc(slices.Clone(s.All), (*devnet.Process).Running)...)
	s.WaitReady(s.All...)
	s.WaitStatus(p, "is far from the genesis", func(status client.Status) bool { return status.Height > 130 })
	s.t.Log(p.Name, "joins at the tip")
	s.Kill(p)
	s.Must(os.RemoveAll(p.Dir.Store()))
	s.Start(p)
	s.WaitStatus(p, "has a base", func(status client.Status) bool { return status.Height > 0 })
	time.Sleep(time.Duration(dice.IntN(30)) * time.Millisecond)
	s.Kill(p)
	s.Start(p)
	for _, b := range s.blobs {
		s.expectServed(p, b)
	}
}

// crash kills one node or all, and then that one again as it starts.
func (s *shift) crash(p *devnet.Process) {
	victims := oneOf(s.dice, []devnet.Fleet{{p}, s.All})
	s.t.Log(len(victims), "nodes are killed, and", p.Name, "twice")
	s.Kill(victims...)
	s.Must(p.Start())
	time.Sleep(time.Duration(s.dice.IntN(150)) * time.Millisecond)
	s.Kill(p)
}

func (s *shift) runTools(p *devnet.Process) {
	s.t.Log("the tools are run on", p.Name)
	s.Must(p.Stop())
	s.tend(p, true, true)
}

// tend runs every tool on a stopped node. None may take a blob that is due from its disk.
func (s *shift) tend(p *devnet.Process, isWhole, mustPrune bool) {
	s.t.Helper()
	held := s.onDisk(p)
	s.read(p, isWhole)
	if s.dice.IntN(2) == 0 || mustPrune {
		s.Must(s.offline(p, "prune"))
		if s.offline(p, "rewind", "--expired") == nil {
			s.t.Fatalf("%s is rewound, though no order gives up its blocks", p.Name)
		}
	}
	left := s.onDisk(p)
	for _, b := range held {
		if b.isDueAt(p) && !slices.ContainsFunc(left, func(other promised) bool { return other.Commitment == b.Commitment }) {
			s.t.Fatalf("a tool has deleted the blob of block %d at %s", b.Height, p.Name)
		}
	}
}
