package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/followerfile"
)

// In these tests every validator is rebooted, and may have been restored. Only followers can have later blocks.

// Every validator's machine goes back, and so do up to half of the followers that they remember. The other followers are out of reach for a while.
// The operator runs barge recover where a status asks for it, and never barge resume.
func TestSeedsThatRestoreEveryValidator(t *testing.T) {
	count := *restoreSeeds / 2
	if testing.Short() || count == 0 {
		count = min(*restoreSeeds, 2)
	}
	t.Log(playRuns(t, count, func(i uint64) (string, Result) {
		seed := *firstSeed + i
		d := newDice(seed, 48)
		s := plain(seed, oneOf(d, 4, 4, 7, 13), 1+d.IntN(5))
		s.interval, s.signers, s.load, s.latency = 200*time.Millisecond, d.chance(0.3), oneOf(d, 0.02, 0.3), oneOf(d, 2*time.Millisecond, 20*time.Millisecond)
		script := func(w *world) { (&restorer{ledger: newLedger(w), dice: d}).playWithoutAKeeper() }
		if count == 1 {
			return fmt.Sprint("seed ", seed), play(s, os.Stdout, script)
		}
		return fmt.Sprint("seed ", seed), play(s, nil, script)
	}))
}

func (r *restorer) playWithoutAKeeper() {
	r.grow(10)
	for range 1 + r.IntN(2) {
		r.backUp()
		r.grow(oneOf[uint64](r.dice, 1, 2, 3, 10))
		r.restoreEveryValidator()
		r.revive()
	}
	r.witness.audit = audit.New(r.chain.Genesis)
}

func (r *restorer) restoreEveryValidator() {
	followers := r.nodes[len(r.powers):]
	for deadline := r.now + recovery; !r.isOver() && slices.ContainsFunc(followers, func(n *node) bool { return !r.isAtTip(n) }); r.watch(time.Millisecond) {
		if r.now > deadline {
			r.fail("the followers are never at the tip together\n%s", r.statuses())
		}
	}
	if r.isOver() {
		return
	}
	backups, restored := r.backups[len(r.backups)-1], r.validators()
	remembered := r.rememberedBy(backups) // A follower whose contacts are all followers is not.
	restored = append(restored, remembered[:r.IntN(len(remembered)/2+1)]...)
	for _, n := range restored {
		n.process.kill(r.between(0, time.Second))
		n.disk, n.memory, n.found, n.forgot, n.wasRecovered = synced(backups[n.id].disk), vfs.NewMem(), audit.OldDisk, true, false
		if r.excuse(n); r.chance(0.3) {
			check(n.disk.RemoveAll(logPath))
			check(n.disk.RemoveAll(copyPath))
		}
	}
	r.note("every validator restored", "%v lose block %d", restored, r.height())
	r.block(8*time.Second, func(from, to *node) bool { return slices.Contains(restored, from) != slices.Contains(restored, to) })
	for range 4 {
		r.probe()
		r.watch(2 * time.Second)
		r.followRunbook()
	}
}

func (r *restorer) rememberedBy(backups []homeBackup) (followers []*node) {
	for _, backup := range backups {
		for _, f := range must(followerfile.Copies{FS: backup.disk, Folders: []string{followersDir}}.Read(0)) {
			if !slices.Contains(followers, r.byKey[f.Key]) {
				followers = append(followers, r.byKey[f.Key])
			}
		}
	}
	return followers
}

// rebootValidators cuts their power, and stops some followers for good.
func (w *world) rebootValidators(gone ...*node) {
	for _, n := range gone {
		n.process.kill(time.Hour)
	}
	for _, n := range w.validators() {
		n.process.cutPower(time.Second)
	}
}

// One follower has sessions with three validators of thirteen, so the other ten remember nobody.
func TestValidatorsWaitForAFollowerThatOnlyOthersRemember(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 13, 1), func(w *world) {
		validators, follower := w.nodes[:13], w.nodes[13]
		w.awaitHeight(3)
		w.backUpAll()
		w.awaitHeight(8)
		w.until("the follower is at the tip", func() bool { return follower.tip() == w.witness.height })
		w.isolate(follower)
		w.putBack(true, validators...)
		w.expectAWait("1 of the followers f000", validators...)
		w.barriers = nil
		w.until("they have its blocks", func() bool { return validators[12].tip() >= follower.tip() })
	})
}

func TestRebootedValidatorsNeedMostFollowersOrTheOperator(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 3), func(w *world) {
		w.clients.quiet = true
		for _, follower := range w.nodes[4:] {
			follower.contacts = w.contactsOf(w.nodes[0])
		}
		w.awaitHeight(3)
		w.until("a validator remembers all followers", func() bool {
			return slices.ContainsFunc(w.validators(), func(n *node) bool { return len(n.process.followers().List) == w.followers })
		})
		w.rebootValidators(w.nodes[4])
		w.awaitHeight(w.witness.height + 3)

		w.rebootValidators(w.nodes[5])
		w.expectAWait("1 of the followers f000,f001", w.nodes[:4]...)
		if p := w.nodes[0].process; !w.isOver() {
			p.resume(*p.replica.Status().Resume)
		}
		w.awaitHeight(w.witness.height + 3)
		w.nodes[4].start(nil)
		w.nodes[5].start(nil)
	})
}

func TestALostRecordOfFollowersIsNotTakenForAnEmptyOne(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 1), func(w *world) {
		w.clients.quiet = true
		w.awaitHeight(3)
		w.rebootValidators(w.nodes[4])
		for _, n := range w.nodes[:4] {
			check(durable.MkdirAll(n.disk, followersDir))
			check(must(durable.Replace(n.disk, followersDir+"/"+followerfile.Name, []byte("[{"))).Close())
		}
		w.expectAWait("1 of the followers "+followerfile.Lost, w.nodes[:4]...)
		if p := w.nodes[0].process; !w.isOver() {
			p.resume(*p.replica.Status().Resume)
		}
		w.nodes[4].start(nil)
	})
}

func TestAFollowerThatHasLongBeenGoneIsForgotten(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 1), func(w *world) {
		w.clients.quiet = true
		w.awaitHeight(3)
		w.nodes[4].process.kill(time.Hour)
		for _, n := range w.nodes[:4] { // As if it had been gone for all but a second of that time.
			n.process.kill(time.Second)
			gone := followerfile.Follower{Key: w.nodes[4].contact.Key, Seen: n.process.store.Bounds().Tip.Uptime + time.Second - validator.ForgetFollowersAfter}
			check(durable.MkdirAll(n.disk, followersDir))
			check(followerfile.Copies{FS: n.disk, Folders: []string{followersDir}}.Write([]followerfile.Follower{gone}))
		}
		w.awaitHeight(w.witness.height + 5)
		w.rebootValidators()
		w.awaitHeight(w.witness.height + 3)
		w.nodes[4].start(nil)
	})
}

func TestARebootDoesNotWaitForRemovedValidators(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "one replaced", 1), func(w *world) {
		w.clients.quiet = true
		old := slices.Clone(w.validators())
		w.awaitHeight(w.announce().From + 10)
		removed := slices.DeleteFunc(old, func(n *node) bool { return slices.Contains(w.validators(), n) })
		if len(removed) != 1 || !removed[0].up() {
			w.fail("%v have been removed, and follow", removed)
		}
		w.rebootValidators(removed...)
		w.awaitHeight(w.witness.height + 3)
		removed[0].start(nil)
	})
}
