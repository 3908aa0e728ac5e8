package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

// An era must wait for the validators of every order and charter that its own order undoes, or they could go on beside it.
// The drafts' nodes may be from before those. So this file finds out what the operator's machine knows of them.

// proposedSuffix names the file, beside the operator's key, that has the last [proposed].
const proposedSuffix = ".last-charter"

// proposed is what is remembered of the last change of validators that the operator's key has proposed. It may have been announced since.
type proposed struct {
	Genesis chain.Hash `json:"genesis"`
	Number  uint64     `json:"number"`
	Era     chain.Era  `json:"era"`
}

// changesQuorums reports whether a charter has other validators or powers than the last. If not, the quorum that begins an era is one of both.
func changesQuorums(last, next *chain.Charter) bool {
	return len(last.Validators) != len(next.Validators) || slices.ContainsFunc(next.Validators, func(v chain.Member) bool {
		i := last.IndexOf(v.Key)
		return i < 0 || last.Validators[i].Power != v.Power
	})
}

// beside returns the files with some suffix in the folders of the operator's key and of --genesis.
func (f *orderFlags) beside(suffix string) (paths []string) {
	for _, file := range []string{f.keyFile, f.genesis} {
		if file == "" {
			continue
		}
		entries, _ := os.ReadDir(filepath.Dir(file)) // What cannot be listed is not known, and is then asked for.
		for _, entry := range entries {
			if path := filepath.Join(filepath.Dir(file), entry.Name()); strings.HasSuffix(path, suffix) && !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// recall has g remember the charters of the operator's checkpoints, and returns the orders that those know.
func (f *orderFlags) recall(g *chain.Genesis) (orders []chain.Order, _ error) {
	var checkpoints []chain.Checkpoint
	for _, file := range []string{f.keyFile, f.genesis} {
		if file == "" {
			continue
		}
		kept := g.Copy()
		if _, err := home.OpenCheckpoint(file, kept); err != nil {
			return nil, err
		}
		checkpoints = append(checkpoints, kept.Checkpoint())
		path := checkpointBeside(file, g)
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		c, err := chain.DecodeCheckpoint(data)
		if err != nil {
			return nil, fmt.Errorf("%s tells which charters the order undoes: %w", path, err)
		}
		checkpoints = append(checkpoints, c)
	}
	for _, c := range checkpoints {
		if c.Genesis == g.Hash() {
			rememberAll(g, c)
			orders = append(orders, c.Orders...)
		}
	}
	return orders, nil
}

// rememberAll has g know a checkpoint's charters of every branch, and makes none of them count.
func rememberAll(g *chain.Genesis, c chain.Checkpoint) {
	for _, link := range slices.Concat(c.Links, c.Void) { // Each comes after its parent.
		_ = g.Remember(link) // One that does not follow from this genesis has no validators to wait for.
	}
}

// past returns the last order that was noted, and gives merged drafts the orders and charters that they undo.
// It refuses to make a new order if it cannot know those, unless it is told.
func (f *orderFlags) past(g *chain.Genesis, order *forks.Order) (last signing, _ error) {
	notes, err := readSignings(g, append(f.notes(), f.beside(signedSuffix)...))
	if err != nil {
		return last, err
	}
	if f.lastOrder != "" && f.lastOrder != "none" {
		told, err := home.ReadOrder(g, f.lastOrder)
		if err != nil {
			return last, usageErrorf("--last-order: %w", err)
		}
		for _, o := range append(told.Undone, told.Order) {
			notes = append(notes, signing{Order: o})
		}
	}
	last = mergeSignings(notes)
	if len(f.notes()) == 0 { // It only writes a draft.
		return last, nil
	}
	seen, err := f.recall(g)
	if order.Undone = append(order.Undone, seen...); err != nil || order.Drafted == 0 {
		return last, err
	}
	if isNoted := slices.ContainsFunc(notes, func(s signing) bool { return s.Genesis == g.Hash() }); !isNoted && (f.lastOrder == "" || f.lastCharter < 0) {
		return last, usageErrorf("no file *%s of this chain lies beside the key or the genesis, so nothing says which orders and charters this order undoes, "+
			"and their validators could go on beside its era. Put the notes back. Or give --last-order the file of the last order, "+
			"or 'none' if the kept block is from after every order, and --last-charter the number of the last charter, which is 0 if there was no change", signedSuffix)
	}
	return last, f.checkCharters(g, *order)
}

// checkCharters fails if a charter may have been announced whose validators nobody here can name.
func (f *orderFlags) checkCharters(g *chain.Genesis, order forks.Order) error {
	const fetch = "run 'barge charter show' at a node that has it, with the same --genesis as here, or copy that node's folder charters/ beside the genesis"
	if f.lastCharter >= 0 {
		if !knowsCharter(g, proposed{Number: uint64(f.lastCharter)}) {
			return usageErrorf("the era must wait for the validators of charter %d, which neither the drafts nor the checkpoint know: %s", f.lastCharter, fetch)
		}
		return nil
	}
	for _, path := range f.beside(proposedSuffix) {
		var p proposed
		if err := home.ReadJSON(path, &p); err != nil {
			return fmt.Errorf("%w: it tells which charter was proposed last, so give that as --last-charter", err)
		} else if p.Genesis == g.Hash() && p.Era >= order.Branch && !knowsCharter(g, p) { // A proposal does not outlast its era.
			return usageErrorf("the operator has proposed charter %d, which neither the drafts nor the checkpoint know, so its validators could go on beside this order's era: "+
				"%s. Only if it was never announced, add --last-charter %d", p.Number, fetch, p.Number-1)
		}
	}
	return nil
}

// knowsCharter reports whether g has one of some number, on any branch, that was announced in some era or later.
func knowsCharter(g *chain.Genesis, p proposed) bool {
	c, numbers := g.Checkpoint(), map[chain.Hash]uint64{}
	return p.Number == 0 || slices.ContainsFunc(slices.Concat(c.Links, c.Void), func(link chain.Link) bool {
		named := link.Header.Charter
		numbers[named.Next] = numbers[named.InForce] + 1
		return numbers[named.Next] == p.Number && link.Certificate.Era >= p.Era
	})
}
