package chain

import (
	"fmt"
	"math"
	"regexp"
	"time"
)

// Time is block time: milliseconds since the Unix epoch. It is a type of its
// own so that it cannot be mixed up with the monotonic clock of timeouts.
type Time int64

// TimeOf converts a reading of the wall clock.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// Std returns t as a UTC [time.Time].
func (t Time) Std() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns t+d, with d cut to whole milliseconds.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Milliseconds()) }

// Sub returns t-u. It saturates, so a hostile time cannot wrap around.
func (t Time) Sub(u Time) time.Duration { return t.Std().Sub(u.Std()) }

func (t Time) String() string { return t.Std().Format("2006-01-02T15:04:05.000Z") }

// MarshalText writes RFC 3339.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText reads RFC 3339.
func (t *Time) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(time.RFC3339, string(text))
	*t = TimeOf(parsed)
	return err
}

// Duration is a [time.Duration] that is written as text, such as "432h0m0s".
type Duration struct{ time.Duration }

// MarshalText writes Go's duration syntax.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads what [ParseDuration] does.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = ParseDuration(string(text))
	return err
}

// leadingDays splits a duration such as 1d12h into its days and the rest.
var leadingDays = regexp.MustCompile(`^([\d.]+)d([\d.].*)?$`)

// ParseDuration reads Go's duration syntax, which here may begin with days of 24 hours, as in 18d or 1d12h.
func ParseDuration(text string) (time.Duration, error) {
	days, rest := "0", text
	if parts := leadingDays.FindStringSubmatch(text); parts != nil {
		days, rest = parts[1], "0s"+parts[2]
	}
	hours, errDays := time.ParseDuration(days + "h") // one for each day
	d, errRest := time.ParseDuration(rest)
	if errDays != nil || errRest != nil || hours > (math.MaxInt64-max(d, 0))/24 {
		return 0, fmt.Errorf("a duration has a unit and is under 292 years, such as 500ms, 90s, 12h or 18d, not %q", text)
	}
	return 24*hours + d, nil
}
