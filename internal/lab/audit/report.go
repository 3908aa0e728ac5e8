package audit

import (
	"fmt"
	"slices"
	"strings"
)

// Promise is one thing that the checker judges. docs/promises.md spells each out.
type Promise int

// The promises, in the order of a report.
const (
	Agreement Promise = iota
	WholeBlocks
	Contiguity
	SingleSignature
	TrueReceipts
	ExactBytes
	Expiry
	NeverDenied
	SingleSlot
	Batches
	FinalRefusals
	Payloads
	OneRegistry
	Authorship
	Shares
	Progress
	promises
)

func (p Promise) String() string {
	return [promises]string{
		Agreement:       "one block at each height",
		WholeBlocks:     "no commit without every blob",
		Contiguity:      "contiguous heights, only forward",
		SingleSignature: "one signature for each position",
		TrueReceipts:    "receipts are true",
		ExactBytes:      "exact bytes or a clear refusal",
		Expiry:          "expired after the window, not before",
		NeverDenied:     "no 404 for a saved blob",
		SingleSlot:      "no second slot in the retry window",
		Batches:         "a batch shares one block, in order",
		FinalRefusals:   "a refused post is never committed",
		Payloads:        "a payload is whole or not at all",
		OneRegistry:     "one registry at each height",
		Authorship:      "no blob without its author's signature",
		Shares:          "no flood takes a namespace's share",
		Progress:        "progress once faults heal",
	}[p]
}

// maxExamples bounds the counter-examples that are kept for one promise.
const maxExamples = 5

// Verdict is the outcome for one promise.
type Verdict struct {
	Checked, Breaches int
	Examples          []string
}

// Report is the outcome for a record.
type Report struct {
	Verdicts [promises]Verdict // by Promise
	// UndetectableLosses counts the second signatures that no validator could
	// have avoided. Charged names their signers, who then count among the f.
	UndetectableLosses int
	Charged            []string
	// TooManyFaulty is set if the Byzantine and the charged hold a third of the
	// power. Breaches are reported all the same, but nothing was promised.
	TooManyFaulty bool
}

// Broken reports whether any promise was breached.
func (r Report) Broken() bool {
	return slices.ContainsFunc(r.Verdicts[:], func(v Verdict) bool { return v.Breaches > 0 })
}

// Unchecked returns the promises that nothing in the record put to the test, apart from those that it was not meant to test.
func (r Report) Unchecked(except ...Promise) (unchecked []Promise) {
	for p := range promises {
		if r.Verdicts[p].Checked == 0 && !slices.Contains(except, p) {
			unchecked = append(unchecked, p)
		}
	}
	return unchecked
}

// Add folds in the counts and examples of another run.
func (r *Report) Add(other Report) {
	for p, v := range other.Verdicts {
		sum := &r.Verdicts[p]
		sum.Checked += v.Checked
		sum.Breaches += v.Breaches
		sum.Examples = append(sum.Examples, v.Examples[:min(len(v.Examples), maxExamples-len(sum.Examples))]...)
	}
	r.UndetectableLosses += other.UndetectableLosses
}

// String gives a line for each promise, with its counter-examples below it.
func (r Report) String() string {
	var b strings.Builder
	for p, v := range r.Verdicts {
		switch {
		case v.Breaches > 0:
			fmt.Fprintf(&b, "BROKEN     %-38s %d of %d checks failed\n", Promise(p), v.Breaches, v.Checked)
		case v.Checked == 0:
			fmt.Fprintf(&b, "UNCHECKED  %-38s nothing in the record tests it\n", Promise(p))
		default:
			fmt.Fprintf(&b, "held       %-38s %d checks\n", Promise(p), v.Checked)
		}
		for _, example := range v.Examples {
			fmt.Fprintf(&b, "             %s\n", example)
		}
	}
	if r.UndetectableLosses > 0 {
		fmt.Fprintf(&b, "Signatures lost beyond detection: %d. Counted among the f: %v\n", r.UndetectableLosses, r.Charged)
	}
	if r.TooManyFaulty {
		b.WriteString("A third of the voting power or more was faulty, which is more than the promises allow for.\n")
	}
	return b.String()
}

// holds counts one check of a promise, and returns its outcome.
func (j *judge) holds(p Promise, ok bool) bool {
	j.report.Verdicts[p].Checked++
	return ok
}

func (j *judge) breach(p Promise, format string, args ...any) {
	v := &j.report.Verdicts[p]
	if v.Breaches++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}
