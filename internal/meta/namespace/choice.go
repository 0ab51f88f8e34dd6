package namespace

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A choice is a directory's owner's word on whether their own changes at and below the directory are written behind.
// It is zero, choseBehind or choseStrict. The nearest directory that the caller owns and has a choice on decides, and
// other users' choices count for nothing. See journal/223-write-behind-for-one-tree.md.
type choice uint64

// choiceReach is how many levels below it a choice holds. It bounds the cost of finding one.
const choiceReach = 32

// choicesSubject covers one user's choices. Their mounts must stop answering before write-behind is turned off anywhere.
func choicesSubject(uid uint32) wire.Subject {
	return wire.AccountSubject(binary.BigEndian.AppendUint32([]byte("choices"), uid))
}

// choose sets a directory's choice. With Remove, the directory follows those above it again.
func (c *call) choose(dir *inode, op *wire.SetXattr) error {
	switch {
	case !dir.isDir():
		return wire.NotDirectory
	case dir.uid != c.who.UID || c.who.Anonymous: // not even root may weaken another's calls
		return wire.Errorf(wire.NotPermitted, "only a directory's owner can choose write-behind for it")
	case op.Remove:
		dir.choice = 0
	case string(op.Value) == "on":
		dir.choice = choseBehind
		return nil
	case string(op.Value) == "off":
		dir.choice = choseStrict
	default:
		return wire.Errorf(wire.Invalid, "%s is on or off", wire.WriteBehindXattr)
	}
	c.alsoTouched = append(c.alsoTouched, choicesSubject(dir.uid))
	return nil
}

func (c *call) hasChosen(n *inode) bool {
	for range choiceReach + 1 {
		if n.choice != 0 && n.uid == c.who.UID && !c.who.Anonymous {
			return n.choice == choseBehind
		}
		if n.ino == wire.RootIno {
			break
		}
		var err error
		if n, err = loadInode(c.r, n.parent); err != nil {
			break
		}
	}
	return false
}

// showChoice ends no lease, since no holder can have answered a change of a choice.
func (c *call) showChoice(ref *wire.Ref) error {
	if err := c.checkSignature(ref); err != nil {
		return err
	}
	n, err := loadInode(c.r, ref.Ino)
	if err != nil {
		return err
	}
	if c.reply.Data = []byte("off"); c.hasChosen(n) {
		c.reply.Data = []byte("on")
	}
	return nil
}
