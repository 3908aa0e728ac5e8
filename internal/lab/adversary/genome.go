package adversary

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/net/wire"
)

// Genome is the liars' whole strategy. It names validators by role and counts by
// threshold, so the same genome can be played among any number of validators.
// The zero Genome is liars that keep their sessions open and sign nothing.
type Genome struct {
	// Opening and Cycle seat the liars at the first height. Each letter is one turn, L for a
	// liar and H for an honest validator. Cycle repeats after Opening until every liar has a seat.
	Opening string `json:"opening,omitempty"`
	Cycle   string `json:"cycle,omitempty"`
	// Timely is the round of the first height from which no honest message is delayed.
	Timely int `json:"timely,omitempty"`

	Posts    bool   `json:"posts,omitempty"`    // honest clients post meanwhile
	Mute     bool   `json:"mute,omitempty"`     // the liars send no heartbeats
	Relays   bool   `json:"relays,omitempty"`   // they pass on the shards that they are sent, though never a stripe
	Deaf     bool   `json:"deaf,omitempty"`     // their headers show as few honest validators as heard as they may, and complain of all
	Miscodes bool   `json:"miscodes,omitempty"` // their shards disagree
	Region   Region `json:"region,omitempty"`

	// Found is the game in which a saved genome did its harm. Many attacks need its luck, so a regression test plays it.
	Found Origin `json:"found,omitzero"`

	Rules []Rule `json:"rules"`
}

// Origin is what a [Trial] is made from.
type Origin struct {
	Validators int    `json:"validators"`
	Seed       uint64 `json:"seed"`
	Heights    int    `json:"heights,omitempty"`
	Quiet      int    `json:"quiet,omitempty"`
	Eager      bool   `json:"eager,omitempty"`
}

// Rule says: in these rounds, this long after this has happened, do this to those validators.
type Rule struct {
	Rounds Rounds  `json:"rounds,omitempty"`
	Turn   Turn    `json:"turn,omitempty"`
	On     Trigger `json:"on"`
	By     Subject `json:"by,omitempty"`
	Wait   Wait    `json:"wait,omitempty"`
	Millis int     `json:"millis,omitempty"` // is added to Wait, and may be negative

	Do    Move  `json:"do"`
	Block Block `json:"block,omitempty"`
	// Else, if it is set, is the block that those outside the audience get in place of Block.
	Else  Block    `json:"else,omitempty"`
	Shift Shift    `json:"shift,omitempty"`
	Lure  Lure     `json:"lure,omitempty"`
	Boast Boast    `json:"boast,omitempty"`
	Form  Form     `json:"form,omitempty"`
	From  Senders  `json:"from,omitempty"`
	To    Audience `json:"to,omitzero"`
	Lasts int      `json:"lasts,omitempty"` // milliseconds, for a delay, a closed session, a throttle, or the delivery of a post's bytes
}

// Audience is some of the honest validators: the first Count+Plus of those in a role, in an order.
type Audience struct {
	Role   Role  `json:"role,omitempty"`
	Order  Order `json:"order,omitempty"`
	Count  Count `json:"count,omitempty"`
	Plus   int   `json:"plus,omitempty"`
	Invert bool  `json:"invert,omitempty"` // all the other honest validators instead
}

// The genes. In each, the empty string is the least selective choice.
type (
	// Rounds is a round's number, with "+" for all from there on.
	Rounds string
	// Turn selects rounds by who proposes.
	Turn string
	// Trigger is something that happens to an honest validator, once a round at most unless it is a request or an offer.
	Trigger string
	// Subject is whom the trigger must happen to. The empty one is each recipient for itself.
	Subject string
	// Wait is one of the protocol's timeouts, as long as it is in the round.
	Wait string
	// Move is what the liars do.
	Move string
	// Block is what a move is about. The empty one is the round's sealed header, or else blockA.
	Block string
	// Shift signs for another round or height than that of the trigger.
	Shift string
	// Lure is what an offer is of. The empty one is a post in the commons for each of the block's blobs.
	Lure string
	// Boast is what an offer falsely says of its posts.
	Boast string
	// Form is how a blob is asked for. The empty one is whole.
	Form string
	// Region is where the liars say that they are. The empty one is the truth.
	Region string
	// Senders says which liars vote, offer, relay, hang up or overspend. With any but the empty one, a stream comes through another liar than its proposer.
	Senders string
	// Role selects validators by what they have done.
	Role string
	// Order sorts validators. The empty one is by how soon they propose, from the next round on.
	Order string
	// Count is a number of validators that follows from the size of the network.
	Count string
)

