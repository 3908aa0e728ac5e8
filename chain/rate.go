package chain

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Rate is a number of full blobs a second, in millionths. It is an integer so that
// every node adds up the same shares to the same sum.
type Rate uint64

// BlobPerSecond is the Rate that is written as 1.
const BlobPerSecond Rate = 1_000_000

const rateDecimals = 6

// Rate returns how many full blobs a second the chain carries in the long run.
func (p Params) Rate() Rate {
	return Rate(p.blockBytes()) * BlobPerSecond * 1000 / MaxBlobSize / Rate(p.BlockInterval.Milliseconds())
}

// Rate is [Params.Rate] under the charter's limit.
func (ch *Charter) Rate() Rate {
	return Params{BlockBytes: ch.BlockBytes, BlockInterval: ch.BlockInterval}.Rate()
}

// Period returns the time that one blob takes at a rate, which must not be zero.
func (r Rate) Period() time.Duration {
	return time.Second * time.Duration(BlobPerSecond) / time.Duration(r)
}

// ParseRate reads a decimal number of blobs a second, such as 0.5.
func ParseRate(s string) (Rate, error) {
	whole, fraction, _ := strings.Cut(s, ".")
	if whole+fraction != "" && len(fraction) <= rateDecimals {
		if n, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", rateDecimals-len(fraction)), 10, 63); err == nil {
			return Rate(n), nil
		}
	}
	return 0, fmt.Errorf("a rate is a number of full blobs a second with at most %d decimals, such as 0.5, not %q", rateDecimals, s)
}

func (r Rate) String() string {
	s := fmt.Sprintf("%d.%0*d", uint64(r/BlobPerSecond), rateDecimals, uint64(r%BlobPerSecond))
	return strings.TrimSuffix(strings.TrimRight(s, "0"), ".")
}

// MarshalJSON writes a number of blobs a second.
func (r Rate) MarshalJSON() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalJSON reads a number of blobs a second, which may be quoted as the commons' is.
func (r *Rate) UnmarshalJSON(text []byte) (err error) {
	*r, err = ParseRate(strings.Trim(string(text), `"`))
	return err
}

// Commons is the rule for all names that are not registered. It is one of the
// two constants, or else the [Rate] that is reserved for those names together.
type Commons Rate

const (
	// CommonsClosed refuses every post to a name that is not registered.
	CommonsClosed Commons = 0
	// CommonsOpen gives the commons whatever share no namespace has reserved.
	// That may be none, and then it still gets the slots that others leave empty.
	CommonsOpen Commons = math.MaxUint64
)

// IsOpen reports whether names that are not registered can be posted to.
func (c Commons) IsOpen() bool { return c != CommonsClosed }

func (c Commons) String() string {
	switch c {
	case CommonsClosed:
		return "closed"
	case CommonsOpen:
		return "open"
	}
	return Rate(c).String()
}

// MarshalText writes "closed", "open" or a rate.
func (c Commons) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText is the inverse of [Commons.MarshalText]. It refuses a rate of 0, which could mean either word.
func (c *Commons) UnmarshalText(text []byte) error {
	switch rate, err := ParseRate(string(text)); {
	case string(text) == "closed":
		*c = CommonsClosed
	case string(text) == "open":
		*c = CommonsOpen
	case err == nil && rate > 0:
		*c = Commons(rate)
	default:
		return fmt.Errorf(`the commons is "open", "closed" or a share above 0 such as 0.5, not %q`, text)
	}
	return nil
}
