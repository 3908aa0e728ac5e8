package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
)

// kinds has a decoder for each type of observation, by its name.
var kinds = map[string]func(json.RawMessage) (Observation, error){
	"Byzantine": decode[Byzantine], "Started": decode[Started], "Commit": decode[Commit],
	"Range": decode[Range], "Block": decode[Block], "Signed": decode[Signed],
	"Recalled": decode[Recalled], "Post": decode[Post], "Read": decode[Read],
	"Registry": decode[Registry], "Governed": decode[Governed], "Authored": decode[Authored],
	"Lookup": decode[Lookup], "Listing": decode[Listing], "BlockRead": decode[BlockRead],
	"PayloadPost": decode[PayloadPost], "PayloadRead": decode[PayloadRead], "Healed": decode[Healed], "Timely": decode[Timely],
}

func decode[T Observation](data json.RawMessage) (Observation, error) {
	var o T
	err := json.Unmarshal(data, &o)
	return o, err
}

// Line is an observation as JSON, under the name of its type:
//
//	{"Started":{"At":"2027-01-04T16:00:00Z","Node":"v003","Disk":"empty"}}
type Line struct{ Observation }

// MarshalJSON writes one line's worth, without the newline.
func (l Line) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]Observation{reflect.TypeOf(l.Observation).Name(): l.Observation})
}

// UnmarshalJSON is the inverse of [Line.MarshalJSON].
func (l *Line) UnmarshalJSON(data []byte) (err error) {
	var named map[string]json.RawMessage
	if err := json.Unmarshal(data, &named); err != nil {
		return err
	}
	if len(named) != 1 {
		return errors.New("a line must hold one observation")
	}
	for kind, body := range named {
		if kinds[kind] == nil {
			return fmt.Errorf("%q is not a kind of observation", kind)
		}
		l.Observation, err = kinds[kind](body)
	}
	if c, ok := l.Observation.(Commit); ok && c.Header == nil {
		return errors.New("a commit needs a header")
	}
	return err
}
