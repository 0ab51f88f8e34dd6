package main

import (
	"bufio"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/twinfs/twinfs/internal/admin/directory"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// userSync is the flags of `twinfs user sync`.
type userSync struct {
	directory.Options
	filter           directory.Filter
	ldap             directory.LDAP
	caFile, password string
	passwd, group    string
	dryRun           bool
	skipUnknown      bool
	allowRemovals    int
}

func userSyncCommand(a *app) *cobra.Command {
	s := new(userSync)
	cmd := &cobra.Command{
		Use:   "sync SOURCE (--ldap URL --base DN | --passwd FILE --group FILE)",
		Short: "Bring users, groups and a centre's map into line with LDAP or with files",
		Long: "Bring users, groups, memberships and a centre's map into line with a directory.\n" +
			"SOURCE is your name for it. Use the same one each time: accounts that it did not make are left alone.\n" +
			"Nothing changes unless the whole directory is sound. If the command is interrupted, run it again.",
		Example: "  twinfs user sync kestrel --ldap ldaps://ldap.example.org --base dc=example,dc=org --centre harwell --dry-run\n" +
			"  twinfs user sync harwell --passwd <(getent passwd) --group <(getent group) --centre harwell --map-only",
		Args: argCount(1, 1),
	}
	f := cmd.Flags()
	f.StringVar(&s.Centre, "centre", "", "the `centre` whose machines use the directory's numbers")
	f.BoolVar(&s.MapOnly, "map-only", false, "change only the centre's map, matching the grid's accounts by name")
	// This lets a directory take over accounts that exist; there is no gain to measure. It is off because a newcomer would
	// get the files of whoever had the name. Turn it on once, after a dry run, when the names are known to mean the same
	// people. See journal/107-following-a-directory.md.
	f.BoolVar(&s.Adopt, "adopt", false, "give each entry the account of its name, and so its files, even if that was made by hand or for another entry")
	f.BoolVarP(&s.dryRun, "dry-run", "n", false, "list the changes, and make none")
	f.IntVar(&s.allowRemovals, "allow-removals", 0, "remove up to this `many` users, groups, memberships, mappings and user names each, however large a share that is")
	// This follows a group file that names people who have left; there is no gain to measure. It is off because a
	// mistyped member would lose the group. Turn it on once the members that it names are known to have gone. See
	// journal/161-part-of-a-directory.md.
	f.BoolVar(&s.skipUnknown, "skip-unknown-members", false, "name each member in --group who is no known user, and go on without them, as for LDAP")
	f.Uint32Var(&s.filter.MinNumber, "min-id", 1000, "leave out the system's accounts, whose numbers are below this")
	f.StringArrayVar(&s.filter.Exclude, "exclude", nil, "leave out users and groups whose names match this `pattern`; may be repeated")
	f.StringVar(&s.passwd, "passwd", "", "a `file` of users, as getent passwd prints them; - is standard input")
	f.StringVar(&s.group, "group", "", "a `file` of groups, as getent group prints them")
	f.StringVar(&s.ldap.URL, "ldap", "", "the server's `URL`: ldaps://HOST, or ldap://HOST for StartTLS")
	f.StringVar(&s.ldap.Base, "base", "", "the `DN` to search below")
	f.StringVar(&s.ldap.BindDN, "bind-dn", "", "the `DN` to log in as (otherwise anonymous)")
	f.StringVar(&s.password, "password-file", "", "a `file` with that DN's password")
	f.StringVar(&s.caFile, "ldap-ca", "", "a `file` of the authorities to trust, in PEM (otherwise the system's)")
	// This reaches a server that has no TLS; no gain in speed was measured. It is off because accounts could be forged. Turn
	// it on only for a server on the same machine. See journal/107-following-a-directory.md for the import.
	f.BoolVar(&s.ldap.NoTLS, "no-tls", false, "leave ldap:// unencrypted, so that anyone on the path can forge accounts")
	f.StringArrayVar(&s.ldap.SkipReferrals, "skip-referral", nil, "go on without the subtree with this `DN`, which is on another server; may be repeated")
	f.StringVar(&s.ldap.UserFilter, "user-filter", directory.DefaultUserFilter, "the LDAP `filter` for users")
	f.StringVar(&s.ldap.GroupFilter, "group-filter", directory.DefaultGroupFilter, "the LDAP `filter` for groups")
	f.StringVar(&s.ldap.NameAttribute, "name-attribute", "uid", "the `attribute` with a user's name")
	f.StringVar(&s.ldap.IDAttribute, "id-attribute", "entryUUID", "an `attribute` whose value no other entry ever gets")
	cmd.MarkFlagsOneRequired("ldap", "passwd")
	cmd.MarkFlagsMutuallyExclusive("ldap", "passwd")
	cmd.MarkFlagsRequiredTogether("ldap", "base")
	cmd.MarkFlagsRequiredTogether("passwd", "group")
	cmd.MarkFlagsRequiredTogether("bind-dn", "password-file")
	return a.registryCommand(cmd, func(r *registry, args []string) error {
		s.Source = args[0]
		plan, err := s.plan(r, cmd.InOrStdin())
		if err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		refusal := s.checkRemovals(plan)
		if refusal != nil && !s.dryRun {
			plan.Notes = nil // so that the reason is all that a timer's log gets
		}
		if err := cmp.Or(s.show(plan, r.out, cmd.ErrOrStderr()), refusal); err != nil || s.dryRun {
			return err
		}
		stopped, unlisted := plan.Apply(r.ctx, r.router), error(nil)
		if !s.MapOnly {
			unlisted = r.listRevoked()
		}
		if stopped != nil {
			return fmt.Errorf("stopped part-way, and can be run again: %w", stopped)
		}
		if unlisted != nil {
			return fmt.Errorf("that is done, but a restore or a forced promotion would undo its revocations, as they could not be listed (%w); put that right, and run it again", unlisted)
		}
		_, err = fmt.Fprintln(r.out, "done")
		return err
	})
}

func (s *userSync) plan(r *registry, stdin io.Reader) (*directory.Plan, error) {
	if err := accounts.CheckName(s.Source); err != nil {
		return nil, fmt.Errorf("SOURCE is a name of your choice for the directory: %w", err)
	}
	if s.MapOnly && s.Centre == "" {
		return nil, errors.New("--map-only needs --centre")
	}
	read := s.readLDAP
	if s.ldap.URL == "" {
		read = func(*registry) (*directory.Listing, error) { return s.readFiles(stdin) }
	}
	listing, err := read(r)
	if err != nil {
		return nil, err
	}
	if err := listing.Select(s.filter); err != nil {
		return nil, fmt.Errorf("%w; mend the directory, or use --exclude", err)
	}
	if len(listing.Users) == 0 && s.allowRemovals == 0 {
		return nil, fmt.Errorf("the directory has no users from uid %d up; if that is right, use --allow-removals", s.filter.MinNumber)
	}
	grid, err := s.readGrid(r)
	if err != nil {
		return nil, err
	}
	plan, err := directory.NewPlan(listing, grid, s.Options)
	if err != nil || s.MapOnly {
		return plan, err
	}
	unknown, err := listing.UnknownMembers(grid)
	// An LDAP group goes on naming an entry that has been deleted. To refuse would keep everyone who leaves in the grid.
	if err != nil && !s.skipUnknown && s.ldap.URL == "" {
		return nil, fmt.Errorf("%w; mend the file, or give --skip-unknown-members", err)
	}
	plan.Notes = append(plan.Notes, unknown...)
	return plan, nil
}

func (s *userSync) readGrid(r *registry) (*wire.AccountReply, error) {
	// Others see no account's origin, and would be shown a false plan.
	adminOnly := &wire.AccountQuery{Table: wire.AccountQuery_HOLDERS, From: []byte{0xff}}
	if _, err := r.router.Do(r.ctx, &wire.Request{Op: &wire.Request_AccountQuery{AccountQuery: adminOnly}}); err != nil {
		if wire.KindOf(err) == wire.Unauthorized {
			err = wire.Errorf(wire.Unauthorized, "only an administrator may sync accounts")
		}
		return nil, err
	}
	tables := []wire.AccountQuery_Table{wire.AccountQuery_USERS, wire.AccountQuery_GROUPS}
	if s.Centre != "" {
		tables = append(tables, wire.AccountQuery_MAPPINGS)
	}
	grid := new(wire.AccountReply)
	for _, table := range tables {
		part, err := r.table(table, s.Centre)
		if err != nil {
			return nil, err
		}
		proto.Merge(grid, part)
	}
	return grid, nil
}

func (s *userSync) readFiles(stdin io.Reader) (*directory.Listing, error) {
	if s.passwd == s.group {
		return nil, errors.New("--passwd and --group must be different files")
	}
	var files []directory.File
	for _, name := range []string{s.passwd, s.group} {
		read := os.ReadFile
		if name == "-" {
			read = func(string) ([]byte, error) { return io.ReadAll(stdin) }
		}
		text, err := read(name)
		if err != nil {
			return nil, err
		}
		if text, err = human.Text(text); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		files = append(files, directory.File{Name: name, Text: string(text)})
	}
	if strings.TrimSpace(files[1].Text) == "" {
		return nil, fmt.Errorf("%s is empty, as a failed export leaves it; if there truly are no groups, give it a comment such as \"# none\"", s.group)
	}
	return directory.ReadFiles(files[0], files[1])
}

func (s *userSync) readLDAP(r *registry) (*directory.Listing, error) {
	if s.password != "" {
		text, err := human.ReadText(s.password)
		if err != nil {
			return nil, err
		}
		s.ldap.Password = strings.TrimRight(string(text), "\r\n")
	}
	if s.caFile != "" {
		text, err := human.ReadText(s.caFile)
		if err != nil {
			return nil, err
		}
		s.ldap.Roots = x509.NewCertPool()
		if !s.ldap.Roots.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s has no certificate in PEM", s.caFile)
		}
	}
	return s.ldap.Read(r.ctx)
}

