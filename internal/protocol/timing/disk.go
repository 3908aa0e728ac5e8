package timing

import (
	"slices"
	"time"
)

const (
	// writesPerDelay is how many durable writes a [Delay] must leave time for: the sender's, and one that the receiver is busy with.
	writesPerDelay = 2
	// writesPerCommit is the blobs' and the index's.
	writesPerCommit = 2
	// longestWrite is the most that one write counts for. No post's signature outlasts a height of slower ones.
	longestWrite = 30 * time.Second
)

// Disk is a validator's estimate of how long one durable write holds it up. The zero value is a fast disk.
//
// It needs no commit and no peer's word. A validator waits for others as if their disks were like its own. So however slow the disks are,
// all wait long enough for the honest proposer with the fastest one, and none with a fast disk waits longer for a dead proposer.
type Disk struct{ votes, commits latest }

// latest is the last three times. Their median takes one hiccup for none, and follows a real change at its second write.
type latest [3]time.Duration

func (l *latest) add(took time.Duration) { *l = latest{min(took, longestWrite), l[0], l[1]} }

func (l latest) median() time.Duration {
	slices.Sort(l[:])
	return l[1]
}

// ObserveVote takes the time that signing and recording a vote took.
func (d *Disk) ObserveVote(took time.Duration) { d.votes.add(took) }

// ObserveCommit takes the time for which storing a block held the validator up. The store may be on another disk than the signing record.
func (d *Disk) ObserveCommit(took time.Duration) { d.commits.add(took / writesPerCommit) }

// Factor returns by how much the disk stretches every wait. It is 1 while the writes fit into the usual [Delay].
func (d *Disk) Factor() float64 { return factorOf(max(d.votes.median(), d.commits.median())) }

// Feared is [Disk.Factor], unless the latest write was slower. With very slow disks the second write ends too late to tell anybody.
func (d *Disk) Feared() float64 { return max(d.Factor(), factorOf(max(d.votes[0], d.commits[0]))) }

func factorOf(write time.Duration) float64 {
	return max(1, writesPerDelay*float64(write)/float64(Delay(0)))
}

// Signing returns how long the next signature will take to be recorded, or zero if the disk is fast.
func (d *Disk) Signing() time.Duration {
	if took := min(d.votes[0], d.votes.median()); writesPerDelay*took > Delay(0) {
		return took
	}
	return 0
}

// Stretch returns how long to wait in place of a duration that suits fast disks.
func (d *Disk) Stretch(usual time.Duration) time.Duration {
	return time.Duration(float64(usual) * d.Factor())
}
