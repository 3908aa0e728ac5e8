package client

import (
	"encoding/json"
	"regexp"
	"slices"
)

// control matches a control character in a JSON string, escaped or not. It matches an escaped backslash too, so as to step over it.
var control = regexp.MustCompile(`\\(\\|[bfnrt]|(?i:u00([0189][0-9a-f]|7f)))|[\x{7f}-\x{9f}]`)

// unmarshal decodes a node's answer with a space for each control character, so that its text cannot drive a terminal or forge a line.
func unmarshal(data []byte, value any) error {
	if slices.ContainsFunc(data, func(b byte) bool { return b == '\\' || b >= 0x7f }) {
		data = control.ReplaceAllFunc(data, func(match []byte) []byte {
			if string(match) == `\\` {
				return match
			}
			return []byte(" ")
		})
	}
	return json.Unmarshal(data, value)
}
