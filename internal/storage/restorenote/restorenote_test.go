package restorenote

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDamageDoesNotChangeWhoWroteANote(t *testing.T) {
	c := Copies{vfs.NewMem(), []string{"data", "state"}}
	for _, isFound := range []bool{true, false, true} {
		err := c.Write(Note{Since: 1, Found: isFound})
		for _, folder := range c.Folders {
			err = errors.Join(err, c.put(folder, Name, []byte("{?")))
		}
		if note, damage := c.Read(5); err != nil || damage == nil || note != (Note{Since: 5, Found: isFound}) {
			t.Errorf("a note that was found: %v, is read as %+v: %v, %v", isFound, note, damage, err)
		}
	}
	if err := c.Write(Note{}); err != nil {
		t.Fatal(err)
	}
	if left, err := c.FS.List("data"); err != nil || len(left) > 0 {
		t.Errorf("its end leaves %v: %v", left, err)
	}
}
