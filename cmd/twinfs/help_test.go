package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func eachCommand(parent *cobra.Command, visit func(*cobra.Command)) {
	for _, cmd := range parent.Commands() {
		if !cmd.Hidden {
			visit(cmd)
			eachCommand(cmd, visit)
		}
	}
}

func TestEveryCommandHasAnExampleOfItself(t *testing.T) {
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		if cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("`%s` needs a Short, and an Example that uses it", cmd.CommandPath())
		}
	})
}

func TestExamplesUseOnlyFlagsThatExist(t *testing.T) {
	root := rootCommand()
	eachCommand(root, func(cmd *cobra.Command) {
		for line := range strings.Lines(cmd.Example) {
			words := strings.Fields(line)
			if len(words) == 0 || words[0] != "twinfs" {
				continue
			}
			if end := slices.IndexFunc(words, func(w string) bool { return strings.ContainsAny(w, "|#&;") }); end >= 0 {
				words = words[:end]
			}
			used, _, err := root.Find(words[1:])
			for _, word := range words {
				name, _, _ := strings.Cut(word, "=")
				if name, long := strings.CutPrefix(name, "--"); err != nil || long && name != "help" && used.Flag(name) == nil {
					t.Errorf("the example %q would fail at %s", line, word)
				}
			}
		}
	})
}

func TestCommandsThatListOrReportOfferJSON(t *testing.T) {
	verbs := []string{"List", "Show", "Report", "Describe", "Measure", "Check", "Count"}
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		verb, _, _ := strings.Cut(cmd.Short, " ")
		if slices.Contains(verbs, strings.TrimSuffix(verb, ",")) && !cmd.HasSubCommands() && cmd.Flag("json") == nil {
			t.Errorf("`%s` (%s) needs --json", cmd.CommandPath(), cmd.Short)
		}
	})
}

func TestMisuseIsToldWhatToDoNext(t *testing.T) {
	for line, want := range map[string]string{
		"stauts":                         "did you mean stat or status?",
		"node frobnicate":                "`twinfs node --help` lists them",
		"mode single":                    "did you mean single-site?",
		"completion csh":                 `there is no command "csh"`,
		"help stauts":                    "did you mean",
		"find / -nmae x":                 "-nmae: there is no such test",
		"find / -size":                   "the value of -size is missing",
		"find / ( -type f":               `")" is missing`,
		"find / -type f )":               `")" is out of place`,
		"find / -name [":                 "syntax error in pattern",
		"find / -perm +200":              "write /200 for any",
		"find / -atime +30d":             "days with no unit",
		"find / -size +1GB":              "a size such as +100M",
		"find / -delete":                 "xargs -0 twinfs rm",
		"find -atime +3":                 "name a path",
		"warm twinfs:/a":                 "its path on a mount",
		"share /a --with b,c":            "give one name",
		"share /a --remove b --remove c": "give one name",
		"mount":                          "run it as `twinfs mount DIR",
		"up now":                         "run it as `twinfs up",
		"node replace witness":           "it needs --address",
	} {
		root := rootCommand()
		root.SetArgs(strings.Fields(line))
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("`twinfs %s` gave %v, want %q", line, err, want)
		}
	}
}
