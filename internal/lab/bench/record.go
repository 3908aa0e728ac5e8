package bench

import (
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// RecordSuffix ends the name of a record's file, which is gzipped JSON.
const RecordSuffix = ".record.json.gz"

// Record is what one host saw of a run. It is kept small, because hundreds of
// them have to be copied to one place.
type Record struct {
	Plan       Plan       `json:"plan"`
	Host       string     `json:"host"`
	Pace       chain.Pace `json:"pace"`
	Interval   Seconds    `json:"interval"`  // of the chain's blocks
	MaxBlobs   int        `json:"max_blobs"` // in a block
	AllNodes   int        `json:"all_nodes"` // on all hosts
	Retention  Seconds    `json:"retention"`
	MaxPayload int        `json:"max_payload"` // in bytes
	Signed     bool       `json:"signed"`      // the senders had keys and shares of their own

	Posts    []Post    `json:"posts"`
	Flood    []Post    `json:"flood"`
	Reads    Reads     `json:"reads"`
	Blocks   []Block   `json:"blocks"`
	Nodes    []*Log    `json:"nodes"`
	Faults   []Fault   `json:"faults"`
	Restarts []Restart `json:"restarts"`
	Refusals []Refusal `json:"refusals"`
	Scanned  int       `json:"scanned"` // bytes that the scanners read and checked
	// DriverCores is how many cores the run's own process took while the load lasted, with any emulated links.
	DriverCores float64 `json:"driver_cores"`
	// NodeCores is the same for the nodes that the run started. CoresAwaited is how many of their threads were waiting for a core, on average.
	NodeCores    float64 `json:"node_cores,omitzero"`
	CoresAwaited float64 `json:"cores_awaited,omitzero"`
	// LatePackets is the share of packets that a router, short of processors, delivered over 20 ms late.
	LatePackets float64 `json:"late_packets,omitzero"`
	// Failures are the first wrong answers. Any one fails the run.
	Failures []string `json:"failures"`
}

// Post is the fate of one post.
type Post struct {
	Blob      ID              `json:"blob"` // its last, which for a payload is a manifest
	Class     traffic.Class   `json:"class,omitempty"`
	Size      int             `json:"size"`
	Namespace chain.Namespace `json:"namespace"`
	Due       Seconds         `json:"due"`
	Sent      Seconds         `json:"sent"`     // the first attempt, which a busy host makes late
	Answered  Seconds         `json:"answered"` // the last attempt
	Attempts  int             `json:"attempts"`
	Node      string          `json:"node"`   // that saved it, or else that of the last attempt
	Height    uint64          `json:"height"` // zero if it was not saved
	// Read is how long after the receipt a post with a class had been read back and checked.
	Read Seconds `json:"read,omitzero"`
	// Error is why the last attempt that failed did so.
	Error string `json:"error,omitempty"`
}

// Wait is the time from when the post was due until it was saved.
func (p Post) Wait() Seconds {
	if p.Height == 0 {
		return Never
	}
	return p.Answered - p.Due
}

// Reads sums up a host's reads.
type Reads struct {
	// Micros counts the reads that returned the right bytes by how many
	// microseconds they took, to two digits.
	Micros map[int64]int `json:"micros"`
	// Unanswered counts those that honestly gave nothing, by the reason.
	Unanswered map[string]int `json:"unanswered"`
}

// Block is what the report needs of a committed header.
type Block struct {
	Height   uint64  `json:"height"`
	Time     Seconds `json:"time"` // by its proposer's clock
	Slot     Seconds `json:"slot"`
	Proposer string  `json:"proposer"`
	Round    int     `json:"round"` // in which it was committed
	Blobs    int     `json:"blobs"`
	Bytes    int     `json:"bytes"`
}

// Log is what one node did.
type Log struct {
	Name    string    `json:"name"`
	Role    home.Role `json:"role"`
	Region  string    `json:"region"`
	Commits []Event   `json:"commits"` // as its stream of blocks announced them
	Trace   []Event   `json:"trace"`   // as the node itself timed them
	Samples []Sample  `json:"samples"`
	// PeakRSS is the most bytes that the process ever had resident. It is zero unless the run started the node.
	PeakRSS float64 `json:"peak_rss"`
	// Queued is how many seconds its threads waited for a core while the load lasted, likewise. Machine is its host's use in that time.
	Queued  float64 `json:"queued,omitzero"`
	Machine Machine `json:"machine,omitzero"`
}

// Event is a moment at a node, by its host's clock.
type Event struct {
	At     Seconds           `json:"at"`
	Kind   replica.EventKind `json:"kind,omitzero"`
	Height uint64            `json:"height,omitzero"`
	Round  int               `json:"round,omitzero"`
	Hash   ID                `json:"hash,omitzero"`
}

// Sample is one reading of a node's metrics. All but RSS count from Started.
type Sample struct {
	At       Seconds `json:"at"`
	Started  float64 `json:"started"` // tells one process from the next
	CPU      float64 `json:"cpu"`     // seconds
	Loop     float64 `json:"loop"`    // seconds in which the protocol's goroutine was busy
	RSS      float64 `json:"rss"`     // this and the rest are bytes
	Received float64 `json:"received"`
	Sent     float64 `json:"sent"`
	Written  float64 `json:"written"`
}

// ID is the start of a hash: enough to tell apart the blobs and blocks of a run.
type ID string

func idOf(h chain.Hash) ID { return ID(hex.EncodeToString(h[:6])) }

// Seconds is a span of time, or an instant as the span since [Plan.Start].
type Seconds float64

// Never is the wait for what did not happen. In JSON it is null.
var Never = Seconds(math.Inf(1))

func secondsOf(d time.Duration) Seconds { return Seconds(d.Seconds()) }

// Duration converts a span that is not [Never].
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// String gives milliseconds' precision and no unit.
func (s Seconds) String() string {
	if s == Never {
		return "inf"
	}
	return strconv.FormatFloat(float64(s), 'f', 3, 64)
}

// MarshalJSON rounds to a tenth of a millisecond.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if s == Never {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(s)*1e4) / 1e4)
}

// UnmarshalJSON reads a number, or null for [Never].
func (s *Seconds) UnmarshalJSON(data []byte) error {
	*s = Never
	return json.Unmarshal(data, (*float64)(s)) // null leaves it alone.
}

// Save writes r to a file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zipped).Encode(r), zipped.Close(), file.Close())
}

// LoadRecord is the inverse of [Record.Save].
func LoadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var r Record
	zipped, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(zipped).Decode(&r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole record: %w", path, err)
	}
	return &r, nil
}