const (
	liarsTurn, honestTurn    Turn = "liar's", "honest"
	beforeLiar, beforeHonest Turn = "before a liar's", "before an honest"

	entered      Trigger = "entered"
	tick         Trigger = "tick"      // a full block is due, and the round has begun
	due          Trigger = "due"       // any block is
	gotOpens     Trigger = "got opens" // from a quorum, or their later statements
	sawSeal      Trigger = "saw seal"
	prevoted     Trigger = "prevoted"
	gotPrevotes  Trigger = "got prevotes" // from a quorum, for anything
	precommitted Trigger = "precommitted"
	gotCommits   Trigger = "got precommits"
	wanted       Trigger = "sent want"
	gotOffer     Trigger = "got offer" // from an honest ingress validator
	asked        Trigger = "sent progress"
	opened       Trigger = "sent open" // which in round 0 shows that it is about to give up
	hurried      Trigger = "sent hurry"

	byFirst, byEnough, byLast, byProposer Subject = "first", "enough", "last", "proposer"

	openWait, sealWait, twoSealWaits, voteWait Wait = "open timeout", "seal timeout", "two seal timeouts", "vote timeout"
	reproposalWait, fetchWait, catchUpWait     Wait = "reproposal timeout", "reports and fetch timeouts", "catch-up timeout"

	sendOpens       Move = "opens"    // those that all validators sign, and not only the proposer
	sendProgress    Move = "progress" // which says that the sender is a height behind
	sendHurry       Move = "hurry"    // although no post may wait
	sendOpen        Move = "open"
	sendParts       Move = "parts"
	sendSeal        Move = "seal" // in an honest proposer's round, its own seal is passed on
	sendPrevote     Move = "prevote"
	sendPrecommit   Move = "precommit"
	sendPolka       Move = "polka"
	sendCommit      Move = "commit"
	sendOffer       Move = "offer"        // without the bytes
	sendPost        Move = "post"         // an offer whose bytes are delivered when they are asked for
	sendHandover    Move = "handover"     // posts in the commons, as a follower hands them to its gateway
	sendShards      Move = "shards"       // a lying proposer gives the recipient its own, to relay
	sendRelays      Move = "relays"       // each liar passes its own shards on
	sendEarlyShards Move = "early shards" // junk, for a far height
	sendStripes     Move = "stripes"      // junk, for the coming proposers
	sendPieces      Move = "pieces"       // junk, of the blob that the recipient wanted last
	sendAnswer      Move = "answer"       // that blob itself
	sendBlobs       Move = "blobs"        // unasked
	sendWant        Move = "want"
	hangUp          Move = "hang up"
	overspend       Move = "overspend" // the liars exceed their budgets at the recipient, which throttles them
	// The rest delay honest messages, until the network is timely at the latest.
	delayStream     Move = "delay stream"
	delayPrevotes   Move = "delay prevotes"
	delayPrecommits Move = "delay precommits"
	delayAll        Move = "delay all"
	delayOwn        Move = "delay own" // what the audience sends

	blockA, blockB      Block = "a", "b"                // two fresh headers without blobs
	oneBlob, fullBlock  Block = "one blob", "full"      // fresh headers with blobs that only the liars have
	repeats, falseSkip  Block = "repeats", "false skip" // the one blob in two rows, with the second copy skipped, or both
	leading             Block = "leading"               // what has the most honest prevotes in the round
	newestPolka         Block = "newest polka"          // that the liars can assemble
	olderPolka          Block = "older polka"           // the one before that
	oldestPolka         Block = "oldest polka"
	nilBlock, junkBlock Block = "nil", "junk"

	batch        Lure = "batch"         // one post of all the block's blobs
	waitingPosts Lure = "waiting posts" // those of the honest clients
	squat        Lure = "squat"         // a batch in the name of the busiest sequencer, with a false signature, of blobs that every validator has
	ahead        Lure = "dated ahead"   // posts that no block may have yet
	change       Lure = "change"        // junk for the registry

	old, pushed, oldAndPushed Boast = "old", "pushed", "old and pushed"

	striped, relayed, coded Form = "striped", "relayed", "coded"

	oneRegion  Region = "one"        // all claim the first region
	everywhere Region = "everywhere" // each tells every validator that it is a neighbour

	lastRound, nextRound, farRound Shift = "last round", "next round", "far round"
	nextHeight, farHeight          Shift = "next height", "far height"

	oneLiar, allButOne, allButTwo Senders = "one", "all but one", "all but two"

	proposer, locked, unlocked Role = "proposer", "locked", "unlocked"
	comingProposer             Role = "coming proposer" // of this round, or of the next height
	neighbour                  Role = "neighbour"       // in the region of one of those
	votedBlock, notVotedBlock  Role = "prevoted a block", "prevoted no block"

	latestTurn, earlySeat, lateSeat Order = "latest turn", "earliest seat", "latest seat" // a seat is a place in the height's order
	nearest, farthest               Order = "nearest", "farthest"                         // from the proposer

	one    Count = "one"
	third  Count = "third"  // so many that they include an honest one
	enough Count = "enough" // so many that they make a quorum with the liars
)

