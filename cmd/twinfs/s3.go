package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/access/gateway"
	"github.com/twinfs/twinfs/internal/access/s3"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func init() { register(groupFiles, s3Command) }

func s3Command(a *app) *cobra.Command {
	keys := registryFamily("key", "Make, list and revoke your access keys", "  twinfs s3 key create",
		keyCreateCommand(a), keyListCommand(a), keyRevokeCommand(a))
	return registryFamily("s3", "Use the grid through S3", "  eval \"$(twinfs s3 key create)\"\n  aws s3 ls", keys, s3ServeCommand(a))
}

func s3ServeCommand(a *app) *cobra.Command {
	var o s3.Options
	cmd := &cobra.Command{
		Use:   "serve [NAME]",
		Short: "Run an S3 gateway",
		Long: `Serve the grid as S3, as one of the [[s3]] tables in the configuration; with no
name, as the first.

Its HTTPS certificate and key are credentials/NAME.crt and NAME.key. If there is
no certificate, it makes a self-signed one.`,
		Example: "  twinfs credential issue gateway/northgate-s3\n  twinfs s3 serve northgate-s3",
		Args:    argCount(0, 1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if o.MaxClients < 1 {
				return errors.New("--max-clients must be 1 or more")
			}
			if o.Grid, err = a.grid(); err != nil {
				return err
			}
			if len(args) > 0 {
				o.Gateway, _ = o.Grid.S3Gateway(args[0])
			} else if len(o.Grid.S3) > 0 {
				o.Gateway = o.Grid.S3[0]
			}
			if o.Gateway.Name == "" {
				return fmt.Errorf("%s has no such S3 gateway; add an [[s3]] table with its name, site and address", o.Grid.Path())
			}
			o.Log = a.log.With("node", o.Gateway.Name)
			defer observe(o.Grid.Credential(o.Gateway.Name), o.Gateway.Metrics, o.Log)()
			return s3.Run(cmd.Context(), o)
		},
	}
	cmd.Flags().IntVar(&o.MaxClients, "max-clients", gateway.DefaultMaxClients, "how many access keys may be in use at once")
	return cmd
}

// A keyring is one account's access keys, reached with a credential or through a mount.
type keyring struct {
	ctx     context.Context
	servers idmap.Asker
	user    string // for an administrator: whose
	out     io.Writer
	// endpoint returns the URL of an S3 gateway, and the file of its certificate if that is at hand.
	endpoint func() (url, certificate string)
}

func (a *app) keyCommand(cmd *cobra.Command, run func(k keyring, args []string) error) *cobra.Command {
	user := cmd.Flags().String("user", "", "for an administrator: work on this user's keys")
	direct := a.registryCommand(cmd, func(r *registry, args []string) error {
		return run(keyring{r.ctx, r.router, *user, r.out, func() (string, string) { return s3Endpoint(r.grid, a.site) }}, args)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		root, _ := cmd.Flags().GetString("root") // if the command has one, it may say which mount is meant
		through, err := a.findAgent(cmd.Context(), cmp.Or(root, "."))
		if err != nil {
			return err
		} else if through == nil {
			return direct(cmd, args)
		}
		defer through.Close()
		endpoint := func() (string, string) { return s3EndpointOfMount(cmd.Context(), through), "" }
		return run(keyring{cmd.Context(), through, *user, cmd.OutOrStdout(), endpoint}, args)
	}
	return cmd
}

func s3Endpoint(grid *config.Grid, site string) (url, certificate string) {
	if len(grid.S3) == 0 {
		return "", ""
	}
	chosen := grid.S3[0]
	for _, w := range grid.S3 {
		if w.Site == site && chosen.Site != site {
			chosen = w
		}
	}
	if grid.Link != "" { // a grid from `twinfs up`, whose gateways sign their own
		certificate, _ = grid.WebCertificate(chosen.Name)
	}
	return chosen.URL(), certificate
}

func s3EndpointOfMount(ctx context.Context, through *agent.Client) string {
	var report status.Report
	if encoded, err := through.Status(ctx, true); err != nil || json.Unmarshal(encoded, &report) != nil {
		return "" // the key is made, and of use without this
	}
	for _, n := range report.Nodes {
		if url := report.S3[n.Name]; url != "" && n.State == status.Up {
			return url
		}
	}
	return ""
}

func (k keyring) change(change *wire.KeyChange) error {
	change.User = k.user
	_, err := k.servers.Do(k.ctx, &wire.Request{Op: &wire.Request_KeyChange{KeyChange: change}})
	return err
}

// checkRoot refuses a path that is not a directory, if the caller can tell.
func (k keyring) checkRoot(root string) error {
	lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}}
	for name := range strings.FieldsFuncSeq(root+"/.", func(r rune) bool { return r == '/' }) {
		lookup.Names = append(lookup.Names, []byte(name))
	}
	_, err := k.servers.Do(k.ctx, &wire.Request{Op: &wire.Request_Lookup{Lookup: lookup}})
	if errors.Is(err, wire.NotFound) || errors.Is(err, wire.NotDirectory) {
		return fmt.Errorf("the grid has no directory %s; make it first, or give another --root", root)
	}
	return nil
}

func keyCreateCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create",
		Short: "Make an access key",
		Long: `Make an access key, and print it as settings for a shell. Its secret is not shown again.

Whoever has it acts as you through the grid's S3 gateways, with no more rights than
the credential or token that made it. Its buckets are the directories in its root.`,
		Example: "  eval \"$(twinfs s3 key create --root /home/ada --note laptop)\"\n  twinfs s3 key create --valid 720h --json",
		Args:    argCount(0, 0),
	}
	root := cmd.Flags().String("root", "/", "the `directory` whose subdirectories are the buckets")
	note := cmd.Flags().String("note", "", "what the key is for")
	valid := new(time.Duration)
	human.DurationVar(cmd.Flags(), valid, "valid", 0, "how long it lasts; 0 is until it is revoked")
	// This keeps listings working at a cut-off site; that gain was not measured. It is off because S3 tools cannot see the
	// flag, and one deleted good files on such a listing's word. Turn it on for keys of jobs that only read. See
	// journal/bugs/H9-stale-listings.md.
	acceptStale := cmd.Flags().Bool("accept-stale", false, "have a cut-off site answer its listings, which may then lack new objects")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return a.keyCommand(cmd, func(k keyring, _ []string) error {
		if *valid < 0 {
			return errors.New("--valid cannot be negative")
		}
		key := &wire.AccessKey{Id: "TW" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40], Note: *note, AcceptsStale: *acceptStale}
		onGrid, err := a.leaveMount(k.ctx, *root, followsLink)
		if err != nil {
			return err
		}
		key.Root = path.Clean(gridPath(onGrid))
		if *valid > 0 {
			key.Expires = time.Now().Add(*valid).UnixNano()
		}
		if err := k.checkRoot(key.Root); err != nil {
			return err
		}
		if err := k.change(&wire.KeyChange{Add: key}); err != nil {
			return err
		}
		return k.printNew(key, *asJSON)
	})
}

func (k keyring) printNew(key *wire.AccessKey, asJSON bool) error {
	url, certificate := k.endpoint()
	settings := []struct{ variable, field, value string }{
		{"AWS_ACCESS_KEY_ID", "id", key.Id}, {"AWS_SECRET_ACCESS_KEY", "secret", key.Secret}, {"AWS_DEFAULT_REGION", "region", s3.Region},
		{"AWS_ENDPOINT_URL", "endpoint", url}, {"AWS_CA_BUNDLE", "certificate", certificate},
	}
	fields := map[string]string{"root": key.Root}
	for _, s := range settings {
		if s.value == "" {
			continue
		}
		if fields[s.field] = s.value; !asJSON {
			fmt.Fprintf(k.out, "export %s=%s\n", s.variable, shellWord(s.value))
		}
	}
	if asJSON {
		return writeJSON(k.out, fields)
	}
	return nil
}

type keyRow struct {
	ID      string    `json:"id"`
	Root    string    `json:"root"`
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero"`
	MadeBy  string    `json:"made_by"`
	State   string    `json:"state"` // valid, expired, or revoked with the credential that made it
	Note    string    `json:"note"`
}

func keyRowOf(key *wire.AccessKey) keyRow {
	row := keyRow{ID: key.Id, Root: key.Root, Created: time.Unix(0, key.Created), MadeBy: key.Maker.GetRole() + "/" + key.Maker.GetName(), State: "valid", Note: key.Note}
	if key.Expires != 0 {
		row.Expires = time.Unix(0, key.Expires)
	}
	switch {
	case key.MakerRevoked:
		row.State = "revoked"
	case key.Expires != 0 && time.Now().After(row.Expires):
		row.State = "expired"
	}
	return row
}

func keyListCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List your access keys", Example: "  twinfs s3 key list", Args: argCount(0, 0)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return a.keyCommand(cmd, func(k keyring, _ []string) error {
		reply, err := k.servers.Do(k.ctx, &wire.Request{Op: &wire.Request_KeyQuery{KeyQuery: &wire.KeyQuery{User: k.user}}})
		if reply.GetStale() {
			warnOfStale(cmd)
		}
		if err != nil {
			return err
		}
		rows := []keyRow{}
		for _, key := range reply.Keys {
			rows = append(rows, keyRowOf(key))
		}
		if *asJSON {
			return writeJSON(k.out, rows)
		}
		w := tabwriter.NewWriter(k.out, 0, 0, 2, ' ', 0)
		fmt.Fprintln(w, "ID\tROOT\tMADE\tBY\tEXPIRES\tSTATE\tNOTE")
		for _, r := range rows {
			expires := "-"
			if !r.Expires.IsZero() {
				expires = r.Expires.Format(time.DateOnly)
			}
			fmt.Fprintln(w, strings.Join([]string{r.ID, r.Root, r.Created.Format(time.DateOnly), r.MadeBy, expires, r.State, cmp.Or(r.Note, "-")}, "\t"))
		}
		return w.Flush()
	})
}

func keyRevokeCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "revoke ID", Short: "Revoke an access key, and the links that were signed with it",
		Example: "  twinfs s3 key revoke TWQ4ZJ7N2C5XKD3MBA6R", Args: argCount(1, 1),
	}
	return a.keyCommand(cmd, func(k keyring, args []string) error {
		err := k.change(&wire.KeyChange{Revoke: args[0]})
		if errors.Is(err, wire.NotFound) {
			return fmt.Errorf("%s; `twinfs s3 key list` shows those that there are", wire.FailureOf(err).Detail)
		}
		return err
	})
}
