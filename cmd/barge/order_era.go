package main

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

// Of two orders the one with the later era wins. An era is the second in which the order was made, whenever its drafts were.

// signedSuffix names the file beside the operator's key that has its last [signing].
const signedSuffix = ".last-order"

// signing is what is remembered of the last order that a key has signed. It is zero if there was none.
type signing struct {
	chain.Order
	Drafted chain.Time `json:"drafted_at"`
}

func readSigning(g *chain.Genesis, key chain.PrivateKey, path string) (last signing, _ error) {
	if err := home.ReadJSON(path, &last); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return signing{}, fmt.Errorf("%w: it tells which order this key has signed last; remove it if this is to be a new one", err)
	} else if g.SignOrder(key, last.Order) != last.Order { // It is another chain's.
		return signing{}, nil
	}
	return last, nil
}

// isRepeatedBy reports whether merged drafts are those from which the order was made.
func (s signing) isRepeatedBy(draft forks.Order) bool {
	return s.Drafted == draft.Drafted && s.Hash == draft.Hash && s.Earliest == draft.Earliest && s.Era >= draft.Era
}

// eraOf returns that of the order which merged drafts become.
func (f *orderFlags) eraOf(draft forks.Order, last signing) (chain.Era, error) {
	switch age := now().Sub(draft.Drafted); {
	case draft.Drafted == 0:
		return draft.Era, nil
	case last.isRepeatedBy(draft):
		return last.Era, nil
	case age > f.maxAge:
		return 0, fmt.Errorf("the draft of block %d is %s old, and the order would give up all that was committed since: "+
			"write the draft again or, if the chain has not moved, raise --max-age", draft.Height, age.Round(time.Second))
	}
	return max(draft.Era, last.Era+1, presentEra()), nil
}

func now() chain.Time { return chain.TimeOf(time.Now()) }

func presentEra() chain.Era { return chain.Era(time.Now().Unix()) }

// outlast returns once the next order would get a later era by the clock alone, unless this one is far ahead of it.
func outlast(era chain.Era) {
	if era <= presentEra()+1 {
		time.Sleep(time.Until(time.Unix(int64(era)+1, 0)))
	}
}
