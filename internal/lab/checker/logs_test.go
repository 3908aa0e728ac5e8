package checker

import "testing"

func TestEveryRaceForALog(t *testing.T) {
	c := LogConfig{Appenders: 3, Records: 2, Orders: 2}
	states, err := CheckLogs(c)
	if t.Logf("%+v: %d states", c, states); err != nil || states < 1000 {
		t.Fatal(err)
	}
}
