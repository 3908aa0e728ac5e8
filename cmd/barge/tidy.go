package main

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/internal/text"
)

// pathWord matches the words by which the help shows that a flag or an argument is a path.
var pathWord = regexp.MustCompile(`(?i)file|folder|dir|path|program|contact`)

// tidyValues has every flag and argument that is no path read as it was meant, however it was pasted.
func tidyValues(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		tidyValues(child)
	}
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if takes, _ := pflag.UnquoteUsage(flag); takes == "folder" {
			flag.Value = localFolder{flag.Value, strings.Contains(flag.Usage, "s3://")}
			flag.DefValue = strings.TrimPrefix(flag.DefValue, "[]")
		} else if takes != "" && !pathWord.MatchString(takes) {
			flag.Value = tidied{flag.Value, cmd.Flags()}
			flag.DefValue = strings.TrimPrefix(flag.DefValue, "[]") // The help knows this form of an empty default only for its own types.
		}
	})
	if work := cmd.RunE; work != nil {
		words := text.List(cmd.Use)[1:]
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			for i := range min(len(args), len(words)) {
				if !pathWord.MatchString(words[i]) {
					args[i] = text.Tidy(args[i])
				}
			}
			return work(cmd, args)
		}
	}
}

// localFolder refuses what was surely meant for another place than the current folder, where a command would make it.
type localFolder struct {
	pflag.Value
	takesURLs bool
}

// elsewhere matches the start of a URL, and of a path on another host as scp takes it. A folder that is named by a time has a colon too.
var elsewhere = regexp.MustCompile(`^[\w.@+-]+:([^0-9]|$)`)

func (f localFolder) Set(value string) error {
	switch {
	case strings.HasPrefix(value, "~"):
		return fmt.Errorf("nothing has expanded the ~: give the whole path, or ./%s for a folder of that name", value)
	case elsewhere.MatchString(value) && !(f.takesURLs && strings.Contains(value, "://")):
		return fmt.Errorf("that is no folder of this machine: mount it and give its path, or give ./%s for a folder of that name", value)
	}
	return f.Value.Set(value)
}

type tidied struct {
	pflag.Value
	others *pflag.FlagSet
}

func (t tidied) Set(value string) error {
	if name, isFlag := strings.CutPrefix(value, "--"); isFlag && t.others.Lookup(name) != nil {
		return errors.New("that is the next flag, so the value is missing: is a shell variable empty?")
	}
	switch kind := strings.TrimRight(t.Type(), "0123456789"); kind {
	case "stringSlice":
		return t.Value.Set(strings.Join(text.List(value), ","))
	case "int", "uint": // The library would read 0100 as octal.
		number, ok := new(big.Int).SetString(text.Tidy(value), 10)
		if !ok {
			return errors.New("give a whole number, in decimal digits alone")
		}
		return t.Value.Set(number.String())
	}
	return t.Value.Set(text.Tidy(value))
}
