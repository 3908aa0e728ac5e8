package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

// Of two orders the one with the later era wins. A draft is also an unsigned order, which may be in force, and with a later era
// it would be a second rollback. So it keeps its era unless it is merged with others, and is refused if another order beats it.

// signedSuffix names the files, beside the operator's key and the genesis, that have the last [signing].
const signedSuffix = home.OrderNoteSuffix

// signing is what is remembered of the last order that was made, with a key or without. Its order is zero if there was none.
type signing struct {
	chain.Order
	Drafted chain.Time `json:"drafted_at,omitzero"`
	Carried chain.Hash `json:"carried,omitzero"`
	Genesis chain.Hash `json:"genesis"`
	Earlier []signing  `json:"earlier,omitempty"` // Any of them may be the one in force.
}

// notes returns the files in which the order is noted. A new draft has none.
func (f *orderFlags) notes() (paths []string) {
	if f.keyFile != "" {
		paths = append(paths, f.keyFile+signedSuffix)
	}
	if len(f.homes) == 0 {
		paths = append(paths, f.genesis+signedSuffix)
	}
	return paths
}

// readSignings returns the notes that are of a chain.
func readSignings(g *chain.Genesis, paths []string) (notes []signing, _ error) {
	for _, path := range paths {
		var s signing
		if err := home.ReadJSON(path, &s); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: it tells which order was made last; remove it, and write new drafts, if this is to be a new one", err)
		} else if s.Genesis == g.Hash() {
			notes = append(notes, s)
		}
	}
	return notes, nil
}

// mergeSignings returns the latest order that any of some notes has, with all the others.
func mergeSignings(notes []signing) (last signing) {
	var all []signing
	for _, s := range notes {
		all = append(all, s.history()...)
	}
	slices.SortStableFunc(all, func(a, b signing) int { return cmp.Compare(a.Era, b.Era) })
	for _, s := range all {
		if s.Era > last.Era {
			s.Earlier = last.history()
			last = s
		} else if s.IsSigned() && !last.IsSigned() {
			last.Order = s.Order
		}
	}
	return last
}

// history returns all orders that were noted, this one last.
func (s signing) history() []signing {
	if s.Era == 0 {
		return nil
	}
	earlier := s.Earlier
	s.Earlier = nil
	return append(earlier, s)
}

// write fails only if no file takes it.
func (s signing) write(paths []string) error {
	failures := make([]error, len(paths))
	for i, path := range paths {
		failures[i] = home.WriteJSON(path, s)
	}
	if slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

// isRepeatedBy reports whether merged drafts are the order itself, or those from which it was made.
func (s signing) isRepeatedBy(draft forks.Order) bool {
	return s.Hash == draft.Hash && s.Earliest == draft.Earliest && s.Carried == draft.CarriedHash() && (s.Era == draft.Era || s.Era > draft.Era && s.Drafted == draft.Drafted)
}

const signInForce = "To sign an order that is in force, take its draft from a node with --in-force"

// clockSlack is how far two machines' clocks may differ, however short --max-age is.
const clockSlack = time.Minute

// eraOf returns that of the order which merged drafts become.
func (f *orderFlags) eraOf(draft forks.Order, last signing) (chain.Era, error) {
	isSingle := len(f.drafts) == 1 && len(f.homes) == 0
	isRepeat := last.isRepeatedBy(draft) && (!isSingle || draft.Era == last.Era)
	switch age := now().Sub(draft.Drafted); {
	case draft.Drafted == 0:
		return draft.Era, nil
	case isRepeat && (last.IsSigned() || f.keyFile == ""): // A first signature lets an order spread, so its age counts.
		return last.Era, nil
	case age > f.maxAge:
		return 0, fmt.Errorf("the draft of block %d is %s old, and the order would give up all that was committed since: "+
			"write the draft again or, if the chain has not moved, raise --max-age. %s", draft.Height, age.Round(time.Second), signInForce)
	case -age-clockSlack > f.maxAge: // It would never get old.
		return 0, fmt.Errorf("the draft of block %d is dated %s ahead of this machine's clock, so its age is unknown: "+
			"correct the clock that is wrong, and write the draft again", draft.Height, -age.Round(time.Second))
	case isRepeat:
		return last.Era, nil
	case isSingle && (draft.Era > last.Era || draft.Era < last.Era && draft.Hash == last.Hash):
		return draft.Era, nil
	case isSingle || slices.ContainsFunc(last.Earlier, func(s signing) bool { return s.isRepeatedBy(draft) }):
		return 0, fmt.Errorf("this order may be in force, or be meant to replace order %d, which was made since: "+
			"to replace that, write new drafts, or add its file as another --draft. %s", last.Era, signInForce)
	}
	return max(draft.Era, last.Era+1, home.PresentEra()), nil
}

func now() chain.Time { return chain.TimeOf(time.Now()) }

// outlast returns once the next order would get a later era by the clock alone, unless this one is far ahead of it.
func outlast(era chain.Era) {
	if era <= home.PresentEra()+1 {
		time.Sleep(time.Until(time.Unix(int64(era)+1, 0)))
	}
}
