package main

import (
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/twinfs/twinfs/internal/admin/provision/testgrid"
	"github.com/twinfs/twinfs/internal/base/config"
)

func TestB6NoFlagTakesAPaddedNumberForOctal(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			for _, ten := range []string{"10", "10s", "10M"} {
				if strings.HasPrefix(f.Value.Type(), "string") || f.Value.Set(ten) != nil {
					continue
				}
				want := f.Value.String()
				if err := f.Value.Set("00" + ten); err != nil || f.Value.String() != want {
					t.Errorf("%s --%s 00%s is %s, %v", cmd.CommandPath(), f.Name, ten, f.Value, err)
				}
			}
		})
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(rootCommand())
}

func TestB6AnAccountsNumberOfZeroIsNotTakenForAny(t *testing.T) {
	for _, line := range []string{"user add eve --uid 0", "group add wheel --gid 00"} {
		root := rootCommand()
		root.SetArgs(strings.Fields(line + " --config " + os.DevNull))
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "is root's") {
			t.Errorf("%s gives %v", line, err)
		}
	}
}

func TestX3361AnotherUsersConfigurationIsNotUsedUnasked(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	t.Chdir(testgrid.New(t).Dir)
	isUsed := func(a *app, want bool) {
		t.Helper()
		if _, err := a.grid(); (err == nil) != want {
			t.Errorf("the error is %v", err)
		}
	}
	isUsed(&app{}, true)
	if err := os.Chown(config.FileName, 4711, 4711); err != nil {
		t.Fatal(err)
	}
	isUsed(&app{}, false)
	isUsed(&app{configPath: config.FileName}, true)
	t.Setenv("SUDO_UID", "4711")
	isUsed(&app{}, true)
}

func TestKL73AVoterIsNotSaidToBeRevoked(t *testing.T) {
	grid := testgrid.New(t)
	for _, node := range grid.Voters() {
		root := rootCommand()
		root.SetArgs([]string{"credential", "revoke", node.Role + "/" + node.Name, "--config", grid.Path()})
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "node replace "+node.Name) {
			t.Fatalf("revoking %s gives %v", node.Name, err)
		}
	}
}
