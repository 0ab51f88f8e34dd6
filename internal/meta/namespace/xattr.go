package namespace

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Limits on extended attributes. The first is Linux's own.
const (
	MaxXattrValue = 64 << 10
	MaxXattrBytes = 128 << 10 // all of one inode's names and values
	maxXattrList  = 60 << 10  // all its names, so that with the ACLs' they fit Linux's 64 KiB
	// MaxFirstXattrs is how many a creation may bring. It bounds the cost of sorting them in.
	MaxFirstXattrs = 1024
)

const capabilityXattr = "security.capability"

var errXattrTooLarge = wire.Errorf(wire.TooLarge, "an attribute may have %d KiB", MaxXattrValue>>10)

type xattr struct{ name, value []byte }

// xattrs are an inode's attributes in order of name. They share one key.
type xattrs []xattr

func (x xattrs) find(name []byte) (int, bool) {
	return slices.BinarySearchFunc(x, name, func(a xattr, name []byte) int { return bytes.Compare(a.name, name) })
}

func decodeXattrs(value []byte) (xattrs, error) {
	var x xattrs
	r := codec.NewReader(value)
	for r.More() {
		x = append(x, xattr{r.Bytes(), r.Bytes()})
	}
	return x, r.Close("set of extended attributes")
}

func (c *call) loadXattrs(n *inode) (xattrs, error) {
	if !n.hasXattrs {
		return nil, nil
	}
	value, _ := c.r.Get(key(xattrTable, n.ino, nil))
	return decodeXattrs(value)
}

// storeXattrs leaves it to the caller to store n.
func (c *call) storeXattrs(n *inode, x xattrs) error {
	n.preserve(c.tx)
	n.hasXattrs = len(x) > 0
	if !n.hasXattrs {
		c.tx.Delete(key(xattrTable, n.ino, nil))
		return nil
	}
	names, values := 0, 0
	for _, a := range x {
		names, values = names+len(a.name)+1, values+len(a.value)
	}
	if names > maxXattrList || names+values > MaxXattrBytes {
		return wire.Errorf(wire.NoSpace, "a file may have %d KiB of extended attributes", MaxXattrBytes>>10)
	}
	c.tx.Put(key(xattrTable, n.ino, nil), x.encode())
	return nil
}

func (x xattrs) encode() []byte {
	w := codec.NewWriter(64 * len(x))
	for _, a := range x {
		w = w.Bytes(a.name).Bytes(a.value)
	}
	return w
}

// dropCapability takes away a program's capabilities, as a chown must.
func (c *call) dropCapability(n *inode) error {
	x, err := c.loadXattrs(n)
	if i, found := x.find([]byte(capabilityXattr)); found && err == nil {
		return c.storeXattrs(n, slices.Delete(x, i, i+1))
	}
	return err
}

func (a xattr) describesContents() bool { return bytes.HasPrefix(a.name, []byte(wire.ContentsXattrs)) }

// goesWithContents reports whether new contents end the attribute.
func (a xattr) goesWithContents() bool {
	return string(a.name) == capabilityXattr || a.describesContents()
}

// dropWithContents takes away the attributes that a write ends.
func (c *call) dropWithContents(n *inode) error {
	x, err := c.loadXattrs(n)
	if err == nil && slices.ContainsFunc(x, xattr.goesWithContents) {
		return c.storeXattrs(n, slices.DeleteFunc(x, xattr.goesWithContents))
	}
	return err
}

func (a xattr) marksLink() bool { return bytes.HasPrefix(a.name, []byte(wire.LinkXattrs)) }

// handlesLinks reports whether the caller may see and set the marks of share links. A link is its maker's
// right to read whatever has its mark, so a user who could set one could choose what that is.
// Root's backups would copy them, and restore those that have been withdrawn.
func (c *call) handlesLinks() bool { return c.env.Peer.ViaGateway }

// dropLinks ends the links that share a file which is renamed, loses a name or comes out of the trash. They
// would otherwise work again, unasked, once it had its old name.
func (c *call) dropLinks(n *inode) error {
	x, err := c.loadXattrs(n)
	if err == nil && slices.ContainsFunc(x, xattr.marksLink) {
		return c.storeXattrs(n, slices.DeleteFunc(x, xattr.marksLink))
	}
	return err
}

