// Package fair divides what a server has among clients that do not trust each other.
//
// There is one rule: when there is not enough for everybody, whoever has the
// most gives way. A [Pool] applies it to things that are held, such as
// connections, and [Turns] applies it to the processor. While there is enough,
// anybody may use all of it.
//
// Clients form a tree, and the rule is applied from the top down. So of n
// groups that want more, each gets an n-th however many members it has, and its
// members divide that in the same way.
package fair

import (
	"cmp"
	"container/list"
	"slices"

	"github.com/barge-chain/barge/internal/limit"
)

const depth = 5

// Client is a path in the tree of clients, with the widest group first.
type Client [depth]string

// account is how much one client, or one group of them, has.
type account struct {
	amount int64       // what it holds of a [Pool]
	usage  limit.Usage // the microseconds that it has had of [Turns]
	users  int         // the clients that count towards it
}

// entry is a client that has something or waits for something.
type entry struct {
	client    Client
	accounts  [depth]*account // of its groups, and last its own
	queue     list.List       // its claims or its waiting requests, oldest first
	allowance limit.Bucket    // of turns; only [Turns] uses it
}

func (e *entry) add(amount int64) {
	for _, a := range e.accounts {
		a.amount += amount
	}
}

func (e *entry) own() *account { return e.accounts[depth-1] }

// compare is positive if e has more than other, judged by their widest groups that differ.
func (e *entry) compare(other *entry) int {
	return slices.CompareFunc(e.accounts[:], other.accounts[:], func(a, b *account) int {
		return cmp.Or(cmp.Compare(a.amount, b.amount), a.usage.Compare(b.usage))
	})
}

// ledger holds the entries, and an account for each group that has one.
type ledger struct {
	entries  map[Client]*entry
	accounts [depth]map[Client]*account
}

func newLedger() ledger {
	l := ledger{entries: map[Client]*entry{}}
	for level := range depth {
		l.accounts[level] = map[Client]*account{}
	}
	return l
}

func groupOf(client Client, level int) Client {
	clear(client[level+1:])
	return client
}

// open returns a client's entry, which it makes if there is none.
func (l *ledger) open(client Client) *entry {
	e := l.entries[client]
	if e != nil {
		return e
	}
	e = &entry{client: client}
	l.entries[client] = e
	for level, accounts := range l.accounts {
		group := groupOf(client, level)
		if accounts[group] == nil {
			accounts[group] = &account{}
		}
		e.accounts[level] = accounts[group]
		e.accounts[level].users++
	}
	return e
}

// closeIfUnused forgets a client that holds nothing and waits for nothing.
func (l *ledger) closeIfUnused(e *entry) {
	if e.own().amount > 0 || e.queue.Len() > 0 {
		return
	}
	delete(l.entries, e.client)
	for level, a := range e.accounts {
		if a.users--; a.users == 0 {
			delete(l.accounts[level], groupOf(e.client, level))
		}
	}
}
