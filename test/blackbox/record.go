//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// Line is one line of a record. Its times are seconds since the run began.
//
//	Kind       What
//	run        the first line, with the Setup
//	post       one try of a post: blob, batch, payload, altda, nitro, restore or registry
//	read       hash, place, receipt, payload, altda, nitro, block, latest, list, events, registry or malformed
//	probe      ready, rest, all, name, writer, receipt, registry, follow, resume or foreign
//	pointer    a read by altda or nitro of a pointer that was issued: mistyped, foreign, givenup, mending or mended, as its Tag says; or of one that is madeup
//	unasked    a read of a block that was given up, without stale=true, at a node that is cut off
//	height     a read of a block's date through Celestia's protocol
//	submit     a Submit of that protocol, with the hashes of its Blobs and the Height that it got
//	getall     a GetAll at that height, with those hashes as its Key, and the Blobs that came
//	open       a request for an Epoch of the ordered namespace; givenup in blocks that will be
//	append     one try of a record, whose Key is the commitment of its blob or manifest
//	record     a read of the log: position, bytes, receipt, or a stream from a Number
//	status     of a node
//	operator   a run of `barge verify` or `barge recover`, with its exit code; or the whole of a restore by the runbook
//	           After a fork also `barge evidence`, a node's exit (forkstop), the end of `barge watch`, and what an overlooked node served
//	           After reboots a run of `barge resume`, and a time in which validators must wait for the missing Node
//	           The exit of a second process with the key of a Node (twin)
//	reboot     of a node's machine
//	renewal    of a node's whole home
//	clocks     a time in which a quorum's clocks were Ahead, and the time after it until a block had the right date (corrected)
//	fork       a time in which a restored quorum built a second branch, above a height and in an era
//	order      every node is given the order that keeps the blocks through a height
//	unaware    a time in which some node may not know of a ticket's revocation
//	keeps      a node is set to keep blobs for longer
//	kept       the height from which all such nodes are to have every blob
//	refill     a wait for one of them to serve all those, with the first height that it did not; or for any node to serve what was mended
//	change     a run of `barge namespace set`, of apply or remove, or of `barge ticket revoke`
//	charter    a run of `barge charter`; the Node that is about to approve (approver); the Charter that the box means by an announcement (announced);
//	           or the height by which that must govern (crossed)
//	shown      a read of the charter in force
//	attestation  a read of one
//	attested   a wait for a node to serve one
//	tokens     a time in which a node wanted a token
//	revoke     a run of `barge token revoke`
//	fault      kill, stop, pause, cut, mute, deaf, apart, walled, severed, narrow, slim or hang of a node, its move, or a fault of its signer; outage, recovery or slow of the network; each from T0 to T1
//	disk       wipe, restore, unindex, unlabel, unregister, unsign, uncatalog, flip or power
//	timely     flood or backlog: a time with every node live and no fault
//	minute     the outage of promise T3
//	statement  a signed statement that some validator's signing log holds
//	trouble    exit, ban or evidence: what no node should do or find
//	starved    a time in which the machine was short of CPU
//	leap       a time in which the machine was suspended, or a jump of its own clock
//	end        the last line, with the Height through which every node was asked for every attestation
type Line struct {
	N       int     `json:"-"` // its number in the record
	Kind    string  `json:"kind"`
	What    string  `json:"what,omitempty"`
	Node    string  `json:"node,omitempty"`
	T0      float64 `json:"t0"`
	T1      float64 `json:"t1"`
	Command bool    `json:"command,omitempty"` // made by `barge post` or `barge get`, with Node first of three; Code stands for the exit code
	Tag     string  `json:"tag,omitempty"`     // marks a request that a certain check looks for

	// The request.
	NS       string   `json:"ns,omitempty"`
	Blobs    []string `json:"blobs,omitempty"`    // the commitments of a post's blobs or pieces
	Sum      string   `json:"sum,omitempty"`      // the SHA-256 of a post's whole body
	Key      string   `json:"key,omitempty"`      // the commitment that a read names
	Height   uint64   `json:"height,omitempty"`   // that a read names, or starts from
	Pointer  string   `json:"pointer,omitempty"`  // of a rollup's read, in hex; if empty, the short one
	Stale    bool     `json:"stale,omitempty"`    // whether a read by height has stale=true
	Index    int      `json:"index,omitempty"`    // in that block
	To       uint64   `json:"to,omitempty"`       // of a list
	Client   int      `json:"client,omitempty"`   // the same for all tries of a post, and for a command and its yardstick
	Bad      string   `json:"bad,omitempty"`      // why a post must be refused
	SignedAt *int64   `json:"signed,omitempty"`   // the elapsed_ms of a writer's signature
	Fallback float64  `json:"fallback,omitempty"` // the fallback_after of a Nitro URL
	Stall    float64  `json:"stall,omitempty"`    // the seconds for which the upload stopped halfway

	// The ordered namespace.
	Epoch   uint64  `json:"epoch,omitempty"`
	Number  uint64  `json:"number,omitempty"`
	Size    int     `json:"size,omitempty"`
	Missing uint64  `json:"missing,omitempty"` // the number that a 504 names
	Events  []Event `json:"events,omitempty"`

	Ahead float64 `json:"ahead,omitempty"` // the seconds by which clocks were wrong

	// A fork.
	Era    uint64   `json:"era,omitempty"`
	Astray []string `json:"astray,omitempty"` // the nodes of the second branch

	// The answer.
	Code      int        `json:"code,omitempty"` // 0 if there was none, or it was cut short
	Problem   string     `json:"problem,omitempty"`
	Detail    string     `json:"detail,omitempty"`
	Cache     string     `json:"cache,omitempty"`
	CommitsBy time.Time  `json:"commits_by,omitzero"`
	Got       string     `json:"got,omitempty"` // the SHA-256 of the bytes, or the hash of a registry
	Receipts  []Receipt  `json:"receipts,omitempty"`
	Through   uint64     `json:"through,omitempty"`
	Next      uint64     `json:"next,omitempty"`
	Blocks    []*Block   `json:"blocks,omitempty"`
	Status    *Status    `json:"status,omitempty"`
	Statement *Statement `json:"statement,omitempty"`
	Setup     *Setup     `json:"setup,omitempty"`

	Member      bool         `json:"member,omitempty"` // whether a status is of a node that the box means to vote at the next height
	Charter     *Charter     `json:"charter,omitempty"`
	Attestation *Attestation `json:"attestation,omitempty"`
}

