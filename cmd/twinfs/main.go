// Command twinfs runs, uses and inspects a file system that is kept at two sites.
//
// Each command is in a file of its own, which registers it.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/auth/token/login"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// The groups in which help lists the commands.
const (
	groupLab   = "lab"
	groupFiles = "files"
	groupGrid  = "grid"
	groupNodes = "nodes"
)

// defaultLabDir is where `twinfs up` keeps its grid unless told otherwise.
const defaultLabDir = "twinfs-grid"

// systemConfig is where a deployed machine keeps its grid's configuration.
const systemConfig = "/etc/twinfs/" + config.FileName

type registration struct {
	group string
	build func(*app) *cobra.Command
}

var commands []registration

// register adds a command. It is called from init.
func register(group string, build func(*app) *cobra.Command) {
	commands = append(commands, registration{group, build})
}

func main() {
	runtime.MemProfileRate = 8 << 20 // a busy server allocates a gigabyte a second, and the usual samples took 2% of its time
	procs.PaceCollector()
	procs.Most()
	time.Local = human.Zone(os.Getenv("TZ"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly end. A second one is not caught.
	context.AfterFunc(ctx, stop)
	login.DelayHangUps()
	if os.Getenv("PATH") == "" { // as under mount(8), and a mount runs other programs
		os.Setenv("PATH", "/usr/sbin:/usr/bin:/sbin:/bin")
	}
	root := rootCommand()
	switch name := filepath.Base(os.Args[0]); {
	case strings.HasPrefix(name, "mount."):
		root = mountHelper(name)
	case strings.HasPrefix(name, "umount."):
		root = unmountHelper(name)
	}
	if cmd, err := root.ExecuteContextC(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %s\n", cmd.CommandPath(), oneLine(err))
		os.Exit(1)
	}
}

func oneLine(err error) string {
	return strings.ReplaceAll(strings.TrimSpace(err.Error()), "\n", "; ")
}

// app is what commands share: the global flags, and what follows from them.
type app struct {
	configPath string
	site, via  string
	credential string
	log        *slog.Logger

	shownOn      *agent.Client // the mount whose paths the user goes by, if any
	changesFiles bool          // see changeOnMount
}

func rootCommand() *cobra.Command {
	a := &app{}
	var level slog.Level
	var format string
	root := &cobra.Command{
		Use:           "twinfs",
		Short:         "A shared file system that keeps every saved file at two sites",
		Version:       versionLine(),
		SilenceUsage:  true,
		SilenceErrors: true,
		Example:       "  twinfs up\n  twinfs cp results.h5 twinfs:/\n  twinfs status",
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) (err error) {
			a.log, err = newLog(cmd.ErrOrStderr(), format, level)
			return err
		},
	}
	root.SetVersionTemplate("{{.Version}}\n")
	flags := root.PersistentFlags()
	flags.StringVar(&a.configPath, "config", os.Getenv("TWINFS_CONFIG"), "the grid's cluster.toml (or set TWINFS_CONFIG; otherwise the one here, or in /etc/twinfs)")
	flags.StringVar(&a.site, "site", os.Getenv("TWINFS_SITE"), "the site that this client is at or prefers (or set TWINFS_SITE)")
	flags.StringVar(&a.via, "via", os.Getenv("TWINFS_VIA"), "the `centre` whose relays to use, on a machine there with no route to the sites (or set TWINFS_VIA)")
	flags.StringVar(&a.credential, "credential", os.Getenv("TWINFS_CREDENTIAL"),
		"a client's credential, by name or path (or set TWINFS_CREDENTIAL; otherwise your token or login, or admin)")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	flags.StringVar(&format, "log-format", cmp.Or(os.Getenv("TWINFS_LOG_FORMAT"), "text"), "text or json (or set TWINFS_LOG_FORMAT)")
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	root.AddGroup(
		&cobra.Group{ID: groupLab, Title: "A whole grid on this machine:"},
		&cobra.Group{ID: groupFiles, Title: "Files:"},
		&cobra.Group{ID: groupGrid, Title: "Looking after a grid:"},
		&cobra.Group{ID: groupNodes, Title: "Running a node:"},
	)
	for _, r := range commands {
		cmd := r.build(a)
		cmd.GroupID = r.group
		root.AddCommand(cmd)
	}
	a.addCompletion(root)
	refuseMistypedCommands(root)
	readNumbersAsDecimal(root)
	return root
}

func newLog(w io.Writer, format string, level slog.Level) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q; give text or json", format)
}

// grid loads the configuration that was named or, failing that, the one here,
// or else the machine's.
func (a *app) grid() (*config.Grid, error) {
	grid, err := a.findGrid()
	if err != nil {
		return nil, err
	}
	return grid, grid.GoVia(a.via)
}

func (a *app) findGrid() (*config.Grid, error) {
	if a.configPath != "" {
		return config.Load(a.configPath)
	}
	path, foreign := config.Here(config.FileName, filepath.Join(defaultLabDir, config.FileName))
	if path != "" {
		return config.Load(path)
	}
	here, _ := os.Stat(config.FileName)
	system, systemErr := os.Stat(systemConfig)
	if foreign != nil && !os.SameFile(here, system) {
		return nil, foreign
	}
	if systemErr != nil {
		return nil, errNoGrid
	}
	return config.Load(systemConfig)
}

var errNoGrid = errors.New("no grid was named; give --config or set TWINFS_CONFIG, or start one with `twinfs up`")

// dialer returns a client's way into the grid.
func (a *app) dialer() (*transport.Dialer, error) {
	grid, err := a.grid()
	if err != nil {
		return nil, err
	}
	return login.Dialer(context.Background(), grid, a.credentialPath(grid), a.site)
}

// credentialPath resolves --credential, which is a name, a path or empty.
func (a *app) credentialPath(grid *config.Grid) string {
	path := a.credential
	if path != "" && !strings.Contains(path, "/") && filepath.Ext(path) != ".pem" {
		return grid.Credential(path)
	}
	return path
}

// nodeCommand returns the command that runs a server until it is signalled.
func (a *app) nodeCommand(role, short string, run func(context.Context, *config.Grid, string, vfs.FS, *slog.Logger) error) *cobra.Command {
	use := role + " NAME"
	if role == config.RoleWitness {
		use = role
	}
	var faults string
	cmd := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  argCount(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			grid, err := a.grid()
			if err != nil {
				return err
			}
			name := grid.Witness().Name
			if len(args) > 0 {
				name = args[0]
			} else if role != config.RoleWitness {
				return fmt.Errorf("which node? Give its name from %s", grid.Path())
			}
			log := a.log.With("node", name)
			fs := vfs.Default
			if node, ok := grid.Node(name); ok {
				if err := refuseUnmounted(node.Data, "/etc/fstab", "/etc/mtab"); err != nil {
					return err
				}
				release, err := grid.ClaimMachine(node)
				if err != nil {
					return err
				}
				defer release()
				if faults != "" {
					faultSwitch, err := faultfs.Share(faults)
					if err != nil {
						return err
					}
					fs = faultfs.Wrap(fs, node.Data, faultSwitch)
				}
				defer observe(grid.Credential(name), node.Metrics, log)()
				defer audit.Start(fs, node.Data, log)()
			}
			defer suitRuntime(grid, name, role)()
			err = run(cmd.Context(), grid, name, fs, log)
			if cmd.Context().Err() != nil && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		},
	}
	cmd.Flags().StringVar(&faults, lab.DiskFaultsFlag, "", "the `file` through which a lab breaks the disk")
	cmd.Flags().MarkHidden(lab.DiskFaultsFlag)
	return cmd
}
