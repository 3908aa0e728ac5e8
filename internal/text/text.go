// Package text reads files and values in the forms in which people save and paste them.
package text

import (
	"io"
	"os"
	"strings"
	"unicode"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader yields UTF-8. If r begins with a byte order mark, that is dropped and names the encoding.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, encoding.BOMOverride(transform.Nop))
}

// ReadFile is [os.ReadFile] through [NewReader]. Use it for every file that a person may have edited.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(NewReader(file))
}

// Tidy removes what shells, editors and other programs leave around a value: white space,
// invisible characters and quotes. It is not for a path, in which any of those may be meant.
func Tidy(value string) string {
	return strings.TrimFunc(value, func(r rune) bool {
		return unicode.IsSpace(r) || unicode.In(r, unicode.Cf, unicode.Quotation_Mark) || r == '`'
	})
}

// List splits values at commas and white space, and tidies each.
func List(values ...string) (list []string) {
	for _, value := range strings.FieldsFunc(strings.Join(values, ","), func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		if value = Tidy(value); value != "" {
			list = append(list, value)
		}
	}
	return list
}
