package main

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/human"
)

// argCount checks the number of arguments. A most of -1 is no limit.
func argCount(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 && most == 0 && cmd.HasSubCommands() {
			return unknownCommand(cmd, args[0])
		}
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("wrong number of arguments; run it as `%s`", cmd.UseLine())
		}
		return nil
	}
}

// refuseMistypedCommands makes an unknown word a failure wherever a command is expected.
// Left to itself, cobra prints some help and succeeds.
func refuseMistypedCommands(root *cobra.Command) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if !cmd.Runnable() {
			cmd.Args = argCount(0, 0)
			cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(root)

	root.InitDefaultHelpCmd()
	help, _, _ := root.Find([]string{"help"})
	help.Example = "  twinfs help cp"
	help.Args = func(_ *cobra.Command, args []string) error {
		topic, rest, err := root.Find(args)
		if len(rest) > 0 {
			return unknownCommand(topic, rest[0])
		}
		return err
	}
}

func unknownCommand(parent *cobra.Command, word string) error {
	parent.SuggestionsMinimumDistance = 2
	if like := parent.SuggestionsFor(word); len(like) > 0 && len(like) <= 3 {
		return fmt.Errorf("there is no command %q; did you mean %s?", word, strings.Join(like, " or "))
	}
	return fmt.Errorf("there is no command %q; `%s --help` lists them", word, parent.CommandPath())
}

// needFlags checks that the named flags were given.
func needFlags(names ...string) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		for _, name := range names {
			if !cmd.Flags().Changed(name) {
				return fmt.Errorf("it needs --%s; see `%s --help`", name, cmd.CommandPath())
			}
		}
		return nil
	}
}

// quietLog is for commands whose failures are one line: it is silent unless
// someone is debugging.
func (a *app) quietLog(ctx context.Context) *slog.Logger {
	if a.log.Enabled(ctx, slog.LevelDebug) {
		return a.log
	}
	return slog.New(slog.DiscardHandler)
}

func readNumbersAsDecimal(cmd *cobra.Command) {
	human.Decimal(cmd.Flags())
	human.Decimal(cmd.PersistentFlags())
	for _, child := range cmd.Commands() {
		readNumbersAsDecimal(child)
	}
}

// refuseZero is for an account's number, where the protocol takes zero to mean any.
func refuseZero(cmd *cobra.Command, name string) {
	cmd.Args = cobra.MatchAll(cmd.Args, func(cmd *cobra.Command, _ []string) error {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "0" {
			return fmt.Errorf("--%s 0 is root's; choose another number, or leave it out", name)
		}
		return nil
	})
}
