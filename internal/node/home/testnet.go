package home

import (
	"crypto/rand"
	"regexp"
	"strings"
)

// testChainID is the form that 'barge init' and 'barge devnet' of every release have given a chain's ID. 'barge genesis' refuses it.
var testChainID = regexp.MustCompile(`^devnet-[a-z2-7]{6}$`)

// NewTestChainID returns a random ID for a test network.
func NewTestChainID() string { return "devnet-" + strings.ToLower(rand.Text()[:6]) }

// IsTestChainID reports whether a chain is a test network, whose nodes and proxies sign for local callers without a secret.
// The ID is part of the genesis, so homes of earlier releases need no new setting, and no copied setting opens a real node.
func IsTestChainID(id string) bool { return testChainID.MatchString(id) }
