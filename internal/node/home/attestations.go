package home

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

// Attestations returns the folder that has those of the window.
func (d Dir) Attestations() string { return filepath.Join(d.Data(), "attestations") }

// Handovers returns where the attestations of the charters are.
func (h *Home) Handovers(fs vfs.FS) attestdir.Handovers {
	return attestdir.Handovers{FS: fs, Folders: h.charterFolders()}
}

// EndorsementsDir is in [Home.StateDir].
const EndorsementsDir = "endorsements"

// Endorsements returns where the validators' signatures on the orders are.
func (h *Home) Endorsements(fs vfs.FS) attestdir.Endorsements {
	return attestdir.Endorsements{FS: fs, Folder: filepath.Join(h.StateDir(), EndorsementsDir)}
}

// owesHandover reports whether a key may still be needed to attest the end of one of its charters.
func (h *Home) owesHandover(key chain.PublicKey) bool {
	for ch := h.Genesis.CharterNumbered(0); ch != nil; ch = ch.Successor() {
		if next := ch.Successor(); next != nil && ch.IndexOfVoter(key) >= 0 && h.Handovers(vfs.Default).Lacks(next) {
			return true
		}
	}
	return false
}
