package reply

import (
	"maps"
	"net/url"
	"regexp"
	"slices"

	"github.com/barge-chain/barge/client"
)

var namesStart = regexp.MustCompile(`(?i)from|^form$|^(start|since|after|begin|first|offset|cursor|last.?event)|height|number`)

// RefuseMisspeltStart is for a stream that is about to begin at the next block, since its URL has none of the proper names for a start.
// It refuses a parameter that seems meant as one. Others pass, since a provider may want its key in the query.
func RefuseMisspeltStart(query url.Values, proper string) error {
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if namesStart.MatchString(name) && query.Get(name) != "" {
			return Refuse(client.ErrInvalid, "This stream has no parameter %.40q. To say where it begins, give %s.", name, proper)
		}
	}
	return nil
}
