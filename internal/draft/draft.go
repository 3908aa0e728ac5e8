// Package draft switches on designs that are only being measured, in healthy runs. None of them is safe under faults.
package draft

import (
	"cmp"
	"os"
	"strconv"
)

// Sizes are in KiB, and zero turns a design off.
var (
	Trust = number("DRAFT_TRUST") << 10 // how much of a block's last rows gets a prevote on trust
	Near  = number("DRAFT_NEAR") << 10  // how much of a block's last rows is dealt to each region
	Alone = number("DRAFT_ALONE") > 0   // a region does not count on the proposer's
	Spare = number("DRAFT_SPARE")       // how many more shards than it needs a region is dealt
	// From which step of the parent rows are urgent, and dealt to each region: 1 once it is prevoted, 2 precommitted, 3 or 0 committed.
	UrgentFrom, NearFrom = cmp.Or(number("DRAFT_UFROM"), 3), cmp.Or(number("DRAFT_NFROM"), 3)
	Urgent               = cmp.Or(number("DRAFT_URGENT")<<10, 896<<10) // the largest urgent row
	Needed               = number("DRAFT_NEEDED")                      // the percentage of its shards that rebuilds an urgent row
	Regions              = number("DRAFT_REGIONS") > 0                 // only a validator's region and the proposer's relay it such a row
	Log                  = number("DRAFT_LOG") > 0
)

func number(name string) int {
	n, _ := strconv.Atoi(os.Getenv(name))
	return n
}
