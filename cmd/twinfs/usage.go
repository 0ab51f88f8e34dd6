package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
)

// argCount checks the number of arguments. A most of -1 is no limit.
func argCount(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("wrong number of arguments; run it as `%s`", cmd.UseLine())
		}
		return nil
	}
}

func writeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// quietLog is for commands whose failures are one line: it is silent unless
// someone is debugging.
func (a *app) quietLog(ctx context.Context) *slog.Logger {
	if a.log.Enabled(ctx, slog.LevelDebug) {
		return a.log
	}
	return slog.New(slog.DiscardHandler)
}