// The values that each gene can take. One that is listed twice is drawn twice as often.
var (
	allRounds   = []Rounds{"", "", "", "0", "0", "1", "1", "2", "3", "1+", "2+"}
	allTurns    = []Turn{"", "", "", liarsTurn, honestTurn, beforeLiar, beforeHonest}
	allTriggers = []Trigger{entered, entered, tick, due, gotOpens, sawSeal, prevoted, gotPrevotes, precommitted, gotCommits, wanted, gotOffer, asked, opened, hurried}
	allSubjects = []Subject{"", "", "", byFirst, byEnough, byLast, byProposer}
	allWaits    = []Wait{"", "", "", "", "", voteWait, voteWait, openWait, sealWait, twoSealWaits, reproposalWait, fetchWait, catchUpWait}
	allMoves    = []Move{
		sendOpen, sendOpens, sendOpens, sendProgress, sendParts, sendSeal, sendSeal, sendSeal, sendPrevote, sendPrevote, sendPrevote, sendPrecommit, sendPrecommit,
		sendPolka, sendPolka, sendCommit, hangUp, overspend, sendHurry,
		sendOffer, sendOffer, sendPost, sendHandover, sendShards, sendShards, sendRelays, sendEarlyShards, sendStripes, sendPieces, sendWant, sendBlobs, sendAnswer,
		delayStream, delayPrevotes, delayPrecommits, delayAll, delayOwn,
	}
	allBlocks  = []Block{"", blockA, blockB, oneBlob, fullBlock, leading, newestPolka, olderPolka, oldestPolka, nilBlock, junkBlock, repeats, falseSkip}
	allShifts  = []Shift{"", lastRound, nextRound, farRound, nextHeight, farHeight}
	allLures   = []Lure{"", "", batch, waitingPosts, squat, ahead, change}
	allBoasts  = []Boast{"", old, pushed, oldAndPushed}
	allForms   = []Form{"", striped, relayed, coded}
	allRegions = []Region{"", oneRegion, everywhere}
	allSenders = []Senders{"", "", oneLiar, allButOne, allButTwo}
	allRoles   = []Role{"", "", "", "", "", proposer, comingProposer, neighbour, locked, unlocked, votedBlock, notVotedBlock}
	allOrders  = []Order{"", latestTurn, earlySeat, lateSeat, nearest, farthest}
	allCounts  = []Count{"", one, third, enough}
)

func (f Form) wire() wire.Form { return wire.Form(slices.Index(allForms, f)) }

