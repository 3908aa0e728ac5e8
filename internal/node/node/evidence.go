package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/text"
)

// evidencePerValidator bounds the file and the log. One pair convicts, and a
// bound for each validator means that no Byzantine node can crowd out the case against another.
const evidencePerValidator = 4

// evidence is one line of the evidence file: two signatures on different
// digests at one position, which anyone can check against the genesis.
type evidence struct {
	Validator  string             `json:"validator"`
	Height     uint64             `json:"height"`
	Round      int                `json:"round"`
	Step       string             `json:"step"`
	Index      int                `json:"index"`
	Era        chain.Era          `json:"era,omitempty"`
	Digests    [2]chain.Hash      `json:"digests"`
	Signatures [2]chain.Signature `json:"signatures"`
}

func newEvidence(g *chain.Genesis, a, b chain.Statement) evidence {
	return evidence{
		g.CharterAt(a.Height).Validators[a.Signer].Name, a.Height, a.Round, a.Step.String(), a.Index, a.Era,
		[2]chain.Hash{a.Digest, b.Digest}, [2]chain.Signature{a.Signature, b.Signature},
	}
}

// ReadEvidence returns the statements in an evidence file, two for each case,
// without verifying them. It skips lines that are damaged.
func ReadEvidence(g *chain.Genesis, path string) (statements []chain.Statement, err error) {
	text, err := text.ReadFile(path)
	for line := range bytes.Lines(text) {
		var e evidence
		if json.Unmarshal(line, &e) != nil {
			continue
		}
		signer := slices.IndexFunc(g.CharterAt(e.Height).Validators, func(v chain.Member) bool { return v.Name == e.Validator })
		at := chain.Position{Height: e.Height, Round: e.Round, Step: chain.Open, Index: e.Index}
		for at.Step < chain.Pass && at.Step.String() != e.Step {
			at.Step++
		}
		for i, digest := range e.Digests {
			statements = append(statements, chain.Statement{Position: at, Era: e.Era, Digest: digest, Signer: signer, Signature: e.Signatures[i]})
		}
	}
	return statements, err
}

// evidenceFile holds a line of JSON for each case. It is used only on the loop.
type evidenceFile struct {
	path string
	seen map[string]int // cases against each validator since this node started
}

// add reports whether e is among the first cases against its validator since
// the node started, and then appends it unless the file has enough of them.
func (f *evidenceFile) add(e evidence) (news bool, err error) {
	if f.seen[e.Validator]++; f.seen[e.Validator] > evidencePerValidator {
		return false, nil
	}
	text, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return true, err
	}
	var kept []evidence
	for line := range bytes.Lines(text) {
		if old := (evidence{}); json.Unmarshal(line, &old) == nil && old.Validator == e.Validator {
			kept = append(kept, old)
		}
	}
	if len(kept) >= evidencePerValidator || slices.Contains(kept, e) {
		return true, nil
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return true, err
	}
	if len(text) > 0 && !bytes.HasSuffix(text, []byte("\n")) {
		_, err = file.WriteString("\n") // A line that a full disk cut short must not spoil this one.
	}
	return true, errors.Join(err, json.NewEncoder(file).Encode(e), file.Sync(), file.Close())
}

func (n *node) observeEvidence(pair []chain.Statement) {
	e := newEvidence(n.home.Genesis, pair[0], pair[1])
	n.metrics.equivocations.WithLabelValues(e.Validator).Inc()
	news, err := n.evidence.add(e)
	if news {
		n.log.Error("a validator signed twice", "validator", e.Validator, "position", pair[0].Position.String(),
			"digest_1", e.Digests[0], "signature_1", e.Signatures[0], "digest_2", e.Digests[1], "signature_2", e.Signatures[1])
	}
	if err != nil {
		n.log.Error("cannot keep the evidence", "error", diskerr.Explain(err))
	}
}