// mayUseXattr holds the rules of Linux's namespaces of attributes, apart from ACLs.
func (c *call) mayUseXattr(n *inode, name string, want rights) error {
	refusal := wire.NotPermitted
	if want == mayRead {
		refusal = wire.NoAttribute
	}
	space, rest, dotted := strings.Cut(name, ".")
	switch {
	case name == "" || len(name) > MaxName || strings.Contains(name, "\x00"):
		return wire.Errorf(wire.Invalid, "an attribute's name has 1 to %d bytes, none of them zero", MaxName)
	case !dotted || space != "user" && space != "trusted" && space != "security":
		return wire.NotSupported
	case rest == "":
		return wire.Invalid
	case space == "security" && want == mayRead, space != "user" && c.who.Root():
		return nil
	case want == mayRead && name == wire.SharesXattr: // whoever may see the ACLs may see what made them
		return nil
	case want == mayRead && strings.HasPrefix(name, wire.ContentsXattrs):
	case space != "user", strings.HasPrefix(name, wire.StateXattrs), n.kind() != typeFile && !n.isDir():
		return refusal
	case strings.HasPrefix(name, wire.LinkXattrs) && !c.handlesLinks():
		return refusal
	case want == mayWrite && n.isDir() && n.mode&sticky != 0 && !c.owns(n):
		return refusal
	}
	return c.require(n, want)
}

// aclNamed returns the field that an attribute stands for, or nil.
func (n *inode) aclNamed(name []byte) *acl.List {
	switch string(name) {
	case acl.AccessXattr:
		return &n.access
	case acl.DefaultXattr:
		return &n.defaults
	}
	return nil
}

// mostShownEntries bounds an ACL that comes with a file's attributes, which spares setfacl -R and shares a request for each file.
const mostShownEntries = 16

func (c *call) getXattr(op *wire.GetXattr) error {
	if string(op.GetName()) == wire.WriteBehindXattr {
		return c.showChoice(op.File)
	}
	n, err := c.load(op.GetFile())
	if err != nil {
		return err
	}
	if list := n.aclNamed(op.Name); list != nil {
		if *list == nil {
			return wire.NoAttribute
		}
		c.reply.Data = list.Xattr()
		return nil
	}
	if err := c.mayUseXattr(n, string(op.Name), mayRead); err != nil {
		return err
	}
	x, err := c.loadXattrs(n)
	if err != nil {
		return err
	}
	i, found := x.find(op.Name)
	if !found {
		return wire.NoAttribute
	}
	c.reply.Data = x[i].value
	return nil
}

func (c *call) listXattr(op *wire.ListXattr) error {
	n, err := c.load(op.GetFile())
	if err != nil {
		return err
	}
	if n.access != nil {
		c.reply.Names = append(c.reply.Names, []byte(acl.AccessXattr))
	}
	if n.defaults != nil {
		c.reply.Names = append(c.reply.Names, []byte(acl.DefaultXattr))
	}
	x, err := c.loadXattrs(n)
	for _, a := range x {
		hidden := a.describesContents() || string(a.name) == wire.SharesXattr || a.marksLink() && !c.handlesLinks() || bytes.HasPrefix(a.name, []byte("trusted.")) && !c.who.Root()
		if !hidden {
			c.reply.Names = append(c.reply.Names, a.name)
		}
	}
	return err
}