// Load reads a genome that [Genome.Save] wrote.
func Load(path string) (g Genome, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return g, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&g); err != nil {
		return g, fmt.Errorf("%s: %w", path, err)
	}
	if strings.Trim(g.Opening+g.Cycle, "LH") != "" {
		return g, fmt.Errorf("%s: a seating has only the letters L and H", path)
	}
	if !slices.Contains(allRegions, g.Region) {
		return g, fmt.Errorf("%s: genome.go does not list the region %q", path, g.Region)
	}
	for i, r := range g.Rules {
		if !r.valid() {
			return g, fmt.Errorf("%s: rule %d has a value that genome.go does not list", path, i+1)
		}
	}
	return g, nil
}

// Save writes g as JSON, one rule to a line.
func (g Genome) Save(path string) error {
	data, err := json.Marshal(g)
	if err != nil {
		return err
	}
	text := strings.NewReplacer(`"rules":[{`, "\"rules\":[\n  {", "},{", "},\n  {", "}]}", "}\n]}").Replace(string(data))
	return os.WriteFile(path, []byte(text+"\n"), 0o644)
}

func (r Rule) valid() bool {
	return slices.Contains(allRounds, r.Rounds) && slices.Contains(allTurns, r.Turn) && slices.Contains(allTriggers, r.On) &&
		slices.Contains(allSubjects, r.By) && slices.Contains(allWaits, r.Wait) && slices.Contains(allMoves, r.Do) &&
		slices.Contains(allBlocks, r.Block) && slices.Contains(allBlocks, r.Else) && slices.Contains(allShifts, r.Shift) &&
		slices.Contains(allSenders, r.From) && slices.Contains(allRoles, r.To.Role) && slices.Contains(allOrders, r.To.Order) &&
		slices.Contains(allCounts, r.To.Count) && slices.Contains(allLures, r.Lure) && slices.Contains(allBoasts, r.Boast) && slices.Contains(allForms, r.Form)
}

func (g Genome) clone() Genome {
	g.Rules = slices.Clone(g.Rules)
	return g
}

// moves lists the kinds of move that g makes, which tells one family of attacks from another.
func (g Genome) moves() string {
	var moves []string
	for _, r := range g.Rules {
		moves = append(moves, string(r.Do))
	}
	slices.Sort(moves)
	return strings.Join(slices.Compact(moves), ", ")
}

func (g Genome) String() string {
	text := fmt.Sprintf("seats %s(%s), timely from round %d", g.Opening, cmp.Or(g.Cycle, "H"), g.Timely) +
		when(g.Posts, ", with posts") + when(g.Mute, ", no heartbeats") + when(g.Relays, ", relaying") + when(g.Deaf, ", hearing few") +
		when(g.Miscodes, ", miscoding") + part(", claiming the region ", g.Region, "")
	for i, r := range g.Rules {
		text += fmt.Sprintf("\n  %d. %s", i+1, r)
	}
	return text
}

func (r Rule) String() string {
	return "in " + part("", r.Turn, " ") + "rounds" + part(" ", r.Rounds, "") +
		fmt.Sprintf(", at [%s: %s]", cmp.Or(r.By, "each"), r.On) + part(" + ", r.Wait, "") + when(r.Millis != 0, fmt.Sprintf(" %+d ms", r.Millis)) +
		": " + string(r.Do) + part(" <", r.Block, ">") + part(" of ", r.Lure, "") + part(", ", r.Boast, ",") + part(" ", r.Form, "") +
		part(" for the ", r.Shift, "") + when(r.Lasts != 0, fmt.Sprintf(" for %d ms", r.Lasts)) +
		part(" from ", r.From, "") + " to " + r.To.String() + part(", else <", r.Else, ">")
}

func (a Audience) String() string {
	text := string(cmp.Or(a.Count, "all")) + when(a.Plus != 0, fmt.Sprintf("%+d", a.Plus)) + part(" (", a.Role, ")")
	return when(a.Invert, "all but ") + text + when(a.Count != "" || a.Plus != 0, " by "+string(cmp.Or(a.Order, "next turn")))
}

// part returns a gene between two texts, or nothing if it is empty.
func part[T ~string](before string, gene T, after string) string {
	return when(gene != "", before+string(gene)+after)
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}
