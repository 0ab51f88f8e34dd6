package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/access/rights"
)

func init() { register(groupFiles, setfaclCommand) }

func setfaclCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "setfacl OPERATION... PATH...",
		Short: "Change the ACLs of files, or of whole trees",
		Long: `Change the ACLs of files, or of whole trees, as setfacl(1) does. It changes hundreds of
files at a time. The operations are made in order, on all the paths. A symbolic link is
followed only if it is one of the paths, and -R stops there.
To let a colleague in, ` + "`twinfs share`" + ` is simpler.

` + ownersHelp,
		Example: "  twinfs setfacl -R -m g:physics:rX,d:g:physics:rX /grid/ada/results\n  twinfs setfacl -m u:bob:x /grid/ada",
		Args:    argCount(1, -1),
	}
	type operation struct {
		verb     rights.Verb
		entries  string
		defaults bool
	}
	var operations []operation
	var edit rights.Edit
	flags := cmd.Flags()
	defaults := flags.BoolP("default", "d", false, "the operations after this are on the default ACL")
	add := func(verb rights.Verb) func(string) error {
		return func(entries string) error {
			operations = append(operations, operation{verb, entries, *defaults})
			return nil
		}
	}
	flags.FuncP("modify", "m", "add or change these `entries`", add(rights.Modify))
	flags.FuncP("remove", "x", "remove these `entries`", add(rights.Remove))
	flags.Func("set", "replace the ACL by these `entries`", add(rights.Set))
	flags.BoolFuncP("remove-all", "b", "leave only the mode", add(rights.RemoveAll))
	flags.BoolFuncP("remove-default", "k", "remove the default ACL", add(rights.RemoveDefault))
	flags.BoolVarP(&edit.KeepMask, "no-mask", "n", false, "do not work out the mask again")
	flags.BoolVar(&edit.RemakeMask, "mask", false, "work out the mask again, even if one is given")
	cmd.MarkFlagsMutuallyExclusive("no-mask", "mask")

	r := &rightsChange{stopsAtLink: true, follows: func() bool { return true }}
	r.prepare = func(ctx context.Context, _ []string) (rights.Change, error) {
		if len(operations) == 0 {
			return nil, errors.New("nothing to do; give -m, -x, --set, -b or -k")
		}
		names := a.ownerNames(ctx)
		defer names.close()
		for _, o := range operations {
			if err := edit.Add(o.verb, o.entries, o.defaults, names.written); err != nil {
				return nil, err
			}
		}
		edit.SparesFiles = r.recursive
		return edit.Change, nil
	}
	return r.complete(a, cmd)
}