type namedTally struct {
	noun string
	directory.Tally
}

func talliesOf(plan *directory.Plan) []namedTally {
	return []namedTally{{"user", plan.Users}, {"group", plan.Groups}, {"membership", plan.Memberships}, {"mapping", plan.Mappings}}
}

// show prints a plan's totals and its first notes, or for a dry run, all of it.
func (s *userSync) show(plan *directory.Plan, stdout, stderr io.Writer) error {
	const fewNotes = 20
	for i, note := range plan.Notes {
		if i == fewNotes && !s.dryRun {
			fmt.Fprintf(stderr, "and %d more, which --dry-run lists\n", len(plan.Notes)-i)
			break
		}
		fmt.Fprintln(stderr, note)
	}
	out := bufio.NewWriter(stdout)
	if s.dryRun {
		for _, change := range slices.Concat(plan.Stages[:]...) {
			fmt.Fprintln(out, accounts.Describe(change))
		}
	}
	for _, t := range talliesOf(plan) {
		fmt.Fprintf(out, "%-12s %s to add, %s to change, %s to remove\n", t.noun+"s:",
			human.Number(int64(t.Added)), human.Number(int64(t.Changed)), human.Number(int64(t.Removed)))
	}
	if renamed := plan.Names.Removed; renamed > 0 {
		fmt.Fprintf(out, "%s to rename, whose credentials and keys will be revoked\n", human.Count(int64(renamed), "user"))
	}
	return out.Flush()
}

func (s *userSync) checkRemovals(plan *directory.Plan) error {
	var worst namedTally
	for _, t := range append(talliesOf(plan), namedTally{"user name", plan.Names}) {
		if t.Suspicious() && t.Removed > max(s.allowRemovals, worst.Removed) {
			worst = t
		}
	}
	if worst.Removed == 0 {
		return nil
	}
	return fmt.Errorf("nothing was changed: removing %s of %s is suspiciously many; look with --dry-run, and if it is right, give --allow-removals=%d",
		human.Number(int64(worst.Removed)), human.Count(int64(worst.Before), worst.noun), worst.Removed)
}
