//go:build linux

package main

import (
	"math"
	"reflect"
	"slices"
)

// Charter is as /v1/charter has it. The box verifies blocks by the charters that it has meant, and not by those that nodes show.
type Charter struct {
	Number     uint64   `json:"number"`
	ID         string   `json:"id"`
	From       uint64   `json:"from_height"`
	Validators []Member `json:"validators"`
	MaxBlobs   int      `json:"max_blobs"`
	BlockBytes int      `json:"block_bytes"`
	Operator   string   `json:"operator"`
	Window     float64  `json:"window,omitempty"` // the retention in seconds, once the box has changed it
}

// Member is a validator under a charter.
type Member struct {
	Node      string `json:"node,omitempty"` // as the record calls it
	Name      string `json:"name"`
	Key       string `json:"key"`
	VotingKey string `json:"voting_key"`
	BLSKey    string `json:"bls_key"`
	Power     uint64 `json:"power"`
}

// Charters are all of a chain's, from the first.
type Charters []*Charter

func (all Charters) at(height uint64) (governing *Charter) {
	for _, c := range all {
		if c.From <= height {
			governing = c
		}
	}
	return governing
}

func (c *Charter) index(node string) int {
	return slices.IndexFunc(c.Validators, func(m Member) bool { return m.Node == node })
}

func (c *Charter) power(indexes []int) (some, all uint64) {
	for i, m := range c.Validators {
		if all += m.Power; slices.Contains(indexes, i) {
			some += m.Power
		}
	}
	return some, all
}

func (c *Charter) isQuorum(indexes []int) bool {
	some, all := c.power(indexes)
	return 3*some > 2*all
}

// charters wants each header's charters to follow from its parent's, and just those changes to come into force that a quorum has approved.
func (v *verdict) charters() {
	var last float64 // when the last announcement was seen
	for height := uint64(2); height <= v.top(); height++ {
		b, want, c := v.chain[height], v.chain[height-1].Charter, v.Charters.at(height)
		if want.Wait > 0 {
			if want.Wait--; want.Wait == 0 {
				want.InForce, want.Next = want.Next, ""
			}
		}
		if want.Wait == 0 && b.Charter.Wait > 0 {
			var approvers []int
			isRotation := false
			for _, l := range v.of["charter"] {
				if l.T0 > last && l.T0 <= v.seen[height] {
					if isRotation = isRotation || l.What == "rotate"; l.What == "approver" {
						approvers = append(approvers, c.index(l.Node))
					}
				}
			}
			v.expect(c.isQuorum(approvers) || isRotation, "G1", "a charter was announced that too few had approved", v.served[height])
			want.Next, want.Wait, last = b.Charter.Next, charterWait, v.seen[height]
		}
		v.expect(b.Charter == want && want.InForce == c.ID, "G1", "a header names the wrong charter", v.served[height-1:height+1]...)
	}
	for _, l := range v.of["charter"] {
		switch {
		case l.Bad != "":
			v.expect(l.Code == 400, "G2", "a bad change of the charter did not end with exit code 2", l)
		case l.What == "rotate":
			v.expect(l.Code == 200, "G4", "a rotation failed", l)
		default:
			inForce := l.What != "crossed" || v.chain[min(l.Height, v.top())].Charter.InForce == l.Got
			v.expect(inForce && (l.Code == 200 || l.Code == 504), "G1", "a valid change of the charter was refused, or never came into force", l)
		}
	}
	for _, l := range v.of["post"] {
		c := v.Charters.at(max(v.possible(l.T1), 1))
		if l.What == "registry" && l.Bad == "" && c.Operator != v.Charters[0].Operator {
			v.answer(l.Code != 400, "G8", "a committed registry was called invalid under a new operator's key (like bug 982)", l)
		}
		for _, receipt := range l.Receipts {
			if b := v.chain[min(receipt.Height, v.top())]; c.Number > 0 && receipt.BlockHash != "" && b.Doubt.Left == 0 {
				window := receipt.ExpiresAt.Sub(b.Time).Seconds()
				v.answer(math.Abs(window-v.retention(b.Height)) < 0.002, "G8", "a receipt does not have the retention of its block's charter", l, v.served[b.Height])
			}
		}
	}
	for _, l := range filter(slices.Concat(v.of["post"], v.of["read"]), func(l *Line) bool { return l.Tag == "signerless" }) {
		v.timing(l.Code == 200, l.T0, l.T1, "G5", "a "+l.Kind+" failed at a node whose signer was away", l)
	}
	for _, l := range v.of["shown"] {
		if v.form(l); l.Charter != nil {
			v.answer(v.isMeant(*l.Charter), "G1", "a node shows a charter that nobody meant", l)
			v.answer(l.Charter.Number >= v.Charters.at(v.known(l.T0-stale)).Number, "G3", "a node says that a charter is in force which ended over 6 s ago", l)
		}
	}
}

func (v *verdict) isMeant(shown Charter) bool {
	return slices.ContainsFunc(v.Charters, func(c *Charter) bool {
		meant := *c
		meant.Validators, meant.Window = slices.Clone(c.Validators), 0
		for i := range meant.Validators {
			meant.Validators[i].Node = ""
		}
		return reflect.DeepEqual(meant, shown)
	})
}