func (c *call) setXattr(op *wire.SetXattr) error {
	n, err := c.loadToChange(op.GetFile(), op.GetByName(), op.GetLastName())
	switch {
	case err != nil:
	case len(op.Value) > MaxXattrValue:
		err = errXattrTooLarge
	case n.aclNamed(op.Name) != nil:
		err = c.setACL(n, op)
	case string(op.Name) == wire.WriteBehindXattr:
		err = c.choose(n, op)
	case string(op.Name) == wire.SharesXattr:
		err = c.noteShares(n, op)
	default:
		err = c.setPlainXattr(n, op)
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(c.touch(n), c.noteAttrs(n, false)); err != nil {
		return err
	}
	n.store(c.tx)
	return nil
}

func (c *call) setPlainXattr(n *inode, op *wire.SetXattr) error {
	endsLink := op.Remove && c.who.Root() && xattr{name: op.Name}.marksLink()
	err := c.mayUseXattr(n, string(op.Name), mayWrite)
	if errors.Is(err, wire.NotPermitted) && c.describesAnew(n, op) {
		// To a client of S3 that is a new object, with a new time.
		err, n.mtime = c.require(n, mayWrite), c.now
	}
	if err != nil && !endsLink {
		return err
	}
	x, err := c.loadXattrs(n)
	if err != nil {
		return err
	}
	switch _, found := x.find(op.Name); {
	case !found && (op.Remove || op.MustReplace):
		return wire.NoAttribute
	case found && op.MustCreate && !op.Remove:
		return wire.Exists
	}
	return c.storeXattrs(n, x.with(op))
}

// describesAnew reports whether an attribute of a file's contents is being set by one who says which generation
// they have read. That is trusted no more than what a file's maker sets.
func (c *call) describesAnew(n *inode, op *wire.SetXattr) bool {
	return xattr{name: op.Name}.describesContents() && n.kind() == typeFile && c.conditional
}

// with sets or removes one attribute, in place.
func (x xattrs) with(op *wire.SetXattr) xattrs {
	i, found := x.find(op.Name)
	if found {
		x = slices.Delete(x, i, i+1)
	}
	if op.Remove {
		return x
	}
	return slices.Insert(x, i, xattr{op.Name, op.Value})
}

// setFirstXattrs sets the attributes and ACLs of an inode that is being made. Its
// maker need not be able to write to it afterwards.
func (c *call) setFirstXattrs(n *inode, ops []*wire.SetXattr) error {
	switch {
	case len(ops) == 0:
		return nil
	case len(ops) > MaxFirstXattrs:
		return wire.Errorf(wire.TooLarge, "a new file may bring %d extended attributes", MaxFirstXattrs)
	}
	x, err := c.loadXattrs(n)
	if err != nil {
		return err
	}
	writable := &inode{mode: n.kind() | 0o600, uid: c.who.UID}
	for _, op := range ops {
		switch {
		case op == nil:
			err = wire.Invalid
		case len(op.Value) > MaxXattrValue:
			err = errXattrTooLarge
		case n.aclNamed(op.Name) != nil:
			err = c.setACL(n, op)
		case xattr{name: op.Name}.describesContents() && len(op.Name) <= MaxName && n.kind() == typeFile:
			x = x.with(op)
		default:
			err = c.mayUseXattr(writable, string(op.Name), mayWrite)
			x = x.with(op)
		}
		if err != nil {
			return err
		}
	}
	if len(x) == 0 && !n.hasXattrs {
		return nil // deleting a key that is not there would leave a tombstone
	}
	return c.storeXattrs(n, x)
}

// aclValue returns what SetXattr.was is compared with.
func (n *inode) aclValue(isDefault bool) []byte {
	switch {
	case isDefault && n.defaults == nil:
		return nil
	case isDefault:
		return n.defaults.Xattr()
	case n.access == nil:
		return acl.OfMode(n.mode).Xattr()
	}
	return n.access.Xattr()
}

func (c *call) setACL(n *inode, op *wire.SetXattr) (err error) {
	var list acl.List
	if !op.Remove {
		if list, err = acl.Parse(op.Value); err != nil {
			return err
		}
	}
	isDefault := string(op.Name) == acl.DefaultXattr
	switch {
	case n.kind() == typeSymlink:
		return wire.NotSupported
	case isDefault && !n.isDir() && list != nil:
		return wire.AccessDenied
	case !c.owns(n):
		return wire.NotPermitted
	case op.Was != nil && !bytes.Equal(op.Was, n.aclValue(isDefault)):
		return wire.Changed
	case isDefault:
		n.defaults = list
		return nil
	}
	if list != nil {
		c.setMode(n, n.mode&^0o777|list.Mode())
	}
	n.access = nil
	if list.Extended() {
		n.access = list
	}
	return nil
}
