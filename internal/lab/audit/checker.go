// Package audit judges a record of what a network did against Barge's promises.
//
// The simulator and real networks feed the same [Checker] with plain
// observations. It does no I/O, shares no logic with the node above package
// chain, and convicts only on what the record proves: a check that lacks a
// header, or two requests that overlap in time, count for nothing.
package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Checker collects observations. It is not safe for concurrent use.
type Checker struct {
	// OwnClocks says that the record is of whole nodes, whose API also refuses a block once their own clocks have seen its window pass.
	OwnClocks bool

	// Skew is how far apart the observers' clocks may be. Set it before observing.
	Skew time.Duration
	// Expected are nodes that the record must follow to its end, so that a lost record does not pass for a clean one.
	Expected []string

	genesis  *chain.Genesis
	observed int

	nodes       map[string]*node
	headers     map[chain.Hash]*chain.Header
	proofs      []chain.Proof
	claims      []claim
	commits     []Commit
	signatures  map[slot]*signature
	posts       []timed[Post]
	reads       []timed[Read]
	lookups     []timed[Lookup]
	listings    []Listing
	blockReads  []timed[BlockRead]
	healings    []timed[Healed]
	sealed      map[chain.Hash]chain.Time
	corrections []moment
	payloadRecord
	registryRecord
}

// New returns a Checker for one chain.
func New(g *chain.Genesis) *Checker {
	return &Checker{
		genesis:    g,
		nodes:      map[string]*node{},
		headers:    map[chain.Hash]*chain.Header{},
		sealed:     map[chain.Hash]chain.Time{},
		signatures: map[slot]*signature{},

		registryRecord: registryRecord{registries: map[chain.Hash]*chain.Registry{g.FirstRegistry.Hash(): &g.FirstRegistry}},
	}
}

// Observe adds to the record. What o refers to must not change afterwards.
func (c *Checker) Observe(o Observation) {
	c.observed++
	o.addTo(c)
}

// Report judges everything observed so far.
func (c *Checker) Report() Report {
	j := &judge{Checker: c}
	for _, n := range c.nodes {
		n.prepare(c.genesis)
	}
	j.agreement()
	j.ledger.index()
	j.wholeBlocks()
	j.contiguity()
	j.succession()
	j.authorship()
	j.signing()
	j.posting()
	j.reading()
	j.lookingUp()
	j.listing()
	j.payloads()
	j.shares()
	j.progress()
	j.realWindows()
	j.resumption()
	return j.report
}

// judge is the state of one call of Report.
type judge struct {
	*Checker
	ledger ledger
	report Report
}

// moment is a time, with ties broken by the order of observation.
type moment struct {
	nanos int64
	order int
}

func (m moment) compare(n moment) int {
	return cmp.Or(cmp.Compare(m.nanos, n.nanos), cmp.Compare(m.order, n.order))
}
func (m moment) before(n moment) bool { return m.compare(n) < 0 }
func (m moment) clock() chain.Time    { return chain.TimeOf(time.Unix(0, m.nanos)) }
func (m moment) String() string       { return m.clock().String() }

// span is the time within which something took effect.
type span struct{ began, ended moment }

// timed is an observation and its span.
type timed[T any] struct {
	span
	what T
}

func (c *Checker) moment(t time.Time) moment { return moment{t.UnixNano(), c.observed} }

func (c *Checker) span(began, ended time.Time) span {
	return span{c.moment(began.Add(-c.Skew / 2)), c.moment(ended.Add(c.Skew / 2))}
}

func (c *Checker) node(name string) *node {
	n := c.nodes[name]
	if n == nil {
		n = &node{name: name}
		c.nodes[name] = n
	}
	return n
}

// honestNodes are in order of name, so that a record always gives the same report.
func (c *Checker) honestNodes() []*node {
	var nodes []*node
	for _, n := range c.nodes {
		if !n.byzantine {
			nodes = append(nodes, n)
		}
	}
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(a.name, b.name) })
	return nodes
}

func (o Byzantine) addTo(c *Checker) { c.node(o.Node).byzantine = true }

func (o Started) addTo(c *Checker) {
	n := c.node(o.Node)
	n.starts = append(n.starts, start{c.moment(o.At), o.Disk})
	n.archive = n.archive || o.Archive
}

func (o Commit) addTo(c *Checker) {
	n, hash, at := c.node(o.Node), o.Header.Hash(), c.span(o.At, o.At)
	c.headers[hash] = o.Header
	c.commits = append(c.commits, o)
	c.claims = append(c.claims, claim{at.ended, n, o.Header.Height, hash})
	n.marks = append(n.marks, mark{span: at, kind: stepped, height: o.Header.Height})
}

func (o Range) addTo(c *Checker) {
	n, at := c.node(o.Node), c.span(o.Began, o.Ended)
	if o.Height > 0 {
		c.claims = append(c.claims, claim{at.ended, n, o.Height, o.Hash})
	}
	n.marks = append(n.marks, mark{span: at, kind: stated, earliest: o.Earliest, height: o.Height, wholeFrom: o.WholeFrom})
}

func (o Block) addTo(c *Checker) { c.proofs = append(c.proofs, o.Proof) }

func (o Sealed) addTo(c *Checker) {
	if first, seen := c.sealed[o.Hash]; !seen || chain.TimeOf(o.At) < first {
		c.sealed[o.Hash] = chain.TimeOf(o.At)
	}
}

func (o ClocksCorrected) addTo(c *Checker) { c.corrections = append(c.corrections, c.moment(o.At)) }

func (o Signed) addTo(c *Checker) {
	s := c.addSignature(o.Statement, c.moment(o.At))
	if o.To != "" {
		n := c.node(o.To)
		n.arrivals = append(n.arrivals, arrival{c.moment(o.At), s})
	}
}

func (o Recalled) addTo(c *Checker) {
	n := c.node(o.Node)
	n.recalls = append(n.recalls, recall{c.moment(o.At), c.node(o.Peer)})
}

func (o Post) addTo(c *Checker) {
	n, at := c.node(o.Node), c.span(o.Began, o.Ended)
	c.posts = append(c.posts, timed[Post]{at, o})
	for _, r := range o.Receipts {
		c.claims = append(c.claims, claim{at.ended, n, r.Height, r.BlockHash})
		n.marks = append(n.marks, mark{span: at, kind: implied, height: r.Height})
	}
}

func (o Read) addTo(c *Checker) {
	c.node(o.Node)
	c.reads = append(c.reads, timed[Read]{c.span(o.Began, o.Ended), o})
}

func (o Lookup) addTo(c *Checker) {
	c.node(o.Node)
	c.lookups = append(c.lookups, timed[Lookup]{c.span(o.Began, o.Ended), o})
}

func (o Listing) addTo(c *Checker) {
	c.node(o.Node)
	c.listings = append(c.listings, o)
}

func (o BlockRead) addTo(c *Checker) {
	n, at := c.node(o.Node), c.span(o.Began, o.Ended)
	c.blockReads = append(c.blockReads, timed[BlockRead]{at, o})
	if o.Answer == OK {
		c.claims = append(c.claims, claim{at.ended, n, o.Height, o.Got})
	}
}

func (o Healed) addTo(c *Checker) {
	c.healings = append(c.healings, timed[Healed]{c.span(o.At, o.Deadline), o})
}
