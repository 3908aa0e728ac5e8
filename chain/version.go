package chain

import (
	"errors"
	"fmt"
)

// Version names the protocol's rules: a header's layout, and what makes a block valid. The messages between nodes have a number of their own.
// A header has that of its charter, so new rules begin at a charter's first height. It never falls along a chain.
//
// A release keeps the rules of every earlier version for checking history, and takes part under each from 1 on.
// So code goes by [Charter.Version] or [Header.Version], and never by [CurrentVersion].
type Version uint8

// CurrentVersion is the latest that this release knows. Version 0 is in unversioned.go.
const CurrentVersion Version = 4

// Version4 is the first with ordered namespaces: [Registry.Ordered], a [Mark] on a blob, and [Header.Positions] that are not zero.
// It also lets an era's first block add more to [Header.Elapsed], and keeps a [Doubt] until a block has blobs.
// Its headers have the layout of version 3, so deployed contracts read them.
const Version4 Version = 4

// Version3 is the first whose headers have [Header.Tails], [Header.Outlived], [Header.Positions] and [Header.ShardRoots].
// The last two are always zero. It keeps a blob's leaf, the rows' trees, the attested claim and a header's bytes through its parent, which deployed contracts read.
const Version3 Version = 3

// MovingWindowVersion is the first under which the retry window follows the charter's retention. That is all that it changes.
const MovingWindowVersion Version = 2

// unstatedVersion is that of a genesis which names none. It also covers the headers of version 0 with which a migrated chain begins.
const unstatedVersion Version = 1

// ErrNewerVersion means that a header or a charter was made by a later release.
var ErrNewerVersion = errors.New("the header's version needs a newer release of Barge")

// CheckVersion fails, with an error that wraps [ErrNewerVersion] and names the release to install, unless this one knows ch's version.
func (ch *Charter) CheckVersion() error {
	if ch.Version > CurrentVersion {
		return newerVersionError{ch}
	}
	return nil
}

type newerVersionError struct{ charter *Charter }

func (e newerVersionError) Error() string {
	return fmt.Sprintf("from height %d the chain has version %d of the protocol, and this release knows only version %d: install Barge %s or later",
		e.charter.From, e.charter.Version, CurrentVersion, e.charter.Release)
}

func (newerVersionError) Unwrap() error { return ErrNewerVersion }