// Setup is what a check must know about a run.
type Setup struct {
	Seed        uint64
	Pace, Flood string
	Retention   float64
	Large       bool // whether blocks are
	Start       time.Time
	GenesisHash string
	Nodes, Keys []string // the validators come first
	Shares      map[string]float64
	Charters    Charters // A record has only the first here.
}

// limits returns the chain's max_blobs and block_bytes.
func (s *Setup) limits() (blobs, size int) {
	if s.Large {
		return 4096, 64 << 20
	}
	return maxBlobs, maxBlobs * maxBlobSize
}

// Receipt is for a blob, a payload, which has no block hash, or a rollup's pointer, which has no date either.
type Receipt struct {
	Height     uint64    `json:"height"`
	Index      int       `json:"index"`
	Namespace  string    `json:"namespace"`
	Commitment string    `json:"commitment"`
	Size       int       `json:"size"`
	Manifest   bool      `json:"manifest,omitempty"`
	Path       *Path     `json:"path,omitempty"`
	BlockHash  string    `json:"block_hash,omitempty"`
	ExpiresAt  time.Time `json:"expires_at,omitzero"`
	Pointer    string    `json:"pointer,omitempty"` // as it was issued, in hex
	Mark
}

func (r Receipt) ref() Ref { return Ref{r.Namespace, r.Commitment, r.Size, r.Manifest, r.Mark} }

// Status is the part of /v1/status that is judged.
type Status struct {
	State        string    `json:"state"`
	Reason       string    `json:"reason,omitempty"`
	CannotCommit string    `json:"cannot_commit,omitempty"`
	Height       uint64    `json:"height"`
	Earliest     uint64    `json:"earliest_height"`
	Hash         string    `json:"hash"`
	Proposer     string    `json:"proposer,omitempty"`
	Round        int       `json:"round,omitempty"`
	Peers        int       `json:"peers,omitempty"`
	Voting       bool      `json:"voting,omitempty"`
	Rebuild      *struct{} `json:"rebuild,omitempty"`
	Wait         *struct {
		Missing []string `json:"missing"`
	} `json:"wait,omitempty"`
	Filling *struct {
		WholeFrom uint64 `json:"whole_from"`
	} `json:"filling,omitempty"`
}

func (l *Line) String() string {
	text, _ := json.Marshal(l)
	return fmt.Sprintf("line %d: %.520s", l.N, text)
}

type recorder struct {
	start time.Time
	mu    sync.Mutex
	out   *bufio.Writer // nil once the record has ended
}

func (r *recorder) now() float64 { return float64(time.Since(r.start).Microseconds()) / 1e6 }

// add writes a line that ends now. If it has no beginning, it begins now too.
func (r *recorder) add(l *Line) *Line {
	if l.T1 = r.now(); l.T0 == 0 {
		l.T0 = l.T1
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.out != nil {
		must(json.NewEncoder(r.out).Encode(l))
	}
	if l.Kind == "end" {
		must(r.out.Flush())
		r.out = nil
	}
	return l
}

func readRecord(path string) ([]*Line, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var lines []*Line
	for decoder := json.NewDecoder(file); decoder.More(); {
		l := &Line{N: len(lines) + 1}
		if err := decoder.Decode(l); err != nil {
			return nil, fmt.Errorf("line %d: %w", l.N, err)
		}
		lines = append(lines, l)
	}
	if len(lines) < 2 || lines[0].Setup == nil || lines[len(lines)-1].Kind != "end" {
		return nil, errors.New("the record is not whole")
	}
	return lines, nil
}
