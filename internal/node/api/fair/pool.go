package fair

import (
	"cmp"
	"container/list"
	"math"
	"sync"
)

// Pool is a fixed amount of something that clients hold for a while. When it is
// full, a new claim evicts the oldest claims of whoever holds the most. So a
// client that stays within its share is never refused and never evicted.
type Pool struct {
	mu     sync.Mutex
	free   int64
	ledger ledger
	clock  uint64 // counts claims, to tell which is older
}

// Claim is a part of a [Pool].
type Claim struct {
	pool   *Pool
	amount int64
	evict  func()

	// Guarded by the pool's mutex.
	owner *entry // nil once the claim is evicted or released
	place *list.Element
	since uint64
}

// NewPool returns a pool of a given size.
func NewPool(size int) *Pool { return &Pool{free: int64(size), ledger: newLedger()} }

// Grow changes the pool's size. If it shrinks below what is claimed, it is full until enough has been released.
func (p *Pool) Grow(by int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free += by
}

// Take claims an amount for a client. It returns nil if the pool is full and
// the client itself would hold the most. A client's only claim wins a tie, or a
// crowd with one claim each could keep everybody else out. If the claim is
// evicted later, evict is called, and must make the holder let go promptly.
func (p *Pool) Take(client Client, amount int, evict func()) *Claim {
	return p.take(client, amount, evict, 1)
}

// TakeFromLarger is [Pool.Take], except that it wins no tie. It suits long work, which equals that evicted each other would never finish.
func (p *Pool) TakeFromLarger(client Client, amount int, evict func()) *Claim {
	return p.take(client, amount, evict, 0)
}

// Admits reports whether a client could claim an amount now without holding the most of a full pool. It claims nothing.
func (p *Pool) Admits(client Client, amount int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.free >= int64(amount) {
		return true
	}
	claim := &Claim{pool: p, amount: int64(amount)}
	claim.enter(client)
	defer claim.leave()
	return p.oldestOfLargest().owner.compare(claim.owner) > 0
}

// HeldByGroupOf returns how much a client's widest group holds.
func (p *Pool) HeldByGroupOf(client Client) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if a := p.ledger.accounts[0][groupOf(client, 0)]; a != nil {
		return int(a.amount)
	}
	return 0
}

// IsCrowdedBy reports whether the pool is full, and the next claim would evict one of several that a client has.
func (p *Pool) IsCrowdedBy(client Client) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.ledger.entries[client]
	return p.free <= 0 && e != nil && e.queue.Len() > 1 && p.oldestOfLargest().owner.compare(e) <= 0
}

// Displace is [Pool.Take], except that a client that holds the most loses its
// own oldest claim and keeps the new one. It suits claims that are made before
// it is known who is really asking.
func (p *Pool) Displace(client Client, amount int, evict func()) *Claim {
	return p.take(client, amount, evict, math.MaxInt)
}

// take lets the claim win a tie if its client then has at most so many.
func (p *Pool) take(client Client, amount int, evict func(), tieClaims int) *Claim {
	var evicted []*Claim
	defer func() { // After the unlock, since a holder lets go by calling the pool.
		for _, c := range evicted {
			c.evict()
		}
	}()
	p.mu.Lock()
	defer p.mu.Unlock()
	claim := &Claim{pool: p, amount: int64(amount), evict: evict}
	claim.enter(client)
	winsTies := claim.owner.queue.Len() <= tieClaims
	for p.free < 0 {
		victim := p.oldestOfLargest()
		if victim == claim || !winsTies && victim.owner.compare(claim.owner) <= 0 {
			claim.leave()
			return nil
		}
		victim.leave()
		evicted = append(evicted, victim)
	}
	return claim
}

func (p *Pool) oldestOfLargest() *Claim {
	var found *Claim
	for _, e := range p.ledger.entries {
		oldest := e.queue.Front().Value.(*Claim)
		if found == nil || cmp.Or(e.compare(found.owner), cmp.Compare(found.since, oldest.since)) > 0 {
			found = oldest
		}
	}
	return found
}

func (c *Claim) enter(client Client) {
	p := c.pool
	p.clock++
	p.free -= c.amount
	c.owner, c.since = p.ledger.open(client), p.clock
	c.owner.add(c.amount)
	c.place = c.owner.queue.PushBack(c)
}

// leave reports whether the claim was still held.
func (c *Claim) leave() bool {
	if c.owner == nil {
		return false
	}
	c.pool.free += c.amount
	c.owner.add(-c.amount)
	c.owner.queue.Remove(c.place)
	c.pool.ledger.closeIfUnused(c.owner)
	c.owner = nil
	return true
}

// Renew makes the claim the newest one of a client, who need not be the one that took it.
func (c *Claim) Renew(client Client) {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	if c.leave() {
		c.enter(client)
	}
}

// Release gives the amount back. It does nothing after an eviction or a second time.
func (c *Claim) Release() {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	c.leave()
}
