package wire

import "time"

// The versions of the protocol that this build speaks. Two builds work together if their
// ranges meet; package transport holds every connection to that.
//
// The version covers all that builds exchange: messages, seals, and the keys and values in
// the journal's records. Raise NewestProtocol with any change that an older build would
// misread. Raise OldestProtocol with it, unless this build can still do it the old way.
//
// New in 5:
//   - The primary is told of a backup, and a trash can be turned on with the keeping time that it had.
//   - A rename can set aside what is in its way, a change can depend on an extended attribute,
//     and an access key can accept stale listings.
//   - Receipts have a sealed digest, a store's boot number says so, and Verify can ask for one.
//   - A client reports a hold for each user of an open file, and says who only reads,
//     whether a handle stays at its generation, and which stores its unsaved uploads rely on.
//   - An open can ask for a whole layout (Open.whole). A store says that its copying advances
//     (StoreHeartbeat.fetched), and the primary tells a change that waits for that (Reply.awaits_copy).
//   - A client lists the changes whose callers have left, in Requests.Withdrawn.
//   - A voter says when it is saving its log, and a cut-off server offers its records to its neighbour.
//     One key ends all sessions.
//   - The primary can ask for an echo at once (Replies.echo_wanted). An older client sends it with its next ping.
//   - A change names the symbolic links and directories that its caller has followed (Request.followed). An older client names none.
//   - The witness says which commit it has saved (Gossip.witnessed), and a sole site waits for that.
//   - A voter whose disk was empty notes that on it, until a promotion that it was excused for has come (MembershipLog.blank).
//   - A history that was set aside says if it is from a conflict (Diverged.ambiguous).
//   - Servers pass on the certificates of machines that have replaced others.
//   - A server sends notices to a dialer that waits for its turn to shake hands.
//   - One change can take a file out of the trash, put back a version and replace another file (TrashChange.restore).
//     It names the file in a way that an older server refuses.
//   - A key says when an inode was last put in another project.
//   - A directory has keys for what was in it and is in the trash.
//   - An access key has an era, which a restore or a forced promotion ends.
//   - A key says when those last revoked the credentials of users, centres and administrators, and another who has had new ones.
//   - A key says that a session has a handle that reads, and stays at its generation.
//   - A key says which inline blobs were saved in a site's present absence.
//   - A key has the recent truncations of a user, group or project that is over a limit.
//   - A grant can hide parts of blobs, and a layout can depend on an amended one (Layout.with_grant).
//   - A follower passes on the open files of a client that cannot reach the primary (KeepAlive.pass_on, Reports).
//   - A store remembers the last membership that a primary told it of, and shows it to the next, and to a server that asks (Milestone).
//     The status says if that keeps a server from voting.
//   - A voter says that it does not hide an empty disk, as those of 4 do (Gossip.keeps_blank).
//     The status says if those keep a server from voting.
//   - A removal of a store is asked for in a way that an older server refuses (ChangeStore.REMOVE_SAFELY).
//   - A change of attributes can ask to be refused if its file has been overwritten (SetAttr.by_name), or has lost a given one (SetAttr.last_name).
//   - A change can depend on the path to a directory (Expect.way).
//   - A conditional change can set an attribute of a file's contents. An older server refuses it.
//   - A generation from before a forced promotion or a restore says so (Attr.era), and a change can depend on that.
//   - A former entry, and the trash's listing, say that a hard link was the last to lose a name (Trashed.superseded).
//   - A change of attributes can clear the set-ID bits of whatever the mode is by then (SetAttr.clear_set_id).
const (
	OldestProtocol = 4
	NewestProtocol = 5
)

// GatewayBeat is how often a gateway tells the metadata servers that it is running.
const GatewayBeat = time.Second
