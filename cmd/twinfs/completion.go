package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/config"
)

// addCompletion adds `twinfs completion`, and teaches it the names of the grid's sites
// and nodes. They come from the configuration, so completing never waits for the network.
func (a *app) addCompletion(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	completion.Short = "Print a script that completes commands and names in a shell"
	completion.Example = "  twinfs completion bash | sudo tee /etc/bash_completion.d/twinfs"
	for _, shell := range completion.Commands() {
		shell.Example = "  " + shell.CommandPath() + " > twinfs." + shell.Name()
	}

	const site, gateway, s3 = "site", "gateway", "s3"
	named := func(kinds ...string) cobra.CompletionFunc {
		return func(*cobra.Command, []string, string) (names []string, _ cobra.ShellCompDirective) {
			grid, err := a.grid()
			if err != nil {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			for _, kind := range kinds {
				if kind == site {
					names = append(names, grid.Sites[:]...)
				}
				if kind == gateway {
					for _, w := range grid.Gateways {
						names = append(names, w.Name)
					}
				}
				if kind == s3 {
					for _, w := range grid.S3 {
						names = append(names, w.Name)
					}
				}
				if kind == config.RoleRelay {
					for _, r := range grid.Relays {
						names = append(names, r.Name)
					}
				}
				for _, n := range grid.Nodes {
					if n.Role == kind {
						names = append(names, n.Name)
					}
				}
			}
			return names, cobra.ShellCompDirectiveNoFileComp
		}
	}
	root.RegisterFlagCompletionFunc("site", named(site))

	// A command's usage line says what its first argument is.
	byWord := map[string]cobra.CompletionFunc{
		"SITE":   named(site),
		"STORE":  named(config.RoleStore),
		"NODE":   named(config.RoleMeta, config.RoleStore, config.RoleWitness),
		"A":      named(site, config.RoleWitness),
		"TARGET": named(site, config.RoleMeta, config.RoleStore, config.RoleWitness, config.RoleRelay, gateway, s3),
	}
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		switch words := strings.Fields(cmd.Use); {
		case cmd.Parent() == root && (cmd.Name() == config.RoleMeta || cmd.Name() == config.RoleStore || cmd.Name() == config.RoleRelay || cmd.Name() == gateway):
			cmd.ValidArgsFunction = named(cmd.Name())
		case cmd.Name() == "serve" && cmd.Parent().Name() == s3:
			cmd.ValidArgsFunction = named(s3)
		case len(words) > 1 && cmd.ValidArgsFunction == nil:
			cmd.ValidArgsFunction = byWord[strings.Trim(words[1], "[.]")]
		}
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(root)
}
